# 250: jobs and loans in the simulation

## The problem

The scheduler had a property test of its own, but over a model of the store. Nothing ran it over real Raft groups, streams, failovers and
cell leases, where its two assumptions live: that a confirmed leader is the only one, and that a sealed write survives. And nothing ran a permit as
far as the range that checks it.

## Options

| | For | Against |
| --- | --- | --- |
| Turn jobs on in the existing seeds | One kind of run | A cell's faults last 12 s and none over 6 s, so no lease would ever run out. A scheduler never falls silent, so that check would go. |
| Runs of their own, on the same machinery | The old seeds stay as they were | A second set to pay for |
| Grow the scheduler's own test | Fast | Still a model of the store |

We took the second. The traces of one old cell seed and one old fleet seed are the same, byte for byte, before and after.

The runner is the only new fake, and is as bad as its promise allows: it starts a task up to 0.5 s late, kills it up to 0.9 s after its lease, and
picks the two extremes as often as all that lies between. With a scheduler's clock 10% fast, 14.2 s is 12.91 s, against a death at 12.9 s (derived).
A task's pool and behaviour travel in its command, so no check rests on what a scheduler says.

**A frozen machine is excused by time.** Excusing every task that was ever frozen would hide later mistakes. A machine is excused while it is frozen and
for 1.6 s after, or a lease more if its clock stood still. Writes are never excused.

**"Accepted after a newer lease began" needed care.** A write that ran in time may be committed late, behind a slow disk, and that harms nobody. So the check
goes by when it reached the node, and by the order of versions.

## Can it fail?

| Mistake | Caught by |
| --- | --- |
| `early-grant` | 3 of 20 cell seeds |
| `no-task-fence` | 5 of 20 |
| `two-pools` | 10 of 20 |
| A regrant after 12 s, with no allowance for drift or the kill | The first seed of a story |
| A new home waits 1 s for the last one's tasks | The first seed of a story |
| A regrant does not wait for permits | Seed 6 |

The first three were measured before the next change. **Our wrong guess** was that long faults on random nodes would be enough. Healing cut them short, and
most tasks ended by themselves first: 16 seeds had 10 tasks killed by their leases, and none beside a frozen one. Long outages now outlast healing, and
prefer machines with a service.

## What was found

No seed failed: 400 of a cell and 130 of a fleet, about 15 simulated hours, all before the last two fixes below.

Reading found three schedules that no seed hit.

1. **A home recalls a task that it could not pass on, runs it, and is failed over.** Its standby had the passing and not the recall, so the heir sent the task to
   a third cell at once. A story showed two instances at its first seed. The scheduler's own property test found it in the same hour, and has the fix.
2. **A check-in from before a restart arrives while the node's next is waiting for its answer.** The scheduler took the old boot for the node's, and told the new
   one to start a lease that it had forgotten. With an empty disk the node calls that lost, and the task is granted again while it runs. Now only a node's
   latest check-in is answered.
3. **A grant that its node never heard of lies in a docket that cannot be read,** while the node is lent and returned. It was then started beside the other pool's tasks.
   Now no start is sent to a node that is still stopping other work.

The last two are tests in package `dispatch`, which failed before the fix. The third fix also hid `two-pools`, which we noticed only when its seeds
stopped failing. That bug now removes both guards.

Left as it is: a scheduler, or a range's leader, whose *clock* is frozen with its machine wakes believing that no time has passed. Until it learns of its successor it can
renew a lease or give a permit that has been superseded. That is outside the stated 10%, and the simulation does not do it.

## The 30 s

From the fault to the last task running again, in simulated time, over three seeds unless it says otherwise:

| Schedule | Seconds |
| --- | --- |
| A domain with the scheduler | 13.7 to 15.0 |
| And the next scheduler, just before it would regrant | 17.1 to 19.1 |
| A domain with the scheduler, and the first replacement as it prepares the task | At most 29.3, in 83 seeds |
| A cell destroyed or cut off, from the failover command | 21.8 to 23.2 |

The third is two waits of 14.2 s and an election. It has 0.7 s to spare, so any longer lease breaks the promise.
