# A restored home runs a task that it had passed on

> **Superseded** by [3110](../3110-a-job-shard-waits-after-a-cold-start.md).

- Bug: review-2861
- Status: fixed, by [3110](../3110-a-job-shard-waits-after-a-cold-start.md). [3111](../3111-the-tests-of-jobs-that-were-replaced.md) names its tests now.
- What happened: In the simulation, a cell passed three lost tasks to other cells. It was then restored from earlier disks, with its standby out of reach, and started the tasks again while they still ran there.
- Test: `TestStoryAHomeRestoredToBeforeItPassedTasksOnDoesNotRunThemToo` in `internal/lab/sim`
- Found by a random generator: no

This breaks P11. It was first seen during the fix of [2440](2440-a-new-scheduler-cannot-take-a-lost-task-back.md), and the code before that fix does the same. The story failed in all five seeds that were run.

[What is assumed](../../docs/promises/assumptions.md) lets a cell whose disks all go back lose acknowledged writes. It does not let a task run twice, and [a restore is supported](../../docs/concepts/cells.md#when-a-cell-restarts), so this counts as a bug.

## The cause

The restored records say that the tasks are the home's own. The directory renews the span's lease, and only the standby could show that the records are old. So the home waits out the leases that it knows of, and starts the tasks.
The cells that run them hold them in job shards of their own, and do not ask the home.

From reading the code, `node trust` of a replica that is as far behind does the same.

## What could be done

The home sees what it would see after a power cut while its standby is away, and it must run its tasks then. But here it reaches the cells that have the tasks. After all its nodes have restarted, it could ask every cell in reach
for the later records of its jobs before it starts any task. A cell that is out of reach would still leave a choice between P11 and P13. Nothing has been tried.
