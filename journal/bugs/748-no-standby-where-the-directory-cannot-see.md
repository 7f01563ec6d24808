# No standby is begun where the directory cannot see it

- Bug: fleetsim-6
- Status: fixed
- What happened: Spans waited for ever for a standby in a cell that reported only through its neighbors.
- Test: `TestStoryASpanFindsAStandbyThoughACellCannotReachTheDirectory` in `internal/lab/sim`
- Found by a random generator: yes, by a generator of lasting faults in an independent review

## How it showed

A hundred seconds after a failover, a span had no standby, though a healthy cell could have taken one.

## The cause

A relayed report makes its cell live, but leaves its streams out. A copy there was never ready and never given up, and two of them used all the home's room for backfills.

## The fix

Relayed reports say that they are. The directory begins no standby in a cell that has sent only those for 3 s, and gives up a backfill there after 15 s.

## The tests

The story above.

## The cost

A report has one more field.

## Review

An independent review's first run of the reproduction could not create its tables, with 16 nodes and a compiler on one core. With four cores the bug was gone.
