# A compaction took a disk's last byte, and deletes were refused for good

- Bug: suspects-5
- Status: fixed
- What happened: After ordinary writes had been refused, a compaction filled the disk and waited for more space while it kept its output, so that the user could not delete anything.
- Test: `TestACompactionThatDoesNotFitGivesItsSpaceBack` in `internal/storage/store`
- Found by a random generator: no

## How it showed

An independent review wrote to three small disks until writes were refused. Twenty seconds later, 24 of 24 deletes were refused, and a restart did not help.

## The cause

A compaction frees nothing until it has ended, and can need more than `--min-free-space`. Its writes waited for space, as every write of the store did.

## The fix

There are two parts, in `store/space.go`.

**Writes stop while compactions still fit.** The node takes the size of level 0 and the level below it off its free space before it compares that with `--min-free-space`. Tasks must leave that space too, or their files could keep a node refusing writes.

**A compaction that does not fit is cancelled.** Its table files fail with Pebble's `ErrCancelledCompaction` once less than an eighth of `--min-free-space` is free, or when a write finds no space, and Pebble then deletes the output. Pebble would try again at once, so compactions pause for a time that grows with the bytes that were wasted. A rewrite of a blob file starts only if a copy of that file fits.

Either part alone falls short. With only the first, another program or an unusually large compaction still wedges the disk. With only the second, deletes are taken but never free anything.

Pebble panics if a blob file cannot be finished, so writes to those still wait. A compaction begins one only if the largest such file fits above the floor, or twice the floor if that is less. So a compaction can still wait with its output if another program takes the space while it writes a blob file, or if `--min-free-space` is far below its default.

## The cost

Writes stop earlier, by up to about fifteen memtables. That is nothing on a disk of ordinary size, and was 15 to 18% of the keys in the review's trial on disks of 1.2 GB. A compaction asks for the free space once for each mebibyte.

## Review

An independent review closed the case of blob files, in [1200](1200-a-blob-file-waited-for-space.md).

The original script passes. The Go test that replaced it covered only the store, and nothing checked that a node uses either part of the fix. `TestWritesStopWhileACompactionStillFitsAndDeletesGoOn` and `TestANodesCompactionLeavesTheLastOfTheSpace` now do.

The script itself is kept, unchanged, as a part of `TestACellOutlivesWhatFillsItsDisks` in `internal/lab/knownbug/reproduce`. It must pass, and runs in the soak test.
