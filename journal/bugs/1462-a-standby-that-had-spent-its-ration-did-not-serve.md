# A standby that had spent its ration did not serve after a failover

- Bug: review-1462
- Status: fixed
- What happened: A failover to a standby with one range on nearly exhausted reserves reported success, and the span then served not even reads.
- Test: `TestStoryAStandbyThatHasSpentItsRationIsPromoted` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The fix of [1311](1311-an-idle-cell-uses-up-its-reserve.md) documented that a standby which stops within a segment cannot be promoted. That undid a part of
[1105](1105-a-standby-with-full-disks-could-not-be-promoted.md). An independent review filled two nodes of one of a standby's ranges, left the stream's own range
its space, and failed the home over.

## The cause

A range that has spent its ration refuses shipments. The receiver has stored their segment by then, so it always stops within one. It releases its copies only
after the whole segment has been applied.

## The fix

The receiver marks its shipments as needed once a span of the stream is fenced, or the home's cell has been failed over, and a range takes those whatever it
has spent. A new receiver also marks the segment that its predecessor left, because it cannot report its lag until that is applied.

## The cost

A part of a segment has one more field. A failover takes from the reserve what the stream still has to apply, and each new receiver takes one segment.

## Review

An independent review saw both parts of the test fail without the fix. In the simulation it then tried three more scenes with a standby that had spent its ration.
It cut the receiver's power as a failover began, and the span served. It drained the standby's cell, and the span got a new standby. It drained the home, and the
span took a write while the standby was full, and had moved once there was space again. It found no fault. It did not try these scenes on real disks.
