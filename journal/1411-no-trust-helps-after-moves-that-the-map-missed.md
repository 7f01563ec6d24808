# No trust helps after some moves that the map missed

- Bug: review-1411
- Status: open
- What happened: When the metadata range went back to before some moves of a range, and that range lost most of its disks too, it sometimes never got a leader, and status gave no true remedy.
- Test: `TestStoryACellSettlesIfAFormerMemberReturnsWithMovesThatItsMapMissed` in `internal/lab/sim`
- Found by a random generator: yes

## How it showed

A variant of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfThree` restored one disk of the metadata range, emptied its other two, and killed every node. Of 300 seeds, 20 failed. None showed a lost write. Only a few were traced, and some of the rest had no copy left, or needed a stopped node's folder emptied.

## The cause

A node that is killed just after it has left a range returns as a learner, since its tombstone was not yet on disk. Usually the map drops it again, but this map has never heard of the move. The learner cannot lead,
and it refuses its vote to the trusted replica, whose log is shorter.

From reading, there is a second way. The controller records no generation of a range while a member is trusted and has applied nothing since. So it never learns the voters that the latest survivor needs.

## The fix

There is none yet. [1407](1407-the-map-missed-the-same-moves.md) covers the case in which the former members have their tombstones. Dropping the learner unasked was rejected, because it may have the latest copy that is left.

## The cost

None.
