# What a lightly loaded node costs

## The problem
1,026 nodes in 27 cells should serve 31,000 writes/s on 40 cores. They took 75 ([4082](4082-the-festival-to-scale.md)). Of each cell's 38 nodes, 26 store data, so each of those may use about 5.3% of a core, and three of them share 130 writes and 130 reads a second.

## Where it goes
We profiled three cells of 12 storage nodes and 2 batch nodes, with TLS, kernel included. They shared four cores of a very busy machine, so compare these figures only with each other.

| | Idle | 108 writes/s for each three nodes |
| --- | --- | --- |
| A storage node, % of a core | 1.6 | 7.9 |
| Its context switches a second | 540 | 2,430 |
| A batch node, % of a core | 0.6 | 0.6 |
| The event loop, with its socket calls | 20% | 41% |
| Go's scheduler | 23% | 18% |
| Go's monitor thread | 18% | 6% |
| Syncs of the log | 0 | 13% |
| The probe of the CPU | 0 | 4% |
| TLS handshakes, which we put down to gossip | 9% | 2% |

Evaluating the commands took under 2%. A follower had 150 iterations and 57 syncs a second, and a leader 285 and 75. **Over a quarter of all samples were in the kernel's switch between threads.**

Spans cost more than tables. An idle cell of three nodes used 10% of a core with 12 spans at home and 12 standing by, or at most 0.8% for each span with its standby. A shared table has no span.

## The options
Nine cells of three ran side by side in one fleet, each with its own variant and 130 writes/s. The figures are a cell's % of a core, in three periods of 15 s. The host was so busy that calls timed out.

| Variant | | | | Against today |
| --- | --- | --- | --- | --- |
| As today, in two cells | 21.3, 21.8 | 17.6, 19.1 | 24.8, 25.3 | |
| The loop does not yield after it starts a sync | 19.1 | 15.5 | 22.9 | 11% less |
| `GOMAXPROCS=2`, in place of 4 | 19.8 | 16.7 | 24.5 | 6% less |
| `GOMAXPROCS=8` | 23.5 | 20.5 | 26.1 | 8% more |
| No probe of the CPU beyond an idle node's | 22.3 | 16.7 | 24.9 | The same |
| Always gather requests for 10 ms | 22.5 | 17.9 | 26.2 | The same |
| The loop never keeps its thread while it sleeps; or always does | 20.6; 20.9 | 16.7; 18.1 | 25.6; 25.5 | The same |

We had expected most from gathering. But a crowded machine batches by itself: 114 writes a second already made only 75 rounds.

**Nothing was merged.** The target needs about half, and the best change gives a ninth. Without the yield, a sync starts only once another thread has taken it, which should lengthen every lone write, and we had no quiet machine to time that.
A machine with dozens of nodes can have the second gain by setting the variable.

What could halve the cost is a third as many leaders while a cell is quiet, which [3921](3921-what-a-quiet-node-costs.md) rejected because a surge would then have to move data.

## What the rehearsal found
A new fleet of 27 cells had not settled after 200 s. Cells are now admitted one at a time, and the default table was laid out when the second had been. So two cells held it and the table of jobs, and were passing them on one span at a time.
The first table now waits until every registered cell has been admitted, unless silent cells hold the admission up. In the directory's model it began in 12 cells of 27, and now begins in all.
