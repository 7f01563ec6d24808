# Preemption

> **Superseded in part.** [6750](6750-a-quota-holds-across-a-cut.md) amends it.

- Date: 2027-01-10. Status: current.
- Problem: a trial as a new user found that batch work of priority 0 kept a lost checkout task queued for over 32 s. So checkout's pool could take no batch work, and most of the fleet idled.

## Who holds the room while the victims stop

| Option | |
| --- | --- |
| Stop the victims, and let the queue's order hand out the room | Room comes free a task at a time, and smaller tasks take each piece. |
| A nominated node on the queued task, as in Kubernetes | Every count of free room must then know of nominations: placing, other cells' questions, remote leases. |
| **An offer at once, which overbooks the node** | Chosen. Offers existed, and every count has them. The check-in grants one once it really fits. |

An offer is not stored, so the notice is (`yielding`). The next leader counts that room as coming free, and a plan with no new victim is the cheapest.
Without the mark it would choose anew, and could stop twice the tasks. An offer is placed anew after 12 s, since a batch victim's grace may be an hour.

The cost of a plan is the highest priority stopped, and then the number of tasks. Fewest first would stop one task of priority 40 to spare two of 10.
Checkout outranks every priority of preemptible work, because both default to 50.

Plans are kept for a pass, by demand, and worked out again only for a node that has changed. Otherwise 10,880 tasks would each look at 45,000 leases.

## A preemptible task has no pool

Its lease counts for its node's present pool while that is open to it. So a loan stops nothing if checkout is open, and the rule that no node runs two pools needed no other case.
Pools and quotas are in the keyring: every node has it, it needs no quorum, and it works in a cell that stands alone. The fleet's map would have needed a second path for that cell.

## Large tasks

Preemption does not help a large task against small ones of its own priority. After 30 s it has the nearest node held open. Tasks that have run before ignore that, which keeps P13.

## Storage nodes

The task gets `cpu.idle`, and I/O limits from its cgroup. Cgroups v1 cannot slow buffered writes, so the node polls `write_bytes` and ends the task. Refusing v1 was the alternative.
The `io` controller is turned on only for such a task: a unit from the last release does not turn it off, and the node could then not restart.

## Numbers

All are from four cores of a host with a load average over 200, where a process got about a third of a core. So they are lower bounds, and need a quiet machine.

| Method | Result |
| --- | --- |
| `BenchmarkPreempt`: 340 of 1,500 nodes, for tasks of 1, 4 and 32 cores; one run | 0.53 s, 0.12 s, 0.04 s. The target is 1 s. |
| `BenchmarkPlace/fill`: 100,000 tasks in jobs of 1, 100 and 10,000, of up to 100 teams; one run | 18,600, 16,100 and 25,900 a second. With quotas, 12,000. The target is 7,500. |
| `BenchmarkPlace/churn`: a full cell, in which 50 tasks end between passes; 60 rounds | **6,700, 12,100 and 4,900 a second, so two of three miss it.** That was at a load average near 100. Just before, the code without this work, and with one team, gave 13,200, 36,900 and 22,700. At the worst load it was 1,100, 4,400 and 670. |
| Checkout's p99 at 2,000 writes a second on three storage nodes, for 6 s; twice each, in turn | 15.7 and 17.3 ms alone, 17.3 and 17.0 beside 12 spinning tasks, 18.4 and 19.8 beside 12 that write and sync. An earlier run had 16.9 alone and 22.0 spinning. |

That earlier run also showed a mistake: a killed task took over a minute to die, for lack of CPU or behind its own slowed writes. Its limits are now lifted at the kill, and stops took under a second.

## What remains

- **`churn` is two to five times slower than before.** How much is the code, the fairer mix of tasks or the host is not known. In its profile `Place` is a fifth, and check-ins and the rig's own work most of the rest.
- The new stories have passed on one to four seeds, and the new sweeps on 8 and 4. No new test has run with the race detector. The drills and the console's browser tests have not run since.
- A remote lease takes only free room. Its 7 s of patience and a grace of 10 s would not fit in 30 s anyway.
- A new leader waits out 4.4 s of permits before it preempts for a lost task. If it comes just as the lease runs out, the task starts after about 29 s, with no slack.
- Cgroups v2 is written but has not run: the test machine has v1. The network, and the fetching of files and images, are not limited.
- A task that exceeds a storage node's disk limits loses a retry, and may be placed on such a node again.
- No drill has preemption yet, and no metric counts it. The scheduler does not prefer the cell with the least important victims.
