# The next segment is staged while the last is applied

- Tests: `internal/multicell/stream/staging_test.go`, and a quarter of the simulation's seeds, which stage segments of any size
- Benchmarks: `BenchmarkBacklog` in that file, and `BenchmarkCatchUp` in `internal/lab/streambench`

## The problem

A receiver compressed, stored and applied one segment at a time, and caught up at 19 MB/s. The target is 60, with no refusal. A checkout's write is 160 bytes, so that is 375,000 writes a second.

A log of each segment's times, on four shared cores, showed three limits in turn after a narrow link had widened:

| Limit | Evidence |
| --- | --- |
| The window opens slowly for 2.25 s after the last late answer. | Segments of 1 to 2 MB for the first 1.5 to 2.5 s, with nothing left waiting |
| Applying | 55 to 70% of a large segment's time |
| Compressing and storing | The rest. So overlapping them can gain 1.4 to 1.8 times. |

## The roofline

| Stage | Ceiling | How known |
| --- | --- | --- |
| Pulls of one range: eight of 1 MiB in a round trip | 95 MB/s | Derived |
| One TCP connection across 80 ms, with Linux's 4 MiB send buffer | Under 50 MB/s on the wire, or 80 of checkout's entries | Derived |
| The receiver's goroutine: inflate, parse, copy, deflate | 200 MB/s | Its profile |
| One standby range: its leader parses each entry and encodes it again, and three nodes log and buffer it | 65 to 100 MB/s | The quickest segments |
| A node's one spill, shared with its own clients | 600,000 writes/s, or 95 MB/s less their share | An earlier profile |

## Options

| Option | Result |
| --- | --- |
| Commit the next head while the last segment is applied | Not built. A successor would have to apply two segments, and members, receipts and reports all assume one. |
| **Store only the next segment's rows meanwhile, in a second set** | Chosen. Staging decides nothing: the entries stay in their feeds, and the rows are used only if the real cut takes the same shipments. It also ends the extra head that stored receipts before rows were overwritten. |
| Ship the home's entries as they are | Not built. All of the home's work for pulls was 0.6% of the nodes' CPU time at 50,000 writes/s, and 2.9% while catching up, of which compression is 1.2. An earlier trial's 4% was within its noise. A whole entry also has the superseded writes of hot keys, the delete log's rows and the full header, and its dates are not converted. |
| Store the answers as they came, as a keeper does, and so compress nothing twice | Not built. It would save 0.6% and 1.7%. A cut falls inside an answer, which would then belong to two segments. |

## Figures

Two cells of three on 32 cores, 80 ms apart in user space, selling 100,000 writes/s. The link was 2 Mbit/s for 12 s. The rate is the slower stream's, after the first fifth of its backlog. The programs took turns.

| | Writes copied in a second | Time to catch up | Callers' errors |
| --- | --- | --- | --- |
| Before | 110,000; 169,000; 192,000 | 12.8; 5.8; 6.1 s | 34,592; 0; 0 |
| Staged, with lists and parts sized ahead | 198,000; 189,000; 223,000 | 5.2; 4.8; 6.2 s | 0; 0; 0 |

That is 30 to 36 MB/s, so **the target of 60 is missed by nearly half**. The median gained 17%, and the ranges overlap. The host withheld time in five of the six runs. The sizing was not measured by itself.
Three later runs, with a stall of 10 s, gave 137,000, 197,000 and 188,000, with no error. In two of them the sale ended first, which flatters them. Checkout's p99 over a whole run was 69 to 102 ms, and once 790.
In the model, where each command waits 50 ms and CPU is free, staging took 63 MB/s to 75, with 80 offered.

Storing is now hidden: a segment of 16 MB is staged in 80 to 230 ms, and applied in 250 to 460. **Applying is the limit, at about 40 MB/s,** or 4 µs a write, in what is probably a single range of the standby. A stream's writes count as no load, so a standby splits only for its size.

At 150,000 writes/s with TLS, on 12 cores for 15 s with no delay between the cells, there was no refusal, and the lag's p99 was 228 to 373 ms. But checkout's p99 was 25 to 40 ms, so the rate was **not held**, and it made 16,200 to 17,500 writes per core-second, **against 28,000**.
The stream's own code, at both ends, was 6% of a profile at 50,000 writes/s. The rest is six replicas and their rounds.

## What failed

- **Counting a stream's writes as load (`5cc69750`, reverted),** so that a busy standby splits. It copied 212,000, 223,000 and 149,000 writes a second. But at 150,000 writes/s, checkout's p99 was 34, 1,270 and 643 ms. The second of those runs had 51,517 refusals and an unknown lag, whose cause was not found. Splits under load are the likely one.
- Counting the overlapped time of staging in a segment's rate made the segments grow more slowly. It now counts only what is left after the last segment was applied.
- With two segments waiting, a receiver that was catching up looked saturated, and divided its span. That threw away all that it had received. A full segment now counts only if it does not gain on the home.
- The successor of a busy receiver began at rest, and could wait a second before it pulled. By then the window that it had inherited was gone. It now pulls at once.

## What remains

- Give a standby its home's split points as the home splits, so that three leaders apply, and no split comes at the peak.
- Let a following range log a shipment as it came, with no parsing, no pending view and no second encoding.
- Let the window open at once when a narrow link has clearly widened. That is a third of the time to catch up.
- `Evaluator` has given salvages, backups and the standby's writes to `salvager`, `backupServer` and `copyWriter`. Each still embeds it, and sees all its fields. The home's side of a stream is still in `Evaluator`.
- Neither this nor [6522](6522-a-failed-worker-is-replaced-alone.md) has been through the drills, a real power loss or an independent test. Of the simulation's stories, 168 about streams ran, with two seeds each.
