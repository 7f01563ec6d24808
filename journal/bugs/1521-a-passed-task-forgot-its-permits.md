# A task that came from another cell could run again while its old lease could write

- Bug: review-1521
- Status: fixed
- What happened: In a test, a scheduler that opened a job shard a second time granted a task at once, although the task's permits from another cell had up to 4.4 s left.
- Test: `TestAPassedTaskWaitsForItsPermitsThoughItsDocketIsOpenedAgain` in `internal/jobs/scheduler/engine`
- Found by a random generator: no

## How it showed

One independent review suspected it by reading, and another wrote the test. It was not seen on real processes.

## The cause

A task that is passed between cells comes with the time for which its last lease may still write. That wait was kept only in the task's state in memory. A new scheduler waits
out all possible permits, so that was enough after an election. But a deposed scheduler can still claim a job shard, and its successor then reads the shard again and lost the wait.

## The fix

The wait also goes into the scheduler's ledger of permits, which outlasts any shard.

## The cost

The ledger has an entry for a few seconds for each such task. Nothing more is stored.

## Review

An independent review saw the test fail without the fix. By reading, a parcel that was not stored is sent again with its wait, and a task that is passed on takes the ledger's wait with it. It found nothing.
