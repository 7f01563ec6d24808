# A cell that was added near a failover opened a shard too soon, or never

- Bugs: ops-7, fleetrec-9, shown-12
- Status: fixed
- Found by: independent tests of the operator's tools, and of fleets of several cells
- Tests: those of `newshards_test.go` in `internal/multicell/directory`, where every test now checks each new map with `checkShards`
- Found by a random generator: now. Without the fix, `TestHastyGrowthSeeds` opens a shard without its orders in 1 of its first 12 seeds.

## How they showed

- ops-7: an inventory was restored with the shards of a cell that the fleet lacked. A failover closed those. When the cell was added they opened without their orders, and 44 units of 24 were sold.
- fleetrec-9: a replacement registered before the lost cell's failover, and was admitted after it. Its unused shard demanded a repair.
- shown-12: a cell was added beside a dead one. A shard began in the dead cell, never became durable, and stayed closed after the failover.

## The cause

A cell's shards were excused from the failovers before it registered. A restored shard begins before that moment, and any other after it.

## The fix

A shard inherits its span's losses as it enters the layout, and enters only while that span's home answers. [8501](../8501-where-a-shard-begins.md) has the options and the cost.
