# A span manager that had gone back was ignored

- Bug: review-883
- Status: fixed
- What happened: after a cell's metadata range alone went back, its nodes and receivers ignored every new map, and moves never ended.
- Test: `TestStoryASpanManagerThatHasGoneBackIsStillObeyed` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [760](760-copies-that-went-back.md) showed it in the simulation. The span manager's record was put back to an earlier value. The next drain left a span
waiting for its standby for good.

## The cause

The span manager counts the maps that it stores, and nodes and receivers take only a map with a higher serial. Their memories and the streams' heads
had not gone back with the record. By reading, a receiver would also have said at once that it had let go of a copy, though it had not.

## The fix

A serial is never less than the cell time in microseconds, as with the epochs of task leases. A span manager that has gone back learns the newer
map again, and that gets a serial above all the lost ones. This assumes that the cell time was not far ahead when those were given out.

## The tests

The story fails without the fix. It puts back the record, and not whole disks.

## The cost

A serial takes a few more bytes.

## Review

An independent review checked this fix by reading only, and ran nothing. It found no new fault. Every reader of a serial only compares it with another, so the larger steps do no harm.

The assumption about the cell time is wider than it reads. A serial that was given out while most clocks were ahead keeps all later ones ahead, so the fix does nothing until the true time has passed it.
Nor does it help if most clocks are far behind when the map is learned again.
