# A copied disk reports no exit that it has not recorded

- Bug: jobs-6, records-K5
- Status: fixed
- What happened: A node that started from a copied or moved disk reported its running tasks as lost, and each ran twice at once for about 10 s.
- Test: `TestACopiedDiskReportsOnlyTheExitsThatItHasOnRecord` in `internal/jobs/runner`
- Found by a random generator: no

## How it showed

Two independent reviews stopped or paused a node, copied its data folder, and started the node from the copy. The task's two leases overlapped for 9 and 11 s.

## The cause

Tasks outlive their node's process until their leases end. The new node found a run's record and none of its processes, and concluded that the run had ended.
The scheduler grants a task again as soon as it is told that. But the node had looked in the wrong place: it can find only the processes of its own kernel,
PID namespace and user, and only by the path of their folder.

## The fix

Each run's record holds its origin, which is those four things. A node leaves a run of another origin out of its reports, unless it finds the run's guard, or the
disk has the run's exit. The scheduler already waits for a lease to run out if a restarted node does not mention it. The run's folder is kept for that long,
because the task may still be using it if the disk is shared. A second restart in that time reads the same record, and so is as careful as the first.

One trial patch kept a single marker for the whole folder, which the first start overwrote. Both deleted the work folder at once, and neither knew of containers.

## The tests

The test above copies a folder under a running task, and starts from the copy twice. `TestAMovedDiskReportsNoExitUntilTheLeaseHasRunOut` keeps the path, and changes
the machine, the container or the user. Both reviews' scripts pass.

## The cost

After a reboot, or a restart in a new container, a node's tasks run again only when their leases have run out, as if the node had stayed down. Before, they ran again as
soon as the node was back. `run-v1.json` has the new field `origin`. Its version is the same, because a record without the field is safe: it counts as another machine's.

## Review

An independent review reran both scripts. It also read what happens if the copy is older than the run, and so has no record of it: the node does not mention
the lease, and the scheduler lets it run out. The new field needs no version of its own, because the data folder's version has been raised too.
