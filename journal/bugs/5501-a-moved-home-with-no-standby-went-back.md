# A home with no standby went back to before its move

**Bug:** hasty-2, found by [the random recovery runs](../5400-random-steps-of-recovery.md).

**How it showed.** A standby took over the jobs of a restored home, and was restored itself before it had stored a mark. It went on without an accepted job, and no command said so.

**Cause.** A range that begins an epoch checks that it had the revision in which the move froze the span. That check had two holes. The rescue of jobs recorded no such revision. And a home
that failed the check only told its standby, so one with no standby went on. The second hole also let a table with no standby come back empty after a drain and a restore.

**Fix.** A rescue records its revision, like any move. A home that fails the check with no standby stays closed, like one that has gone back to before its failover.
Its newer disks open it, and so does `cell adopt`, which names the jobs. The unfinished copy is not promoted, since it may lack other jobs.

**Tests.** `TestStoryAJobIsKeptOrNamedWhenItsRescuerIsRestoredToo` and `TestStoryAHomeWithNoStandbyThatGoesBackToBeforeItsMoveStaysClosed`.

**Cost.** A `node trust` of a replica from before such a move needs `cell adopt` too.
