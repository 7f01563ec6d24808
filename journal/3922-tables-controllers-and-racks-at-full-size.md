# Tables, controllers, clients and racks at full size

[docs/concepts/scale.md](../docs/concepts/scale.md) has the sums. This entry has each target of the control plane, and what was decided on the way.

| Target | Result |
| --- | --- |
| 1,000 tables in 27 cells, and no other table disturbed | **Missed** on real processes: the 12th table was not ready within its minute. Met in 3 cells; see below. |
| A change of the map sends only what changed | Met: about 500 bytes for a shared table ([3501](3501-the-map-as-changes.md)). |
| The controller uses under one core at 1,500 nodes | Met at a full cell's ranges: 0.13 with 9,000. With 210,000 it was 0.79 and 1.01 ([3551](3551-reports-carry-changes.md)). |
| Status in 200 ms | Met with 9,000 ranges: 6 ms for a new controller, 13 when healthy, and 19 without a rack. With 210,000 it takes 68, 151 and **286**. |
| 2,000 new clients cause no election and no refusal | Met, in one run with TLS and one without. On a starved host there was no election, but calls failed ([3920](3920-a-crowd-of-clients-is-no-failure.md)). |
| A restarted node leads within 10 s, with no refusals, in 4 bytes a key | Memory is met, at 1.77 bytes. The time is **missed** by 1 to 4 s (derived), because `--steady-after` is 10 s and follows the warm-up. Refusals were still seen once, so load-5 is open ([3401](3401-filters-that-survive-a-restart.md)). |
| A rack dies and returns: 40 ms for a kill, 90 for a pause, and no failed call | See below. Pauses met it with nine replicas a node. Kills **missed** it by 10 ms on a real disk, and one run had a stall of 2 s. |
| An idle node uses 2% of a core | Met. Under the festival's load, the fleet's 40 cores are **missed** by 35 ([3921](3921-what-a-quiet-node-costs.md)). |

## Shared tables
`TestSharedTableSeeds` plays the fleet's faults on shared tables, and creates three amid them. It is a series of its own, so that the seeds which catch planted bugs keep their schedules.
Four of its first 60 seeds found one bug. A directory that heard from no cell counted none as live, waited for none, and called a table ready that no cell could serve. The other 56 passed, and so do those four now.

`drill cell-drain --shared-table` passed all six scenes, with no change for it. Its slowest scene took 104 s, with backfills over a link of 800 ms on cores that were 95% busy.
So the earlier failure for want of progress ([3502](3502-tables-that-share-ranges.md)) may well have been a lack of cores.

`BenchmarkCreatingTablesUnderLoad` gave these, in one run each:

| Cells | Machine | Tables | Median creation: own spans, shared | Failed writes to another table | Longest write |
| --- | --- | --- | --- | --- | --- |
| 3 | Four shared cores | 1,000 | 1.7 s, 0.2 s | 0 of 109,972 | 0.22 s |
| 27 | 32 cores, of which the host gave 12. Before most changes of 3921. | **Under 17 in 190 s** | | | |
| 27 | Four cores | The fleet had not settled when we stopped it. | | | |
| 27 | 32 cores, at `e0c2434d` | **The 12th ended in `not_started`** | | Not kept | |

In the last run one cell had not made its part of that table after 60 s. The machine used 23 cores on average, start included, so it was probably full by then. A fault in the product is not ruled out, since we kept no logs.
So no shared table has yet been made in 27 real cells. The next steps are a run with `-all-shared`, which skips the 15 tables with their own spans, and a profile of what a new one of those costs every node.

## Work that grew, or held leases up
| Work | Change | Gain |
| --- | --- | --- |
| The job scheduler ran on the span manager's goroutine. | It has its own. The host still begins and ends each of its terms, so it claims its record while the metadata range is cold, as before. | Not timed. |
| A new controller's status examined every range, since none had been reported. | It examines the 16 that it describes, and counts the rest. | 68 ms in place of 1,144, at 210,000 ranges. |
| The event loop read the whole map after each change, for the node's own ranges. | The goroutine that confirms the map does that. | Not timed. |
| A command between nodes fetched all its table's routes. | It fetches 16, unless over 64 commands are waiting. | Not timed. |

We considered only bounding the scheduler's passes. But any number of users can ask for a job's status, so no bound on one pass bounds a lease's wait.

Each node still copies and hashes its whole map for each change, off the loop. So does `node trust` once, on it.

## A rack dies and returns
```sh
cellstone drill rack-loss --only killed,dark --nodes 9 --rate 2000 --record-rate 200 --light-record --rounds 3 \
  --node-flag=--ranges-per-node=3 --node-flag=--dead-after=1m --node-flag=--audit-every=10m
```

A full node now has eight replicas of its largest table ([3350](3350-one-range-and-one-leader-for-each-copyset.md)), and about 42 in all if 16 tables have their own spans. It had 420 when a rack stalled it for 2.5 s and failed 1,402 calls.
We changed nothing for this target. Each row is one run, with the worst of two or three rounds in milliseconds. The nodes and the load shared four cores. No answer was wrong.

| Replicas a node | Nodes | Files | Kill, and return | Pause, and return | Failed calls |
| --- | --- | --- | --- | --- | --- |
| 9 | 9 | In memory | 34, under 25 | 80, under 25 | 0 |
| 9 | 9 | On a shared disk | **50**, under 25 | 78, 27 | 0 |
| 9 | 9 | The same, with the machine's load near 390 | **1,989**, 39 | 83, **790** | **15,607** |
| 42 | 9 | On a shared disk | **65**, 32 | **98**, 72 | 0 |
| 420 | 3 | In memory | **52**, **53** | **117**, 45 | 0 |
| 420 | 3 | On a shared disk | **88**, **69** | **138**, **127** | 0 |

We did not keep the third run's logs, so its cause is not known. The second repeated it beside a probe of the disk, whose slowest sync took 35 ms.

**With 420 replicas and no core to spare, the old failure is still there.** Nine such nodes on the four cores, at 8,000 writes/s, stalled for 0.7 s and for 3.9 s at the return, and failed 49,908 calls.
Five more runs of three nodes were made while other programs took up to 70% of those cores. They stalled for 0.2 to 2.3 s, and two of them failed 909 and 1,585 calls. Nine replicas a node then stalled for at most 333 ms, and failed none.
All the leaderships go back to a returning node in one instant. Pacing those is the next thing to try.

`TestTheMainDrillsPassWithAFullNodesReplicas` plays `rack-loss` with 42 replicas a node, and seven more drills in a soak. All eight passed.
