# A task ran twice when a spread service was scaled during a drain

- Bug: tasks-15
- Status: fixed
- Found by: an independent test of jobs and roles
- Tests: `TestSpreadingLeavesAStoppingTaskWithTheShardThatWaitsForIt` and `TestCommandsDuringMovesRunNoTaskTwice` in `internal/jobs/scheduler`,
  and `TestATaskThatArrivesWhileStoppingWaitsOutALease` in its `engine`
- Found by a random generator: yes, now. Without the fix, 2 of the second test's 16 seeds fail.

## How it showed

A service's home was drained while its tasks used a grace of 40 s. A scaling started two of them in other cells. Both runs went on for 10 s, and the store took the old one's writes.

## The cause

After a move, the new home marks such a task as `Stopping`, and lets the old home renew its lease. The task keeps its place in a resting line.
`Deal` took every resting task for one that only awaits permits, and passed it on. The end of the wait is only in memory, so the receiver cleared the mark at once.

The random histories had commands, or tasks that are slow to stop, but never both.

## The fix

A `Stopping` task stays with the shard that consents to its lease, and `pass` asserts that. A task that arrives so marked, from a node of an earlier release,
waits out a whole lease. That wait alone would have kept the runs apart, but it cuts the grace short, because the sender no longer consents.

## The cost

Such a task starts in the new home, and is spread later, like any other that a move leaves uneven.
