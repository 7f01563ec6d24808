# Old spans that had never been revised were all backfilled at once

- Bug: review-1221
- Status: fixed
- What happened: a cell sent six backfills at once instead of two, when it was given its first neighbor, or was drained of tables without standbys.
- Test: `TestOldSpansThatHaveNeverChangedAreBackfilledTwoAtATime` in `internal/multicell/directory`
- Found by a random generator: no

## How it showed

An independent review of [1020](1020-a-new-table-stopped-the-streams.md) showed it with the directory's model of a fleet.

## The cause

A new table's backfill is exempt from the limit, because it has next to nothing to copy. A span counted as new if it had no standby and was in one of its first two revisions.
That stays true for ever of a table with `--no-standby`, and of every table in a fleet of one cell.

## The fix

The span must also be less than a minute old.

## The tests

The test fails without the fix, in both cases.

## The cost

A new table whose home takes over a minute to place it waits for its turn to be backfilled.

## Review

An independent review read the change, and found no fault.
