# Checkout can scale up after a failover

- Bug: review-1170
- Status: fixed
- What happened: Once a failover had brought a cell more batch tasks than its limit, it refused to scale checkout's services up.
- Test: `TestCheckoutScalesUpThoughAFailoverHasBroughtMuchBatchWork` in `internal/jobs/scheduler/engine`
- Found by a random generator: no

## How it showed

An independent review found it by reading [the limit on a cell's tasks](1142-the-tasks-of-a-cell-are-bounded.md).

## The cause

Checkout's share was only the gap between two limits on the total. A failover, and tasks that other cells pass on, are not held to either, so batch work could fill that gap.

## The fix

Checkout's jobs may have 100,000 records, whatever the total is.

## The cost

A cell that is beyond its limit can hold up to 100,000 more records.

## Review

An independent review read the fix, and found nothing.
