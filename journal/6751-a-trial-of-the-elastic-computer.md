# A trial of the elastic computer

- Date: 2027-01-10. Status: it records an independent test of [6600](6600-preemption.md) to [6604](6604-schedules.md), and their figures on a quiet machine.

## What it found

| Fault | Now |
| --- | --- |
| A rollback to a version with no `cpu`, of a service that scales, divided by zero in each scheduler in turn. Any token for jobs could stop a cell so. | The count stays. |
| The console did not load at all: two of its scripts declared one name. | Mended, and it shows the quotas. |
| A job whose last task stopped in the cell that it had left never ended. The last release has that code too. `TestFleetJobSeeds` found it. | It ends. |
| A job failed if one that it waited for was forgotten, or run again, before the others had succeeded. | It stores which have. |
| A schedule stayed with its first token, could not be changed before its first run, and was replaced in silence by a plain job of its name. | Each is mended. |
| A schedule for every hour paused when summer time ended. The zone `localtime` was accepted. A task could not tell its time. | Likewise. |
| An admin who ran a team's file took the service out of the team and its quota. | It is refused. |
| Running the old file at a canary waited for a promotion. | It does not. |
| A quota could be exceeded, and a remote lease did not preempt. | [6750](6750-a-quota-holds-across-a-cut.md) |

## Checkout beside preemptible work

`scripts/preemptible-performance --rate 30000 --duration 5s`, three times each and in turn, on a quiet machine of 32 virtual cores. Each node has four, and four tasks. Times are in ms.
The first measure of each run, on a new fleet, had a p99 of 10.6 to 15.7. The ratios use the last, which is stricter.

| The tasks | p50 before | p99 before | p50 after | p99 after | Times its usual p99, after |
| --- | --- | --- | --- | --- | --- |
| None | 4.3; 4.4; 4.4 | 8.0; 8.0; 8.1 | 4.4; 4.5; 4.5 | 8.8; 9.2; 9.9 | |
| Spin | 7.8; 7.8; 8.0 | 12.5; 12.5; 13.1 | 5.5; 5.7; 5.6 | 11.2; 12.1; 12.4 | 1.27; 1.32; 1.25 |
| Write and sync | 4.9; 4.8; 4.7 | 11.3; 11.9; 11.4 | 4.9; 5.0; 4.6 | 11.1; 11.7; 11.1 | 1.26; 1.27; 1.12 |
| Clear 256 MiB of memory, over and over | 10.6; 10.4; 9.8 | 21.9; 19.1; 18.6 | 11.3; 8.9; 10.1 | 26.0; 18.3; 20.1 | **2.9; 2.0; 2.0** |

We first blamed the kernel's scheduler, and meant to give such tasks half of the cores. But six tasks cost nearly as much as twelve, and `SCHED_IDLE` or pinning them changed nothing.
The cause was our own: the [pacer](6511-pacing-by-need.md) saw a full machine, and took its longest tick to save time for tasks that should get only what is left. A node now counts their CPU as idle, in its reports of load too.

The last row is a miss. We guess that it is memory bandwidth, which no cgroup limits. A Python loop that copied as much, before the change, gave 1.2 to 1.8 times.

## The scheduler

| Three runs on four cores | A second, or the time |
| --- | --- |
| `BenchmarkPlace/fill`, jobs of 1, 100 and 10,000 tasks | 32,200 to 34,400; 51,700 to 60,200; 36,200 to 41,200 |
| `BenchmarkPlace/churn`, 600 rounds | 7,780 to 9,240; 9,630 to 13,590; 11,910 to 12,450 |
| `BenchmarkPreempt`, tasks of 1, 4 and 32 cores | 0.43 to 0.49 s; 0.09 to 0.13; 0.02 |

So the 4,900 of 6600 was its host. Nothing was made faster, and the worst run is only 4% above the target. There `Place` is about two fifths, most of it in sorting lines that all miss the cache.

## What remains

- Work that fills the memory bus doubles checkout's p99. `resctrl` could limit it, on machines that have that.
- `drill elastic` is played only by hand, or with `CELLSTONE_SOAK=1`. Its first version waited for a probe to report its notice, which one with only idle CPU could not do on a full machine.
  A later run took a write that a failover had dropped for an unfenced one, because a probe dated its first write at zero. The observer now dates it from the probe's start. The one run since has passed.
- No task has run under cgroups v2 with these limits. Growth to ten times is shown with idle probes and a low target, and not with requests.
- grants-2, review-1780 and review-2320 stay open. This work changed none of their causes.
