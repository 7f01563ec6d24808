# The tasks of a cell are bounded

- Bug: jobs-4, aging-3
- Status: fixed
- What happened: Queued or finished tasks took the scheduler's memory without bound, and a new scheduler took longer than a lease to read them.
- Test: `TestAcceptedJobsFitInTheSchedulersMemory` in `internal/jobs/scheduler/engine`
- Found by a random generator: no

## How it showed

In independent reviews, 39 legal jobs that only queued took each leader in turn beyond 1 GiB. And after 12 hours of ordinary batch work, a new scheduler took 16 s to read 3.6 million finished tasks.

## The cause

Only jobs were counted. Each task has a record in memory from its job's submission until a day after the job's end.

## The fix

A cell refuses a job, an update or a scaling that would take it beyond 500,000 records. A large template counts by its size. Batch work stops at 400,000, so it cannot keep checkout
from scaling up. A failover is never refused, and the limit is half of what a scheduler can read in time, to leave room for one.

So that ordinary work never meets the limit, the oldest ended jobs drop their tasks while a cell has over 100,000 such tasks. Each keeps its own row and its final counts for the
day, so a repeated submission still makes no second job. To forget whole jobs after ten minutes would have been simpler, and would have lost that.

A docket that is given one task has records for all the tasks before it too, so a cell offers others no room once it has a million. That bound is not exact: it does not stop tasks that are
already on their way, nor those of a job that is spread over cells. To keep no record for a task that has never run would remove it, and was not attempted.

## The tests

The test above and `TestFinishedWorkDoesNotPileUpForTheNextScheduler` were expected failures. The second still runs only in a soak.
`TestAFullQueueRefusesBatchWorkBeforeCheckouts` and `TestAnEndedJobKeepsItsCountsWhenItsTasksAreDropped` are new.

## The cost

A cell can queue no more than 400,000 batch tasks. In a busy cell, `job status` lists no tasks for a job that ended a while ago. A job's row has one more field.

## Review

An independent review read every use of a dropped task's index, including late parcels and takeovers, and found each guarded. It found that batch work could still keep checkout from
scaling up: see [1170](1170-checkout-scales-after-a-failover.md).
