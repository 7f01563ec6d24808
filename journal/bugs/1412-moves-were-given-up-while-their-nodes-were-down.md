# Moves were given up while the nodes that had them were only down

- Bug: review-1412
- Status: fixed
- What happened: If the map had missed a range's moves, a trust took the range back to an old replica without waiting for nodes that were down or cut off, and that had all its writes.
- Test: `TestTheMapDoesNotGoBackToATrustedReplicaWhileANodeThatMayHaveItsMovesIsDown` in `internal/control/controller`
- Found by a random generator: no

## How it showed

An independent review of [1407](1407-the-map-missed-the-same-moves.md) found it by reading, and the test confirmed it. It was not run in a fleet.

## The cause

The controller waited for the map's voters, and looked for a later generation on live nodes only. But this map does not name the nodes to which the range moved.

## The fix

Once a voter says that it has left in moves which the map lacks, the controller waits until every storage node has said what it holds. Status names the missing ones. The test fails without the fix.

## The cost

Such a range stays down until each missing storage node is started, with an empty disk if need be, or removed. A node that joined after the map's time cannot be waited for.
