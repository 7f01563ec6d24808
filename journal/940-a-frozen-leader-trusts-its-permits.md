# A frozen leader trusts its permits

- Bug: review-940
- Status: open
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

No fix has been attempted yet. A second check at the commit would not do, since an entry that has been sent to a follower cannot be taken back. Two things are left to try.

- A leader could hold a task's write until a peer has answered a message that was sent after the write arrived, and has sent its time. That closes the bug, and adds a round trip to each such write.
- A node could drop the permits of a task's earlier leases when it gets one for a later lease. That costs no time, but only keeps an old write from replacing its successor's in the same range.

## The tests

The story above is marked as expected to fail.

## The cost

None.
