# The promises, checked from outside

## The problem
The drills were written beside the system, and may share its blind spots. After the last fixes, someone who had written none of it
listed what the documents promise, and checked that with a recorder of their own, through the Go client, JSON and the command line.

## The method
Each of 48 writers owns a tag. Every write is a transaction that also counts, so each answer gives its place in the tag's history, and
an exact model says what any read or scan must show. Values are of 1 byte to 1 MiB, with deletes and ttls. Old requests are repeated,
with dated ids and with the caller's own. Sixteen more clients share four counters. Memtables were 1 to 8 MiB, and ranges split at 2 to 8.
When the recorder was made to change some of its own ids, the checker objected 74 times in 6 s.

| Fleet | Faults | Writes | Repeats | Wrong answers |
| --- | --- | --- | --- | --- |
| One cell of 5 | Kills, pauses, cuts, wipes, an old disk, all restarted | 131,923 | 41,588 | 0 |
| One cell of 3, ids kept for 40 s | Restarts | 61,897 | 13,319 | 0 |
| One cell of 3, scans of up to 20,000 keys | Restarts, a wipe | 2,597,761 operations | 26,662 | 0 |
| Three cells, with jobs and a loan | Two failovers, a failback, a drain, no directory | 84,855 | 29,177 | 0 |
| Three cells, a backlog of 2 MiB | Three failovers, damaged files | 118,777 | 38,617 | 0 |

The failovers dropped 447 of the writers' writes. None had waited for its standby. Salvage listed every put; the 19 that it left out
were deletes, which in the 12 that we traced followed a delete, or a put old enough to have expired. All 72 accepted jobs finished, no two
runs of a task overlapped, and no node ran both pools. A dead machine's task ran again after 14.3 s, and a dead cell's after 24.0 s.
The machine's load was about 200 on 32 cores, so no target of speed was judged.

## A damaged value could keep a node down for good
Pebble 2.1.7 panics if it meets a bad block while it rewrites a blob file, and does the same rewrite after a restart. One node died seven
times so. `bad-disk/flipped-values` had missed it: only a file that is 30 s old and has garbage is rewritten, and nobody may read the block first.

| Option | |
| --- | --- |
| No rewrites | Dead values would hold their space. |
| Check the file when Pebble announces the rewrite | It holds its lock then, so every write would wait. |
| Check it as the output is created | Chosen. No lock is held. It costs a second read of the file, which we have not measured. |

Returning the error was not enough, since Pebble drops it and tries again at once, so the store reports it. With the fix, the same node
set the same store aside, and was rebuilt. The first test failed about one run in four, because it damaged one of two blob files, in a map's order.
It now damages both, and passed 300 times.

## Remote reads can go backward between commands
Cut off a key's standby, fail that cell over, and put with `--wait-remote`. Then `get --remote` shows the new value through one node, and the
old through a node of the cut-off cell, in the same epoch. The lag that it gives is true. A Go client remembers its watermark, and was never
taken back, but a command remembers nothing. A lease for standbys would end remote reads just when the home is gone. A least watermark in the
request would do, and is not built. The documents now say what holds.

## Changed tests
| Change | As strict? |
| --- | --- |
| No `shareCut`; `TestWhereASegmentIsCut` | Stricter. An excuse is gone, and two cases are new. |
| Runs with jobs need not fall silent | Yes. Other runs still must, and these must still answer every request. Nothing checks that a cell with jobs is quiet. |
| `(jobs)` spans in `serveEverywhere` and `Stated` | Yes. No client can write to them, and a failover does not count them. |
| `two-pools` removes two guards | Yes. Seed 7 catches it. |
| The six of [185](185-a-review-of-the-faster-store.md) | Yes. Each only adds a demand. |
| Capacity against late throughput | Stricter than busy cores, which passed at a sixth of the capacity. |
| Memory against `--memory` | It tests the promise, but allows more growth to a node that began under 256 MiB. |
| The lease count leaves out moves | **No.** It leaves out a whole cell if one span has moved, and reads 0 if that is every cell. |
| A stampede ends its load before it settles | **No.** It no longer shows the fleet becoming whole under load. It reports the spans that have no standby yet. |

All were judged by reading, but for `two-pools`. Capacity, memory and the lease count are figures, and fail no drill.
