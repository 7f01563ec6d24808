# Jobs keep their old home until they have two copies

- Bug: hasty-4, from seed 8610151 of `TestHastyOperatorSeeds`
- Tests: `TestStoryAJobIsListedIfItsStandbyIsRestoredJustAsItMovesThere`, `TestStoryJobsThatMoveToTheirStandbyLeaveNothingToSalvage`

## The problem

A restored home's jobs move to their standby on that cell's report, and the move freed the old home. In the seed, the standby was restored further back 23 ms before the move, so the report was of other disks.
The new home noticed and stayed closed, but the only copy of some jobs was gone. No later report can close that gap, since a restore can follow any of them.

## Options

| Option | Result |
| --- | --- |
| Keep the old home until an operator salvages it | Built first. It is safe, but every restore of a home would need a salvage of that cell too, which would nearly always list nothing. |
| Free it once the new home is open and has a standby | Old disks that learn of the freeze before the move seem to have taken part in it, and open. |
| Also compare the two copies' last changes again | The new home may have written since it opened. |
| **Also require that one span manager has run there throughout** | Chosen. Every report already names its run, and a restore ends a run. |

The directory keeps the run with each span's report, and not with the cell's. It prefers a report of a later revision, so a restored cell's first reports do not replace those from before.

## Cost

Status shows `unsalvaged` for the second or two that a backfill of jobs takes. If the new home's metadata range changes its leader in that time, the copy waits for a salvage that lists nothing.

## What remains

- The jobs are listed, and do not move back to the copy that has them.
- A `node trust` of one range ends no run. If it fell between the report and the move, and the range took the freeze again in that time, the old home would still be freed.
