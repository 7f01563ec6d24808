# A restart lost how much a replaced standby had been sent

- Bug: review-1892
- Status: fixed
- What happened: A silent standby was replaced, and its home elected a new leader just afterwards. The directory then said that the home had lost writes, which it had not, and a salvage listed them in a list marked `uncertain`.
- Test: `TestStoryAReplacedStandbyIsFreedThoughItsHomeRestartsBeforeItReports` in `internal/lab/sim`
- Found by a random generator: yes

## How it showed

Seed 1198 of `TestFleetSeeds` failed in a full test run at `f931ed2`, with "was listed as dropped, and is there". Later fixes changed the course of that seed, and hid the bug again.

## The cause

A standby that was replaced unchecked is freed once its home says that it had sent all that the standby has ([946](946-a-new-directory-leader-and-a-silent-standby.md)). Only the leader that dropped the standby knew that figure, and only in memory.
In this seed the leader changed before the directory had heard it. So an earlier, smaller figure stood, and the standby seemed to be ahead of its home.
[1601](1601-a-replaced-standby-listed-writes-that-were-kept.md) had recorded this case as a cost. It is a wrong answer.

## The fix

The figure is now part of the range's replicated role, so it survives elections, restarts, splits and snapshots. Disks from a lost history gain nothing by that: they could already work out the same figure,
and it still counts only if it comes from the successor's history ([1740](1740-a-restore-that-was-undone-freed-an-old-standby.md)).

The story fails without the fix. With only this fix added to `f931ed2`, seed 1198 passes, and the old standby is freed.

## The cost

The role of a range that has replaced a standby is about 26 bytes longer, from then on, in each entry of its log and so in each entry that it sends to its standby. **The data folder's format is now 4,** and a node refuses a folder of format 3. The effect on speed was not measured.

## Review

An independent review found no way in which the stored figure frees a standby that has the only copy of a write.

It ran the stories of 1601, 1740 and this bug with two seeds each. It also ran a trial story with four seeds: a home loses a write that its silent standby has, hears of the replacement, and restarts before it can report,
with and without an undone restore and a failover. No write was lost. The trial was not kept, because its cases with an undone restore also passed without the rule of 1740, so they do not test that rule.
A variant with disks that had begun a backfill never reached the scene, because the standby was already known to be ahead.

The rest was only read:

- The figure goes back with the disks that hold it, and is the same one that the leader used to keep in memory. It counts only if every range names the same standby and successor, and the least value is taken.
- It changes in one place, which always makes an entry. Splits, snapshots and the store take the whole role, through one encoding. An entry without the figure has the same bytes as before.
- The edit to `size_test.go` makes that test stricter. The one to `lostmap_test.go` only follows the folder's format.
- The decoder accepts a figure for table zero, which nothing writes and which does not encode again. `FuzzEffects` could report that, as it could for a cut at time zero.

It did not combine a stored figure with a restored directory, and did not repeat the run without the fix.
