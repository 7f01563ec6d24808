# A review of tasks' tokens, full disks, and the restored tests

2027-01-01. An independent review of [550](550-what-a-tasks-token-may-do.md) to [552](552-evicting-tasks.md) and
[570](bugs/570-a-loan-granted-after-the-final-checks.md) to [572](572-restoring-weakened-tests.md), and of the checks that
[521](521-the-record-of-a-failover.md) changed. The reviewer wrote none of that code. All runs were on a very busy machine.

```sh
go test -tags e2e ./internal/jobs/runner -run 'NoTaskIsEvicted|AChildThatShares|WhoseChildRanOut'
go test ./internal/lab/check/history -run TestEachCheckBetweenCellsCanFail
go test ./internal/lab/localfleet -run SetDiskSpaceAside
```

## Faults that were proved, and fixed
**A task was evicted for the files of one that had already ended.** A task that fills the disk often fails at once by itself.
While its files were being deleted it was no longer measured, so the next poll ended the largest of its neighbors. The test
failed 3 times in 3. A run is now measured until its files are gone, and the poll waits for deletions that are under way. Our
first fix only waited, for up to 5 s, and the test still failed twice, most likely because a deletion took longer than that.

**Without cgroups, a task could be evicted at half of its memory limit.** A child of `vfork` or `posix_spawn` has its parent's
address space until it runs another program, and `/proc` shows that memory in both. A task that held 160 MiB was to be evicted for
exceeding 256 MiB. The test holds the child in that state; we did not measure how often a poll meets it by chance.

| Option | | |
| --- | --- | --- |
| Evict only after two polls in a row | not built | It doubles what a runaway task can take, and a task that starts programs all the time would still be evicted. |
| Leave out children that have not run a program yet | not built | It would miss the workers of a server that forks. |
| **Ask the kernel, with `kcmp(2)`** | chosen | It is exact. Where the call is refused, the child is still counted twice. |

**A large local fleet no longer fitted on a disk.** Each node took 95 MiB before it stored anything (measured), and that includes
batch nodes. A thousand would take 93 GiB (derived). The new
flag `--no-disk-reserve` brings a node to under 1 MiB (measured), and a local fleet of more than 64 nodes passes it. Smaller fleets keep
the reserve, so that the tests and the drills run what a real node runs.

## A fault that was proved, and is not fixed
**A token with only the role `jobs` can still reach another job's tables.** Tasks on a machine share a user. On real processes with TLS, a task of such
a token read another task's token from `/proc/PID/environ`, and that token read a table which the first could not. Entry 550 and
docs/operations/security.md did mention this, but the table of roles said the opposite, and the help of `token create` still said that a task can write
every table. Both are corrected. The cure is a user or a container for each task, which is a change of design.

We found no other way round a task's rights. We read the rule for every HTTP path, the native, Redis, gRPC and JSON listeners, the parsing of a
job's file, updates and scaling, output, the console and the event log.

## Suspicions that were not proved
- A compaction that waits for space keeps its unfinished output. If that output is what filled the disk, only an operator or a restart frees it.
- A follower with an exhausted disk judges from its own links whether its range needs it. If the leader cannot reach the other follower, and this one can, it may
  go on dropping entries that cannot commit without it.

We found no way for the reserve to lose a write or to acknowledge one falsely: a failed sync is never repeated, and a write that is cut short goes on from
where it stopped. We also suspected that a leader with no majority would answer `disk_full`. It does not, because it answers `no_quorum` first.
The change to admission only holds a rate while a bounded delay grows, so it cannot hold it for long. We found no fault in it.

## The changed tests
| Test | Verdict |
| --- | --- |
| The history checker's treatment of a failover's reply | **It was weaker, and is restored.** It checked no figure of a reply that called itself a repeat, even when no other request could have made the promotion. It also read only the reply's records, and not the streams that an operator is shown. Four bad records passed, and now fail. Applying `--max-loss` only to a request's own streams is right. |
| The fleet checker finds a statement by its ID | The lookup is more exact. But it too **stopped reading the reply's streams**, so the simulation now demands that they equal the records. |
| `TestMemoryLimit` | **It was weaker, and the lost case is back as a test of its own.** With the supervisor's last look for an out-of-memory kill removed, it still passed. |
| The numbers of f0460c5, 1880a75, 7550d21, 7570fb1, b780731, 37251d9, 7333064 and 1339298 | Each is as it first was. We compared each commit with the one that undid it. |
| The exact cut-off (840e0d2) | Exact again, in two cases. We read entry 560 on the checker's two holes, but did not test it further. |
| Every kind of job event, in 100 seeds | Accepted, though it is not the same check. An event that becomes rarer is noticed later, and only by the full tests. The check is of the simulation's reach, and every check of the product now runs on more seeds. |
| The comparison with Redis | Stricter. It counts transactions and not sequences, and compares what follows an abort. |
| The READMEs' examples | Stricter than any earlier version. |
| `TestARealOverloadIsNotTakenForAFailure` | It only adds a check. |
| The final checks wait for requests | Right. They now cover late loans, and fail if a request is never answered. |
| `bubble.Test` | Accepted. No assertion changed. Under the race detector, goroutines interleave in fewer ways. |
| The loan test | Stricter. It still checks that nothing was written, and also that the old token cannot read. |
| Three tests that demanded `spans: 0` | They demanded the fault. Their replacements still check that no second promotion happens. |
| The directory's fence, obstacles and relief stories | Only times moved, by at most 0.8 s, and one reply now includes an earlier failover. No loss or placement changed. |
| The backup test kills `directory/east` | As strict as it first was: a whole region of the directory. |
| The walk of every listener, and the tests of a task's token | Stricter. They use real leases, and no longer skip a task's writes. |
| The injected disk lets a write into preallocated blocks succeed | Right, as real disks do. A write beyond those blocks still fails, and the reserve's tests and the tests on real file systems cover that. |

One run of `split-brain/command-node-dies` failed with `expired_early`. The machine's own clock had jumped forward by 32.7 s: the versions in all three cells, and
the nodes' logs, show the same step at the same instant. The checker does not recognize such a jump. The same seed then passed with no jump.
