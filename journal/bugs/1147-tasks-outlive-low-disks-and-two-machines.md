# Tasks outlive low disks, and the loss of two machines

- Bug: suspects-3
- Status: partly fixed
- What happened: Tasks on healthy machines were killed, and ran nowhere, whenever their cell could not store or confirm their leases.
- Test: `TestStoryTasksOutliveTheirSchedulerWhileDisksAreLow` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review left none of four tasks running in three ways: the scheduler restarted while every disk was low, two machines died that held the job's range of `(jobs)`, and a rack
went dark while another node restarted. The first two are fixed. The third cannot be.

## The cause

A lease is renewed only while both the metadata range and the job's range answer. A new scheduler must write to the job's range, which refused writes on low disks. And it had three
voters, where the metadata range had five.

## The fix

The ranges of `(jobs)` take writes on low disks, as the metadata range does. [Their size is bounded](1142-the-tasks-of-a-cell-are-bounded.md). They also grow to five voters and shrink
to three by the metadata range's rule, so a cell that grows gets five too, and a cell of five can still drain a node.

## Why a cell without its metadata range must stop its tasks

Take a node N that runs a task, and can reach only a minority of the voters. Compare two histories. In the first, the other voters are dead. In the second, they are alive beyond a cut, with
room for the task. To them N has failed, so P13 has them run the task elsewhere within 30 s, and P11 then requires that N has killed it. N receives the same messages in both histories, so
it kills the task in the first too. Nor can the minority start the task again, since in the second history that would make two instances.

In the third case N does reach three of five voters, but one has just restarted, and its disk may be old. The second history then has that voter and the two dark ones forming a majority
before the restart, moving the range's voters to their own side of a cut, and going on there. With its disk put back, the restarted voter remembers nothing of that. So it cannot count either.

Another grantor of leases would only change which machines matter. P13 and the assumptions now state the limit.

## The tests

The story above and `TestStoryTasksOutliveTwoStorageNodesOfFive`. They replace a script that was an expected failure for all three cases. `task-failover/no-majority` checks that no lease is renewed without a majority.

## The cost

In a cell of five storage nodes or more, a change to a job is stored five times and not three. Jobs are accepted while the disks are low, and use some of the space that is left. They are refused once the disks are exhausted ([1202](1202-new-jobs-used-up-the-reserve.md)).

## Review

An independent review agreed with the argument for the metadata range. It does not cover the ranges of `(jobs)`: they could be kept on the metadata range's machines, and were not, so in a large cell more
sets of three failures stopped some tasks than must. That was the bug [review-1780](1780-a-range-of-jobs-without-a-majority-stops-its-tasks.md), and P13 makes no exception for it. P13 now says that a voter which restarts counts as lost.
The third case had no test left. `TestStoryTasksRunAgainOnceTheMetadataRangeHasAMajority` now checks that no task runs twice in it, and that all run again within 30 s of the machines' return.
