# The list of processes outgrew its files on a full disk

- Bug: review-930
- Status: fixed
- What happened: In a large cell, a node with a full disk could not save its list of processes, so no peer that restarted could rejoin through it.
- Test: `TestANodeOfALargeCellSavesProcessesOnAFullDisk` in `internal/control/membership`
- Found by a random generator: no

## How it showed

An independent review of [875](875-a-peer-forgot-a-replacement.md) gave a member a disk on which no file could grow, and told it of more nodes. Its saves failed from then on.
That was a test of the package. It was not run with real processes.

## The cause

Each of the two files began with 4 KiB, which holds about 70 nodes, so a cell that grew past that while the disk was full no longer fitted. Also, a save padded only the file
that it wrote. A node that learned of a large cell in one step kept one small file until the next change, and the disk could be full by then.

## The fix

The files are padded to a multiple of 64 KiB, which holds about 1,000 nodes with IP addresses. A save that enlarges one file now enlarges the other at once.

A limit remains. A list that both doubles and passes 64 KiB while the disk stays full cannot be saved until there is space, and the node logs that.

## The tests

The test above has one case for each cause, and both fail without the fix. `TestNodesStayUpAndStartOnFullDisks` passes on ext4, on tmpfs and with injected faults.

## The cost

The files take 128 KiB, and each save writes 64 KiB instead of 4. A start syncs up to two more times when it creates the files. Speed was not measured.

## Review

An independent review checked this fix by reading only, and ran nothing. It found no way to lose the list: the second file is written only after the first has been synced, and the repeated save stops once neither file grows.

If the disk fills between the two writes, one file stays small. A list that outgrows it then fails every save, since a failed save does not move on to the other file. That is within the limit stated above, unless the disk filled as the files were first created.
