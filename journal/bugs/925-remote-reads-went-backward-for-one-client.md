# Remote reads went backward for one Go client

- Bug: clients-3
- Status: fixed
- What happened: when a standby was replaced by a slower one, one Go client read at watermark 2000 and then at 1000, in one epoch.
- Test: `TestRemoteReadsOfTwoRangesDoNotGoBackwardWhenTheStandbyIsReplaced` and `TestRemoteReadsOfOneKeyDoNotGoBackwardAfterAMoveThatTheClientMissed` in `client`
- Found by a random generator: no

## How it showed

An independent review showed it in the client's fake fleet, in two ways. The client read one range of a span at the old standby, and another range at
the new one. Or it missed a planned move that kept the standby, and learned of the new epoch only when that standby was replaced.

## The cause

Each range's queue kept its own watermark, and passed it on only if the client's old and new records of the span had the same epoch.

## The fix

`client.Watermarks` keeps the highest watermark of each span, under the epoch that the answer stated, apart from any queue or standby. A remote read notes
those watermarks when it is first sent. An answer below the one for its own epoch is not used, and the read is retried until its deadline.
Watermarks of different epochs or spans are never compared. A read is not held to answers that arrive after it was sent, so it has a fixed mark to reach.

Watermarks are not shared among the spans of a stream. While their standby stays, it keeps the prefix across them itself. If two spans get the same new standby,
or their standby is restored, a client that has read only one of them may see an older state of the other than the first one's watermark implied.
That was fixed later, as [review-947](947-remote-reads-across-the-spans-of-a-stream.md).

## The tests

Both tests were marked as expected failures, and only their marks were removed. They fail without the fix.
`TestAClientThatMissedASplitDoesNotRaiseTheOtherHalfsWatermark` checks that the halves of a span are kept apart.

## The cost

A remote read takes one more lock twice, and makes a small allocation when the watermark rises. That was not measured. No format changed.

## Review

An independent review read the fix, and found no way for the reads of one span to go backward. It confirmed the remainder across spans with a test.
