# The standing order at the peak

## The problem

At the peak, a cell's neighbors refuse some load, so the forecast said that there was no room and the order held back ([4081](4081-the-festival-on-separate-machines.md)). It failed when it mattered most.
It also acted only once for each cell, and in one region, until it was given again.

## Does a new home protect its own traffic?

It already had the means ([270](270-admission.md), [271](271-keeping-the-neighbors.md)), but `drill stampede` had not been run at its default size since it began to check its premise. We ran the scene `cell` on a virtual machine of 32 cores that
ran nothing else, and stopped each run after the dark rack. So the backfills' end, the settling, the audit and the scene `region` were not measured.

| Cells, cores each | `--duration` | Capacity, writes/s | The worst neighbor kept, % | With a rack dark, % | Of the flood, served, % |
| --- | --- | --- | --- | --- | --- |
| **6, 3: the default** | 20 s | 20,536; 34,944; 29,328 | **99.7; 97.9; 99.0** | 97.8; 96.7; 97.4 | 11; 4; 19 |
| 4, 2 | 10 s | 15,335; 21,988; 19,536 | 98.5; 95.8; 89.2 | 96.4; 73.6; 96.7 | 10; 1; 1 |
| 4, 1 | 10 s | 5,669; 6,894; 6,094 | 72.1; 52.7; 98.0 | 73.4; 30.1; not reached | 0.3; 0.2; not reached |

The last two rows ran side by side, and in their second and third runs the host took 7 to 9% of the machine's time. Three of their peaks had to be lowered. Six earlier runs with one core, and a guessed capacity of 15,000 or more, found no peak that fitted.

So the target of 95% is met where each node has a core. Where three share one, the neighbors suffer although almost none of the flood is served, so shedding more of it would not help. We did not find what takes their time.

## The decisions

- **Only a lack of disk holds the order back.** Whatever a new home serves of a lost cell's traffic is more than the lost cell does. A capacity's staleness served only the old rule, and is gone.
- **A failback lifts a fence.** The order cannot flap, since only an operator fails back. A fence whose failover was called off still needs the order to be given again, or it would fence a cell over and over.

## A stream that stands still

With a keeper, writes that wait go on beside a full standby, a range that the standby cannot reach, and a stalled range of another span. `TestStoryWaitingWritesGoOnWhileTheirStreamStandsStill` shows that, and nothing had to change.
A stalled range of their own span still holds them up, because a failover keeps a prefix of the span.

## What remains

- A flooded new home serves little of the flood, and its own p99 is 4.5 to 4.8 times the usual, where the target is 2.
- review-1500 stays: its story still keeps 78%. We made no fifth attempt. Smaller segments cure it, but a wrong estimate of their fixed cost would starve the streams of a busy cell just after a failover.
- No delete reaches a standby that is full of live rows, so its keeper's log fills in the end.
