# Nodes of the home watch the quiet ranges

## The problem

A receiver pulled every range every 50 ms across the link, each answer walked all ranges, and each segment stored every range's landmarks.
An independent review measured a lag of 8.5 s at 17,500 ranges, and 1.0 s without that walk.

## The options

| Option | Verdict |
| --- | --- |
| A range promises in its log to stamp nothing for some seconds | Not built. Its next write would be stamped in the future, which breaks the order between clients. |
| A leader closes in memory alone | Not built. A new leader with a slow clock could stamp an entry below the watermark. |
| A node closes all its idle ranges at once, and votes carry that promise | Not built, though it is the only one that costs the home nothing. It changes elections, and `Follower.Sent`, by which a home notices that it went back. It would fit inside a watcher. |
| **A node of the home sends the usual pulls, and answers for 128 ranges at once** | Built. Every check stays in the receiver, since any news hands the range back. |

**So a quiet range is free for the link and the receiver, but not for the cells.** While its stream is busy, it still takes 5 to 20 small entries a second at the home. At the standby it takes one read every 2 s.
A write to it costs one more round trip, so streams of under 24 ranges use no watches.

## Figures

With real processes, 450 ranges a stream on three nodes, and 2,000 writes/s (`BenchmarkStream`, one run each, on a machine that was short of CPU):

| | Lag p50, p99 | Checkout's p99 | Cores |
| --- | --- | --- | --- |
| Before | 1,354, 3,506 ms | 500 ms | 5.9 |
| After | 682, 1,000 ms | 65 ms | 5.4 |

That misses 500 ms. With 150 leaders on a node, the rounds are 200 ms apart, and each range is written about twice a second, which is the worst rate: it keeps being handed back.
In the model of [3452](3452-workers-carry-a-large-span.md), with 2,048 ranges on many nodes, that rate gave 590 ms. Rounds of 50 ms while ranges are being handed back, and a moving average for "quiet", made it 480 ms.

## Narrow links

In the simulation, each stream was offered twice a link of 2 Mbit/s. From the 10th to the 40th second, two opposite streams advanced by this share of what the link allows (one seed).
The simulation does not count the bytes of calls, so it leaves out those of the watches.

| `RangesPerNode` | 2 | 8 | 60 | 160 |
| --- | --- | --- | --- | --- |
| Share | 90% | 90% | 87% | 86% |

- **review-1045 is half fixed.** Its scene with moving receivers passed on 4 of 4 seeds. In the other, one range becomes 200 within 20 s. That stream advanced by 1.8 to 3.6 s, where 5 s are required.
  Listing the ranges after a split did not help by itself (0 to 4.9 s). Also skipping the other half's entries gave 2.9 s to a pass. Three variants of what a new feed inherits made no difference.
- **review-2501 is not fixed.** Pulls of a range that is behind now expire too, until the link is known to be slow. The marked test then passed once, but its scene failed on four seeds of a later build. What is on its way when the link narrows still takes about as long as a lease.

## Stories that were changed

- `TestStoryAReplacedStandbyListsNoKeptWriteThoughItsHomeWasFailedOver` cut the home off at about the moment of the successor's acknowledgment, without which the old standby is rightly kept. It failed on 2 of 8 seeds before this work. It now waits for that acknowledgment.
- `TestStoryAStandbyWithAFullBacklogOpensItsColdHome` set its scene only if the receiver had 4 MiB of a range before that split. Otherwise the ranges split until the memory ran out. Its range now stays whole.
