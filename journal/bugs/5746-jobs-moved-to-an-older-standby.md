# Jobs moved to a standby that had gone further back

- Bug: audit-1
- Found by: an independent test of [5743](5743-jobs-moved-to-an-empty-standby.md), on real processes. The bug is older than that fix.
- Test: `TestStoryJobsDoNotMoveToAStandbyThatHasGoneFurtherBack`

**How it showed.** A home was restored, and learned from its standby that it was behind. The standby was then restored to an earlier time. The jobs moved to it with no command, and those that only the home had were gone.

**Cause.** The rescue went by the home's stored finding, which was about the standby's other disks. A standby that is restored as a whole knows of no loss until it has compared. 5743 caught only the one that had gone back to before its backfill.

**Fix.** Before a rescue ends, the two copies' last changes are compared, as both cells report them for the frozen record. If the standby's is earlier, the move is called off, and the span waits for `cell adopt`, or for the standby's later disks.

**An option that lost.** To compare the reports at any time would need no note. But a standby's can be 5 s old, and an adoption in that time would give up jobs that it has.

**Cost.** Every span of jobs reports one more number.

**Left.** If the standby reports damage but has more than its home, an adoption still gives up the jobs that only it has. It names their span.
