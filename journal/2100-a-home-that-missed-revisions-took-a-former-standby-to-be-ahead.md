# A home that missed revisions took a former standby to be ahead

- Bug: review-2100
- Status: fixed
- What happened: A restored directory named a standby that the home had dropped, and revised the span three times before the home heard of it. The span of jobs moved to the stale standby, and an accepted job was lost.
- Test: `TestStoryAHomeThatMissesRevisionsLosesNoJobToAFormerStandby` and `TestStoryARestartedHomeThatMissesRevisionsLosesNoJobToAFormerStandby` in `internal/lab/sim`
- Found by a random generator: no

## The cause

This is what was left of [2080](2080-a-restored-directory-brought-back-a-former-standby.md). That fix recognizes a former standby by the count of revisions, and three abandoned failovers put the count out of its reach.

## A first fix

A range's leader remembered how far it has answered each follower that it has had. If a role of a later era brings one of them back, it is a former standby whatever the count. It keeps its old mark, so it is still found to be ahead if it is.
The first story fails without this, and passes with it.

## What that left, and an attempt that failed

A later leader did not know whom an earlier one had dropped, so the second story, in which the home restarts, still lost the job.

The attempt took every unknown standby of a later era for a former one, without counting revisions. The second story then passed. It was not kept, because an era also begins when the whole directory restarts.
The loss of [2101](2101-a-restored-home-took-its-standby-for-a-former-one.md) would then need no restore of the directory at all.

## The fix

A home's range now stores the last eight followers that it has dropped in its epoch, with how far it had answered each (`eval/former.go`). A standby that a later era names is a former one if it is on that list.
This replaces the leader's memory. Both stories here pass, and so do both of 2101. The second of each pair failed before.

The list is bounded, because it is part of each entry. Once it is full, a standby that is not on it is judged by the count of revisions, as in 2080. So by reading, this bug and 2101 remain possible
for a span that has dropped eight or more followers without once moving or being failed over. No test shows that.

## The cost

Each entry of a range is about 13 bytes longer for each follower on its list, and an entry's header may have 640 bytes instead of 512. This is part of format 4 of the data folder ([1892](1892-a-restart-lost-what-a-replaced-standby-was-sent.md)).
