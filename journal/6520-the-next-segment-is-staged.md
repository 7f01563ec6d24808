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

FIGURES
