# Every scene, checked from outside

2027-01-09. Status: done at 133c789d. **No scene was played on the final code.**

An independent review recorded what clients sent and got back while real processes failed under load, and checked the record against the promises.
It played all 60 scenes once, on fresh seeds, four or five at a time on 16 cores of a busy machine. They made 7.8 million calls through 380 faults, 43 failovers and 7 restores.
No acknowledged write was lost beyond what a failover or an adoption stated.

| Verdict at 133c789d | Scenes and seeds |
| --- | --- |
| 58 passed | adopt 695118977, alter 531338317, alter-cell 5354242, backlog 795059775, backups 218767417, blackout 151192858, calm 779137060, carts 1022730488, carts-archive 45775807, carts-cold 966628404, carts-loss 59024644, carts-power 801995638, carts-twice 71736635, cell-chaos 750961650, chaos 941834289, clocks 1173310, command-dies 109730935, cut-link 488831816, damage 942545811, directory 202528191, failover 534896283, feed 229194336, feed-adopt 957599835, feed-carts 412925056, feed-power 1063201365, feed-splits 145225994, former-members 1054903842, full-and-cut 316619719, full-disks 391806259, full-drain 817108120, hung-leader 35005130, lag-limit 554339690, loans 8688580, metadata 1054114926, minority 649579086, new-table 516494405, no-witness 335184045, old-disks 448893533, order 20578847, order-holds 866070971, order-renewing 307981769, pauses 896052489, power 382960658, power-failover 371509785, races 207872533, rebuild 129925902, replaced 6317538, replaced-hung 471168481, restore-as 625555130, restored-pair 136319880, scans 284862835, services 711692673, shared-tables 138357737, slow-disk 200756496, stampede 463412327, task-disks 826158386, tasks 605903221, went-back 985252815 |
| 1 failed by a mistake in the checker | feed-retention 828469933 |
| **1 is broken** | drop 363103446 |
| Unsure, skipped or not played | None |

## A cut-off standby still serves a dropped table
This is finding 3 of [4300](4300-the-feed-and-tables-checked-from-outside.md). Nine remote reads showed the old table's rows, up to 8 s after a new table had its name.
Each stated a lag that reached back before the new table, and the checks of P5 and P6 passed. So it is within what docs/applications/tables.md says today, but that text was weakened to allow it.
It breaks the first wording, that no client reaches the old table beside a new one. The scene keeps that demand, and fails.

Three of the reads came from a client that had already written to the new table. A client learns routes span by span, and might prevent those by forgetting all of a table's routes once it sees a new table of that name.
The other six need a lease for standbys, which would end remote reads in a cut-off region. Neither was tried.

## The false alarm
A consumer of share 0/4 seemed to lack 12 rows, and the first guess was a gap in a first scan just after a failover.
But the checker took each key's position from another consumer, whose cursor had expired. A key that this one had not seen counted as position 0, and so as part of share 0.
The checker now computes each position itself, and also compares every delivered position with that. The scene was not played again.
The same record now passes, and the five other records of feeds pass with exactly as many checks for gaps as before. Nobody else has checked this correction.

## The check of `still_renewing` is back
The new scene order-renewing kills most of a cell's metadata range, so that the cell reports to nobody, and then also cuts the cell off from the directory.
In both states the order must give that reason and fence nothing, and each range with a majority must take writes. The same order must fence the cell once it dies.

## The tests that [4341](4341-a-restarted-shard-never-opens-by-itself.md) changed
This was judged by reading.

| Test | Is it as strict? |
| --- | --- |
| `…SellsNoUnitTwice`, `TestStoryAnOperatorOpensAShard…` | Yes. Each has one more demand. |
| `…SellsOnlyOnAnOperatorsWord` | Yes for orders and units. It no longer demands that the shard open by itself, which was the bug. |
| `…ReopensOnceThatIsBack` | Yes, it matches 0c540c4f. It no longer replaces the directory's leader. |
| `TestStoryAShardNeedsARepairOnce…` | **Not quite.** It is stricter about opening, but it now discards the repair's report. Before, any imbalance in that report failed it (P24). |

## What was not done
Time ran out before a second run. So the later changes to size estimates, streams, the placement of standbys, snapshots, images and the scheduler have had no check from outside.
The checker's own test, which plants a fault in a record for each check, was not repeated.
No scene covers a feed on a full disk, backups in a bucket, images, rolling upgrades, or the space that a drop frees.
