# A review of jobs and trusts after a restore

An independent review of [3110](3110-a-job-shard-waits-after-a-cold-start.md), [3020](3020-only-an-operator-chooses-a-learners-copy.md) and [3021](3021-a-checkpoint-before-a-trust-erases-a-replica.md).
It found one way to lose an accepted job, and three ways to lose a copy with no checkpoint. Each fix tightens one of the [four rules](3000-what-has-lost-its-memory-waits.md).

## What did not hold

| What happened | Now | Test |
| --- | --- | --- |
| A standby had an accepted job, was promoted, and was restored to before the job while it had no standby. It answered `unknown_job`, and went on. The fix of [3170](3170-a-review-of-the-rules-for-restores.md) had left jobs out. | Rule 3: its jobs stay closed until the newer disks are back, or `cell adopt`. | `TestStoryAPromotedHomeThatGoesBackDropsNoJobUnasked` |
| The controller stopped a node for one range, and told the operator to empty it. It saved only ranges that had gone on without it, so the last copy of a range that still waited for a trust was lost. Former voters were left out too. | Rule 4: it saves every copy, unless another node leads the same keys in the same trust epoch. | `TestStoryANodeThatIsStoppedForOneRangeSavesTheLastCopyOfAnother` |
| A learner's copy was given up, and its disk had no room for a checkpoint. The node could be drained and removed. | Rule 4: `node remove` asks for the same proof. | `TestStoryANodeIsNotRemovedWhileItHasNoRoomForACheckpoint` |
| A majority that was given up acknowledged writes, wrote `given-up.json`, and told the operator to empty its folders. Only the runbook said to copy them. | Rule 4: each node saves all its replicas, and its message says whether it could. | `TestAMajorityThatWasGivenUpSavesCheckpointsBeforeItStops`, on real processes |

The three stories failed before their fixes. The last test was written with its fix, since 3021 already stated that gap.

A node marks its folder before it saves, so that a crash cannot let it serve again. The mark then lacks `saved`, and the message asks for a copy of the folder.
Saving every replica of any stopped node would be simpler than the proof. But most of those have a leader elsewhere, and their checkpoints would take the room that the node needs to fill again.

An adoption still gives up the jobs that only the old home has, since no salvage lists jobs. To take them from that home would be a repair afterwards.

## What held

In the simulation, on one seed each:

- Tasks that were passed to other cells outlive a one-second restart of every storage node in the fleet.
- Tasks on remote leases outlive such a restart of their own cell's storage nodes, or their host's.
- Tasks outlive a restart of two storage nodes 10 s after their standby was failed over.
- Lost tasks run again within 30 s if two storage nodes restart 0, 6, 11 or 13 s after the loss. At 14 s one was late, which P13 allows, since it counts from that restart.

On real processes:

- In a fleet of two cells, tasks kept their processes through a restart of all their cell's storage nodes. That cell was then restored to before a scaling.
  The scaling was kept, and the tasks ran again within 18 s. Samples every 3 s showed none running twice.
- The existing test of an adoption passed. No adoption was tried by hand.
- In a cell of three, a cut-off voter refused `--adopt`, and a plain trust of it lost nothing. One node was then lost and another emptied, and the stale third was trusted.
  The lost node returned, status named its checkpoints, and `node salvage` listed the dropped write. The emptied node needed a second trust once it had a replica, as status said.

## What was only read

- The replay of provisional requests. Every accepted submission, scaling and stop is dated, so none is undone.
- A cell that stands alone never counts as cold, so it keeps its stored silences, and its 30 s are as before.
- A snapshot is checked against the checkpoint again just before it is installed, so a replica that took a write meanwhile needs a new one.
- Status lists rival copies before other ranges, so its limit of 16 problems hides them only behind other rivals. It recommends none.
- `site.forked` skips only states from before any trust, in one range. Later states are still compared, and every replica must reach one. `Ledger.GiveUp` drops only the history that the story's operator rejected, whose last value must be in a checkpoint.
  `TestRivalSeeds` lets the voters win only if the learner lost power, and then requires their whole copy and the learner's checkpoint. The tests that now run `cell adopt` check what they did before. All four changes are as strict as the rules allow.

## What is left

A node that is down can be removed whatever it holds, since nothing is known of it.
A checkpoint of a range's voters lists nothing while those voters still serve it, so `--forget` could delete it unlisted as an adoption ended. The node now refuses that if its replica yields, or has entered another trust epoch since the list began. To refuse for as long as the replica is unchanged would keep the checkpoint of an expired adoption for ever.
