# Why the CPU rises after the first minute

## The question
At the festival the nodes went from 83 cores to 97 after the first minute. The guesses were compactions, and page faults, which were 12% of an early profile.

## The answer: compactions, and reads of older orders
These are shares of the nodes' samples, in profiles of 20 s. Each is from one run. The last column is a profile of 10 s of all 90 nodes.

| | Three cells of three nodes with 1 GiB, 36,000 writes/s: at 20 s | At 160 s | The festival, at 100 s |
| --- | --- | --- | --- |
| Compactions | 3.7% | 17.3% | 8.8% |
| Reading rows that are not in memory (`Store.Fetch`) | 5.0% | 7.3% | 10.0% |
| Flushes | 4.7% | 3.8% | 4.7% |

No compaction runs until level 0 has five layers, which takes most of a minute at the festival's rate. Keys are hashed, so each one then rewrites the whole level below. Half of the reads of orders go to any earlier one, and more of those miss the caches as the orders grow.
So the first minute is cheap, and the later ones show the real cost. Compactions come in bursts: on one cell of three nodes at 65,000 writes/s, the two profiles had the same share of them, and only the reads rose, from 10% to 16%.
**Page faults were a wrong guess.** They are the heap's first growth, and fell from 29,000 a second to under 1,000 within 90 s on three nodes.

## What was tried
`BenchmarkCheckout` with 14 million writes, which is what a node applies in the festival's three minutes. The four ran once, side by side, and are in `5c8c7d9e`.

| | Background CPU for a write, µs | Whole cell, µs |
| --- | --- | --- |
| As it is | 3.89 | 23.5 |
| Twice the layers in level 0 | 3.64 | 22.4 |
| No compression | 3.39 | 22.1 |
| Both | 3.43 | 21.8 |

None was taken. The best would save about 3% of the festival's CPU, which is within the noise of one run. The benchmark's orders are random, and real ones would pay for no compression in disk space. A deeper level 0 is also closer to slowing writers.

One thing was changed. Nodes weighed every replica after each report, which took 1.6% of the festival's CPU. A replica of 64 MiB or more is now weighed at most every 5 s. That gain was not measured again.

## What stands in the way
Spills, flushes, compactions and cold reads together are a third of the nodes' CPU, and no function in them has over 2%. Six replicas each sort, compress and rewrite every row, and only a different design of the store would change that.
