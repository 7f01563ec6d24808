# A node that missed a table's start could not stand in

- Bug: seals-2
- Status: fixed
- Found by: an independent test of [5360](5360-a-dark-rack-stopped-every-new-range.md)
- Test: `TestStoryANodeThatMissedATablesStartStandsInForOneThatDies` in `internal/lab/sim`

A table was made while one node of three was cut off. Another node then died, and the cut healed. The old table served, but the new one did not, and the `node vouch` that status named did nothing.

The node got its first replicas as snapshots, and only replicas that a node had created could count as intact. A vouch skipped snapshots too.

Now a process is the first holder of every range whose table was laid out while the map named it, however the replica arrives. A vouch covers a snapshot too, unless the process has erased an earlier replica of that range.

The cost is one more thing that a vouch assumes: that the node's last process did not erase a corrupt replica just before it crashed.
