# Keepers by default

- Tests: `internal/lab/sim/restartedshard_test.go` and `keeperstories_test.go`, `internal/storage/eval/keeper_test.go`, `internal/lab/keepermodel`, `cellstone drill keepers`

**The problem.** [Keepers](6301-a-second-reading-of-keepers.md) were behind a build tag, with one open bug and 1,000 seeds owed. So a shop still had to choose between losing orders and stalling.
The tag is gone, and a new inventory is durable in a fleet of three regions.

## A shard that restarts while its keeper is failed over

Its home is adopted, and only the dead keeper's log can show that no order was lost. It used to need a repair.

| Option | |
| --- | --- |
| Trust the standby's word | The log may be alone in having an acknowledged order. A story shows the shard opening without it. |
| Keep the old standby unchecked until the log has been read | Such a copy holds up every move of its span, for as long as the keeper is dead. |
| The directory has the log checked, and frees it | Each way in which a log leaves the record would have to spoil the adoption, or a forgotten log would pass for a checked one. |
| **The adoption names its unread logs, and the shard asks for their salvage** | Chosen. An empty list is the proof, and the comparison is the salvage's own. Until then the shard is `unconfirmed`, and an operator can open it. |

## What the search found

The gate opened after 1,015 passes of new seeds from 676001, with the shard's fix. **They were not all on the last code.** 343 are from before the second fix to the backlog, and count because their 64 MiB backlog cannot overflow.
672 have that fix, 447 of them also the fix for a log's gap, and 52 the fix to `--forget`. Another 348 passes with a short backlog, and about 400 on earlier code, are not counted. Every failure is below.


| Seed | Cause | Done |
| --- | --- | --- |
| 675002 | Each gap of a silent keeper set the backlog's count to zero. So a slow backfill was never given up, and **its backlog had no bound.** | The size is read from the store after a gap. |
| 676252 | That was not enough: two followers and the keeper each had the limit, and each took an entry to drop. | A range with a keeper counts exactly, and drops until it fits. |
| 683077, in passing | A standby that is cut off does not know that its stream is broken. The directory missed the log's gap, and the new home then stayed closed. | A log reports what it has missed, and the failover is refused. |
| 685118 | **A loss that needs no keeper.** A new home and its standby were both restored, and the home was known to be below a mark. A salvage still went by the recorded cut, listed nothing, and freed the old home. | `--forget` is refused until that home has been adopted or failed over. |
| 683077, 672251 | The check asked a copy with only rows for a key that had been deleted, or had expired. | The check allows for that. |
| 673040 | The operator adopted a home that waited for a dead keeper's tail, which may drop orders. The sale's checks knew only of restores. | They allow for it, once an operator has given such a word and a log is retired. |
| 676125 | A cell lost power half a second after its founding. The simulation's stand-in for membership did not resume a founding. | It does. |
| 686003 | A wrong guess of this work. A failover's record was to lose its `whole` once a new home had found a gap, but a report must never change. | Withdrawn. Only the command's own outcome says so. |
| 633080 | It had passed the bound on a process's turns. It passes on four reconstructions of that code, so this work could not explain the failure; [7030](7030-an-independent-test-of-recoveries.md#seed-633080-is-explained) does. Its busiest process took under 180,000 of 300,000 turns, and about a tenth of its calls were for keepers. | Nothing. No other seed came to the bound. |

An independent test also found that a tail was taken for a sign of a restore, so an old standby's salvage called live keys maybe deleted.

## The model

A new log is now unverified until it has reached its home, and is a candidate beside a standby. The rules hold in 13.9 million states, with a restore or an overflow.
Four wrong variants are caught: a keeper counts at once, or before it is verified; a candidate confirms; and one that has counted is dropped like a candidate.

## The drill

One run of every scene, on three cells and six cores of a machine with a load of about 190. It read back 27,690 checkouts and as many waiting writes, and none was lost.

| | Measured | Target |
| --- | --- | --- |
| p99 of a durable `Place` | 170 ms | 250 ms |
| The slowest waiting write, with a cell killed, paused or cut off for 60 s | **1,046**, 555 and 606 ms | 1 s |
| A lost region's carts and waiting writes work after | 11.3 s | 13 s |

## What remains

- **Jobs have no keepers.** The change to `WantsKeeper` is one line, but P12 rests on the standby's having every accepted job. A rescue would have to take a tail, or become a failover.
  A fallback and `laterCopy` would no longer have all that was accepted, and a salvage of a log would have to list jobs. Every fleet's failover would also need a keeper, with or without an inventory.
- A salvage of an old home still goes by the recorded cut while its successor is silent, or has restarted and has yet to report. That successor may be on old disks.
- The drill has not run on nine cells, or on a quiet machine.
- The stories of keepers have run on 10 seeds each, and the one with 256 ranges on one. None has run on 100.
