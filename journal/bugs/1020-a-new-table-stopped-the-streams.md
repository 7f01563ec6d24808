# A table that was created while a rack was down stopped every stream of that cell

- Bug: cells-1
- Status: fixed
- What happened: after `table create` in a fleet with one dark rack, the lag of all tables grew without bound, and writes that waited for a standby failed.
- Test: `TestStoryANewTableDoesNotStopTheStreamsOfTheOthers` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review showed it with real processes and in the simulation. A dark rack, a machine that had just died, or five replicas in a cell with uneven racks was each enough.

## The cause

A new span began with a standby, which could be promoted at once. To keep a prefix, its stream therefore had to wait until both copies had been placed and had started.
The cell controller also stopped at the first copy that it could not place, so that copy held up all later ones.

## The fix

A new span begins without a standby, and gets one by a backfill, which holds up its stream only once all its ranges answer. That first backfill does not count toward the
two that a cell runs at once, and `table create` waits for it. The table of jobs, and `default` if it is the first table, share no stream, and begin with standbys as before.
The limit on the directory's row counts the standbys that are still to come. The controller goes on to the next copy.

Refusing the table while a cell cannot place it would not have been enough, because a machine can die just after the check.

A home that cannot place its copy still does not serve its part of the new table until it can. The table exists, and other tables are not affected.

## The tests

The story fails without the fix, and so does `TestACopyThatCannotBePlacedHoldsUpNoOther`. `TestStoryAStreamWaitsForATableThatItHasNotHeardOf` needed a new span to have a standby that
had not heard of it. `TestStoryANewTableHasNoStandbyUntilItsStreamHasHeardOfIt` replaces it: it checks that this state no longer occurs, and then makes the same two writes and the same failover.

## The cost

`table create` takes a second or two longer, and in a fleet its default timeout is 70 s instead of 10 s, so that it can say which cell it waits for. The directory writes each new span three times. If a cell is lost in that time, its new spans have no standby.

## Review

An independent review found that the exemption from the limit of two backfills also covered old, large spans. See [1221](1221-old-spans-were-all-backfilled-at-once.md).
It found the replaced story as strict as the old one. The documents now say what writes and a failover do while a new span has no standby.
