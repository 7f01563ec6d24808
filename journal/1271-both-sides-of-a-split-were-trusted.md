# Both sides of a split served the same keys after a trust

- Bug: review-1271
- Status: partly fixed
- What happened: A trusted replica that had missed a split went on acknowledging writes to keys of the part that split off, although that part had been trusted too and served them.
- Test: `TestStoryATrustedReplicaDoesNotServeKeysThatSplitOffAndWereTrustedToo` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [1193](1193-a-trusted-replica-served-keys-that-had-split-off.md) moved only one replica of the part that split off. Both parts then lost the same two disks. After the trust,
one empty node could join each part, so both had a majority. It was not run with real processes.

## The cause

The fix for 1193 applied only where the part that split off had a majority on other nodes.

## The fix

The trusted replica also answers `moved` once the map shows that the other part has had a leader since a later trust.

Until its node has that map, it still serves those keys, and what it acknowledges is lost. Also, if both empty nodes join the replica that missed the split, the other part never has a majority. The keys are
then served as they were before the split, although one disk has their later writes.

A first attempt answered `moved` whenever the other part had any voter on another node. In that last case nobody then served the keys at all, so it was not kept. A full fix needs the new kind of entry that
[1194](1194-a-cell-never-settles-after-a-trust-behind-a-split.md) describes.

## The tests

The story fails without the fix. `TestStoryBothSidesOfASplitDoNotServeBeforeTheMapHasTheirTrust` shows what is left, and is marked as expected to fail.

## The cost

None was found.

## Review

An independent review saw the story fail without the fix. It went on offering writes to the trusted replica for almost two minutes, with twelve seeds, and none was acknowledged. The README lacked the case in which both empty nodes join that replica, and now has it. That case has no test of its own.
