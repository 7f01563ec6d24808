# A change of the metadata range's members waited for disk space

- Bug: storage-2
- Status: fixed
- What happened: On full disks, a drain made every member of the metadata range stop applying entries, and reads failed after the next election.
- Test: `TestAChangeOfTheCellGroupDoesNotWaitForDiskSpace` in `internal/replication/multiraft`
- Found by a random generator: no

## How it showed

An independent review filled every disk of a cell, and did what status advises: it added a node and drained a full one. Every old node became `node_stuck`. After a restart, 12 of 20 reads failed.

## The cause

Each change of that range's members flushed the store, and a flush waits for space. All of a node's ranges share one queue of updates, and a new leader serves only once the store has its first entry.

## The fix

The flush exists so that a founder which loses its log does not start again as the only voter. So it now happens only while the range has a single voter, or a single old voter in a joint configuration. Every later change is protected as those of other ranges are, by the log and by package `rejoin`.

## The tests

The test was marked as expected to fail before the fix.

## The cost

None. A cell whose disks are full before its metadata range has a second voter still waits for space.

## Review

An independent review traced what a crash now loses. Every change of voters passes through a joint configuration, and the founder's first one is still flushed. So a founder that loses its log starts with other voters in its store, and must ask them. Any later change is replayed from the log, or learned from the peers. The test no longer skips under `-short`, which is right, because it waits only when it fails.
