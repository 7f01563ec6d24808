# Remote reads of two spans of one stream can miss an earlier write

- Bug: review-947
- Status: open
- What happened: one Go client read a span at watermark 2000, and then another span of the same stream at 1000, after their standby was replaced.
- Test: `TestRemoteReadsOfTwoSpansShowOnePrefixWhenTheirStandbyIsReplaced` in `client`
- Found by a random generator: no

## How it showed

An independent review showed it in the client's fake fleet. The two spans had the same home and standby before and after the change, so P5 promises one prefix for both.
It was not played with real processes.

## The cause

`client.Watermarks` keeps a watermark for each span, and none for a stream.

## The fix

None has been tried. A client could also keep a watermark for each pair of home and standby. It would first have to know which home an answer's watermark
belongs to, because a standby outlasts a planned move that the client may have missed.

## The tests

The test is marked as expected to fail.

## The cost

There is none, since the product has not changed.
