# Both sides of a split served the same keys after a trust

- Bug: review-1271
- Status: fixed
- What happened: A trusted replica that had missed a split went on acknowledging writes to keys of the part that split off, although that part had been trusted too and served them.
- Test: `TestStoryATrustedReplicaDoesNotServeKeysThatSplitOffAndWereTrustedToo` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [1193](1193-a-trusted-replica-served-keys-that-had-split-off.md) moved only one replica of the part that split off. Both parts then lost the same two disks. After the trust,
one empty node could join each part, so both had a majority. It was not run with real processes.

## The cause

The fix for 1193 applied only where the part that split off had a majority on other nodes.

## The fix

A trusted range serves nothing until its node's map has its trust epoch, and gives it all of its keys. The controller records that only for a range that has missed no split, or has repeated those that it missed
([1194](1194-a-cell-never-settles-after-a-trust-behind-a-split.md)). So an old map makes a node wait, where it used to let it serve. The whole range waits, because a scan or a stream would run on into the other part's keys.

Two earlier attempts decided from the map alone. One answered `moved` whenever the other part had a voter elsewhere. If both empty nodes then joined the replica that missed the split, nobody ever served those keys.
The other did so once the map showed that the other part had been trusted. It lost what was acknowledged before that map came, and with both empty nodes on the wrong side it served the keys as they were before the split.

## The tests

`TestStoryBothSidesOfASplitDoNotServeBeforeTheMapHasTheirTrust` was marked as expected to fail, and passes. The second case is
`TestStoryAPartThatSplitOffKeepsItsWritesThoughBothEmptyNodesJoinTheReplicaThatMissedTheSplit`. Both fail without the fix. The stories that used to stop early now go on to settle and read everything back.

## The cost

After any `node trust`, a range needs a working metadata range before it serves, and one round of reports. A new controller first listens to every node, for up to four report intervals if one is missing.

## Review of the second attempt

An independent review saw the story fail without the fix. It went on offering writes to the trusted replica for almost two minutes, with twelve seeds, and none was acknowledged. The README lacked the case in which both empty nodes join that replica, and now has it. That case has no test of its own.
