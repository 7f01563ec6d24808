# A crash on the same boot still cannot rejoin as a planned stop does

- Bugs: records-6 and records-12, after a crash
- Status: not built. The model has a counterexample, which voids the target of 5 s for a crash beside a dead node.
- Repeat: `go test ./internal/replication/rejoin -v -run 'TestModel/.*(shared|idle|running_one|old_process)'`

## The idea

A planned stop leaves a seal ([5361](5361-a-planned-restart-beside-a-dead-node.md)). A running node could keep one in shared memory, and update it before every acknowledgment. A copy of the disk would not have it,
so after a crash on the same boot, a disk that matched it would have every promise of the last process. The witnesses would show that no copy had run elsewhere.

## What the model says

It has three nodes, two entries and two bad disks in turn, and the real `Inquiry`. One node keeps one seal, and its machine is saved once.

| Rule | What is put back | Result |
| --- | --- | --- |
| Shared memory | Any disk | Safe, in 96,786 states |
| Shared memory | Also a whole machine, saved between a crash and the next start | Safe, in 261,075 states |
| Shared memory | Also a machine that was saved while the node ran. The old process dies before anybody hears it. | **An entry is lost.** |
| Today's | The same | Safe, in 1,103,745 states |
| Today's | The same, but the old process goes on | **An entry is lost.** |

The counterexample has one bad disk:

1. A's machine is saved, with a seal that names B as its witness.
2. A and C commit an entry that B misses.
3. A's machine is put back, and a new process starts. The boot, the seal and the disk all match.
4. C is silent. B is the process that the seal names, and nobody else has asked it. A and B elect a leader without the entry.

A and B have just the state that they would have if A had crashed at step 1. So no record on A's machine can help, whatever it holds.

## What we had not written down

The last row holds today, and for any Raft: a process that goes on from a snapshot of its memory cannot tell that from a pause. The assumptions did not exclude it, and now do.

So shared memory would add a loss in only one case: a snapshot of a running machine is put back, and the node is killed before its network is connected. That is the careful way to use such a snapshot, and is safe today.
If snapshots of running machines were ruled out altogether, the first two rows say that the rule would be safe. That is a weaker promise, and we did not make it.

## Other ideas, which were not modeled

| Idea | Why it falls short |
| --- | --- |
| B compares A's monotonic clock with its own, since a restore takes time | A hypervisor may advance that clock at a restore, and a clone needs no time. |
| While C is silent, A promises B to ignore C until B releases it. B then has all that A commits. | It needs no shared memory, and covers a reboot. But if B then dies and C returns, a majority with no restart is closed. |
| The same promise, as a lease | Every such change of sides stalls for the lease. And a replaced A that still runs would outlast it, and join C. |

## What remains

A crash beside a dead node takes `node vouch`, or 10 to 15 s under a standing word ([6341](6341-a-standing-word.md)). A home that crashes while its standby is down still needs `cell adopt --not-restored`.
