# A healthy node was stopped for a learner

- Bug: review-1821
- Status: open
- What happened: A node had just become a learner of a range when that range lost all its current disks. After `node trust` on other nodes, the healthy node exited, and said to empty its whole data folder.
- Test: `TestANodeIsNotStoppedForALearnerThatATrustGaveUp` in `internal/control/controller`
- Found by a random generator: no

## How it showed

[A check of the promises](1820-a-check-of-the-promises-after-the-fourth-fixes.md) played *trust-split-fleet* with seed 337131857 at 2e60468, with real processes.
Balancing began to move a range 0.4 s before its three voters were killed. The fourth node had joined as a learner, in generation 2, and had installed a snapshot at index 8.
Two voters were then emptied. The third got an older disk, with generation 1, and was trusted while it was cut off from the learner and the controller.

When the cut healed, the learner's node exited: "its copy of range 16 has moved or split in writes that `cellstone node trust` gave up; empty its data folder, and start it again".
Nobody had stopped that node or touched its disk, and it led the metadata range. The range had lost more disks than it is promised to survive.

The scene started the node again with its folder. That worked only because the range was a standby's, which had been given up meanwhile. No write was lost through the exit.
An operator who had followed the advice would have emptied a third disk in that cell, and other ranges would have lost a second copy.

## The cause

`watches.checkHistory` stops any node that has a replica with a later generation than the trusted history's. It does not ask whether that replica is only a learner.
[The runbook](../docs/runbook.md#a-cell-has-lost-power) describes such an exit for a node that the operator gave up, which this one was not.

## What to try next

No fix has been tried. The controller could order the node to discard that one replica, and ignore what it says of the range meanwhile. The trusted history will give out
the same generations and replica IDs again, so the replica must be gone before the range moves to that node, and must leave no tombstone.
