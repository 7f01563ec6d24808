# What an idle range costs a stream

A busy stream closes each idle range 5 to 20 times a second, with a log entry each time. The target is nothing. **We missed it**, and made each closing cheaper instead.

## Closing in memory lost

A leader could promise its clock in heartbeats, and votes and testimonies could pass the promise on, as they do warmth. To bound the gain first, we made `Evaluator.pull` skip the entry
whenever `Backlog.Last` had been sent, with none of that safety. The trial was three lines, and is not kept.

These are single runs of `BenchmarkStream -nodes 3 -rate 2000`, most of them side by side on separate cores.

| Cores; lag p99 in ms | 450 ranges (`--ranges-per-node=300`) | `-idle-tables 15` | No idle range |
| --- | --- | --- | --- |
| Before | 5.18; 828 | 1.39; 333 | 0.91; 165 |
| The trial, with no entries | 4.47; 701 | 1.36; 3,883 | |
| Paced rounds and whole segments (`af5fc8d9`) | 4.76; 592 | 1.15; 432 | 0.83; 163 |
| All of `f8f8941d`, with unrelated gains in the node | 4.14; 568 | 0.91; 332 | |

We did not find the cause of the 3,883 ms. With 450 ranges, checkout's p99 was 54 ms before and 26 ms in the trial, and **rose to 96 and 103 ms**, probably because the ranges now close in one burst.

We had guessed that the entries were the cost. They are 2 to 14%, since a pull with no entry still takes a round of Raft to confirm its leader. That gain is not worth the design's price:
after a power cut, a quiet range could not tell lost promises from a restore. It would have to reopen although its neighbors had lost writes, or stay closed until every range of its stream answered.

To cost nothing, a node would have to confirm and close all its quiet ranges in one message. That has the same price, and is not built.

## What was built

- A receiver's own pulls are up to 100 ms apart when its nodes lead many ranges. Watches use the same interval while they hand ranges back, and say how far such a range had written.
- A segment waits up to half an interval for the rest of its round, whose first answer could move the watermark by microseconds.
- A leader that has settled sends no heartbeats after a stream's request. We did not measure this by itself.
- Streams at rest pull, audit and store their heads at the same moments of the cell time. Nine idle cells of three (`BenchmarkRest`) went from 1.52 to 1.32 cores, on a host that kept them waiting. A stream at rest makes no entries in its ranges.

The stated lag can reach two intervals and two round trips, because no clock is trusted to say that a write came after the question. So 450 ranges on three nodes still miss 500 ms by 68.
A full node now has 8 replicas. We did not run the model of a full cell ([3452](3452-workers-carry-a-large-span.md)) again.
