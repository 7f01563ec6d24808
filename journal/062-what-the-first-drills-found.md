# What the first drills found

About sixty runs, with real processes: every drill at its defaults, on 32 cores and on 2, and variations with 3 to 38
nodes, five replicas, `--dead-after=600ms`, `--silence=20ms` and a log of 1 MiB. None found a wrong answer or a lost
write. The machine was shared and often far overloaded, so the times below are noisy.

## A follower that returns froze its leader (fixed)
The `deaf` scene passed, but its timeline showed a stall of 1,183 ms just *after* the cut healed, on ranges that had been
serving. Our first guess was the shared disk. Eight more rounds all had such a stall, of 260 to 1,536 ms, and logs with
microseconds showed who stopped: whichever nodes led the returning node's ranges.

A leader sends a heartbeat for each batch of reads. A node that cannot hear answers all of them when it can. To each answer
from a follower that is out of step, the Raft library responds with a full message of entries, read from disk on the
goroutine that runs every range of the node. A unit test shows 100 answers costing 100 messages.

| Run side by side | Worst stall on return: deaf, 8 rounds | Paused, 6 rounds at 15,000 writes/s |
| --- | --- | --- |
| As it was | 785 ms | 559 ms |
| Send nothing to a node that says it cannot hear | 177 ms | 465 ms |
| **Heed one such answer in each tick** | 309 ms | 332 ms |

The load average was 159, so this only shows that both help. We took the second because a paused node cannot say anything,
and has a backlog too.

## One large tag is split around for ever (open)
With `--split-size=300KiB`, the retry records of a hot item outgrew the limit. Halving a range does not halve a tag, so
the steward halved it again: 46, 45 and 44 splits closed in on three positions. That is safe, but ranges never merge.

It was found because the drill seemed to hang, for 284 s. It was searching for a key that hashes into one of the slivers.

## Starved nodes make more work for themselves (open)
With the race detector, seven nodes on two shared cores, and timers shortened for the drill, `reshape` saw 694 elections in
eight minutes. Nodes that missed their reports were called dead, and repairing them took more of the cores. The cell did
settle each time. With default timers, no race detector and no faults, two cores gave no election in 20 s.

## A stall that was not one
Under overload, `chaos` reported a stall of 69 s. The load was a minute behind, and its ranges were splitting. We believe
that a request was counted against a range that did not exist when the request was due. Stall figures mean little once the
load is not being held.
