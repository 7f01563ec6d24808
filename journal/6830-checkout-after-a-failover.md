# Checkout after a failover

> **Superseded** by [7000](7000-a-lost-cell-at-the-peak.md), which measured the switch and deleted it.

## The problem

At 150,000 durable carts a second, the live cells placed over 90% of their carts for 11 s after a cell's power cut, and about half once the failover had ended ([6760](6760-the-festival-at-full-rate.md)).

## What that run's logs show

| Time | | Lag between the live cells, each way | They placed |
| --- | --- | --- | --- |
| 10:08:43 | No fault. Every span has a keeper. | 1.1 s, 5.1 s | 88 to 98% |
| 10:08:55 | West is dead. | 0.5 s, 0.8 s | 81 to 99% |
| 10:09:00 | Its spans are promoted. Within 0.2 s, half of the live cells' shards lose their keeper for good, and the other half begin to join the same stream. | | |
| 10:09:08 | | 3.0 s, 6.5 s | 30 to 72% |

- **Half of the shards had only the stream, and its lag passed the callers' deadline of 3 s.** Over half of the failures were `unknown`. North, whose stream lagged more, had twice as many as east.
- That stream had carried half of a cell's shards. It now carries all of them, and the inherited ones: three times as much, for as long as the cell is lost. So holding backfills back would only put this off.
- A stream applies each segment to all its ranges before the next, and a standby's range is slowed when its node refuses clients. So one cell's overload becomes the other's failed orders. A keeper's log has neither trait.
- Most other failures were `overloaded`. The nodes had refused calls before the fault too. A client whose answers are late may also refuse its own calls. We could not tell those apart.

## The options

| Option | |
| --- | --- |
| Leave copies that are being backfilled out of the watermark | Not built. It helps only until they are standbys. |
| Never slow a standby's range whose writes wait | Not built. The other cell's orders would go ahead of this one's, and the slowest range would still hold up the rest. |
| A keeper in the standby's cell, once a failover takes the only third cell | Built, and **off**: `directory.Pace.KeepBesideStandby`. A span has one there during a backfill already. It costs a third more writes to disk, and twice the bytes on the link. |

## On one machine

`scripts/lost-cell` gave each cell of six nodes 8 cores of a quiet machine, and the callers 8. Each figure is one run, whose books were not read back. Our first six runs timed out while reading them, and showed nothing.

| Carts/s | Bytes in an order | Placed in the worst 5 s, % | With that keeper | The worst p50, ms | With that keeper |
| --- | --- | --- | --- | --- | --- |
| 21,000 | 300 | 99.9 | 99.8 | 540 | 342 |
| 30,000 | 300 | 99.9 | 99.9 | 301 | 255 |
| 39,000 | 300 | 99.8 | **The sale had not ended 14 s late** | 553 | |

With one busy core for each cell, 1,500 carts a second and orders of 2,000 bytes, both placed 100%.

So these rates do not show the fault. They do show a cost: the stream's lag reached 1.2 to 2.2 s in three runs of four with that keeper, and at most 0.54 s without it.
We do not know why the run at 39,000 overran. Its lag was normal by then, and nearly all the cores were busy. The callers may need most of theirs at that rate.

## The targets

`drill keepers`, with regions 80 ms apart and that keeper, on five cores of a machine that was several times oversubscribed. Each figure is one run.

| | Target | Three cells, faults of 60 s |
| --- | --- | --- |
| A cell is killed, paused or cut off: checkouts in the worst 5 s | 99% | 100%, 100%, 100% |
| Waiting writes that failed meanwhile | 0 | 0, 0, 0 |
| The slowest of them | 1 s | 0.52, 0.58, 0.82 s |
| One link is cut | 99% | 100% |
| A lost home's carts and waiting writes work after | 13 s | 10.3 s |
| Acknowledged checkouts that were lost | 0 | 0 of 26,565 |
| p99 of a durable `Place` | 250 ms | 208 ms |

**Nine cells were not measured.** Our one attempt failed with `no_progress` before its first scene, since placement did not settle in 2 minutes. The machine's load was 150 to 200 on 32 cores. We did not trace it.

## What remains

- **The run at 150,000 has not been repeated.** The cause above is read from its logs, and no experiment has confirmed it.
- **The fault is not fixed while that switch is off.** It is off because no run has shown a gain, and one went wrong. With it on, 100 seeds of `TestKeeperSeeds` and 30 of `TestDurableCartSeeds` passed; its own story has not finished 100. Next, compare the two with `scripts/lost-cell 21000 --order-size 4000`, which gives a stream the
  cluster's bytes, and repeat the run at 39,000. If it wins, delete the switch, say so in `docs/concepts/keepers.md`, and sweep `TestHastyKeeperSeeds` too.
- The stream still lags at that rate, which adds to what a second failover loses of plain writes.
- review-1500 and the small cells of `drill stampede` have no waiting writes, so their cause is another. They were not worked on.
- The times for a crash beside a dead node, and for a power cut under the standing word, were not measured.
