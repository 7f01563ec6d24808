# A node that returned after `node trust` had later writes erased

- Bug: review-910
- Status: fixed
- What happened: A node that an operator had given up came back with a later generation of each range, and the replicas that held every write since erased themselves.
- Test: `TestANodeThatReturnsAfterTrustErasesNoLaterWrite` in `cmd/cellstone`
- Found by a random generator: no

## How it showed

An independent review of [725](725-a-node-returns-after-trust.md) used real processes. A cell of three grew, and two of its first nodes were drained. Then all nodes died, and those two came back with
their disks from before. An operator trusted them, and 40 writes were acknowledged. When the third node returned, both logged "dropped from the range" for all seven ranges. None of the 40 keys could be read.

When the ranges had split in the lost history instead, the controller recorded those splits. Seven of 14 ranges then had no leader, and 17 of the 40 keys could not be read.

## The cause

Whatever a replica has applied is committed, so the highest generation was taken to be true. After `node trust` a range has two histories, and the one that was given up may have the higher
generation. Peers, the controller and the rejoin protocol all believed it.

## The fix

`node trust` already raises the term by 2^20, so a term says how many trusts came before it. Each generation now carries that count. Within one history, terms and generations only rise together.
So a later generation with a lower count is from a history that was given up (`cell.TrustEpoch`).

- A replica is not dropped by such a generation, whether that comes from a peer, a snapshot or a map. While it rejoins, it takes a peer that has one for an empty disk.
- The controller keeps the count in the map. It ignores a node with such a replica, and tells it to exit. Status says to empty that node's folder. Nothing is erased for the operator.
- Until a trusted replica has reported an entry of its own, the controller cannot tell. It then records nothing from a report that may have such a replica.
- A replica that has split in the lost history is no longer erased when its leader contradicts it, because its bounds are the only evidence against the part that split off.
- A range that splits off starts at its parent's count, so it outranks a lost range with the same ID.

A first attempt had trusted replicas ignore all their peers' notices, and left the node running. The data stayed. But 16 of 40 reads failed, and a replica that restarted waited for voters that the range never had.

Nodes that were given up can still serve a range a second time if they were a majority of it. They need nobody else for that, so no rule on the trusted nodes can prevent it. The runbook says so.

## The tests

Also `TestAMoveThatWasGivenUpDropsNoReplica`, `TestARestartedReplicaDoesNotWaitForVotersThatWereGivenUp` and `TestAReplicaThatSplitInWritesThatWereGivenUpIsKept` in `internal/replication/replica`, and
the tests in `internal/control/controller/trust_test.go`. With real processes, all 40 keys then kept their values, and the cell was healthy once the node had been emptied.

## The cost

A generation, a replica's report and the controller's reply each have one more field, which is left out in a range that was never trusted. A node that exits takes its other replicas with it, and they are rebuilt.

## Review

A second independent review reran the test with real processes, which passed, and found three gaps. The fix made a restarted replica wait for peers that had answered, which
[936](936-a-restarted-replica-took-its-peers-for-given-up.md) fixes. A majority that was given up does lose acknowledged writes ([935](935-a-majority-that-was-given-up-serves-again.md)), and
two histories can have the same count ([937](937-two-trusts-give-the-same-count.md)). Their entries say what was done.

The count that a new range inherits had no test. `TestARangeThatSplitsOffInheritsTheTrustEpoch` fails if the new range lacks either the count or the raised term.

The sample in the log's `TestFormatIsStable` changed only in its version byte and in the checksum over it. The test is as strict as before.
