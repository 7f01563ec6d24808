# A home that went back believed that a task was unsent

- Bug: review-2860
- Status: fixed
- What happened: In the simulation, an operator trusted a replica that had been cut off while some lost tasks waited to be passed on. They had since started in another cell. The home took them back, and ran them a second time.
- Test: `TestStoryATrustedReplicaTakesBackNoTaskThatHasSinceRunElsewhere` in `internal/lab/sim`, and `TestANodeThatOutlivesARestoreDoesNotVouchForAnUnsentMark` in `internal/jobs/scheduler`
- Found by a random generator: no

This broke P11. An independent review of [2440](2440-a-new-scheduler-cannot-take-a-lost-task-back.md) found it, and that fix brought it. The story failed in three seeds of three, and passes in them on the code before that fix.

## The cause

A lost task's record says that it is unsent until just before it is sent. A range that goes back can have the mark and lack its removal. Two of the guards against that had gaps.

- Against `node trust` there was only the mark's age, and a trust can come within that minute.
- Against a restore, any process that was older than the mark counted as proof that there had been none. But a node that stores nothing, such as a batch machine, need not be restarted when the storage nodes are restored.

## The fix

The mark has the trust epoch of its job shard's range, and a successor believes it only in that epoch. A trusted range serves only once the cell's map has its new epoch, and the scheduler runs on the node that leads the metadata range.
The epoch is compared whenever a task might be taken back, and not just when the shard is read.

The processes that a mark names are now voters of the metadata range, whose disks also hold the jobs. The scheduler's test world has gained a metadata range for this, with each cell's first three machines as its voters.

Each test fails without its half of the fix. Nothing was run on real processes.

## The cost

The mark has the new field `trust_epoch`. After a trust, a lost task that was waiting for the standby goes on waiting, as it did before 2440.

## What is left

From reading the code, a false mark can still be believed within its minute if a restore leaves out a voter that keeps running and was itself behind, or if the clocks go back with the disks to just before the mark was made.
Neither was run. Disks from a few seconds earlier run the task twice with no mark at all, which is [review-2861](2861-a-restored-home-runs-a-task-that-it-had-passed-on.md).

A second reader went through the change and found no fault, but wrote no test to attack it.
