# No trust helps after some moves that the map missed

- Bug: review-1411
- Status: fixed
- What happened: When the metadata range went back to before some moves of a range, and that range lost most of its disks too, it sometimes never got a leader, and status gave no true remedy.
- Test: `TestStoryACellSettlesIfAFormerMemberReturnsWithASplitThatItsMapMissed` in `internal/lab/sim`
- Found by a random generator: yes

## How it showed

A variant of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfThree` restored one disk of the metadata range, emptied its other two, and killed every node. Of 300 seeds, 20 failed. None showed a lost write. Only a few were traced, and some of the rest had no copy left, or needed a stopped node's folder emptied.

## The cause

A node that is killed just after it has left a range returns as a learner, since its tombstone was not yet on disk. Usually the map drops it again, but this map has never heard of the move. The learner cannot lead,
and it refuses its vote to the trusted replica, whose log is shorter.

From reading, there is a second way. The controller records no generation of a range while a member is trusted and has applied nothing since. So it never learns the voters that the latest survivor needs.

## The fix

After a trust, a learner sends a snapshot to a candidate that lacks what it has applied, so the later writes are kept. A replica that has gone on since the trust refuses it.
The controller records a generation once every trusted member has it. `TestStoryACellSettlesIfAFormerMemberReturnsWithMovesThatItsMapMissed` failed on every seed that was tried before, and passes on 60.
See also `TestAReplicaThatHasGoneOnAfterATrustTakesNoSnapshotFromBeforeIt` in `internal/replication/replica`.

## If the trusted replica missed a split too

At first the range still got no leader in this case. An attempt let the snapshot through, and was withdrawn, because the snapshot erases the trusted replica's copy of the part that split off, and a node cannot tell whether that is the last one.
Dropping the learner unasked was rejected, because it may have the latest copy that is left.

Since [1417](1417-a-snapshot-erases-the-last-copy-of-a-part.md), the replica takes the snapshot once the controller has seen a later copy of that part, or has had it revived. The test failed before that, and now passes on 100 seeds.
So does `TestStoryACellSettlesIfAFormerMemberReturnsWithASplitWhoseOtherPartIsLost`, in which the offered snapshot is the only trace of the split, and the map takes the split from that.
Status no longer says that no further trust helps, and the test of that message is gone.

The variant of 300 seeds was not run again.

## The cost

After a trust, a learner with no leader may offer a snapshot at each pre-vote.

## Review

An independent review found that a snapshot which arrives late could replace writes from after the trust. See [1414](1414-a-late-snapshot-could-erase-writes-after-a-trust.md).
By reading, a learner sends nothing unless a trust has raised its term, and the receiver keeps its term and its vote. The generators ran on 150 new seeds with three replicas and about 140 with five.
One failed, for an older reason; see [1415](1415-a-trust-passed-over-a-voter-that-joined-later.md).

The fix for a missed split was reviewed with [1417](1417-a-snapshot-erases-the-last-copy-of-a-part.md#review).
