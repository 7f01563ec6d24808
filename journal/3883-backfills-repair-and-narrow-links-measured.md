# Backfills, repair and narrow links, measured

Real runs are at `f8f8941d`, once each, on a quiet machine of 32 cores, unless the text says otherwise.

## A new standby

`BenchmarkBackfill` at 80 ms, with files in memory. `--ranges-per-node=4` gives the span several ranges, as a large one has. Every row was read back from both copies.

| Nodes a cell | MiB | Checkout beside it | Seconds | MiB/s |
| --- | --- | --- | --- | --- |
| 3 | 2,048 | None | 19.3 | 106 |
| 6 | 3,072 | None | 18.1 | **170**, against 200 |
| 6 | 1,536 | 80,000 writes/s for 20 s | 23.0 | 67 |

The rate rises with the nodes. In smaller traced runs, the slow start took 2.5 s and the appointment 1.5 s, so the steady rate with six nodes is about 215 MiB/s (derived).
Under load the backfill slowed, and checkout kept its rate. But checkout's p99 was 1 s. Its load began at the failover, and we have no such run without a backfill, so giving way is **not shown**.

One range took about 100 MiB/s on four full cores, whether it wrote one page at a time or four. We kept four, whose gain with spare cores is not measured.

## Repair

Nothing was changed. The drill in [4350](4350-earlier-measurements.md#repair) rebuilt 423 MiB in 8.1 s, with a p99 of 15.4 ms before and 14.7 during. On four cores of a busy machine, at half the rate, it was 18 and 29 ms.
So the three to six times of [3351](3351-copying-a-large-range-in-pieces.md) probably came from three drills on one starved machine. The rate is still 52 MiB/s for a range, or 17 minutes for a full node (derived). Eight ranges at once were not run.

## Three known issues stay open

**review-1045.** Both sides of a split keep the whole backlog, and its size counted towards the next split, so one range became hundreds. A range now does not split for its size while most of its backlog is from before its last split.
The marked scene ends with about ten ranges, and passes in 3 seeds of 8, including its own. In two traces of the others the watermark had advanced by 5 to 6 s, where the test wants 5.
The stated lag was 2 to 5 s worse, because samples queue on the link, and are lost when a span is taken back from its workers. A least stride of 1 or 2 s also passed 3 of 8.

**review-2501.** Nothing new was tried. A stream that keeps up has a round trip of writes on the link before anybody can know that it has narrowed; see [2501](bugs/2501-a-long-link-that-narrows-can-cost-a-lease.md).

**review-1500.** The marked test needs more disk than we had. In `TestNeighborsKeepTheirTrafficWhileTheySeedNewStandbys`, on a very busy machine, the worse neighbor kept 90.1, 90.3 and 99.0% over the first 20 s, where 90% is promised.
Without the quicker window and the parallel pages it kept 91.9 and 98.3%. Those runs came before `f8f8941d`.
