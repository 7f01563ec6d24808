# A stream in a slow standby

> **Superseded in part.** [6522](6522-a-failed-worker-is-replaced-alone.md) replaces a failed worker alone.

## The problem
[On separate machines](4081-the-festival-on-separate-machines.md), streams fell behind from 600,000 writes/s, and nearly stopped at 1,200,000. Rounds of Raft were slow there, and leaders often moved.
We had blamed the moves, and placement's not counting streams as load. So we gave the model of [3452](3452-workers-carry-a-large-span.md) a delay for each command in the standby, and a worker that fails every 7 s.
The delay alone was enough.

| Cause | Change | Its test, before and after |
| --- | --- | --- |
| A segment's size, and how many of its parts go together, follow the last segment's rate. Slow rounds lowered that rate, so the segments stayed small. | The rate leaves out the three rounds that any segment takes, but never over half of the time. So a slow disk's rate at most doubles. | `TestSlowRoundsDoNotKeepTheSegmentsSmall`: it carried 4 of 10 MB/s, and now carries all. |
| A span was divided once 32 MiB/s were received. A receiver that could not store as much never received it. | From 8 MiB/s, it is also divided after 3 s of full segments. | `TestAReceiverThatCannotKeepUpDividesItsSpan` |
| After a worker failed, the next receiver read and applied one part of one partition at a time. | Successors and workers inherit the rate, and up to eight parts and partitions go together. | `TestASuccessorSoonHasAppliedWhatTheWorkersStored`: no receiver for 4.5 s, and now for 0.6. |

## Figures
These are from the model, with 15 ranges, an overloaded home and 24 s of writes. Each is the stated lag. The model has no limit on CPU or bandwidth.

| Delay | MB/s | A worker fails | Before | After |
| --- | --- | --- | --- | --- |
| 30 ms | 48 | Never | 0.5 s | 0.5 s |
| 30 ms | 48 | Every 7 s | 10.5 s, and rising | Up to 3.1 s, and back to 0.5 each time |
| 100 ms | 48 | Never | Up to 8.2 s, and then 1.2 | Up to 6.5 s, and then 1.2 |
| 100 ms | 48 | Every 7 s | It never recovered. | **The same** |
| 200 ms | 16 | Never | 19 s, and rising | Up to 9.4 s, and then 2.2 |
| 200 ms | 28 | Never | 21 s, and rising | Up to 13.6 s, and 5.3 at the end |
| 200 ms | 48 | Never | 23 s, and rising | **18 s** |
| 200 ms | 16 to 48 | Every 7 s | 19 to 23 s, and rising | **It never recovered.** |

## What failed, and what is left
- A successor that divided the span after its first segment, and not after 3 s, gained nothing: the second row then peaked at 3.7 s. That trial was a dozen lines, and is not kept.
- One worker's failure still restarts them all, and a worker fails whenever its first range changes leader. Keeping the others needs recovery for each partition, which is a new design.
- Each restart or division drops the samples from which lag is stated. So the stated lag goes on rising while the true one falls, until the first new sample has been applied.
- Placement still does not count a stream's bytes as load.
