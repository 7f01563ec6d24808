# A healthy node was stopped for a learner

- Bug: review-1821
- Status: fixed
- What happened: A node had just become a learner of a range when that range lost all its current disks. After `node trust` on other nodes, the healthy node exited, and said to empty its whole data folder.
- Test: `TestANodeIsNotStoppedForALearnerThatATrustGaveUp` and `TestLearnersThatWereGivenUpAreKeptUntilAVoterHasGoneOn` in `internal/control/controller`, and `TestStoryALearnerThatATrustGaveUpIsDiscardedAndItsNodeRunsOn`
- Found by a random generator: no

## How it showed

An independent check of the promises (journal 1820) played *trust-split-fleet* with seed 337131857 at 2e60468, with real processes.
Balancing began to move a range 0.4 s before its three voters were killed. The fourth node had joined as a learner, in generation 2, and had installed a snapshot at index 8.
Two voters were then emptied. The third got an older disk, with generation 1, and was trusted while it was cut off from the learner and the controller.

When the cut healed, the learner's node exited: "its copy of range 16 has moved or split in writes that `cellstone node trust` gave up; empty its data folder, and start it again".
Nobody had stopped that node or touched its disk, and it led the metadata range. The range had lost more disks than it is promised to survive.

The scene started the node again with its folder. That worked only because the range was a standby's, which had been given up meanwhile. No write was lost through the exit.
An operator who had followed the advice would have emptied a third disk in that cell, and other ranges would have lost a second copy.

## The cause

`watches.checkHistory` stopped any node that has a replica with a later generation than the trusted history's. It did not ask whether that replica is only a learner.
[The runbook](../../docs/operations/restarts.md#a-node-does-not-come-back) describes such an exit for a node that the operator gave up, which this one was not.

## The fix

The controller takes such a learner out of the node's report, so it records nothing from it and has no reason to stop the node. Learners of parts that split off in the
same writes are taken out with it. See `controller/lostlearners.go`.

The learner may have the last copy of some writes, so it stays until a live voter has applied an entry since the trust, as [a former voter](1419-a-former-voter-discards-the-last-copy-of-a-write.md) does.
The controller then orders the node to discard it. The order comes at once if the trusted generation has that node as a voter, because the range may need its vote to go on.

The node obeys only if the replica is still a learner in that generation, and its log has nothing from after the trust. It leaves no tombstone, because the range will give
out the same generation and replica ID again. The story repeats the move to show that.

A node that had become a *voter* in the writes that were given up is stopped as before. With its peers from that history it could serve, and the runbook describes that exit.

## The cost

An order has the new field `discard_before`. No version changes. A node that keeps such a learner sends its whole survey with each report.
The learner's later writes were given up by the trust, and are now erased without a further step by the operator.

## Review

An independent review read the fix and found no fault. Nothing is set aside unless a trust has certainly given it up, and the node checks the generation, the role and its log again before it erases anything.

A second review ran two trial stories on 8 seeds each, one for a learner of the metadata range and one for a learner of another range. On half the seeds the node lost power within 300 ms of the discard.
The learner was always gone in the end, its node ran on, and the cell settled. A late order was only read: a newer learner was added after the trust, so its log ends in the new epoch, and the node refuses the order.
A new copy that arrives before the old log has been forgotten resets that log, because the log lacks the copy's last entry.
