# A trusted replica that had missed moves could not be copied to its peers

- Bug: review-1402
- Status: fixed
- What happened: A node that a range had left in writes that `node trust` gave up refused that range for ever. If both peers of the trusted replica had left, the range never served again.
- Test: `TestStoryACellSettlesAfterATrustOfAReplicaThatMissedTheMovesOfBothItsPeers` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The stories were written as relatives of [1194](1194-a-cell-never-settles-after-a-trust-behind-a-split.md). A node is down while the other replicas move, and their new disks are then lost.

## The cause

The former members' tombstones and the map both said that they had left. The map followed a trusted replica only once that had a majority.

## The fix

A node forgets a tombstone once the controller's map names that replica again in a later trust epoch. It first drops the replica's old log. Without that, the new copy replayed the move and left again.

If a trusted replica cannot get a majority, and every voter in the map has reported that it has nothing later, the map goes back to that replica's members.

## The tests

See also `TestStoryACellSettlesAfterATrustOfAReplicaThatMissedAMove`, and `TestTheMapTakesBackMovesOnlyOnceNoVoterHasThem` in `internal/control/controller`. All three fail without the fix. They were not run with real processes.

## The cost

A node that takes a replica back may flush its store once more.
