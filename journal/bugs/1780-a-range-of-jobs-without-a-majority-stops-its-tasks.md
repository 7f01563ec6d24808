# A range of jobs without a majority stops its tasks

- Bug: review-1780
- Status: partly fixed
- What happened: In a simulated cell of ten storage nodes, three died that held most of a job's range of `(jobs)`. The metadata range kept its majority, yet the job's tasks were killed on healthy machines, and ran nowhere.
- Test: `TestStoryTasksOutliveAnyFailureThatLeavesTheMetadataRangeAMajority` in `internal/lab/sim`, and `TestRangesOfJobsJoinAMetadataVoterWhoseDiskIsLow` in `internal/control/controller`, which is marked as expected to fail
- Found by a random generator: no

This breaks P13. The promise had made an exception of it, which [1147](1147-tasks-outlive-low-disks-and-two-machines.md) does not justify. The exception has been taken out.

## The cause

A lease is renewed only while both the metadata range and the job's range answer. Each has five voters, but they were placed independently.

## Why it is not unavoidable

The argument of 1147 shows that tasks must depend on some majority. It does not show that they must depend on two. If the ranges of `(jobs)` had the same voters as the
metadata range, any failure that left the one a majority would leave the others one too. So the argument cannot be extended, and this is a bug.

## What we tried first

We let leases be renewed on the metadata range's confirmation alone (`Docket.horizon`). The test then passes, which confirms the cause. But
`TestStoryTheTasksOfACellThatIsCutOffDieBeforeItsHeirStartsThem` then finds two instances of a task. An answer from the job's range is the scheduler's only proof that its cell
still holds the span's write lease, and that no standby has been promoted. That breaks P11, which matters more, so the change was dropped.

We also weighed giving the scheduler that proof from the span manager. Running tasks would then outlive the range's majority, but a new scheduler could not
read their records, and a lost task could not be granted again.

## The fix

The ranges of `(jobs)` are kept on the metadata range's voters (`placement/jobs.go`). Nothing about leases has changed, so the fix cannot make a task run twice.

- A new range is laid out on those voters, even on one whose disk is low.
- Balancing leaves the ranges alone, though their leaders are still evened out.
- When the metadata range is ordered to move, they are ordered to the same nodes in the same plan, one voter at a time. They do not wait for the budget of moves.
- A range of jobs on a node that is being drained waits for the metadata range to choose. One on a dead node does not: it is repaired on any node, and follows later.
- A cell that was laid out by an earlier version moves its ranges by itself.

## The tests

The story above is no longer marked. In `internal/control/controller`, `TestRangesOfJobsEndOnTheMetadataVotersAfterAnyHistory` plays random histories,
`TestRangesOfJobsMoveAtTheSameTimeAsTheMetadataRange` covers a death and a drain with a budget of one move, and `TestANewRangeOfJobsUsesAMetadataVoterWhoseDiskIsLow` covers the layout.

## What the fix cannot do

Two Raft groups cannot change their voters in one step. So while a voter is being replaced, tasks need a majority of both the old and the new voters, as
a single range does during its joint consensus. That lasts as long as the copy of a range of jobs takes. It lasts longer if the new voter fails, is put under maintenance
or runs low on disk before it has its copy. Any two machines may still fail meanwhile.

## The cost

Five nodes store all of a cell's jobs, and its standby copies of other cells' jobs, however large the cell is. [Their size is bounded](1142-the-tasks-of-a-cell-are-bounded.md).
Their copies can exceed `--moves-per-cell` and `--moves-per-node` for a moment. A sick node keeps or gets such a replica if it is a voter of the metadata range.

## Review

**The bug is open again, though it is much narrower.** The fix had written what it cannot do into P13, and an independent review took that out. The ranges can differ without limit of time, and without any voter being replaced:
in the marked test, they are laid out while a voter of the metadata range is down, and that voter returns with a low disk. Nor has the short difference been shown to be unavoidable. When a dead voter is replaced,
for example, the ranges of jobs could go first, and would then survive whatever the metadata range does.

The review found nothing that the fix has made worse, other than the costs above and one more: three failures that take the metadata range's majority now take that of every range of jobs too.

- A trial test played random deaths, cuts, full disks, drains and maintenance, and mended none. No range of jobs went on moving in 200 histories.
- In the simulation, three voters were drained at once, and no task was disturbed. In another story three voters lost their disks, and the tasks ran again after `node trust`. Each passed three seeds, with the ranges together at the end.
  These trials are not kept. A first version of the second did not settle, because the three disks were all that a range of data had.
- The drill `task-failover` had once missed its target for a sick leader. The fix cannot cause that, because the drill's cell stands alone and has no ranges of `(jobs)`.

Loans were not tested.
