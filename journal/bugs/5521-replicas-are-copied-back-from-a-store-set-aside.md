# A passing read fault closed ranges in a larger cell

- Bug: restores-2, and a suspected relative
- Found by: an independent test of restores; the relative by reading
- Tests: `TestARangeServesAgainAfterAReadFaultThoughOthersWereRebuilt`, `TestANodeWithAStoreSetAsideKeepsItsLogWhileItIsRebuilt`, and those of `node/takeback_test.go`

**How it showed.** Two nodes of six could not read a table for 6 s, and set their stores aside. The ranges that they shared never served again.

**Cause.** A store was taken back only while its successor was empty, and the metadata range sent a replica at once.
The relative: if the successor failed just after its first replica, the record still named the older store, which was then taken back in place of the newer.

**Fix.** Once the old store can be read, and a missing replica has had no leader for 5 s, the node restarts and copies those replicas from the old store into the new one.
They start from their old logs, as after any restart. The node keeps its log while it is rebuilt, and takes nothing back if the log's first file has gone all the same.
The record lists every store that was set aside, and only the newest is used.

**The design that lost.** [5366](5366-taking-a-store-back-in-a-larger-cell.md) proposed to swap the whole store back for longer. That discards the replicas that were rebuilt meanwhile, with the writes that they
have acknowledged. A range that was rebuilt on both nodes, or whose third node has died, would then close in place of the one that opens.

**Cost.** One more restart, and time and space for a copy of those replicas. The log of such a node may grow to eight times its size while the disk has room.

**What stays.** Those ranges still wait for `node trust` if the fault outlasts that much log, or if the copy does not fit. So does half of a range whose split the old store had not flushed, if the other half has been rebuilt.
