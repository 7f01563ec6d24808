# Where the festival's time goes now

- **900,000 writes/s is served whole** for three minutes, through a power loss and a limping machine. The highest such rate was 300,000.
- **1,200,000 is not.** It fails 0.03% of calls, where `a70e083e` fails 4.2% on the same machines. On quieter machines, four runs of one minute with no fault had no error.
- No answer was wrong, and the books balanced in every run that is said to have them.

## The questions, written before each loan of machines
One machine is full at 200,000 writes/s ([6760](6760-the-festival-at-full-rate.md)), so only separate machines can answer these.

1. A rehearsal on eleven small machines: do the schedule of faults and the measurements work, so that no time at full size is spent on them?
2. With the changes to admission, the client, rounds, placement and streams, what rate is served whole for three minutes, through a power loss and a limping machine? What binds next?
3. On nine servers, each as loaded as the festival's: a refusing loop is on a processor for under half of its busy time. What does it wait for, and does a thread's priority cure that?
4. With larger frames, placement by each loop's time, and batches that grow with the turn: is 1,200,000 held, and do huge pages lower the CPU?
5. On the merged code, beside a70e083e on the same machines: is 1,200,000 served whole for three minutes, with both faults and balanced books? What does each part gain by itself?

## The method
It is that of [8000](8000-where-the-time-went.md): three cells of 30 on 30 machines of 8 cores, 12 more for 24 copies of the load, TLS, 80 ms between regions, and default settings. Each run had a new fleet.
In a run of 180 s, one machine was cut off and lost its power from 60 to 100 s, and two of its three nodes dropped unsynced writes. From 125 to 165 s, another's nodes ran for 10 ms in every 40.
The five loans took 317 core-hours. **Every figure is from one run.** Compare only within a loan. *Errors* are a share of the calls offered, *lag* is what remote reads stated, and *steal* is the mean and then the worst machine's.

## Beside the last release
These ran in this order in the last loan. Its hosts withheld about 60% of one server's time throughout, and often 30 to 60% of a second's.

| Code | Offered | Errors | p50, p99 (ms) | Lag p50, p99 (s) | Nodes' cores | Longest stall | Orders read back |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `894b24b8`, on machines that had just started | 1,200,000 | 0.51% | 32, 2,900 | 0.7, 12 | 96 | 1.7 s | 51,474,533 |
| `a70e083e` | 1,200,000 | 4.2% | 46, 2,785 | 25, 169 | 101 | 4.4 s | 44,574,136 |
| **`09b124d5`** | **1,200,000** | **0.026%** | **30, 758** | **0.7, 56** | **96** | 2.2 s | 52,375,871 |
| **`09b124d5`** | **900,000** | **None** | **17, 59** | **0.3, 3.0** | **72** | 1.1 s | 39,316,582 |
| The target | 1,200,000 | None | 25, 150 | p99 2 | 75 | | |

`drill record --light` ran beside the three runs of new code, and passed with over 450,000 calls each time. `09b124d5` ran before a last change to the directory's inventories and moves was merged into it.

## Where the time goes, at 1,200,000
**It took 180.4 s to the last answer. The limit is 180 s,** the load's own pace, and `a70e083e` took 191 s. Each resource needs less than that:
the CPU that was used needs 101 s of the 240 cores, the most wanted item's 22 million calls need 84 s of one loop at 3.8 µs, and the network needs 56 s at 51 of 165 MB/s.

| Phase | Half, 90%, last (s) | Long tail | Servers: computing, sending, on disk, idle, stolen | Why the last were last |
| --- | --- | --- | --- | --- |
| Loading items, 24 copies | 1.5, 1.7, 2.0 | 0.3 s | 10, 7, 1, 75, 7% | Not traced |
| The sale, 24 copies | 180.4, 180.4, 180.4 | None | 41, 16, 2, 33, 9% | None was late. |
| Catching up, 6 streams, from the sale's start | Four kept up, the fifth by 189; the last had not then | Unknown | The same | Both late ones fed the cell with the limping machine and two starved ones. |
| Reading back, 24 copies | 55.0, 55.3, 55.5 | 0.2 s | 34, 12, 0, 47, 7% | Waiting for servers, which refused some of those reads |
| One write | 30 ms typical; slowest 1% over 758 ms | | | Ranges that were overloaded for some seconds |
| One read | 30 ms; 717 ms | | | The same |

*Sending* is the CPU outside the nodes, mostly the machines' virtual network. The callers spent the sale 40% computing, 17% sending, 35% idle and 8% stolen.
A write spent 26 ms in its node on average. A batch waited 11 ms for a majority, although a sync took 1.1 ms, and ticks were 7 ms apart. The round trip between machines was 6 ms, and 48 at p99.

No call failed in the first 100 s, which had the power loss. All 112,555 errors came from 100 to 160 s: first as the dead machine returned beside two starved ones, and then while another limped.

## What stands in the way
1. **The machines are nearly full.** One delivers about 5.8 of its 8 cores before threads queue for them, and the mean need is 4.5. So one that loses a third of its time cannot carry its share.
   An execution trace of busy loops showed them running for 1.5 s in 2, but on a processor for 0.6 to 0.8. They waited for Go's scheduler for 4% of that time, for locks for 3%, and otherwise for the kernel or the host.
2. **No function is worth much.** Of 101 cores in the second minute, loops took 28, spills, flushes and compactions 25, callers' frames 13, and reading ahead 9. [8303](8303-why-cpu-rises-after-a-minute.md) has the trials of the store.
3. **The most wanted item needs 60 to 100% of a loop,** by the machine that it lands on. A hand-over or a neighbor then overloads it, and failed orders add releases to its load.
4. **A stream goes at the pace of its slowest range,** and each hand-over of a standby's leader costs it about 3 s ([8400](8400-streams-with-speed-to-spare.md)).
   In the run above, two streams' stated lag rose by a second each second for a minute, and one then fell from 39 s to 1 at once. So part of that lag is probably overstated. We did not trace it.
5. A node that had just restarted was handed a leader, and refused calls for 45 s at 30,000 a second. We guess at its cold caches.

## What each part gains
Each of these ran for 60 s at 1,200,000 with no fault, in the last loan, with one part put back as it was in `a70e083e`.

| Put back | Errors | p50, p99 (ms) | Lag p99 (s) | Cores |
| --- | --- | --- | --- | --- |
| Everything: the first minute of the run above | 3.6% | 35 to 45; over 1,400 | Not separated | 98 |
| Admission, in the code from just before it was merged | 0.52% | 26, 2,867 | 19 | 88 |
| The client, in the load only | 1.8% | 37, 1,294 | 27 | 90 |
| Placement | 0.18% | 28, 2,540 | 15 | 89 |
| Streams | 1.3% | 26, 6,193 | 10 | 86 |
| The rule for ticks | 0.09% | 27, 2,589 | 6 | 88 |
| Nothing, before the fix below: the first minute of `894b24b8` | 0.95% | 31 to 37; over 890 | Not separated | 95 |
| Nothing: the first minute of `09b124d5` | None | 26; 107 to 150 | Not separated | 92 |

**These do not separate the parts.** Only the client's row has the fix below. In the others, the errors depend on whether the hot range was split and where it landed, which is why old streams seem to cost errors.
What does stand out is that the old client adds 10 ms to the median, and that old admission and the old client leave the refusing to the nodes. The rule for ticks shows no gain in CPU here, and the streams' changes none in lag.
A second run with nothing put back was lost, because the disk for the results was full. Each part's own entry has its gain in a model or on one machine:
[admission](8100-a-window-of-rate-times-horizon.md), [repeats](8200-repeats-and-hand-offs.md), [the client](8201-a-window-and-a-forecast.md), [frames](8202-frames-for-many-leaders.md), [ticks](8300-ticks-that-follow-the-usual-round.md),
[anchors](8301-anchors.md), [loops' time](8302-leaders-go-by-their-loops-time.md) and [streams](8400-streams-with-speed-to-spare.md).

## Three nodes, beside the last release
The two took turns on one machine of 32 cores, three times each. Every answer was right. The host withheld up to 8% in the worse runs.

| Load | | p99 (ms) | Errors | Writes per core-second |
| --- | --- | --- | --- | --- |
| 200,000 writes/s with own ids, for 60 s | `a70e083e` | 864; 2,441; 975 | 203,791; 5,759,933; 859,046 | 31,703; 30,709; 31,556 |
| | `3efdccb4` | 46; 124; 61 | None | 29,411; 28,747; 28,268 |
| 120,000 likewise | `a70e083e` | 28.3; 13.8; 43.3 | None | 27,602; 28,649; 25,072 |
| | `3efdccb4` | 14.8; 16.5; 23.0 | None | 29,377; 25,910; 24,104 |
| 60,000 for 30 s | `a70e083e` | 21.2; 9.6; 12.3 | None | 20,725; 29,107; 24,115 |
| | `3efdccb4` | 9.8; 11.7; 11.1 | None | 28,112; 23,783; 25,683 |

One caller on an idle cell had a median of 0.97; 1.26; 0.96 ms, against 0.89; 1.06; 1.01. So 200,000 is now served whole, but not within 20 ms, and at 9% more CPU for each write. We did not profile that rate.

## What the runs on the way showed
| Run | Result | What it led to |
| --- | --- | --- |
| The first versions of all four parts, without the frames | 105 cores, 13 million refusals in 120 s, and lag of up to 100 s. Its books were not read, because we stopped it too early. | A node that waited for a core took itself for full, and shrank its batches. Leaders stayed on such nodes. The standby's valve set the streams' pace. |
| Those mended, on machines that had just started | 0.37% errors, nearly all at the hot range in the first minute. 102 cores. | The hot range was not seen as hot while it refused. The client gave up calls that had 9 s left. |
| The same code for 60 s, four runs later in that loan | No error, p50 27 ms, p99 111 ms, lag p99 5.8 s, and 91 cores | |
| `894b24b8`, above | The most wanted item had 62% of its first range. Chance took that for the 67% at which a range counted as filled by one tag, so it stayed whole for 40 s, at 200,000 calls a second. | `09b124d5` raises that share to 80%. |

## Trials that lost
They are in `74ffb42b`. Each ran for 60 s in the same loan as the second row above, beside the run with no error.

| Trial | Errors | p50, p99 (ms) | Cores | Steal |
| --- | --- | --- | --- | --- |
| None | None | 27, 111 | 91 | 5%, 13% |
| A loop that is 75% busy gets its own thread, at nice -15 | None | 32, 266 | 92 | 8%, 23% |
| Transparent huge pages for the whole machine | None | 29, 136 | 86 | 8%, 42% |
| That, and compactions and flushes at nice 10 | None in the 14 copies that we have | 28, about 90 | 91 | 7%, 29% |

On nine overloaded servers, a raised loop did get its processor, for 80% of its time in place of 45%. It then waited for locks that lower threads held, and errors rose from 3.8 to 5.1%. Lowered compactions had 1.8%, and `GOMAXPROCS=3` 3.2%, with no cause that we could tell from chance.
Huge pages may save 6% of the CPU. A node would have to ask for them itself, which puts `--memory` at risk, so that was not built.

## Wrong guesses
- We expected larger frames and ticks to save 20 cores, as the trials of 8000 had. The merged code saves 5, while it places a sixth more orders and copies them all.
- We credited the first runs with no error to priorities and huge pages. The control had none either. The first run on new machines was the worst in each loan, perhaps because their hosts had yet to supply their memory.
- We expected the power loss to be the hard part. The return of that machine cost more.
