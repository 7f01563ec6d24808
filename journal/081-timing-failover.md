# Timing failover

Every stall target was met in ten rounds out of ten; see [5780](5780-measurements-that-newer-ones-replaced.md#elections). Three things
deserve a second look.

## A dark domain has little margin
Silence costs the 150 ms that we wait, and up to 30 more. But in one round of ten, eleven ranges had leaders 146 to 171 ms
after their domain went dark, and a twelfth at 349 ms. Its stall was 288 ms, against a target of 300, and was under it
only because no write was due at first. A busier range would have missed the target. It looks like an election that
needed a second try, though the logs do not say so.

## The steward sends leaders to a hung disk
A node whose disk hangs hands its ranges over, 130 to 150 ms later in the two rounds whose logs we read. In both, 50 ms
after that, the steward ordered leaders moved to that same node, which now had too few. No stall came of it.

## The drill is faster than the benchmark
At 4,788 writes/s on 30 nodes, `bench checkout` saw a p99 of 18.6 ms on 19.6 cores, and `drill calm` 5.6 ms on 14.3. The
drill stocks 48,000 items rather than a million, which was our first guess. Our second was the nodes' idle threads. These
are single runs of 5 s of `bench checkout`, at commit `9ee23e3`:

| Writes/s offered | Items | `GOMAXPROCS` of a node | p50 ms | p99 ms | Cores |
| --- | --- | --- | --- | --- | --- |
| 4,788 | 48,000 | 4 | 5.7 | 13.3 | 18.5 |
| 10,000 | 48,000 | 4 | 10.7 | 24.7 | 21.1 |
| 4,788 | 1,000,000 | 4 | 4.8 | 13.7 | 18.8 |
| 4,788 | 48,000 | 4 | 5.6 | 12.2 | 18.5 |
| 4,788 | 1,000,000 | 1 | 4.4 | 11.3 | 18.4 |
| 20,000 | 48,000 | 1 | 16.8 | 74.8 | 23.4 |

Both guesses were wrong. The
generator was 3 ms late at p99 here and 1 ms in the drill, so we would look next at how it is scheduled. Until we know, "two
thirds of the highest rate" means two thirds of what the benchmark found, which may be less than the cell can do.

The table does show that the cost is nearly all fixed: four times the writes took a quarter more CPU.
