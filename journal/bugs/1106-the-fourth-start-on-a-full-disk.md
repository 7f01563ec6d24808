# The fourth start on a full disk never served

- Bug: suspects-11
- Status: fixed
- What happened: Each start on a full disk took files from the reserve and none came back, so the fourth waited for space and its cell answered no reads.
- Test: `TestTheLogAndTheStoreOpenAgainAndAgainOnAFullDisk` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review restarted three nodes in turn on full tmpfs and ext4 disks, beside a program that took every block that was freed. After the fourth round, no key could be read.

## The cause

A start rewrites the log's last segment, and Pebble makes four small files. The files that these replace were deleted, and the other program took their blocks.

## The fix

A file that is deleted or replaced goes back to the reserve if that lacks one. It gets a second name first, so its blocks are never free, and it enters the reserve only once it has durably lost its old name. A file from the reserve keeps its unused blocks when it is closed.

A trial patch truncated Pebble's files to reuse them, and sometimes lost their blocks in that moment. So no file is truncated. A used file is overwritten and synced when it is taken, with a byte that its reader ignores: newlines for Pebble's options, and zeros for the rest. The log must never see a segment's old contents, because its batches could pass for newer ones.

## The tests

The test opens the log and the store 24 times where no file can be created. `TestNodesStayUpAndStartOnFullDisks` now kills and starts the cell five times instead of once, on ext4 and tmpfs. Neither cuts the power.

## The cost

A start on a full disk writes up to one segment of zeros. Files in the reserve can hold old log entries until they are used again.

## Review

An independent review cut the power 1,478 times on ext4, before every write, sync, rename and delete of ten starts that lived on recycled files. Each time, the log had every synced entry and its term, and the store had all that it had flushed. The test still passed when we stopped overwriting used files, so it now also checks that no segment holds bytes of another. `TestAPowerCutLosesNothingFromRecycledFiles` does this. It needs root and takes minutes, so it runs only with `CELLSTONE_SOAK`.
