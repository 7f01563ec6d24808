# A standby that had returned still counted as lost

**Bugs:** restores-1 and restores-4, found by an independent test of recovery.

A failover writes off the standbys in its cell. Only a failback, or a replacement, undid that. In a fleet of two there is no replacement, and the runbook puts the failback off until after the peak. So a standby that had long been following again was still treated as lost:

- When its home was restored, the home was adopted unasked, and gave old answers.
- When it was down for 25 s, the directory dropped its copy of the jobs. The home then died, and 10 of 16 accepted jobs were gone.

A standby that follows again, and that no other cell could take, is now kept with no failback. `TestAStandbyThatFollowsAgainCountsBeforeItsFailback` shows both bugs.

The first version caused grants-1: a report from just before the failover undid it, and no job was accepted. The cell must now have heard of its failover. `TestAReportFromBeforeAFailoverKeepsNoStandby` shows that.

**Cost.** If that cell is lost again, it needs another failover, as any lost cell does. Status does not say so, which is grants-2. That used to hold up half of the jobs, and now holds up all. We kept the fix, because the old bug lost jobs.
**Left.** The jobs' copy is still dropped if the cell stays down after its failover, and nothing can promote a dropped or retired copy. That is the gap behind cold-2.
