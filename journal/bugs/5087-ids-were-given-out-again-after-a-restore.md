# Range IDs and node IDs were given out again

- Bug: recovery-2, recovery-8
- Found by: an independent test of the recovery commands
- Tests: `TestARestoredCellGivesOutNoRangeOrNodeIDAgain`, `TestTheReplicasOfALostTableMakeWayForRangesWithTheirIDs`

## How it showed

The metadata range's disks were restored to before `cards` was made. The next table, `stock`, got its 18 range IDs, and reads of `stock` returned rows of `cards`.

After a trust, two new nodes got the IDs of two that had joined in the lost writes. When those returned, the new ones took them for later runs of themselves, and exited.

## The cause

Both IDs came from counters in the map. Range IDs [skipped ahead after a trust](1409-range-ids-were-given-out-twice.md), but a restore has none. Node IDs never did.

## The fix

Every controller but the founding one skips ahead before it gives out an ID. It draws the distance from the clock's microseconds, as [a table's ID](722-a-restored-cell-meets-its-lost-map.md) is drawn.

| Option | Why not |
| --- | --- |
| IDs that are the time | A node's ID has 32 bits, and a restore can take the clocks back. One clock that was far ahead would turn them into a counter for good. |
| Skip only if the controller's own process has restarted | A node that never stopped can become the controller of a restored map. |
| IDs that are wholly random | Nodes and ranges are listed in order of ID, and a table's ranges share pages of the map. |

A new node now takes the ID of a given lost one with a chance of about one in a million, and a new range with one in four billion.
A node also takes no snapshot, and creates no replica, under an ID that it has for other keys. [A lost table's replicas](5085-a-table-that-the-map-lost-served-on.md) are saved and make way.

## What is left

Peers still know a node by its ID alone. A node checks its own name against the map, but a connection does not carry the name.

## The cost

IDs are no longer consecutive. A range that a later controller makes has an ID of about ten digits, which takes up to five more bytes in each Raft message.
