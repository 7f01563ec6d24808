# Missing logs passed for old disks

This is public-2, found by an independent test of faults that other systems' users have reported.

**How it showed.** A cleanup deleted `*.log` on all three machines of a cell. After a restart of one node, the others failed to read their logs and
started afresh. All three then served, and acknowledged keys read as missing.

**The cause.** A node that found no log began a new one. Its replicas looked like old disks, and three old disks that have all been heard convince each other.

**The fix.** A replica gets the mark of a snapshot on a new disk, and so counts as empty, if the store was once whole and the log has no record at all, or if
the log's commit index is beyond the store and the entries between are gone. The second covers a cleanup of only the older files. One such replica catches up
as before. A majority of them waits for `node trust`. A node with a marked replica also stops saying which ranges it has never held, since the log may have had splits.
A node that fails to read its log flushes its store before it starts afresh, so that such a trust loses as little as possible.

**Options that lost.** Refusing to start turns one node's damage into work for an operator. Setting the store aside throws away the best copy that a trust could use.
Checking at each sync that the log's file still has a name costs a system call on every write.

**What is still not told.** A log that has lost only its end looks like a torn write. That includes a flipped bit in its newest file.

**Tests.** `TestStoryReplicasThatHaveAllLostTheirLogsDoNotServe` and `TestALogKnowsWhenItHasLostCommittedEntries`. **Cost.** The wait for an operator. No format changed.
