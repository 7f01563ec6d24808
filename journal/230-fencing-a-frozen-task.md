# Fencing a frozen task

## The problem
A machine that is frozen past its lease wakes with its tasks running, and nothing on it can kill them before they write. P11 says
that no effect of an old lease is accepted once a newer one is granted. The write can go to any range of any cell, and the
scheduler that granted the newer lease knows none of them.

## Options
| | Why not |
| --- | --- |
| Each range remembers the highest epoch that it has seen for each task | The usual fencing token. It refuses the old lease only where the new one has already written. A zombie can still write every other key, and does so most easily when its successor is slow to start. It also adds state that must split, stream and be forgotten. |
| The scheduler writes the new epoch into every range before it grants | Correct, but a grant waits for every range of every cell, so one dark cell stops all reruns. |
| Each write asks the scheduler | A round trip for each write, perhaps between regions, and a pause between the answer and the write still lets it in. |
| The token carries an expiry date, and is renewed | It compares wall clocks, and P11's own schedule steps the frozen machine's back. An environment variable cannot be renewed either. |
| Check at the door, against a list of revoked leases | A node that is cut off from the scheduler has a stale list, and a queue lies between the door and the range. |
| **The range's leader needs a permit: the scheduler's word that the task will not be granted again for so long** | Chosen. |

A permit is a lease on the *absence* of a grant. Silence refuses, so no cell has to be told anything, and only monotonic clocks
are used. The scheduler stores nothing for it: a new one assumes that the last gave every permit that it could.

## What we nearly got wrong
**A permit outlives a task that exits.** The first plan made a permit as long as the rest of the lease, about 12 s, since no grant
comes before that. But a task that exits, for a retry or a loan, is granted again at once, and its last write may still be in a
socket. So the scheduler must wait permits out too, and their length became a trade:

| Term | Lasts without a scheduler | Delays a rerun, if the task wrote lately |
| --- | --- | --- |
| 12 s | 11 s | 13.2 s |
| **4 s** | 3 s | 4.4 s |
| 1 s | 0.75 s, less than an election and a round trip between regions may take | 1.1 s |

All *derived*. A task that never writes never has a permit, and waits for nothing.

**The turn's clock is too early.** Replication reads the clock once for each turn, and then takes what has arrived. If the process
is paused in between, a zombie's write that was sent after its successor's is judged by a time from before the pause. The check
therefore reads the clock itself, after the write has left the queue. Whatever is ahead of it in the log had then arrived before a
moment at which the permit held, so none of it is the successor's.

**A refusal must not hide an earlier success.** The check comes after the look-up of the request id. A retry of a write that ran
gets its first answer, and not "never took effect".

## The lease belongs to the connection
We had left room for it among a command's flags. But gRPC and JSON calls are forwarded by one shared client, and that client slows a
whole range down when a request is refused. One task without a permit would have held up everybody. Each task gets a forwarder of
its own instead, up to 256 on a node, and the wire format did not change.

## Cost
512,000 adds through one replica, in batches of 256, five times each, on a busy machine:

| | Fastest | Median |
| --- | --- | --- |
| Without the check in the code | 1.15 µs | 1.30 µs |
| A write with no lease | 1.00 µs | 1.37 µs |
| A task's write | 1.11 µs | 1.20 µs |

The noise is larger than any difference. A write with no lease costs one comparison with nil. A task's costs a reading of the
clock and of two atomic words, for which the measurement used a copy of the check.

One task's token then made 5,238 adds over JSON, one at a time, to a key in another cell. Meanwhile its scheduler's leader was paused
three times, killed once and cut off once, for 4 s each. No write failed, and the slowest took 108 ms, at a load average near 300.

## What is left
A node asks each granting cell once a second, for all its tasks together. If tasks of one cell wrote to every node of a fleet of
40,000, its scheduler would get 40,000 questions a second (*derived*). Each cell's envoy would then have to ask for its nodes.
