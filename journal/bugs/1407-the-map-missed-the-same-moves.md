# The map missed the same moves as a trusted replica

- Bug: review-1407
- Status: fixed
- What happened: If the metadata range went back to before the moves that a trusted replica had missed, the former members refused that replica for ever, and status went on advising a trust of them.
- Test: `TestStoryACellSettlesIfItsMapMissedTheSameMovesAsATrustedReplica` in `internal/lab/sim`
- Found by a random generator: yes

## How it showed

One seed in 400 of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfThree` emptied most of the metadata range's disks too.

## The cause

The fix for [1402](1402-a-trusted-replica-missed-moves.md) acted only if the map had moves to take back. Here only tombstones showed them.

## The fix

A trusted node reports the ranges that it refuses for that reason. The controller then gives up the moves, unless some live node has a later generation. It first makes room in the map for any part that split off, whose nodes would otherwise be stopped.
The story fails without the fix. See also `TestTheMapDoesNotGoBackToATrustedReplicaWhileANodeHasMovesThatItMissed`.

A first attempt had the trusted node forget its tombstone by itself. It was dropped, because a node cannot tell whether the range is healthy elsewhere, and would have had its writes given up. [1411](1411-no-trust-helps-after-moves-that-the-map-missed.md) is what remains.

## The cost

A survey has one more field.

## Review

An independent review found that the moves were given up while nodes that had them were only down. See [1412](1412-moves-were-given-up-while-their-nodes-were-down.md).
