# A new scheduler cannot take a lost task back

- Bug: review-2440
- Status: fixed
- What happened: In the scheduler's test world, with the standby ten minutes behind, the home's scheduler died 18 s after a task's machine. The task had not run again 90 s after the fault, although two cells had room.
- Test: `TestALostTaskRunsAgainThoughItsSchedulerChangesWhileItsStandbyIsBehind` and the others of `unsent_test.go` in `internal/jobs/scheduler`, and `TestStoryLostTasksRunAgainThoughTheirSchedulerDiesWhileItWaitsForTheStandby` in `internal/lab/sim`
- Found by a random generator: yes

This broke P13. An independent review of [slow hosts](1242-tasks-cannot-leave-a-cell-whose-standby-is-behind.md#the-third-fix-slow-hosts) found it in 4 seeds of 80. It needs no slow link, and that fix did not cause it.

## The cause

A scheduler records that it owes a lost task to another cell, and sends it once the standby has that record. If that takes too long, it takes the task back, and runs it at home or on a remote lease.
It may do so only if it has not sent the task, and it knew that only in its memory (`task.unsent`). A new scheduler had to assume that the task had been sent, so it could only wait for the standby and send it.

In a sweep with a quick link, the task was stranded if the scheduler died from 15 to 21 s after the machine. Nothing was lost, and no task ran twice.

## The fix

The record of a lost task now says that it is unsent (`engine/unsent.go`). The scheduler removes that mark, and waits for its own cell to commit the removal, before it sends the task.
A successor reads the job shard only after it has fenced off its predecessor's writes. So if it finds the mark, it may take the task back.

A mark that is wrongly believed runs a task twice. There are four ways to read a false one.

| The danger | What prevents it |
| --- | --- |
| The standby has the mark but not its removal, and becomes the home. | The mark has the span's epoch. |
| During an upgrade, an older scheduler sends the task and leaves the mark. | The mark has a random number from the scheduler's record, its lineage. An older version drops that number when it claims the record. |
| The cell is restored from disks that have the mark. | A restore restarts every process. So the successor's own process must be older than the mark, or one of three voters of the metadata range that the mark names must check in. |
| `node trust` accepts a replica that has the mark but not its removal. | The mark has its range's trust epoch. At first only its age of under a minute guarded this, which was [review-2860](2860-a-home-that-went-back-believed-an-unsent-mark.md). |

Four smaller changes keep the 30 s. A new scheduler gives a task that it finds lost 1.5 s to be passed on, and not another 7 s. It takes a task back only once the permits of its predecessor have run out, because the task
can take no offer before then. A sender looks for a host when the 7 s are over, where it used to do so at the next multiple of 4 s. And a new reservation lasts 3 s and a round trip, and not 5 s,
because the room that a dead scheduler has reserved is lost to its successor for that long.

**Not built: a fence at the receiver.** The successor could ask the receiver to refuse the delivery for good. No existing message does so. The refusal would have to reach the receiver's own standby first, which may be as far behind.
And in a fleet of two cells, the receiver is the standby that is out of reach.

**Failed attempts.** The first version guarded against a restore only by the mark's age. In the simulation, a home that was restored within that minute ran a task twice, where the old code did not.
The second asked only that the successor's own process be older than the mark. The task was then still stranded in one seed, as it must be if the scheduler's node restarts at once and leads again.

## Tests

The scheduler was killed at every 125 ms from 17 to 24 s after the machine, with the standby 7 s or ten minutes behind, or out of reach. For six round trips from 0 to 1.4 s, the latest start was after 29.5 s.
At 2 s it was after 31.5 s, which is part of [review-2320](2320-no-task-goes-to-a-cell-that-takes-over-3-s-to-answer.md).

`TestASchedulerDoesNotTakeBackATaskThatWasSentAfterItsRecordWasCopied` and `TestStoryARestoredHomeTakesBackNoTaskThatHasSinceRunElsewhere` cover the table, and find two instances if a guard is removed.
So does `TestASchedulerDoesNotTakeBackATaskThatItsPredecessorWasSending` if the sender does not wait for the commit.

In 300 seeds of the new `TestALostTaskNeverRunsTwiceWhateverBefallsTheSchedulersThatPassItOn`, no task ran twice. One seed failed because its single request for status was refused, while its tasks ran.
A job shard that grants no lease learns only from a request that a deposed scheduler has claimed it. The test now asks again, as the other generators do, and also looks at the machines.
The scheduler's five other generators of faults and commands passed 24 seeds each, and `TestFleetJobSeeds` passed 36 new seeds. The three new stories of the simulation passed 16 seeds each.
Nothing was run on real processes.

## Cost

- A lost task is sent one write later, which takes a commit in its own cell. A fleet's cell writes its scheduler's record once more, the first time.
- A task's record has the new field `unsent`, and the scheduler's has `lineage`. An older version ignores both, and no message has changed, so no version was raised.
- A lost task may get a remote lease where it would have been passed on up to 4 s later, or up to 7 s later after a change of scheduler.

## What is left

A task that has been sent cannot be taken back, and a new scheduler sends it again only after a new wait for the standby. That is [review-2700](2700-a-new-scheduler-waits-to-repeat-a-delivery.md).
A mark is not believed after a failover, a move, or a restart of the whole cell, since none of those can be told from a case in the table. The task then waits for the standby, as before.

The trials with restores also showed two ways in which a home that is restored from old disks runs a task twice, both with and without this fix. They are [review-2861](2861-a-restored-home-runs-a-task-that-it-had-passed-on.md) and [review-2862](2862-a-restored-home-forgets-a-remote-lease.md).
If the disks are from before a task was passed on, and the standby is out of reach, the home runs the task again. And if the restore takes less than the 12 s of a remote lease that the disks lack, the home
hands the span over with its word that no task still runs.

## Review

An independent review found that the mark could run a task twice after `node trust`, and after a restore of only the storage nodes. Both are fixed: see [2860](2860-a-home-that-went-back-believed-an-unsent-mark.md).
It also gave the two older double runs their marked tests. With the mark taken out, `TestALostTaskRunsAgainThoughItsSchedulerChangesWhileItsStandbyIsBehind` and the story of the simulation fail, as they should.

A trial in the scheduler's test world mixed changes of scheduler, failovers, moves, cuts and lags while a lost task waited, and no task ran twice in 150 seeds. It is not kept.
The guard against an older version was only read, and nothing was run on real processes.
