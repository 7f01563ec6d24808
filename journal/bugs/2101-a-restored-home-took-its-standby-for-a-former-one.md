# A restored home took its standby for a former one

- Bug: review-2101
- Status: fixed
- What happened: A restored directory overruled a span's history, and the home was later restored to disks from that history. Nobody noticed that the home had gone back. Its standby was backfilled again, and an accepted job was lost.
- Test: `TestStoryAJobOutlivesARestoreOfItsHomeToAForgottenHistory`, `TestStoryAJobOutlivesARestoreOfItsHomeToAForgottenHistoryAndARestart`, `TestStoryAJobOutlivesARestoreOfItsHomeToAForgottenHistoryOfManyBackfills` and `TestStoryAJobOutlivesARestoreOfItsHomeToAForgottenHistoryOfManyStandbys` in `internal/lab/sim`, and `TestAFollowerFromAfterTheHomesRoleIsNeverTakenForAFormerOne` in `internal/storage/eval`
- Found by a random generator: no

## The cause

The fix of [2080](2080-a-restored-directory-brought-back-a-former-standby.md) caused this. In the story, the forgotten history counts eight revisions and the present one six, so the restored range took its real standby for a former one.
It recorded that the standby might have been sent everything up to the present time, so the standby could not be found to be ahead. The stories use jobs. By reading, a table's writes would be lost in the same way, without being listed for a salvage.

## A first fix

A standby that this leader never had can have been sent nothing since the leader took over. The range now records the clock that the leader inherited, which after a restore is that of the old disks.
A standby with later writes is beyond that, and is found to be ahead. The first story fails without this, and passes with it.

## What that left, and an attempt that failed

If the restored range takes a write and then changes its leader before it gets the new role, the inherited clock is later than the standby's. The second story does that, and still lost the job.

The attempt stopped counting revisions, and recognized only a standby that the present leader had dropped. The second story then passed. It was not kept, because any election in the home would bring back the bug of 2080, which takes one restore where this takes two.

## A second fix

A range now stores the followers that it has dropped, and takes only those for former standbys. [2100](2100-a-home-that-missed-revisions-took-a-former-standby-to-be-ahead.md) has the details, the cost, and the limit of that list.

Once that list was full, the count of revisions decided again. A story that filled it with backfills that were given up still lost the job.

## The fix

A span's record now says in which revision each follower was added. A range never takes a follower for a former one if that is later than the range's own role, however many followers it has dropped.
2100 has the details and the cost.
