# A stream stalled for a minute on routes from before a trust

- Bug: review-1195
- Status: fixed
- What happened: After `node trust` on old disks whose ranges had since moved, the stream from that cell stalled for about 60 s, although the cell was settled.
- Test: `TestARouteFromAfterATrustReplacesOneThatWasGivenUp` in `internal/platform/routecache`
- Found by a random generator: no

## How it showed

An independent check of the promises met it with real processes. Writes that waited for the standby timed out, and some clients found no node for some ranges. Nothing was lost.

## The cause

A cache of routes kept the replicas of the higher generation, which had been given up, and took the leader of the higher term. That leader was not among those replicas, so the route had no address until it expired.

## The fix

A range's route from a later trust epoch replaces the whole route, and one from an earlier epoch is ignored.

That alone did not end the stall with real processes. In that run the old disks had been accepted with no new epoch, and a part that had split off has another ID in any case.
So a node also forgets a route in another cell when a command has found no leader for 5 s. It used to do that only when the command timed out.

The Go client shares the first change. Its case was not run again.

## The tests

See also `TestACommandWithALongTimeoutFindsARestoredCellInTime` in `internal/platform/rangeclient`. Each fails without its part of the fix.

## The cost

While a range in another cell has no leader, its table's routes are asked for again every 5 s for each command that waits.

## Review

An independent review found [1270](1270-a-leftover-replica-hid-a-working-route.md) in the first change, so a later epoch now counts only with a leader. It found nothing wrong with the second, whose test fails without it.
