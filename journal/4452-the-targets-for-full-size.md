# The targets for full size

This entry has each target for 27 cells of 1,500 nodes with 450 GB on each. [docs/concepts/scale.md](../docs/concepts/scale.md) has the sums. Only the two sections at the end are new runs.
The table's other figures are from the entries that it links, and [docs/reference/performance.md](../docs/reference/performance.md) has any later ones. *Model* means the product's code in modeled surroundings.

| Target | Figure | For a miss: the attempt, and the cause |
| --- | --- | --- |
| **A new standby** ([3883](3883-backfills-repair-and-narrow-links-measured.md)) | | |
| 200 MiB/s between cells of 6, rising with the nodes | **170**; 106 between cells of 3 | Each range fetches its own rows, and writes four pages at once. The start takes 4 of the 18 s. The steady rate is about 215 (derived). |
| 80% of a smaller budget; it resumes; status gives the time left | Built. Not timed on real processes. | |
| It finishes under load, and gives way | It finished at 67 MiB/s beside 80,000 writes/s. Giving way is **not shown.** | Checkout kept its rate, with a p99 of 1 s, and no run lacks the backfill. With very slow disks review-1500 is open. Its test needs more disk than we had. |
| A full span in an hour | Derived, with 41 Gbit/s | |
| **A stream** | | |
| Its work is spread | Met in the model: no node uses over 0.35 cores. | |
| Idle ranges cost nothing | **5 to 20 entries a second** for each, while the stream is busy | Closing without entries saved only 2 to 14%, because each pull still confirms its leader. It would also hide a restore ([3881](3881-what-an-idle-range-costs.md)). |
| Lag p99 of 500 ms at a full cell's ranges | Met in the model: 479 ms with 17,500 ranges, where a full span now has 330. **568** with 450 on three real nodes. | Rounds were paced. The stated lag can be two intervals and two round trips. |
| The same at 200,000 writes/s | 278 ms in the model, or **600** with 17,500 ranges. Real streams had **724** at 100,000, and **fell behind** at 200,000. | The real cells were overloaded. [3882](3882-a-stream-that-keeps-up-with-a-surge.md) and [4450](4450-a-stream-in-a-slow-standby.md) have nine changes. One worker's failure still restarts them all. |
| 85% of a narrow link | **Under half** by the stated lag, while ranges keep splitting (review-1045) | Backlogs no longer cause splits, and 3 seeds of 8 pass. Samples of the lag queue on the link, and are lost when a span leaves its workers ([3883](3883-backfills-repair-and-narrow-links-measured.md)). |
| Leases get through it | **Not if a long link narrows suddenly** (review-2501) | A window bounds the queue, but a round trip of writes is on the link before anybody can know ([2501](bugs/2501-a-long-link-that-narrows-can-cost-a-lease.md)). |
| **Repair** ([3351](3351-copying-a-large-range-in-pieces.md)) | | |
| At least 8 sources, followers too | 16 in the model | |
| Checkout's p99 within twice the usual | 14.7 ms against 15.4. On a starved machine it was **3 to 6 times.** | Three drills shared that machine. |
| 20 minutes for a full node | 18, derived from one range of 421 MiB | |
| **The fleet's map** ([3922](3922-tables-controllers-and-racks-at-full-size.md)) | | |
| 1,000 tables at 27 cells | Met in the model, and in 3 real cells. **Not shown** in 27 real cells. | The 12th table with its own spans was not ready within a minute; see below. |
| A change sends only itself, and disturbs no table | 500 bytes; 0 of 109,972 writes failed | |
| **The cell controller:** under one core, and status in 200 ms | 0.13 cores, 0.9 MB/s and 19 ms in the model, with 9,000 ranges | With 210,000 ranges, which a cell no longer has, it took 1.01 cores and 286 ms. |
| **Clients:** routes on demand, and 2,000 new ones cause no election or refusal | 5 KB of routes, and at most 2,048 connections; none of either | Calls did fail on a starved host ([3920](3920-a-crowd-of-clients-is-no-failure.md)). |
| **A restart with many keys** ([3401](3401-filters-that-survive-a-restart.md)) | | |
| Filters survive, in 4 bytes a key | 1.77 bytes | |
| It leads again within 10 s | It votes after 1 s with 10.7 GB, and leads after **11 to 14 s** (derived). | `--steady-after` is 10 s, and follows the warm-up. We did not shorten it. |
| No refusals | **Some in one run of three** (load-5) | Those nodes shared their cores, and had too little memory for their filters. Nothing more was tried. |
| **A rack dies and returns:** 40 ms for a kill, 90 for a pause, and no failed call | **65 and 98 ms** with 42 replicas a node; no failed call | A full node has a tenth of the replicas that it had. Nine nodes and the load shared four cores and a disk, and we did not separate those causes ([3922](3922-tables-controllers-and-racks-at-full-size.md#a-rack-dies-and-returns)). |

## The 12th table in 27 cells
We made the same fleet in the simulation, where CPU is free, and created tables with their own spans one after another. That was one seed, and the test is not kept, because it took 13 minutes.
The first table took 2.2 simulated seconds, and **each of the next 14 took 2.0,** up to 2,592 spans. So no limit or wait in the protocol stops the 12th.

But the real time to simulate one creation rose from 17 s to 94, on cores that had other work too. Each such table also adds 0.85 idle cores to that fleet ([3503](3503-twenty-seven-real-cells.md)).
So the 90 real nodes most likely ran out of their 32 cores. A fault in code that the simulation does not run is not ruled out, and the benchmark has not been run with `-all-shared`.

## A stream at full size
`BenchmarkFullSizeStream` at `ae8025c7`, once, on two cores of a busy machine. It adds the time that each node really takes.

| Ranges | Writes/s | Lag p99, ms | In [3452](3452-workers-carry-a-large-span.md) | Receiver's cores | Busiest other node's |
| --- | --- | --- | --- | --- | --- |
| 700 | 10 | 291 | 335 | 0.003 | 0.01 |
| 700 | 7,400 | 207 | 613 | 0.02 | 0.24 |
| 700 | 200,000 | 278 | 266 | 0.06 | 0.23 |
| 17,500 | 10 | 336 | 337 | 0.06 | 0.03 |
| 17,500 | 7,400 | 479 | 792 | 0.17 | 0.04 |
| 17,500 | 200,000 | **600** | It fell behind | 0.34 | 0.26 |

A run at `133c789d` had idle priority on an overloaded machine, so it also counted its waits for a core. It gave 292, 209, 262, 363 and 1,060 ms, and **failed the last row,** with 1% of the writes applied.
We cannot say how much of that difference is the code's.
