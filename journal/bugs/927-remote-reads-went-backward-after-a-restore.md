# Remote reads went backward after a standby's cell was restored

- Bug: review-860
- Status: fixed
- What happened: one Go client read a count of 27 at a standby, and then 9 in the same epoch, after all the disks of that cell were restored.
- Test: `TestRemoteReadsWaitForAStandbyThatWentBack` in `client`
- Found by a random generator: no

## How it showed

See [the check that found it](860-a-check-of-the-promises-after-the-first-fixes.md#remote-reads-go-backward-after-a-standbys-cell-is-restored).

## The cause

The client demanded the watermark that it had seen only when the standby's place changed. A restored standby keeps its place.

## The fix

Every remote read is held to the watermark already seen in its span and epoch. [Entry 925](925-remote-reads-went-backward-for-one-client.md) describes the mechanism.

## The tests

The test sets a standby back in the client's fake fleet, and fails without the fix. It also checks that reads resume once the standby has caught up, and that
another stream and another epoch are not held back. The two scenes with real processes that showed the bug were not played again.

## The cost

Such a client's remote reads of the span are refused at their deadlines until the standby has caught up, or the epoch changes. If the home is out of reach, that lasts
until it returns or is failed over. Reads at the home are not affected.

## Review

An independent review read the fix and its test, and found no fault within one span. A restored standby can still show an older state of a span that the
client has not read: see [review-947](947-remote-reads-across-the-spans-of-a-stream.md).
