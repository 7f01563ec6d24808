# A range of jobs without a majority stops its tasks

- Bug: review-1780
- Status: open
- What happened: In a simulated cell of ten storage nodes, three died that held most of a job's range of `(jobs)`. The metadata range kept its majority, yet the job's tasks were killed on healthy machines, and ran nowhere.
- Test: `TestStoryTasksOutliveAnyFailureThatLeavesTheMetadataRangeAMajority` in `internal/lab/sim`
- Found by a random generator: no

This breaks P13. The promise had made an exception of it, which [1147](1147-tasks-outlive-low-disks-and-two-machines.md) does not justify. The exception has been taken out.

## The cause

A lease is renewed only while both the metadata range and the job's range answer. Each has five voters, but they are placed independently.

## Why it is not unavoidable

The argument of 1147 shows that tasks must depend on some majority. It does not show that they must depend on two. If the ranges of `(jobs)` had the same voters as the
metadata range, any failure that left the one a majority would leave the others one too. So the argument cannot be extended, and this is a bug.

## What we tried

We let leases be renewed on the metadata range's confirmation alone (`Docket.horizon`). The test then passes, which confirms the cause. But
`TestStoryTheTasksOfACellThatIsCutOffDieBeforeItsHeirStartsThem` then finds two instances of a task. An answer from the job's range is the scheduler's only proof that its cell
still holds the span's write lease, and that no standby has been promoted. That breaks P11, which matters more, so the change was dropped.

## What is left to try

Neither of these has been built.

- Give the scheduler that proof from the span manager, which holds the span's lease and runs beside it. Running tasks would then outlive the range's majority.
  That is only half a fix: a new scheduler could not read their records, and a lost task could not be granted again.
- Keep the ranges of `(jobs)` on the metadata range's voters. Layout, repair, drains and balancing would all have to follow that range, and its five machines would store every job of the cell.
  The two would still differ for a moment whenever a voter moves.
