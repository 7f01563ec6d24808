# A trusted replica served keys that had split off and moved away

- Bug: review-1193
- Status: fixed
- What happened: A trusted replica that had missed a split acknowledged writes to keys that belonged to a healthy range on other nodes, and that range never had them.
- Test: `TestStoryATrustedReplicaDoesNotServeKeysThatSplitOffAndMovedAway` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [935](935-a-majority-that-was-given-up-serves-again.md) wrote the story. A node is down while its range splits, and the right part moves away. The left part loses its other two disks, and an operator trusts the node. A request for a key of the right part was then acknowledged there.

## The cause

The trusted replica has the bounds from before the split, and a node finds a replica by position. A client that still has the old route sends its request there.

## The fix

A node answers `moved` if its replica has been trusted, the map gives the key to another range, and that range has a majority on other nodes. Where it has not, the trusted replica may have the only copy, and serves as before.
That rule has since been replaced by the stricter one of [1271](1271-both-sides-of-a-split-were-trusted.md).

## The tests

The story fails without the fix. It was not run with real processes, nor in a fleet.

## The cost

Each request compares its replica's term with a constant, and in a trusted range it also searches the map.

## Review

An independent review moved only one replica of the part that split off, and found [1271](1271-both-sides-of-a-split-were-trusted.md). The story here fails when the fix is taken out.
