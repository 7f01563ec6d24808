# A middle part gets no leader after two missed splits

- Bug: review-1721
- Status: fixed
- What happened: A node missed two splits, and the middle part lost its other disks. That part never got a leader, and status went on advising a trust that did not help.
- Test: `TestStoryAPartGoesOnFromAReplicaThatLearnedOfItLateAndMissedItsSplit` in `internal/lab/sim`
- Found by a random generator: yes

It showed with one of 300 new seeds of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfThree`, after that was widened for [1417](1417-a-snapshot-erases-the-last-copy-of-a-part.md).

The node learned of the first split from a log, and so has the middle part together with the keys of the last. The two other voters that it knows hold the last part, and cannot take its copy beside that.
Status should then have advised a drain, or the map should have taken the split. The node's copy was not erased.

## The cause

The node made its replica of the middle part after it had rejoined, so that replica waited for no witness, and a trust passed over it. The controller takes back moves, and advises a drain, only for a replica
whose term is in a new trust epoch. The same held for a survivor that had only been cut off, and had never restarted.

## The fix

A trust also starts an epoch in a voter that has no leader, if it lacks a split or a move that the map has, or if the peers that it needs are asking it for a snapshot. The node reports such a replica as `stranded`.
Status then names that node beside the empty one, and `node trust --dry-run` lists the replica.

A first attempt went by the map alone. It did not help this seed, in which the map had missed the second split too.

`TestStoryARangeGoesOnFromASurvivorThatMissedChangesWithoutARestart` cuts a node off instead of stopping it, and does only what status says. Both tests fail without the fix.

## The cost

A trust of a node whose replica is between leaders, and has yet to apply a move or a split, starts an epoch in a range that did not need one. Reports have a new JSON field, which older nodes ignore.

## Review

An independent review read the fix with that of [1980](1980-a-range-went-back-before-a-move-without-an-epoch.md#review), and found no fault in it. Being stranded changes nothing in a replica until an operator trusts its node.
Status names a stranded survivor only beside a majority of empty disks, or if it leads and no voter has the map's generation.
