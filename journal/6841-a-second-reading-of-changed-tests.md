# A second reading of changed tests

Keepers, the standing order and durable inventories changed several tests. Somebody who had written none of the changes compared each with its promise.

| Change | Verdict |
| --- | --- |
| A sale in the search of carts ends once a keeper is overruled | **Too loose.** Any uncertain cut ended it with a pass. It now fails unless an operator accepted an unknown loss for that cell. None of 20 durable seeds ended so. |
| The story of waiting writes' memory cuts the keeper off | Right, or no write would wait. It now also demands that some were refused, which shows that they reached their share. |
| `TestStoryAStandingOrderLeavesACellAlone` | As strict as the new rules, and each of its three changed planted bugs fails its case. Nothing tested `room_unknown` or a region's forecast. A unit test now does. |
| The story of a standby with a full backlog has less memory | As strict. With no comparison from a receiver that has over 512 KiB buffered, it fails. |
| Generations in `inventorymodel` and `inventorysim` | As strict. The model goes on, off and on again, with a keeper on any earlier map. The removed mistakes were of a state that is gone. Only the model plants a keeper that obeys an old map. |
| `receipts_test.go` excuses an expired hold | **Slightly loose.** It went by the last time that any cell was forgotten, and now by the time for the key's own span. |
| The audit of `bench checkout --carts` accepts a dropped hold | **Too loose.** It excused any hold of a shard that had left its cell, even by a drain. The hold must now lie between a failover's cut-off and its promotion, within 2 s. |
| The checker's `feed-phantom` knows vouchers | Right. It adds only those of writes that may have been made. |
| Its `salvage-extra` goes by the first failover | Right. It takes only those that the same salvage of the same cell lists. |
| Its `dropped-hole` passes over a span that stayed | **Too loose.** No command had to have `--partial`. One must now. |
| It lets writes that waited go after an adoption | **Too loose.** The failed cell's own restore excused them, and status could go on saying `whole`. Neither passes now. |
| load-5 is a soak test with no mark | **Too loose.** It allowed 1,000 errors, and played once for a bug that had shown in one run of three. It now allows none, in three plays. |

## New tests

- A restore leaves out a shard's row `durable`, and a restored durable inventory reopens without its dead cell.
- A span is divided again only among twice as many workers. The case with too few ranges fails on the earlier rule.

## What remains

- load-5 has not been played as it now is, since it needs a quiet machine. Its last two runs had no error.
- In 20 seeds of `TestCartSeeds`, no caller read an acknowledged order while a failover had it dropped. A sweep of 200 demands that, and may need a scene for it now that keepers save most orders.
