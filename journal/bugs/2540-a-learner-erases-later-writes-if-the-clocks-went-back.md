# A learner erases later writes if the clocks went back with a restore

- Bug: review-2540
- Status: fixed
- What happened: Every disk of a cell but a learner's was restored, the clocks went back a minute, and a range took five writes. Status advised trusting the learner, and that trust erased the five writes.
- Test: `TestStoryALearnerFromBeforeARestoreErasesNoLaterWriteThoughTheClocksWentBack` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The fix of [2400](2400-a-learner-from-before-a-restore-erases-later-writes.md) named this case as a cost, and an independent review wrote the story for it.
The cell has more old disks than it is promised to survive, and the operator accepts a loss. It counts as a bug because the writes came after the restore, all three voters had them, and clocks are allowed to say anything.

## The cause

A voter takes itself to have served since the learner's copy only if its range's clock is the later. After such a restore, that clock goes on from the time of the old disks.
So it stays behind the learner's for as long as the disks were old. Clocks that are put right before the range's last write avoid this.

[1961](1961-a-former-learner-erases-the-last-copy-of-a-range.md) brought this bug.

## The fix

Without the clock, a voter must tell whether its last write is in the learner's history. Terms and indexes do not show that, because the restored voters use the same ones again,
and a learner that has just taken a snapshot has no log to compare.

So a range's applied state now counts the leaders that have written, and names the last 256 (`cell.Writers`). A name is a hash of that leader's first entry with effects.
Each replica computes it as it applies the entry, so entries are as they were. Snapshots carry the names, and a split passes them on.

Restored voters always elect a new leader, so their first write adds a name that the learner's history lacks at that count. A voter whose clock is not the later one now looks for its last name among the learner's.
If the name is missing, and both are in the same trust epoch, the voter has served since the histories parted. It then refuses the learner as in 2400, and the controller makes the same check before it names a learner in status.
Nothing else reads the names. A voter that is merely behind has a name that the learner has, or one that is older than all of them, and still takes the learner's copy.

Two designs with no new format were considered and not built. A voter could refuse whenever it had applied a write since it started, but it would then refuse when it is merely behind.
A leader could refuse once it had served in its own term, but a restart would make it forget.

## The tests

The marked test passes, with the same scene, checks and seeds. `TestStoryVotersKnowThatALearnerLacksTheirWritesWithoutClocks` adds several leaders in each history and a restart of all the voters, and checks the advice of status.
Both fail if `Writers.Excludes` always says no, and both passed with 32 seeds. `internal/model/cell/writers_test.go` covers the comparison.
The simulation already compares the whole applied state of replicas at the same index, so every run now checks that they agree on the names.

## The cost

None of this was measured.

- **The wire's format is now 11, and the data folder's 6.**
- A range's stored state grows by 4 bytes for each leader that writes, up to 1 KiB. It is written when the range's write buffer is flushed. Applying an entry makes one more comparison, and the first write of a term is hashed.
- Each replica's report grows by about 40 bytes. A learner's report, its candidacy notice and the offer of a snapshot grow by up to 1.4 KB.
- If a restore is undone on the voters but not on a learner, the voters now keep the writes that they came back with, and the learner's are given up. They cannot tell this from clocks that went back. That is open as [2842](2842-old-disks-with-a-dropped-write-refuse-a-learner.md).
- A restore to before the learner's oldest name is still judged by the clock alone. That is open as [2640](2640-a-restore-to-before-the-oldest-name-that-a-learner-has.md).

## Review

An independent review found no difference between replicas. It found that the fix gives up a learner's writes in two cases, which are open as [2842](2842-old-disks-with-a-dropped-write-refuse-a-learner.md).

It ran these checks.

- Six generators passed with 180 new seeds in all. The simulation compares the whole applied state of replicas, so these runs compared the names across snapshots, splits and restarts.
- A trial check, which was not kept, required that `Writers.Excludes` never parts two copies of one history in one trust epoch. It held in 46 more random seeds, and in 46 stories that include those of splits and revivals.
- `TestStoryALearnerOfAPartWinsOverOldDisksFromJustAfterTheSplit` is new, and passed with 22 seeds.
- The two stories of this fix that are not marked fail if `Writers.Excludes` always says no.

It only read the limits on sizes. A report may have 64 MiB and a message nearly 8 MiB, so the names come near neither. It ran no real processes, and measured no cost.
