# A standby that had returned still counted as lost

**Bugs:** restores-1 and restores-4, found by an independent test of recovery.

A failover writes off the standbys in its cell. Only a failback, or a replacement, undid that. In a fleet of two there is no replacement, and the runbook puts the failback off until after the peak. So a standby that had long been following again was still treated as lost:

- When its home was restored, the home was adopted unasked, and gave old answers.
- When it was down for 25 s, the directory dropped its copy of the jobs. The home then died, and 10 of 16 accepted jobs were gone.

A standby that follows again, and that no other cell could take, is now kept with no failback. `TestAStandbyThatFollowsAgainCountsBeforeItsFailback` shows both bugs.

**Cost.** If that cell is lost again, it needs another failover, as any lost cell does.
**Left.** The jobs' copy is still dropped if the cell stays down after its failover, and nothing can promote a dropped or retired copy. That is the gap behind cold-2.
