# Every planned stop honors the grace

- Bugs: compute-12, compute-3, compute-8
- Found by: an independent test of jobs and loans
- Tests: `TestATaskGetsItsGraceWhenItsShardMoves` and `TestATaskThatIsSlowToStopNeverRunsTwice` in `internal/jobs/scheduler`, `TestALentNodeThatDrainsIsReturnedOnlyOnceItIsEmpty` in `internal/jobs/loan`, `TestHealthChecksLeaveATaskItsGrace` in `internal/jobs/runner`

A task with a grace of 60 s was killed after 10 to 20 s. `Board.review` decides the grace, and three other places overruled it.

| Bug | Cause | Fix |
| --- | --- | --- |
| compute-12, `cell drain` | A cell renewed no lease of a shard that had left. | It renews them with the new home's consent. `cell drain` waits until they have ended. |
| compute-3, `node drain` of a lent node | The lender returned the node at once, so the loan's grace applied. | It adds a spare, and returns the node when it is empty. |
| compute-8, health checks | They went on after notice, and gave a second one with the grace from the task's launch. | They end at notice. Each renewal carries the job's present grace. |

## Renewing after a move

Twice a second, the old home lists the runs that are still stopping. The new home accepts if it has granted none of those tasks since. It stores a mark on each, confirms that it still
owns the shard, and waits out a whole lease from then. A successor that finds a mark waits a whole lease too, and so does a cell that adopts the shard. The old home renews from the moment before it asked.
The same message frees the shard's other tasks, so one slow task holds up no other. A failover gets no such renewals, because its tasks are promised to run within 30 s.

The report proposed giving notice before the span moves. That needs a new phase in the directory, and keeps every job of the span down for the longest grace among them, which may be an hour. It was not built.

## Cost

A moved task is down for as long as it takes to exit. A task's record has a new optional field, and a release has two new lists and a reply.
The grace is still cut to a lease if the old cell's scheduler changes during it, because the next cannot read a shard that has left, or if over 8,192 tasks of one shard are slow to exit.

## Not built: moving a service a few tasks at a time

A move still gives all of a span's tasks notice at once. The new home's consent would also let the old home keep some running until their replacements are healthy.
But stops, updates and `job lookup` would then have to reach a shard that has left, and a new scheduler of the old cell would have to take its leases over.
