# A learner erases later writes if the clocks went back with a restore

- Bug: review-2540
- Status: open
- What happened: Every disk of a cell but a learner's was restored, the clocks went back a minute, and a range took five writes. Status advised trusting the learner, and that trust erased the five writes.
- Test: `TestStoryALearnerFromBeforeARestoreErasesNoLaterWriteThoughTheClocksWentBack` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The fix of [2400](2400-a-learner-from-before-a-restore-erases-later-writes.md) named this case as a cost, and an independent review wrote the story for it.
The cell has more old disks than it is promised to survive, and the operator accepts a loss. It counts as a bug because the writes came after the restore, all three voters had them, and clocks are allowed to say anything.

## The cause

A voter takes itself to have served since the learner's copy only if its range's clock is the later. After such a restore, that clock goes on from the time of the old disks.
So it stays behind the learner's for as long as the disks were old. Clocks that are put right before the range's last write avoid this.

## Why it is still open

No fix has been built, and none has been shown to be impossible. Without the clock, a voter must tell whether its last write is in the learner's history.
Terms and indexes do not show that, because the restored voters use the same ones again, and a learner that has just taken a snapshot has no log to compare.
A voter that refused whenever it had applied a write since it started would also refuse when it is merely behind, and so give up the learner's writes.
A fix could record in each range's state a random name for the term of its last write, and keep the recent names in snapshots. That changes a format.

[1961](1961-a-former-learner-erases-the-last-copy-of-a-range.md) brought this bug, and stays. The bug that it fixed erased the only copy of a range with no word from an operator, which is worse.
