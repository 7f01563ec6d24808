# The faults from outside use, tried again from outside

2027-01-01. Status: done. Four faults were found and fixed, and four misleading reports are left.

    go test ./internal/control/controller -run 'TestStories/cut_and_death|CutDivides|MayBeServing'
    go test -tags e2e ./internal/jobs/runner -run 'CannotBeCounted|InodesRunOut'
    go test ./client -run WaitsInVain

## The question
Outside use had found fifteen faults, and each has since been fixed by somebody who knew the code. This check was made by somebody who had
only the README, the docs and the binary, and who read code only after seeing something wrong. It began at commit 215afd2.

It used local fleets of three cells and nine directory nodes, and one fleet that was set up by hand from docs/operations/deploy.md, with TLS, on loopback
addresses. During most faults, 60 goroutines of the Go client each added to a counter and read it back, and set keys to expire in a minute.
No counter was wrong, except for the writes that a failover dropped, and no key expired early. Every figure is from one run on a busy machine.

## What held
| Subject | Tried | Result |
| --- | --- | --- |
| The README and the deployment guide | The tour's keys, job, curl and redis-cli lines; the steps for a fleet, without systemd | They work as written. |
| A failover's record | The cell that served the command and the directory's leader were killed after 5 s, and restarted 6 s later. | The retry, three repeats, `status` and `events` all gave 24.298 s. The 1,077 dropped client writes spanned 8 s. |
| Large requests | With a replica dead: 4, 5, 8 and 9 changes of ttl on 1 MiB values, one key 100 times, pipelines, and deletes during a backup | Each was committed and reached its standby, or was refused with the sizes. The backup verified. |
| The metadata range | Three of its five voters were killed. | A range with all its replicas took writes throughout the 12 s that were tried. |
| A lost region | East killed, one directory node restarted, and later another killed | The other regions served, and `cell failover --partial` worked. |
| One cut link | Both ways and one way, at the controller, and between cells | No write failed, and the streams flowed. |
| Wrong clocks | A second, a day and a year, either way, in three cells and the directory at once; with restarts; with TLS | Status named the nodes, and they led nothing. No write failed. Expiries, cut-offs, tokens and events had true dates. |
| A task that fills a 2 GiB disk | A plain file, a deleted file, `fallocate`, and `fallocate --keep-size` | It was evicted, and no write was refused. |
| Full disks | Two racks of three, and a restart of one | Writes were refused as `disk_full`, and the nodes started. |
| A task's token | Wider tables than the submitter's; use after a stop, a revocation and an expiry; another's output; three protocols | All were refused. |
| Strict input | Misspelt, miscased and repeated fields, trailing JSON, queries, eleven bad destinations, extreme expiries, `WATCH` in `MULTI` | All were refused, and changed nothing. |
| A failover's exit code | A new home was paused during the fence. | It exited 4 with `not_serving`. After the resume, a repeat exited 0 with the same figures. |
| A node's backlog | A limit of 16 MiB, and 200 values of 1 MB written while one cell was cut off | Writes went on, the streams were reported `broken`, and after the backfill all 200 matched. |

The original scripts for large entries, the stream that stopped, and the metadata range were run again too, and none shows its fault.
Not tried: the long run for vanishing keys, a task that exhausts memory, a stream receiver's memory, and the systemd unit.

## What did not hold, and is fixed
**Status said that serving ranges had lost their majority.** Cut one node off from the cell controller, and kill a second. Status counted both as
absent, and said "Some keys are out of reach". With two cut links it listed 18 ranges as `no_quorum` while no write failed. The runbook leads from
`no_quorum` to a failover, which would drop writes for no reason. The controller already knew better, since it does not call a node dead
while its peers hear it. Status now uses that evidence, and names the cut link. Placement is unchanged.

The first version of the fix counted such a node for every range. That was wrong: on the real fleet, one range had its replicas on the dead node
and at both ends of the cut, and really had stopped. So the node counts only for a range that has a leader. The second version went on calling a node
running for 3 s after its death; now the peer that vouched for it can take that back.

**A task could hide its files from the runner.** The runner measures by path, and the kernel takes no path over 4,096 bytes. A task that wrote under 30
folders with long names filled three disks, was never evicted, and its cell refused writes until the job was stopped.

| Option | |
| --- | --- |
| Walk by file descriptor (not built) | It is exact, but holds a descriptor for each level, so a deep tree could take the node's descriptors. It still cannot enter a folder with mode 000 unless the node is root. |
| Project quotas (not built) | They need root and a file system that was made for them. |
| A task that cannot be measured goes first (built) | It covers both cases. An innocent task with such a folder loses a retry, and only when the disk is already short. |

**A task could take every inode.** With 131,072 inodes, as a 2 GiB ext4 disk has, a task that made empty files had its cell refuse writes in the same way.
The kubelet evicts when under 5% of inodes are free ([node-pressure eviction](https://kubernetes.io/docs/concepts/scheduling-eviction/node-pressure-eviction/)),
and the runner now does too. On the same three nodes, both jobs were then evicted. The task had reached 129,814 files by then, so on
so small a disk it can still use them all for a moment.

**A write that waited in vain for its standby blamed its leader.** It said "the range's leader lost sight of the request". It now says that no word came
that the standby has the write. The code is still `interrupted`.

Smaller corrections: `cellstone init` told the operator to start three directory nodes. A cell that had been dead for 30 s had "not reported for 3s",
because the count starts again with each new leader of the directory; it now says "at least". `cell salvage` lists a key that merely expired in the
old home as deleted, and the docs now say so.

## What is left
- If the controller is cut off from a whole majority of one range, no report shows that range. The problem now says that it may be serving, but the
  verdict is still "Some keys are out of reach". Relaying reports through a third node, as commands are relayed, would remove the doubt.
- With `dev cut east-1 --from west-1 --from north-1`, a node of east-1 says "Some keys are out of reach, in north-1, west-1". That is true only from that node: the
  directory heard both cells, and no write failed. The verdict should say whose view it is.
- When a standby's disks are full, its streams are `lag_unknown`, and a failover onto it is refused because it "does not answer". The refusal is safe, but the cell does
  answer. To see it: `dev disk north-1/rack-1 north-1/rack-2 --full`, `dev kill west-1`, `cell failover west-1 --max-loss 3m`.
- Just after a failover, status lists each new standby's ranges as `not_started` and `waiting_for_peers`, for a few seconds. The guide's advice for those is `node trust`, which is
  not what they need.
