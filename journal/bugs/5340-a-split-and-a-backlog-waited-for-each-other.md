# A split and a backlog waited for each other

- Bugs: fleet-1, fleet-2
- Status: fixed
- Found by: an independent test of the core between cells
- Tests: `TestALargeBacklogHoldsUpNoSplitThatIsOrdered`, `TestARangeWithALargeBacklogSplitsOnlyWhereItsSpanHas`, `TestASplitCopiesALargeBacklogInSeveralBatches`

## How it showed

A span split while one of its ranges had over 32 MiB waiting for the standby. The backlog never drained, and after a restart the range never served.
In a retired copy, the same wait made the salvage and the failback impossible.

## The cause

A leader put off a split until its backlog was small. But a range that reaches beyond its span takes no acknowledgment and no role, so that backlog could not shrink.

## The fix

A leader no longer puts a split off. It reports that its backlog is large, and the planner then orders only the splits that a span needs.

The report suggested an exemption for those splits in the leader. That is not enough. A range has one order at a time, so a waiting split for size would still
have stood in the way, and sixteen of them would have taken all the cell's places. With no waiting order, the exemption of [1408](1408-a-backlog-held-up-a-repeated-split.md) goes too.

A split copied the backlog in one batch. That could now be as large as `--backlog-size`, and Pebble panics at 4 GiB, on every replica. So the store copies
the stored entries ahead, 8 MiB at a time, and the split's own batch takes the rest. An export leaves those copies out, or a crash in between would make replicas differ.

## The cost

A span's split copies up to `--backlog-size` in one range, and the node applies nothing else meanwhile. We did not time that. Both halves count the whole backlog
toward `--node-backlog-size` until it drains. Status reports have one more optional field.
