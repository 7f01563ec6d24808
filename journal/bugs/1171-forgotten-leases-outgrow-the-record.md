# Forgotten leases outgrow the scheduler's record

- Bug: review-1171
- Status: fixed
- What happened: The ages of 100,000 forgotten leases did not fit in the scheduler's record, which is one value.
- Test: `TestTheAgesOfManyForgottenLeasesFitInOneValue` in `internal/jobs/scheduler/engine`
- Found by a random generator: no

## How it showed

An independent review found it by reading [1140](1140-a-forgotten-lease-is-waited-out-once.md). It takes many machines that come back with empty disks within a lease's term. The test shows only the
size. By a reading of the code, a scheduler that cannot store its record renews no lease, so the tasks of healthy machines would die too.

## The cause

The record had an entry for each forgotten lease, with no bound.

## The fix

It holds the ages of 4,096 leases at most. To leave one out is safe, since a successor then waits for the whole term.

## The cost

Beyond that number, a change of scheduler can delay a task as it did before.

## Review

An independent review read the fix, and found nothing.
