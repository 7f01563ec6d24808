# Replicas never left a full disk

This is core-2 and half of core-3, found by an independent test of one cell.

**How it showed.** Status advised adding nodes to a full cell, and the new nodes got nothing. A replica that had no room for its snapshot stayed where it was,
although another node of its domain had room.

**The cause.** Balancing needs a calm range, and a range with a replica on a full node is not calm. Repair replaced only voters on dead or draining nodes.

**The fix.** A step of its own, `relieve`, between repair and balancing. It moves a voter off a node that is full or has declined its snapshot, to a node with room for two
such ranges. A move that evens the table out starts at once. Any other waits for `--dead-after`, since the node may free space by itself.

Counting full nodes as calm was the smaller change. But it would also allow splits there, and would stop at even counts, whatever the sizes of the disks.

**Test.** The controller's story `full_disks_are_relieved`.

**Cost.** Space comes back some seconds after a move, so a node may lose more replicas than it had to. Balancing returns those that fit.
