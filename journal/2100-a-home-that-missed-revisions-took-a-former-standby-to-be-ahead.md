# A home that missed revisions took a former standby to be ahead

- Bug: review-2100
- Status: partly fixed
- What happened: A restored directory named a standby that the home had dropped, and revised the span three times before the home heard of it. The span of jobs moved to the stale standby, and an accepted job was lost.
- Test: `TestStoryAHomeThatMissesRevisionsLosesNoJobToAFormerStandby` and the marked `TestStoryARestartedHomeThatMissesRevisionsLosesNoJobToAFormerStandby` in `internal/lab/sim`
- Found by a random generator: no

## The cause

This is what was left of [2080](2080-a-restored-directory-brought-back-a-former-standby.md). That fix recognizes a former standby by the count of revisions, and three abandoned failovers put the count out of its reach.

## The fix

A range's leader now remembers how far it has answered each follower that it has had. If a role of a later era brings one of them back, it is a former standby whatever the count. It keeps its old mark, so it is still found to be ahead if it is.
The first story fails without this, and passes with it.

## What is open, and an attempt that failed

A later leader does not know whom an earlier one dropped, so the second story, in which the home restarts, still loses the job.

The attempt took every unknown standby of a later era for a former one, without counting revisions. The second story then passed. It was not kept, because an era also begins when the whole directory restarts.
The loss of [2101](2101-a-restored-home-took-its-standby-for-a-former-one.md) would then need no restore of the directory at all.
A range that stored the followers that it has dropped would need no count, and should close both bugs. That changes the format of a range's state, and was not tried.

## The cost

No format changes. A leader keeps one number in memory for each follower that it has had.
