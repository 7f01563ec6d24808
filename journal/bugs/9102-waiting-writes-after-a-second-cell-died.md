# Waiting writes and shards stalled after a second cell died

- Bugs: fleetrec-11, shown-10, repair-1
- Status: fixed; shown-10 from protocol 15
- Found by: independent tests of fleets, and of the faults that the project's records admit
- Tests, in `internal/lab/sim`: `TestStoryWaitingWritesNeedOnlyAReturnedStandbyWhoseReplacementHasDied`, `TestStoryWaitingWritesOutlastOneKeeperAfterAnotherDuringABackfill` and `TestStoryARepairThatMustWaitForALostCellStopsNoSales`

## A returned standby beside a dead replacement

The replacement of a standby that was written off was no candidate, so every waiting write and lease needed it. Once the old standby had returned, the death of the new one stalled them for good.

Every replacement in another cell now begins as a candidate. A paused backfill is given up once the old standby follows again. The nomination adds about 0.15 s to the end of such a backfill.

## A second dead keeper

A span has room for one old keeper, which stays until a standby has all that it confirmed. So during a backfill of hours, only one keeper could be replaced.

| Option | |
| --- | --- |
| Drop the first old keeper | It has the only second copy of acknowledged writes. |
| Give the writes back to the first keeper | Its log has a gap, so no failover could apply it. |
| Retire it for a salvage | An operator would have to salvage after an incident that lost nothing. |
| Teach the ranges a list of keepers | It changes each range's stored state and the chain of tails, for a failover that a span with no standby cannot have anyway. |
| **List it in the span's record only** | Chosen. |

`Span.EarlierKeepers` keeps those logs from being freed. They go when the old keeper is covered, which covers them too, and any epoch that begins with a loss retires them.
A cold home is not compared with them, so `HomeHad` closes one that is restored to when it counted on them.

The cost: while the list is not empty, a failover needs `--accept-unknown-loss` even if every keeper is back, and an adopted shard needs a repair. A keeper is therefore displaced only while the standby does not follow. The list ends at 16.

## A repair that could not finish

A repair closed every shard, and only then found that a standby was down. It now first has a write confirmed in each shard, and at eight positions of the items for each cell, and is refused if one is not. The writes delete rows that never exist.

A standby that dies during a repair still leaves the shards closed. The positions can miss a small span, and the items are skipped once one does not answer a read, since it may be closed for this very repair. If no shard is open, nothing is tried.

`TestStoryALostCellCanBeForgottenWhileARepairWaitsForIt` used the bug to set its scene. It now loses the cell once the repair has closed the shards.
