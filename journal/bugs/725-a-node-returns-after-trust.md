# Elections never ended when a node returned after `node trust`

- Bug: replication-9
- Status: fixed
- What happened: A node whose writes an operator had given up came back, and leaders then stepped down about 300 times a second.
- Test: `TestAReplicaThatALeaderContradictsIsRebuiltAndAcknowledgesNothing` in `internal/replication/replica`
- Found by a random generator: no

## How it showed

An independent review trusted an old disk, wrote again, and restarted the node that had been thought gone. Leaders stepped down 3,209 times in 10 s.

## The cause

The node had committed entries that the range had replaced. Raft answers an append below its commit index with that index. The leader took that for an acknowledgment, met a rejection next, and
began a new term. By reading, there was a worse relative. The trusted replicas went on from their own, lower term. So the returning node could have the better log and win an election, or have
other entries with the same terms and indexes.

## The fix

A replica that a current leader contradicts at a committed index answers nothing, erases itself, and is rebuilt, as after a failed consistency check. A trusted replica raises its term by 2^20, and so does
one that arrives in place of a lost replica that was given up. All that is written afterwards then outranks the lost history.

The entries that are erased are those that the operator gave up, and are not set aside. One limit remains, by reading. If the range *split* in the lost history, the returning node keeps the part that
split off, which is in the way of its new copy. The range then serves from its other replicas. The runbook says to empty such a node's folder.

## The tests

Also `TestATrustedReplicaSkipsTheTermsThatItMayHaveLost`. With real processes, the review's schedule now gives no step-down.

## The cost

A follower looks up the term of each appended entry that it has already committed. `node trust` causes one election in each range whose wait it ends.

## Review

An independent review reran the script, which no longer showed the bug. It then let the range *move* in the history that was given up, and the returning node had every later write erased.
[910](910-a-node-that-returned-after-trust-erased-later-writes.md) has the fix, which also stops a node whose range has split in that history.
