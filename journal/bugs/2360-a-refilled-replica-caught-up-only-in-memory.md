# A refilled replica had caught up only in memory

- Bug: review-2360
- Status: fixed
- What happened: A replica on a new, hung disk reported that it had rejoined. It then crashed, a second disk of the range was lost, and the range waited for `node trust`, though its third replica had every write.
- Test: `TestStoryARefilledReplicaThatHasCaughtUpStaysSoAfterAPowerCut` in `internal/lab/sim`
- Found by a random generator: yes, by `TestJobSeeds` with seed 559988768754 at `73966f1`

## The cause

A snapshot on a new disk is marked as [refilled](723-two-empty-disks-lose-a-write.md), and counts as a blank until its replica has rejoined. The replica removed the mark from its log, and at once followed its leader and reported that it had recovered.
The log had not been synced, so the crash brought the mark back. The range then had two blanks of three, although one of them had seemed to have caught up before the other was lost. No write was lost.

## The fix

The replica ignores Raft, and reports that it is recovering, until that change of its log is synced. The check of whether a node may be restarted now waits for every voter that is recovering.

The fix does not help a range that loses a second disk before that sync. It has two bad disks at once, and waits for a trust as the promises say. The report no longer says otherwise.

The story fails without the fix. The seed passes with it, but that proves little, because the fix changes its schedule.

## The cost

A replica on a new disk rejoins one sync of the log later, and may miss a message that its leader then repeats.

## Review

An independent review saw the story fail without the fix, and ran 24 to 30 new seeds of each of four generators with it. It only read what happens when a snapshot, a trust or a question arrives before the sync, and found no fault.

A later independent review ran those cases, and a split and an election too, while the replica's disk hung before that sync (`TestStoryARefilledReplicaRejoinsWhateverComesBeforeItsSync`).
In 24 seeds of each, the replica rejoined once its disk was mended, and the range then outlived that node's power cut and the loss of a second disk.
