# Liveness apart from the controller's work

## The problem
An independent review ran the real `Runner` with 1,500 nodes and 210,000 ranges. One status held its lock for 4 s. The core
takes a gap of 1.5 s between two calls for a pause of its own process, and then forgets the silence that it has not yet
recorded. With a status every 10 s, a dead node was not found dead in 120 s. An open console asks every 1.5 s.

## Options
| Option | |
| --- | --- |
| Make status fast | Done too ([3551](3551-reports-carry-changes.md)), but no fix. A status of a cell in trouble still takes a second, and the next slow rule would bring the fault back. |
| Keep the counted silence across a gap | Not built. The node would be found dead, but the core would never count as informed, and so order no repair. |
| Heartbeats of their own, under another lock | Not built. Leaders are confirmed by reports, and would all go stale after 3 s. Counting a heartbeat as a repeated report would break the rule that a later copy counts only if it was reported after the laggard was. |
| **An inbox that dates each report as it arrives** | Chosen. Whoever takes the lock first gives the core the waiting reports, each with its own time. The core sees no gap unless the process really stood still, and needed no change. |

A node waits at most a quarter of an interval for its reply. Callers share a status for four times as long as it took to
make, unless an operator has changed the map, so consoles take at most a fifth of the lock.

`TestANodeIsFoundDeadAndRepairedHoweverBusyTheControllerIs` holds the lock for 4 s at a time, without a break. The node is
found dead within 70 s, no other is suspected, and repair is ordered. If reports are dated when they are read, it is never found dead.

## A wrong guess
The first version told a waiting node only to come back later. The test then found the node dead, but no order ever reached
a leader, because every reply was deferred. A node now gets the late reply to its previous report.
