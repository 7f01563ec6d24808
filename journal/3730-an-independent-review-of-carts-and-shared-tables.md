# An independent review of carts and shared tables

It also covered the controller's reports, scans across tags, export and import.

## What failed

Both faults were in an inventory's repair ([3670](3670-checking-and-repairing-an-inventory.md)), whose tests had no sales during a repair.

| Fault | Fix | Test that failed before |
| --- | --- | --- |
| A slow repair that a second had overtaken still wrote items' homes, from its old count of the carts. It freed 100 units that had been sold. The mark guarded only writes to shards. | It checks its mark between its read of a home and its guarded write. | `TestARepairThatWasOvertakenMakesNoUnits` |
| A failover dropped a repair's write of `open`, and an order after it. The shard then seemed to be in repair, so nothing replayed the order, and the next repair gave it up without `--accept-loss`. | Only a mark in `settled` stops a replay, or lets a repair ignore a failover. | `TestAFailoverAtTheEndOfARepairLosesNoOrder` |

The first fix leaves one case, which was only argued. A write to a home is delayed past the whole of a second repair, that repair changes only `free`, and a first grant to another shard brings `free` back to its old value. A mark at each repaired home would close it.

The guide said that an import keeps a key's last row. With `--if-absent` it keeps the first, and the guide now says so.

## What held

- On real nodes, 4,606 rows went through import and export in both formats, in shared tables and a plain one, and came back the same. They had braces, control bytes, expiries, keys of 1 KiB and values of 512 KiB, and one table's name had 63 bytes.
  So they did with prefixes, from the standbys, and after a restore into a cell that stands alone. Table `a1` showed none of the keys of table `a`. That was a throwaway script, with no faults.
- A late cancel frees nothing if its order has been given up meanwhile. The model covered that, but 2,000 seeds of the real code do not reach it. `TestALateCancelOfAnOrderThatWasGivenUpFreesNothing` does, and fails without the check of the cart's row.

## What was only read

No fault was found in transfers, counts, archiving, the client's driver, the shards' keeper, `IfOnlyCopy` or `DroppedSince`. Nor was any found in the tokens and request ids of shared tables, in reports as edits, or in `sawTrust`.

A salvage of a shared table was not run. Neither was an adoption that is found to be lossless, and the comparison on which that rests was not read.
