# Workers carry a large span

## The problem

One receiver pulled, stored and applied a whole stream. In `BenchmarkFullSizeStream`, with 700 ranges and 200,000 writes/s, it applied about a third of them.
It also sorted all that was waiting for each segment, so a stream that fell behind got slower.

## The options

| Option | Verdict |
| --- | --- |
| Each range of the standby stages its own entries | Not built. It takes two Raft entries for each range in each segment, and a new part of the store. |
| Workers hold the bytes, and the receiver keeps every feed | Not built. With many ranges an entry is one write, so the receiver would save little. |
| Independent receivers, each with its own head | Not built. Every check for a cell that went back would have to be divided, and proven again. |
| **A worker is a receiver for part of a span, and the receiver commits their segments in two phases** | Built. |

Workers handle only a stream that flows. A cold home, a loss, a move, a salvage, a narrow link or a failed call returns the span to the receiver, which goes on as after a restart.
So the code for restores runs where it always did. The price is a short rise in the lag at each change, and a backfill's new writes still pass through one receiver.

Lag crosses between the machines by the order of their messages, and not as a duration, so a frozen worker cannot understate it.

## Figures

The benchmark runs the real receiver and workers between modeled cells, 80 ms apart, and adds the CPU time that they take. Each write is an entry of its own. It leaves out sockets and Raft.
These are single runs on a busy machine, from before the last two changes below.

| Ranges | Writes/s | Lag p99, ms | Receiver's cores | Busiest worker's |
| --- | --- | --- | --- | --- |
| 700 | 10 | 335 | 0.004 | 0.01 |
| 700 | 7,400 | 613 | 0.02 | 0.22 |
| 700 | 200,000 | 266 | 0.07 | 0.18 |
| 17,500 | 10 | 337 | 0.04 | 0.02 |
| 17,500 | 7,400 | 792 | 0.11 | 0.04 |
| 17,500 | 200,000 | It fell behind | | |

- The two rows at 7,400 were ranges that the watches kept handing back; see [3451](3451-nodes-of-the-home-watch-quiet-ranges.md).
- In the last row, the list of changed landmarks was quadratic. They are now marked in place.

One real run at 80,000 writes/s had an overloaded home on a starved machine. Its median lag was 10.5 s, against 2.3 s before this work. The likely cause is that an overloaded home
gave 64 KiB an answer for each range, and tables now have fewer ranges. A stream now gets at least what six ranges would. That has not been measured.

A step from 10 to 3,000 writes/s raises the lag to 1.4 s while the windows open.
Entries now cross the link without their range's state or their superseded changes, and are not encoded again. We did not measure those gains separately.

The planted bugs `unrecovered-partition` and `skipped-by-watch` were caught at fleet seeds 12 and 6. Fifty fleet seeds with both mechanisms forced on passed.
`TestTheLandmarksAndReceiptsOfAnyNumberOfRangesOutlastTheirReceiver` replaces `TestTheReceiptsOfVeryManyRangesFitInTheHeadAndStayTrue`, since receipts are no longer merged.
