# Sales during a repair or a restore

## The problem

[3730](3730-an-independent-review-of-carts-and-shared-tables.md) left one case of a late write open, and no random test sold anything during a repair.

`TestRepairSeeds` now has all the sales and faults of the inventory's other seeds. Units also vanish, and repairs overlap, die and have their writes delayed. The books must balance after every write, except between a loss and a later repair's success.

## What failed

| Fault | Found by | Fix |
| --- | --- | --- |
| **Units were made.** A repair's late write found a home's counters back at the values that it had read. It needs no second repair: a retry within one is enough. | `TestALateWriteOfARepairMakesNoUnits` | The write tests the version of `free`. |
| A repair missed a lost unit. A removal of one unit came between the listing of `free` and that of `stocked`. | Seed 4 | A home is read again if any of its listed rows is newer than `free`. |
| **Units could be made.** A repair died after it had written a home whose standby was behind. The next found the item balanced, and a failover then brought the imbalance back. | Seed 210, and then `TestARepairDoesNotRelyOnAnEarlierOnesWriteThatTheStandbyLacks` | A repair first notes the item in a shard. A later one writes that home again, and waits for its standby. |
| **Units were lost.** A change of stock during a restore created the item, and a restore never replaces a row. | Reading; `TestAChangeOfStockDuringARestoreLosesNoUnits` | No item is created while the shards are closed for a repair. A process checks that until its first change of stock has succeeded. |
| A repeated restore gave up the carts of a shard that it had opened, and that was then failed over. | Reading; `TestARepeatedRestoreGivesUpNoOrder` | It gives up only what a shard dropped before it was ever closed. |

After the first three fixes, 5,000 seeds passed.

## Options that lost

These were argued, and not built.

- The review had proposed a mark at each repaired home for the first fault. A version needs no new row.
- For the third fault, a mark at the home is listed at another moment than the counters, so a failover between the two hides it. To write every home would close a shop of a million items for minutes.

## Plain writes

Only the Go client refused a plain write to an inventory's tables, so a released client could make units. The protocol's writes now have a flag, and a node refuses the others where it checks a token's roles.
The client's own check is gone, so the existing tests of every protocol now test the node. A range cannot make the check, because it does not know its table's name.
