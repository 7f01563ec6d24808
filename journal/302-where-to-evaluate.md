# Where to evaluate, and where to read

## On the leader, or on every replica
005 chose the leader on the prototypes' word. Now both have been built. The other is commit `193feb6`: the log carries commands, and
every replica runs them, with the same buffers, caches and filters. It is merged into the history but not into the tree, and covers only
a lone cell. Three alternating runs each, at 100,000 writes/s on three nodes and 12 cores:

| | Writes per core-second | p50, ms | p99, ms | Log bytes a write |
| --- | --- | --- | --- | --- |
| **The leader** (`9db4ef1`) | 21,046; 23,528; 24,103 | 5.5; 5.0; 4.8 | 32.5; 16.9; 15.4 | 176 |
| Every replica | 19,717; 21,431; 20,647 | 9.8; 6.3; 6.9 | 34.0; 24.4; 24.1 | 133 |

The prototypes had promised 60% at saturation, and we got 14% at this rate: with a cache and a filter, a read is no longer dear. The loser
also still encodes effects for its own store, a handicap that we did not measure. It is simpler in one way, that a new leader need not
wait for its store. But time, settings and sweeps must all go in its log, and nothing bounds what a batch reads. We keep the leader.

## Off the host's goroutine
At 90,000 writes/s the host's goroutine was busy half the time, and over a quarter of that was lookups in the tree. With data larger than
memory it would also wait for the disk, with every beat behind it. So a connection now reads the rows that its requests will need before
it hands them over. What it finds is only a hint, dropped at the next write to the tree. The host's share fell to 23%, and the cost of
a write rose by 8% (one run each).
