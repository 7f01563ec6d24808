# A stream that keeps up with a surge

Real streams fell behind from about 50,000 writes/s, although the model of [3452](3452-workers-carry-a-large-span.md) carried 200,000. That model has no overload, no elections and quick rounds. In a profile, the receiver's own CPU was small.

| Cause | Change |
| --- | --- |
| An overloaded home gave a stream of few ranges 7.7 MB/s. | A feed may always ask for twice what its range writes. |
| A surge divided its span, even for one worker, or moved the receiver. Either began again with a window of 32 KiB. | Workers and successors inherit the window. Rate divides a span only from 32 MiB/s. |
| The window took about 2 s to open. | In a surge it doubles in each round trip. |
| A segment took a round of Raft for each 512 KiB, and had at most 4 MiB. | Up to eight parts go together, and a segment has up to 16 MiB, by the rate of the last. |
| One node that refused a few clients held its standby ranges to 1 MiB/s (read in the code). | That floor rises with what the node serves beyond what it refuses. |
| A cell of 30 stored all its segments in three ranges. | A new cell has one for each copyset, up to 32. |

## Figures

These are single runs of `BenchmarkStream`. Rates are for each of its two streams, and lags are in ms.

| Lag p50, p99 | Before | The first change | The first three, and four parts together | All (`f8f8941d`) |
| --- | --- | --- | --- | --- |
| 8,000 writes/s with `-order-size 6000`, on four cores of a busy machine | 431, 2,080 | 233, 1,443 | 172, 337; 161, 294 | |
| 40,000, with `-nodes 3 -tls` and a disk | 182, 1,674 | | | 150, 472 |
| 100,000, with `-nodes 6` | 7,508, 13,876 | | | 173, **724** |
| 200,000, with `-nodes 6` | | | | **10,107, unknown** |

The last column includes unrelated changes to the node. In the last row the cells themselves completed only 81% of the load, with a p99 of 6 s, so **200,000 writes/s are not shown**.
The last three changes have not been run on separate machines, where an earlier build fell behind at 100,000.

The row with TLS took 5.1 cores before and 5.7 after, which is **14,200 writes per core-second against a target of 25,000**. Its checkout's p99 went from 31 to 381 ms; the second run shared its machine, and we did not find the cause.
A write is stored by six replicas, and its segment by three more. No function of the stream had over 3% of that profile, so the rest must come from the node and the store.

## Wrong guesses

- A quicker window alone made the lag worse (p99 3 s and more), probably because the span reached the rate at which it was divided sooner.
- Opening every window quickly cost the slower stream on a link that narrows 1 to 5 s of 10, in four seeds, and failed `TestStoryTheEmptyPullsOfManyRangesLeaveRoomOnASaturatedLink`. It now needs a range that writes 1.3 MB/s.

## What is left

A receiver moves with its range's leader, and a worker ends with its own. On machines that were short of CPU that happened about every 10 s, and the lag had spikes of 1 to 3 s. Placement does not count a stream as load.
