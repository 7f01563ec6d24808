# A learner's late snapshot could erase writes from after a trust

- Bug: review-1414
- Status: fixed
- What happened: A replica would accept a snapshot from before a trust, though its log had entries from after the trust, if the snapshot had a higher index and no later generation.
- Test: `TestALateSnapshotFromBeforeATrustErasesNoWritesWhateverItsGeneration` in `internal/replication/replica`
- Found by a random generator: no

An independent review of [1411](1411-no-trust-helps-after-moves-that-the-map-missed.md) found this by reading. The test shows the wrong decision. The race itself was not staged in the simulation.

**Cause.** A learner offers its snapshot to a candidate. Before the transfer ends, the range may elect a leader and acknowledge writes. The receiver took the snapshot for a part of a history
that was given up only if its generation was later than the receiver's. It is not if that history moved nothing, or if the range has moved as often since.

**Fix.** A replica refuses every snapshot whose term is from an earlier trust epoch than the last entry of its log. The test fails without the fix.

**Cost.** None was found. A leader's snapshot is from the leader's own epoch once it has applied its first entry.
