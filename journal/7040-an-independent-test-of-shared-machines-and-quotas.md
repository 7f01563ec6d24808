# An independent test of shared machines and quotas

- Date: 2027-01-10. Status: it records a test of [6750](6750-a-quota-holds-across-a-cut.md), [6831](6831-leaders-that-kept-moving.md), [6860](6860-leaders-go-by-all-their-work.md) and [6862](6862-several-nodes-on-a-machine.md) on real processes, and amends the first and the last.

Each machine had a network and process IDs of its own, and was set up with `fleet prepare`, with TLS. One fleet had three cells on 18 machines, with one to three nodes on each. A lone cell had machines of five nodes, one and one.
The outside checker recorded 869,000 calls in five runs. **It found no lost write and no wrong answer.** The host was overloaded, and each scene was played once, so the times are only rough.

## The promises

| Promise | What we did | Result |
| --- | --- | --- |
| An acknowledged write survives, and reads are linearizable | Killed, paused and cut machines and a rack. Emptied a machine's disk, put an old copy back, and lost or swapped its subfolders. | Kept |
| No range has two voters on a machine | Listed the replicas every 3 s, through a repair and while machines gained nodes | Kept. Two lists had two, each of a range of three that had four replicas in mid move. |
| A machine has one vote on the time | Set the clocks of five nodes of seven an hour ahead: while they ran, with another machine down, and through a restart of all | No key expired early. |
| Its disk and its room for tasks count once | Read the status, and filled each machine with one task. Filled a disk that five nodes shared, and restarted them. | Kept. With another machine down as well, calls failed, as the manual warns. |
| A restart may have more nodes, but not fewer; bad counts, ports and sizes are refused | Tried each | Kept |
| Tasks outlive a node's restart | Ended the supervisor with SIGTERM, and under cgroups v1 with SIGKILL | Kept |
| A standby splits by its load, and remote reads show a prefix | `--split-load 150`, through the faults of the first row | Kept. Homes and standbys both split. |
| A sick node hands over within about a second, and leads again after about 15 s | Slowed or hung the disk of one machine, and then of two | 1 s, and 19 s after the verdict ended. With two slow machines of three, none was sick. |
| A quota holds across a cut | A team with 4 cores had work for each cell. We cut two cells apart, killed their schedulers, and then cut off the third. | At most 4 of 80 runs at once |
| A lost checkout task preempts on a remote lease within 30 s | Its standby was cut off, its quota was full, and the victims ignored notice | 25.6 s |

Two runs did not end in `ok`, both for calls that outlived their timeout. In one we had frozen a node without naming it to the checker. In the other the host's disk stalled for 40 s.

## What was wrong

| Fault | Now |
| --- | --- |
| Errors told an operator to empty the folder of a machine's first node, which holds the other nodes' folders. After a trust, those can have the only copy of some writes. | The advice says to keep them. |
| A node was down while a range split and half of it left the cell. It kept the old row, and then warned that the cell's disks may have been put back. | A delta that skips versions drops the rows that it overlaps. |
| The nodes of one machine counted as two accusers, so their restart could make healthy peers suspect. | It takes two machines. |
| `processes: 2` in a fleet's description kept its batch nodes and its directory from starting. | They are not given that setting. |

## A remote lease within its quota

A lost task gave up its quota when it was passed on, and took it again unasked when it was recalled for a remote lease. Other work of the team could start in between. A quota that was lowered meanwhile was ignored too.

| Option | |
| --- | --- |
| Bid when the task is recalled | Strict, but it costs a round trip of the 30 s, and the team's batch work has taken the quota by then. |
| **Keep the quota until the task is sent, and offer only within the cell's allowance** | Chosen. The usual case needs no message. A new scheduler bids for what it keeps, in the round that it makes anyway. |

In the scheduler's test world, a task that needs all of its quota ran again within 30 s in 96 cases of 96, before and after: with a prompt or a late standby, and a second fault at each even second. The test keeps 18 of them.

## A second reading of the checks that [6751](6751-a-trial-of-the-elastic-computer.md) changed

| Change | Verdict |
| --- | --- |
| A probe's first write is dated from its start | As strict. A probe writes only after the observer has answered it, so the new date is still a lower bound, and a closer one. |
| The filler's grace went from a minute to 12 s | **Weaker, and undone.** The targets of 30 s were met whether or not checkout cut that grace to 10 s. It is now 30 s, and the scene passed once, with 11.3 and 24.6 s. |
| The drill reads a preemption from the job's status, and its filler is a service | Weaker. No drill now sees a preempted process get its notice, or a preempted batch job finish. The old wait could fail with no fault, and the drill of loans still checks notice. |
| Only the shop's tasks must run again in 30 s | Right. P13 promises nothing to preemptible tasks. |
| In the simulation, an orphan takes no slot | Slightly weaker. It excuses every orphan, and not only one whose lease the scheduler cannot read. |

## What remains

- **grants-2.** Its test and `TestAStandbyThatFollowsAgainCountsBeforeItsFailback` ask for opposite things after the same history. A probation for a cell that returns would pass both, but would bring the losses of [5403](bugs/5403-a-standby-that-had-returned-still-counted-as-lost.md) back for that time.
- **review-1780.** Laying a range of jobs out on a voter that is down would pass the marked test, and leave the bug for each replacement of a voter. **review-2320** has no simple rule either. Neither was tried again.
- **stress-17** now has a marked test: 15 ranges in 7 copysets, where a fresh cell has 6 in 2.
- A node that has just started accuses the peers that it has yet to hear. So a rack that returns can still make healthy nodes suspect for a moment. Once, on the overloaded host, the metadata range then had no leader for about 2 s. We found no cause, and a second try did not show it.
- A lost task that is sent to another cell gives up its quota, and must bid for it there against the team's other work.
- Not tried: the systemd unit, cgroups v2, the use of memory, `auto` on a large machine, and verdicts for the CPU or the network.
