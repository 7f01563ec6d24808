# A node that was cut off and then trusted deleted keys without a tombstone

- Bug: review-2900
- Status: fixed
- What happened: A node was cut off from its cell while a span had no standby. The span gained one and was failed over, and the cell's other disks were lost. An operator trusted that node, and it acknowledged a delete that was neither kept nor listed.
- Test: `TestStoryASalvageListsTheDeletesOfAHomeTrustedBackToWhenItHadNoStandby` in `internal/lab/sim`
- Found by a random generator: no

An independent review of [2520](2520-a-restored-home-with-no-standby-is-not-fenced.md) found it. Before that fix, the same delete was lost too.

## The cause

A range leaves no tombstones once its node has been told that the span still has no follower. The node keeps that confirmation only in memory, so a restore cannot bring it back.
But `node trust` takes a cell back without a restart. The node that was cut off still had its old confirmation, and nothing ever withdrew one.

## The fix

A trust makes the node forget its confirmation. A node also gives it up when its span manager says that the directory has not verified the map, which covers a node that was cut off together with the trusted one.
If the map is still verified after a trust, the node is told again within a second, so a needless trust does not stop the sweep.

## The tests

The story in the header fails without the fix. `TestStoryANeedlessTrustLeavesNoTombstones` shows that the confirmation comes back. No story has a second node that is cut off but not trusted.

## The cost

After a trust of its metadata range, a cell's spans that have no standby keep tombstones and expired rows until it reaches the directory. So they do if that range's leader dies just after storing a new map.
The path of a read or a write is unchanged, and so are the formats.

A second reader went through the change and found no fault, but wrote no test to attack it.
