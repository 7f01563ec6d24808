# A snapshot erases the last copy of a part that split off

- Bug: review-1417
- Status: open
- What happened: A replica that had missed a split held the last copy of the part that split off. It installed a snapshot of the other part, which erased that copy and its acknowledged writes.
- Test: `TestStoryASnapshotSparesTheLastCopyOfAPartThatSplitOff` in `internal/lab/sim`
- Found by a random generator: yes

## How it showed

Seed 914128 of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfFive` stops one node before a split, and another after the first part has moved to it. It then empties the four disks of the second part.
After a trust the later node leads the first part, and sends the earlier node a snapshot. The generator means to avoid this case, but `isLeftBehind` looks for later copies only on running nodes.
The test shows the same loss with three replicas and no trust. In both, the part has lost more disks than it is promised to survive.

## The cause

`Host.install` replaces all the keys of the old replica, including those that the snapshot lacks. `Replica.WouldLose` refuses such a snapshot only from before a trust, and only while there is no leader.
A node cannot tell whether the other part has a copy elsewhere.

## An attempt that failed

A trial had `WouldLose` refuse every snapshot with fewer keys. The copy then survived in both cases, but neither cell settled. A lost part comes back only when its parent repeats the split in its log,
and a parent that has the split cannot repeat it. The refusal would also keep every ordinary follower that missed a split from catching up. It was withdrawn.

## What to try next

Have `install` keep the keys that the snapshot lacks, and report them. The controller would have them discarded once the part has a voter with a copy. Otherwise a trust would turn them into a replica of the part.
