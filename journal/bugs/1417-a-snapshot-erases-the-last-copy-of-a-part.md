# A snapshot erases the last copy of a part that split off

- Bug: review-1417
- Status: fixed
- What happened: A replica that had missed a split held the last copy of the part that split off. It installed a snapshot of the other part, which erased that copy and its acknowledged writes.
- Test: `TestStoryASnapshotSparesTheLastCopyOfAPartThatSplitOff` in `internal/lab/sim`
- Found by a random generator: yes

## How it showed

Seed 914128 of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfFive` stops one node before a split, and another after the first part has moved to it. It then empties the four disks of the second part.
After a trust the later node leads the first part, and sends the earlier node a snapshot. The generator meant to avoid this case, but `isLeftBehind` looked for later copies only on running nodes.
The test shows the same loss with three replicas and no trust. In both, the part has lost more disks than it is promised to survive.

## The cause

`Host.install` replaced all the keys of the old replica, including those that the snapshot lacked. `Replica.WouldLose` refused such a snapshot only from before a trust, and only while there was no leader.
A node cannot tell whether the other part has a copy elsewhere.

## An attempt that failed

A trial had `WouldLose` refuse every snapshot with fewer keys. The copy then survived in both cases, but neither cell settled. A lost part comes back only when its parent repeats the split in its log,
and a parent that has the split cannot repeat it. The refusal would also keep every ordinary follower that missed a split from catching up. It was withdrawn.

## The fix

A node declines a snapshot with fewer keys until each of the other keys is safe (`internal/replication/multiraft/shed.go`). There are three ways.

- The part that split off offers the node a snapshot of its own. That is the usual case, and needs no controller.
- The controller answers a report by naming the keys of which a voter on another node has a later copy (`internal/control/controller/lastcopies.go`). Of several replicas that missed the split, only the latest keeps the keys.
- Every storage node is running, none has a later copy, and an operator trusts the node. The controller then orders it to revive each lost part, in a new generation and trust epoch.
  One write to the store erases the old replica and makes the parts from its keys, with the writes that were only in its log. The snapshot is installed next. After a crash between the two, the node asks for the snapshot again.

Meanwhile status names the node and the remedy, and the controller orders no move of the range off that node.

The first version believed any report of a live node, and the test still failed, because the disks had been emptied just after their last reports. A copy now counts only if it is reported after the old replica was.
It also ranked such replicas by what they had applied, and the generator lost a write that was only in the log of one of them. They are now ranked by their logs.

Keeping the leftover keys beside the new replica was rejected. It needs a new kind of record in the store, which every ordinary follower that missed a split would have to write, cut and discard.

## The tests

See also `TestStoryATrustRevivesEveryLostPartFromAReplicaThatMustTakeASnapshot`, which cuts the power during the revival, `TestStoryATrustRevivesNoPartWhileItsNodesAreDown`, `TestStoryAFollowerThatMissedASplitCatchesUpFromASnapshot`,
and the tests in `internal/control/controller/lastcopies_test.go`. The generator now also loses parts whose parent survives.

With real processes, an independent check had lost the part in the same way. With the fix, two runs of that scene brought the part back when the operator did as status said.
They gave each node 512 MiB of memory, because in two earlier runs the range had not split in time.

## The cost

A follower that missed a split does not catch up from a snapshot while no running node has the other part. Its range has one replica fewer meanwhile, and does not serve if it needs that one.
If the other part has moved away from the follower, it waits for the controller, which usually takes a report or two. In a rolling upgrade it waits until the controller has been upgraded. Reports and orders have new JSON fields, which older nodes ignore.

A revival gave up a later copy that only a learner had, as a repeated split did, until [1961](1961-a-former-learner-erases-the-last-copy-of-a-range.md).

## Review

An independent review read the fix for followers that only missed a split, and found no way in which one stays behind while the controller runs and a voter has the other part. Retired parts count as safe, the metadata range never splits,
and every chunk of a long snapshot keeps the request to the controller alive. Without the controller, the other part's offers must come every 10 s, and two long transfers can crowd them out. The promises now state that cost.

By reading, a revival is one write to the store, and its parts start only after a flush. It needs a trust, and an answer from every storage node that none has a later voter, so it makes no second history of a part on a known disk.
No existing test was made less strict. Two checks of the old refusal went with it, and the generator loses more disks than before.

The generator for three replicas ran on 300 new seeds. One failed, for another reason; see [1980](1980-a-range-went-back-before-a-move-without-an-epoch.md). Standby ranges and retired parts were only read, and not run.

The scene with real processes had missed its split for a reason that has nothing to do with memory. Pebble charges a range for large values in proportion to its share of each file of keys, and a tiny file is mostly overhead.
A range with 2.5 MiB of values was estimated at 1.3 to 1.9 MiB, with 2 GiB of memory and with 256 MiB alike, and the scene split at 2 MiB. It now adds data until the range splits.
