# A home that missed revisions took a former standby to be ahead

- Bug: review-2100
- Status: fixed
- What happened: A restored directory named a standby that the home had dropped, and revised the span three times before the home heard of it. The span of jobs moved to the stale standby, and an accepted job was lost.
- Test: `TestStoryAHomeThatMissesRevisionsLosesNoJobToAFormerStandby`, `TestStoryARestartedHomeThatMissesRevisionsLosesNoJobToAFormerStandby`, `TestStoryAHomeThatHasDroppedManyFollowersLosesNoJobToAFormerStandby` and `TestStoryAHomeThatHasReplacedManyStandbysLosesNoJobToAFormerOne` in `internal/lab/sim`, and `TestAFormerFollowerThatReturnsIsStaleAndNotAhead` in `internal/storage/eval`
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

## A second fix

A home's range now stores the last eight followers that it has dropped in its epoch, with how far it had answered each (`eval/former.go`). A standby that a later era names is a former one if it is on that list.
This replaces the leader's memory. Both stories here pass, and so do both of 2101. The second of each pair failed before.

The list is bounded, because it is part of each entry. Once it was full, a standby that was not on it was judged by the count of revisions, as in 2080. So this bug and 2101 remained
for a span that had dropped eight or more followers without once moving or being failed over. The review below shows both.

## Its cost

Each entry of a range is about 13 bytes longer for each follower on its list, and an entry's header may have 640 bytes instead of 512. This is part of format 4 of the data folder ([1892](1892-a-restart-lost-what-a-replaced-standby-was-sent.md)).

## Its review

An independent review ran the two stories that had been marked. Each loses its job at the commit before the fix, and passes with it. The tests of an entry's size pass, among them the one that fits the largest entry into every kind of message.

It then wrote a story for each bug with a full list, and both lose a job at seed 1, the only one tried. They were marked, and are left to the soak test because of their length.
The list fills sooner than it seems, because a backfill that is given up takes a place too. Behind a one-way partition, that happened about every 12 s.

- This bug also needs the restored directory to count past the home's revisions unheard. The story takes about 20 abandoned failovers for that.
- 2101 needs only the full list besides its two restores, a write and a change of leader.

Neither is worse than before the fix, which needed no full list.
A trial left out of the list any follower that the range had never answered. All six stories then passed. It was not kept, because it came after the last fault tests had begun, and only narrows the bugs: eight followers that were answered still fill the list.

The rest was only read, and no fault was found. A listed standby keeps its old mark, so one that is really ahead is still found. A new epoch empties the list along with the followers, and the list is encoded with the rest of the span's state.
The larger header does not change the number of rows for a spilled entry. No story was run for a split, or for a dropped incoming copy that a restored directory names as incoming again, which the list does not cover.

## The fix

Revisions are no longer counted. A follower that a role names, and that the range does not have, is placed in one of three ways.

1. If it is on the list, it gets its own mark back, as before.
2. If the directory added it after the range's last role, the range has never had it, so anything that it holds is ahead. A span's record now says in which revision each backfill began.
   This needs no timestamps, so it holds even if the clocks went back.
3. Otherwise it may have been evicted from the list, and gets the greatest mark of any evicted follower. No former follower was sent more than that, and whatever a later history has sent is beyond it.

The third rule alone could hide a follower that was ahead when it was dropped, because the range had gone back before then. That takes a leader that never checked the follower, so the list flags such followers and evicts them last.
If one is evicted all the same, a table uses the least mark among them, and so keeps a doubtful copy for a salvage. A span of jobs keeps the greatest, because a stale standby must never replace its home.

The rules now cover an incoming copy too, and the list outlives the epoch; see [2200](2200-a-restored-directory-brought-back-other-former-followers.md). A split copies the list and the summary to both halves.

The two stories that were marked pass unchanged. Two new ones overflow the list with standbys that were answered, and one of those splits the range. Without the fix, both of the new ones stop at a false report of a loss. All four take too long for CI, and run with `CELLSTONE_SOAK=1`.
In CI, `former_test.go` tries tables and jobs, standbys and incoming copies, with up to 40 drops.

## The cost

None of this was measured.

- A role with a list is 2 to 16 bytes longer in each entry, and the list is no longer emptied by a move. A backfilled follower adds about 24 bytes to the fleet's map.
- This is part of format 5 of the data folder and of the directory's row, and of version 10 of the wire protocol.
- Once a table's range has dropped nine followers that their leaders had not checked, a stale standby that a restored directory brings back may be reported as ahead, and kept for a salvage that it does not need.
  The summary cannot tell it from one that has the only copy of a write.

## Review of the fix

An independent review switched `returningFollowers` off, and every story in `formerstandby_test.go` failed. It added two for the soak test, which pass with the fix and fail without it.
One has a table with a full list. The other has a full list, a single fence and no change of the home's leader, which is how a check with real processes had lost jobs.
A story with a full list, two restores of the directory, one of the home, and every clock set back by 200 s passed, and was not kept. Each story ran at one seed.

The review found [2420](2420-an-abandoned-failover-undid-a-move.md), [2421](2421-a-span-that-is-given-back-to-a-freed-copy.md) and [2422](2422-an-overruled-epoch-returned-with-a-former-standby.md). None came with this fix. The first changed how the stories here set their scene.
It only read `takeBack`, the summary's mark in `Follower.agreed`, and the return to an earlier epoch with a standby that is not stale, and found no fault in them.
