# Snapshots filled the disks, and kept them full

- Bug: storage-1
- Status: fixed
- What happened: A repair sent nodes snapshots that did not fit, the half-written files filled their disks, and the cell refused writes until those nodes were restarted.
- Test: `TestASnapshotThatRunsOutOfSpaceIsDeletedAndNotTakenAgainAtOnce` in `internal/replication/snapshot`
- Found by a random generator: no

## How it showed

An independent review left three nodes twice `--min-free-space`, which was less than a range, and killed the fourth for a while. A minute after its return, two disks still held staged files and no free space, and 9 of 20 writes failed.

## The cause

A node took any snapshot if it had `--min-free-space` at the moment of the offer, and did not look again until the last chunk. A staged write that found no space waited for some, and a transfer was never dropped during a write.

## The fix

- The offer gives the snapshot's size. The receiver declines one that does not fit above the line at which writes stop, beside those that are under way.
- The size is an estimate, and other programs use the disk too, so the receiver looks again after every chunk. It remembers for a minute how far a snapshot that ran out had come.
- A write to a staged file fails if there is no space, and the files are deleted.
- Repairs and balancing choose only nodes that report room for the range. If there is none, status says so (`no_spare_domain`).
- A nearly full node used to decline every snapshot, so a range that needed it stopped for good. It now takes one that the range has no majority without, down to an eighth of `--min-free-space`.

At first the simulation's offers had the store's estimate too. That depends on when Pebble flushes and compacts, so a seed no longer gave the same frames twice, and `TestASeedAlwaysGivesTheSameRun` failed. Only a real node gives the estimate now.

## The tests

`TestAReceiverStopsStagingASnapshotThatItsNodeNoLongerWants` was marked as expected to fail. The other parts have `TestASnapshotThatDoesNotFitIsDeclinedUnlessItsRangeNeedsIt`, `TestAnExpendableFileDoesNotWaitForSpace`, `TestARepairGoesOnlyToANodeWhoseDiskHasRoomForTheRange` and `TestStoryAFullDiskTakesASnapshotThatItsRangeNeeds`.

## The cost

An offer has two more fields. A replica that is rebuilt in place needs room for a second copy of its range, and the estimate counts values that compactions have yet to drop. So a nearly full node may decline a snapshot that would just have fitted.

## Review

An independent review found that a move whose node lost its room afterwards never ended. [1201](1201-a-move-to-a-node-without-room-never-ended.md) fixes that.

The original script passes. The Go tests that replaced it did not check that a node makes its staged files expendable, so `TestANodesSnapshotDoesNotWaitForSpace` now does.

The script itself is kept, unchanged, as a part of `TestACellOutlivesWhatFillsItsDisks` in `internal/lab/knownbug/reproduce`. It must pass, and runs in the soak test.
