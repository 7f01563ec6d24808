# A standby that will not return is dropped

- Bug: fleetsim-4
- Status: fixed
- What happened: The last cell waited for ever for a standby in a cell that had been failed over and forgotten, and refused half of all jobs.
- Test: `TestStoryTheLastCellAcceptsJobs` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

In a fleet of two cells, one was lost, failed over and forgotten. Five of ten jobs were not accepted, and a table with a lag limit refused nine of twenty writes.

## The cause

A standby in a failed cell was kept until it was replaced, in case it was the last copy, and no cell was left to replace it.

## The fix

`cell forget --accept-loss` drops the standbys in a cell that has been failed over and is silent. Those of the jobs' table are dropped without a command after 15 s of silence, if no cell could replace them.

## The tests

The story above, and `TestStoryALagLimitDoesNotWaitForAStandbyThatWasGivenUp`.

## The cost

If such a cell does return, its standbys are backfilled from the start.

## Review

An independent review repeated the first reproduction with real processes, and the bug was gone.
