# Corners that earlier fixes left

- Bugs: what was left of ops-7, fleetrec-1, shown-2, shown-19 and api-1
- Status: the first two are fixed from protocol 15. The others are narrowed, or open.
- Found by: the authors of [8501](8501-a-cell-added-near-a-failover.md) to [8505](8505-a-stale-layout-gave-final-answers.md), and of [8702](8702-a-shared-table-inherited-its-predecessors-writes.md)

## A home that dies as a new shard begins, and a stale layout

A new cell's shard entered the layout empty. It became durable a moment later, so a failover in between left it closed. And a node that had been cut off just before called its carts invalid, for as long as it served.

The directory now gives each such shard its rows `open` and `durable` first, and lets it enter only once a second cell has them. It does so again after a failover or a change of the setting.
A client that is about to deny a cell reads that cell's row `open`, and refuses the call if there is one. That needs no fresh map at all.

| Option | |
| --- | --- |
| Have each order write the row `durable` | Released clients would not. |
| Wait for a lease before the shards begin | A home and its standby renew each other for as long as both are cut off. |

- Tests: `TestStoryANewCellsShardReopensByItselfThoughItsHomeDiesAsItBegins` in `internal/lab/sim`, and `TestOnlyAServingHomeCanDenyACellOfAnInventory` in `client`.
- The cost: a new cell's shards begin about a round trip later. If no second cell confirms, they begin after 5 s all the same, as they were. An id that names no cell costs one more read, and is refused while that position's home is down.

## A false `--not-restored`

An operator's false word opened a span of items that had lost a grant, and nothing ever asked for a repair. The span now becomes `uncounted` as soon as its old standby is back, and turns out to have more.

Until then nothing can be done. The home's disks, its marks and every answer are the same as after a power cut, and the flag exists to sell in just that case. It is among the assumptions.
A grant that only a silent keeper had is not found either, since a retired log of items is compared only by a salvage.

Before the upgrade is finalized, no record can say `uncounted`: a directory of the last release, which may lead next, would drop the field, and its homes would serve.

- Test: `TestStoryItemsCloseOnceTheirOldStandbyShowsThatAnOperatorsWordWasFalse`.
- The cost: an old standby that returns damaged cannot show that it had nothing more, so it asks for a repair too.

## A restore that nothing shows yet

Still open, as shown-19, with the marked test `TestStoryLaterDisksEraseNoWriteFromBeforeARestoreWasNoticed`.

The lost writes are in a table with no standby, and the directory is down. The restored cell then receives just what it would after a power cut: no other party that answers has stored anything since its disks were copied.
So any rule that refuses writes here refuses them after that power cut, and P20 promises that a cell serves then.

ATTEMPT

## A shared table's name that was used again before the upgrade

The last release stored both tables' keys under one prefix, logged the purge as plain deletes, and kept no date of the drop. Take two histories:

1. A key is put, the table is dropped and purged, and it is created again.
2. The table is dropped and created again while empty. The key is then put, and deleted.

Both leave the same record, and the same entries in the feed. A rule that hides the put in the first leaves a silent gap in the second. To end every such table's cursors at the upgrade would be honest, but it makes consumers who have missed nothing scan again, and only a reader who starts from before the drop is misled. That ends with the retention.

A salvage has a word for doubt, and now uses it: a list with a write of such a table is `uncertain` (`TestASalvageDoubtsATableThatStoresItsKeysAsADroppedOneDid`).
