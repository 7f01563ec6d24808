# A failed cell's brief return stops all jobs

- Bug: grants-2, which [5403](5403-a-standby-that-had-returned-still-counted-as-lost.md) made worse
- Status: open; a fix was tried and undone
- Found by: an independent test of that fix

In a fleet of two, a cell was failed over, returned for some seconds, and died again. No job was accepted until a second failover, although the manual promises that after 15 s.
Only a standby that was written off can be dismissed, and the cell's return undoes that.

## The attempt

Since [5500](5500-a-kept-standby-could-not-be-promoted.md), a failover can promote a dismissed copy. So we dismissed the jobs' standby whenever its cell was failed over and silent, and loosened
`TestAStandbyThatFollowsAgainCountsBeforeItsFailback` to allow that. The bug's script passed, and so did a story in which the home was then lost, on 100 seeds.

We were wrong to think that such a copy protects the jobs as a standby does. An independent test (badges-4) restored the home during that outage. Jobs move by themselves only to a standby, so
they stayed closed, and the `cell adopt` that status advised dropped six accepted jobs. That is worse than a refusal, so the change was reverted, and the test is as it was.

Another attempt must first let a restored home's jobs move to a dismissed copy. The same gap is open for a cell that stays down after its failover.

## What did change

Status now reports such a cell as `cell_silent`, and names the failover. `TestStatusNamesTheSecondFailoverOfACellThatHadReturned` shows that.
