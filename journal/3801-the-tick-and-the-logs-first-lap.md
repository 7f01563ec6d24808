# The length of a tick, and a log that has no spares yet

## The profile

These are shares of the nodes' CPU time, by `perf` on a busy machine, with blocking callers and an 8 ms tick.

| % | Nine nodes, 2,000 writes/s for each copyset | Three nodes, 40,000 writes/s |
| --- | --- | --- |
| The log's write and sync | 21 | 12 |
| Go's scheduler and monitor, and the loop's sleep | 31 | about 15 |
| Peers' frames, with their socket calls | 15 | 8 |
| Decoding and reading ahead | 6 | 18 |
| Admission, evaluation, Raft and answers | 11 | 25 |
| Applying and spilling | 3 | 16 |

Waking a thread (`finish_task_switch`) is the largest single symbol in both, at 24% and 10%.

## The tick

Every request waits while its whole batch is decoded, evaluated and answered, so the median rose from 8.5 ms with 32 requests in a tick to 16 ms with 640. Halving the tick only at 1,024 requests was too late.
The tick now allows 10 µs for each request. It is 10 ms under a light load, 8 ms at 30,000 requests a second, and 4 ms at 100,000.

Each store also draws its own size for a spill. All 30 nodes had spilled in the same second, which stalled writes for 62 to 159 ms in six runs of six. Afterwards the longest stalls were 141, 37 and 82 ms, so a gain is not proven.

| `94bd8a7e`, three runs on a quiet machine | Before | After |
| --- | --- | --- |
| 30 nodes, 20,000/s: cores | 3.00; 3.35; 3.18 ([3301](3301-the-loop-serves-its-sockets.md)) | 3.00; 3.73; 2.72 |
| 30 nodes, 150,000/s, whose tick did not change: p99, ms | 27.8; 18.2; 22.5 | 27.0; 19.2; 18.6 |
| 3 nodes: median, ms | 24.6; 19.7; 23.3 at 150,000/s | 58.1; 18.8; 13.5 at 160,000/s |

The runs differ among themselves by more than the change does. We kept it because a fifth fewer rounds under a light load follows from the rule itself. That costs about 1 ms of the median.
`TestTheTickFollowsTheLoadAndTheLatencyThatIsLeft` and `TestTicksEndAtTheSameCellTimeOnEveryNode` have the new lengths.

Ticks out of phase gave 27,300 and 29,400 writes per core-second on three nodes, against 30,800 and 30,100 in phase, so they stay in phase. A run of that and of a 6 ms tick on 30 nodes was void, since the host withheld most of the cores.

## Zeros ahead of the log

A sync that lengthens a file waited for the disk four times: for the data, the extents, the inode and the flush. A log does that until it has gone round, which takes 512 MiB, or half an hour at 2,000 writes/s.

| Option | Verdict |
| --- | --- |
| Fill whole segments in the background, as PostgreSQL does | Every node of every test would write 16 MiB as it started. Not built. |
| Always add 1 MiB | The trial below. On a disk of 2 MiB/s it would stall a sync for half a second. |
| **Add 32 batches' worth, while the disk is quick and has room** (`1ab31a02`) | Chosen. |

Six nodes at 4,000 writes/s, in turn on a busy machine, used 0.80, 0.54 and 0.60 cores without the trial, and 0.59, 0.52 and 0.47 with it. **A node whose log has gone round gains nothing.**

The log's model of power cuts now extends some writes. `TestAPowerCutLosesNothingFromRecycledFiles`, changed for one run to extend every write, passed 1,538 cuts of a real ext4. The seeded simulation does not extend its logs.
The drills that tear a log or flip its bits now skip zeros at a file's end, or they would often damage nothing.

## More cores for a node

We built no second loop in a process, and only measured more processes. Each was offered its rate for 12 to 14 s on 12 cores, from a cold start.

| Three domains | Offered | Completed | p99, ms | Writes per core-second |
| --- | --- | --- | --- | --- |
| One process each | 160,000 | 144,000; 154,000; 154,000 | 475; 199; 161 | 39,900; 35,000; 37,500 |
| Three processes each | 250,000 | All, with no error | 90; 67; 63 | 30,000; 31,900; 29,600 |

One process uses about 1.7 cores, of which the loop is 35 to 45%. Several loops would each need a log and rounds of their own, so they could save only heartbeats and memory over several processes.
Two of the runs with one process had needless elections while they were overloaded. We could not repeat that, and do not know its cause.
