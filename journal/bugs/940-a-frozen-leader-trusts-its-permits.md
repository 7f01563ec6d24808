# A frozen leader trusts its permits

- Bug: review-940
- Status: fixed
- What happened: A range's leader that had been frozen with both its clocks accepted a task's write after the task's successor had begun, which breaks P11.
- Test: `TestStoryAFrozenLeaderTakesNoWriteUnderAnExpiredPermit` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review froze a range's leader in the simulation while it held a task's permit, and killed one follower so that no other leader was elected. The task was
replaced. A write with the old token reached the leader as it woke, and was accepted. With only the monotonic clock frozen, the same story passes.

## The cause

A permit is checked once, just before the write runs. A leader that has heard no heartbeat since it woke still believes in its permits, so it puts the write in its log.
It learns the time a moment later, but the entry commits all the same. [review-901](901-the-time-comes-before-a-commit.md) does not help, because it only delays the commit.

## The fix

A leader holds a task's write until a majority of the range has answered a ReadIndex that began after the write arrived. Only then does the write join the queue, and have its permit
checked. The answers come behind the peers' heartbeats, because the rule of review-901 now covers every leader, and not only those that need a lease. So the lease clock has by then counted
any freeze from before the write. Writes that arrive together share a round trip, the wait counts against their timeouts, and later requests for the same tag wait behind them so that a pipeline keeps its order.

A write that arrived before the freeze may still be accepted after it. It was sent while its lease lasted, and any write of the successor's comes behind it.

Two other ways were rejected. A second check at the commit would not do, since an entry that has been sent to a follower cannot be taken back. Dropping the permits of a task's earlier
leases would only have kept an old write from replacing its successor's in the same range.

## The tests

The story above, which failed before the fix. `TestATasksReadDoesNotOvertakeItsWrite` in `internal/replication/replica` checks the order.

## The cost

Each write with a task's token takes one more round trip within its cell. That was not measured. Other requests take no longer. If the first frames of a connection are lost, every leader now
waits for that peer's next heartbeat.

## Review

An independent review read the wait for lost answers, changes of leader and the order of a pipeline, and found no fault. [1148](1148-a-woken-leader-shortens-a-ttl.md) extends the wait to other writes.
