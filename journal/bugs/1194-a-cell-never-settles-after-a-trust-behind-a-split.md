# A cell never settles after a trust of a replica that missed a split

- Bug: review-1194
- Status: fixed
- What happened: After `node trust`, the map kept a split that the trusted replicas lacked, and the two never agreed again.
- Test: `TestStoryACellSettlesAfterATrustOfAReplicaThatMissedASplit` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The story of [1193](1193-a-trusted-replica-served-keys-that-had-split-off.md) waited in vain for the cell to settle.

## The cause

The map cannot take back a split. The controller's orders name the map's generation, so the trusted leader ignores them, and the range can be neither repaired nor moved.

## The fix

The controller has the trusted range repeat each split that it missed, from its far end, with a new kind of entry. That entry also raises the generation above the map's.

- If a running voter has the part that split off, the trusted range discards its own older copy. That also frees its nodes to take the part, which may need them for a majority. A range in between counts too, if it missed only later splits.
- If the part's voters have all reported that they lack it, the part is split off again under its old ID, in the new trust epoch. A part that no node ever reported gets a new ID.
- Otherwise the range waits, and status shows `missed_split` with the nodes. It does not wait for a voter that the trust itself gave up.

A first version took the first report of a restarted node at its word. One seed showed such a node still replaying its log, so its later copy was passed over and then dropped. A survey now says when that is so.

If both empty nodes take the part first, they cannot hold the older replica beside it, and that has no majority. Nothing is lost, and status advises a drain of one of them. Erasing one of the part's replicas
unasked was rejected, because it weakens a range that has just lost two disks.

A range that has passed the generations that were given up no longer believes that one of them dropped it. The new entry would have made that common.

## The tests

The marked test passes unchanged. `TestStoryNoSurvivingWriteIsLostWhateverATrustedReplicaMissed` chooses the splits, the survivors and later power cuts by its seed. See also the other tests in `missedsplits_test.go`,
in `internal/lab/sim` and `internal/control/controller`, and `TestAMoveThatWasGivenUpDropsNoReplicaThatHasPassedItsGeneration` in `internal/replication/replica`. A part that has left for another cell has only a test of the controller.
With real processes, one node went back to before three splits and its two peers were emptied. The cell settled within 4 s of the trust, with all its keys.

## The cost

There is one more kind of entry, and one more field in an order and in a survey. While a part's nodes are missing, the keys that stayed in the trusted range are not served either.

## Review

An independent review wrote `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfThree`, and the same for five replicas. Their seeds choose the nodes that stop, the splits and moves that they miss, the disks that are lost, and power cuts during the recovery.
No seed lost a write. Some did not settle: see [1405](1405-a-move-held-up-the-drain-that-status-advised.md), [1406](1406-a-tombstone-kept-a-range-from-moving-back.md) and [1407](1407-the-map-missed-the-same-moves.md).
Reading found [1408](1408-a-backlog-held-up-a-repeated-split.md). The changes to existing tests only make them stricter, or add an argument.
