# A home that missed revisions took a former standby to be ahead

- Bug: review-2100
- Status: partly fixed
- What happened: A restored directory named a standby that the home had dropped, and revised the span three times before the home heard of it. The span of jobs moved to the stale standby, and an accepted job was lost.
- Test: `TestStoryAHomeThatMissesRevisionsLosesNoJobToAFormerStandby`, `TestStoryARestartedHomeThatMissesRevisionsLosesNoJobToAFormerStandby` and the marked `TestStoryAHomeThatHasDroppedManyFollowersLosesNoJobToAFormerStandby` in `internal/lab/sim`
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

The list is bounded, because it is part of each entry. Once it is full, a standby that is not on it is judged by the count of revisions, as in 2080. So this bug and 2101 remain
for a span that has dropped eight or more followers without once moving or being failed over. The review below shows both.

## The cost

Each entry of a range is about 13 bytes longer for each follower on its list, and an entry's header may have 640 bytes instead of 512. This is part of format 4 of the data folder ([1892](1892-a-restart-lost-what-a-replaced-standby-was-sent.md)).

## Review

An independent review ran the two stories that had been marked. Each loses its job at the commit before the fix, and passes with it. The tests of an entry's size pass, among them the one that fits the largest entry into every kind of message.

It then wrote a story for each bug with a full list, and both lose a job at seed 1, the only one tried. They are marked, and are left to the soak test because of their length.
The list fills sooner than it seems, because a backfill that is given up takes a place too. Behind a one-way partition, that happened about every 12 s.

- This bug also needs the restored directory to count past the home's revisions unheard. The story takes about 20 abandoned failovers for that.
- 2101 needs only the full list besides its two restores, a write and a change of leader.

Neither is worse than before the fix, which needed no full list.
A trial left out of the list any follower that the range had never answered. All six stories then passed. It was not kept, because it came after the last fault tests had begun, and only narrows the bugs: eight followers that were answered still fill the list.

The rest was only read, and no fault was found. A listed standby keeps its old mark, so one that is really ahead is still found. A new epoch empties the list along with the followers, and the list is encoded with the rest of the span's state.
The larger header does not change the number of rows for a spilled entry. No story was run for a split, or for a dropped incoming copy that a restored directory names as incoming again, which the list does not cover.
