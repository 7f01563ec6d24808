# A failed cell's brief return stopped all jobs

- Bug: grants-2, which [5403](5403-a-standby-that-had-returned-still-counted-as-lost.md) made worse
- Found by: an independent test of that fix
- Test: `TestStoryAJobOutlivesAHomeThatHasGoneOnWithoutItsStandby` in `internal/lab/sim`, in its case "although the standby was back for a while"

In a fleet of two, a cell was failed over, returned for some seconds, and died again. No job was accepted until a second failover, although the manual promises that after 15 s.

## The cause

Only a standby that was written off could be dismissed, and the cell's return undid that. 5403 wanted it so, because a dismissed copy could never be promoted, which lost jobs.

## The fix

Since [5500](5500-a-kept-standby-could-not-be-promoted.md), a failover can promote that copy. So the jobs' standby is now dismissed whenever its cell is failed over, not failed back, and silent.
It is not written off again, because a home that restarts would then be adopted unasked. A home that is closed dismisses nothing, and tables keep their standbys.

Having status name the second failover would have been simpler, but would have left the promise broken.

## Cost

If the home is lost before that cell has a new copy, the jobs' failover needs `--accept-unknown-loss`. The jobs that were accepted with no standby meanwhile are then lost, as their answers warned.
`TestAStandbyThatFollowsAgainCountsBeforeItsFailback` now accepts that the jobs keep their old standby as a fallback.
