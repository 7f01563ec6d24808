# Streams with speed to spare

- Tests: `festival_test.go` and `adoption_test.go` in `internal/multicell/stream`
- Benchmarks: `BenchmarkFestival` there, and `BenchmarkCatchUp` in `internal/lab/streambench`, which now has `-sync-delay`

## The problem

At the festival a stream needs 28 to 33 MB/s, and a receiver carried 30 to 34. So lag that was once gained never drained, and its p99 was 109 s.
A span was divided only when it was already behind, and a divided stream carried 6 to 11 MB/s. The aim was twice the need.

## The limits

| Stage, for one stream of 32 MB/s | Ceiling | How known |
| --- | --- | --- |
| **The receiver's machine.** It sends each entry to its range, and twice more, deflated, to the replicas of its segment: 2.2 bytes for each. | **About 60 MB/s while it sends, and 38 if it sends 62% of the time** | Derived from the 165 MB/s that such a machine can send, less 30 for its other work |
| The receiver's goroutine | 200 MB/s on a whole core, and 70 on the third that it gets | [6520](6520-the-next-segment-is-staged.md), and a guess at the share |
| One range of the standby, of five | 40 MB/s, or 20 with half a core, where it needs 6.4 | 6520 |
| Three undecided batches of 512 KiB | 50 MB/s for each range, with rounds of 30 ms | Derived |
| The standby's valve, while a node refuses | 1 to 2.5 MB/s for each range | Measured |

The receiver's machine sent 100 MB/s, which is 61% of 165, and it was applying for 62 to 85% of the time. So it was probably sending all that it could.
**No overlap inside one receiver can reach 64 MB/s.** Five workers can reach 100, since each applies to a range of its own node and stores a fifth.

## The model

The model of [3452](3452-workers-carry-a-large-span.md) now has those machines: an uplink, a loop and three places for each leader, rounds that take once to twice a given time,
and 0.64 s for a node's first connections. With rounds from 20 ms, the old code caught up at 1.14 times the need, as at the festival.
With rounds from 50 ms it showed why divided streams were slow, which nobody had traced:

- A worker counted its wait for the others as its own time, and any empty segment set its rate to zero. By that rate it then sent one or two parts in each round.
- A span that had been divided while its copy had few ranges was never divided again, unless its rate doubled.
- A new receiver left its predecessor's workers running for 6 s. Their pulls moved the home's cursors under its own.

## Options

| Option | Verdict |
| --- | --- |
| Apply several segments side by side | Not built. It sends no fewer bytes. A remote read is a prefix of the whole stream, so the slowest range would still set the lag. And a successor would have to apply several segments. |
| Deflate the parts that are applied | Not built. It saves a sixth of the receiver's bytes, and adds work to the standby's loops. |
| **Divide from 12 MiB/s, and make workers quick and cheap to replace** | Chosen. |
| Apply all that the receiver holds before dividing | Not built. That goes at the receiver's speed, while workers fetch it again at 60 to 230 MB/s. An early division drops only what has come since the last segment. |
| Let a successor divide again at once | Built, and replaced by adoption. With rounds from 50 ms, a move put the stream about 2 s further behind. |
| Run workers where their rows are, since those leaders move less | Not built. At the festival they moved as often: once in 70 s, against once in 60. |
| Let a worker that has lost its range finish applying | At first rejected: a current stream was 1.50 s behind after a move, and 1.48 without it. That was the wrong case to measure; see below. |

## What each change gains

These are from the model. Each row leaves out one change, and has the figures for rounds from 20 ms and from 50 ms. *Behind* is the worst after the event, in seconds.
The model is exact, but any change reshuffles its rounds, which moves a speed by about 0.15 and a time by about 0.3 s.

| | Speed, in needs | Behind as the sale starts | After a standby's leader moves | After the receiver moves |
| --- | --- | --- | --- | --- |
| Before | 1.14; 0.52 | 0.9; 6.9 | 0.5; 12.4 | 1.8; 19.0 |
| **All the changes** | **2.50; 1.88** | 1.1; 3.2 | 1.3; 2.5 | 0.8; 1.7 |
| Dividing only from 32 MiB/s | 2.40; 1.68 | 0.9; 3.3 | 1.6; 2.6 | 0.6; 2.1 |
| Workers do not stage | 2.11; **1.15** | 1.1; 5.1 | 1.4; 7.9 | 0.7; 7.0 |
| Parts go by the rate alone, and not by their own times | 2.39; **1.26** | 1.2; 3.6 | 1.6; 2.7 | 0.6; 1.6 |
| Small segments lower the rate | 2.42; 1.91 | 1.2; **4.3** | 1.4; 3.2 | 0.7; 1.8 |
| No adoption | 2.38; 1.92 | 1.1; 3.2 | 1.3; 2.5 | **1.8; 5.0** |
| Nodes do not connect ahead | 2.47; 1.87 | **1.9; 4.0** | 1.7; 3.4 | 0.7; 1.7 |

- The third row shows no gain, because that sale was divided anyway, probably as it passed 32 MiB/s for a moment. The lower threshold is for rates and machines at which it would not be.
- A worker's own time, with the rule for small segments and nothing else, gained nothing: 1.05 and 0.47. We had expected it to be most of the cure.
- A home that is overloaded gives each range twice its writes, on purpose. The speed is then 1.9.
- With rounds from 100 ms the speed is 0.8, against 0.2. That stream still never catches up.
- Not measured alone: a part now leaves as soon as an earlier one is answered, and a span is taken back only if all its workers together receive little.

**The cost** is in the second row. A busy stream now has workers, so a move of a standby's leader puts it 1.3 s behind, where a receiver lost nothing. Its steady lag is 0.9 s, against 0.6.

## Real processes

Two cells of six ran on one machine of 32 cores, with TLS, 80 ms between them, syncs of 15 ms and 120,000 writes/s. The link was narrow for 6 s. Both programs had the new admission.

| | Time to catch up (s) | Writes per core-second | Errors |
| --- | --- | --- | --- |
| Before | 7.3; 8.3; 4.5 | 10,900; 15,300; 14,700 | 0 |
| After | 7.5; 6.9; 5.6 | 14,400; 15,100; 14,500 | 0 |

**That shows no gain, and no cost.** Loopback has no uplink to fill, and the narrow link rightly took the span back from its workers. An earlier trial with larger orders overloaded both programs alike, probably by the disk.

## On separate machines

The first run of the festival with this code did not hold its lag, which was 10 to 100 s. No span was taken back, all ten new receivers adopted their workers, and workers received at up to 230 MB/s. Two things stood in the way.

- **The valve.** Streams spent 60 to 90% of their time applying. At nearly every moment, some node of each cell held its standby ranges under 7.7 MB/s. Evaluating a streamed write took only 1.3 µs, so that saved little.
- **The stated lag was far above the true one.** A worker failed about every 11 s in each stream, and took its samples with it. The stated lag then rose until the stream had reached that moment.
  The receiver now keeps samples for the whole span. In the model, a stream that was 3.3 s behind had stated 11.1 s.

The second run had a wider valve and those samples. **Its lag was 1.6 s at the median and 24 s at p99, so the target of 2 s is missed.** Lag now drained, to between 0.5 and 1 s while leaders stayed put.
But 116 workers failed in 180 s, nearly all because their range was handed over, and 14 receivers moved. In the first 30 s a stream had such a change every 3 s, and ran at about half the need.

The model shows the same. A stream that is behind has large segments, and the receiver took 0.8 s to read and apply a failed worker's. So a worker that loses its range now finishes first.
With rounds from 50 ms and a move every 4 s, a stream that had fallen to 9.7 s behind now comes back to 1.7. That has not run on separate machines.

A later run of 60 s, on warm machines and with no fault, served every call. Its lag was **0.45 s at the median and 5.8 s at p99**, still without that change.
The longest lags followed a failed worker or a new receiver. A failure held the stated lag for about 3 s, where the model has 1.3.
We did not trace the difference. A guess is the new connections' own windows, which open from 32 KiB, and which the model leaves out.

## Two stories that changed

- `TestStoryAStandbyTakesNoFreshnessFromAFrozenHome` cuts its links once the directory has decided, since a relay could bring the news first. An independent reading found it as strict.
- `TestStoryWorkersThatShareARangeFindNoLossInASoundHome` moved the receiver to have the span taken back, which adoption ends. It now asks for a comparison instead, and asserts the same.
  With its bug put back, it fails in 4 of 12 seeds that have workers, where the old scene failed in 6. Two of those are among its usual seeds. Holding up the adoption instead caught only 2.

## What remains

- A stream is still as slow as its slowest range, segment by segment.
- A division still drops what has been received and not cut. So does a new receiver of a span that has no workers.
- A new receiver has no samples, so its stated lag still rises until it has caught up with its own start.
- Each move of a standby's leader still stalls its whole stream for over a second. Only a worker that is not addressed by its range could outlast that.
- A new worker waits 0.6 s for its connections. Only the range's followers could open them ahead.
