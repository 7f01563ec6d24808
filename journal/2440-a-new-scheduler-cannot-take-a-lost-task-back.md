# A new scheduler cannot take a lost task back

- Bug: review-2440
- Status: open
- What happened: In the scheduler's test world, with the standby ten minutes behind, the home's scheduler died 18 s after a task's machine. The task had not run again 90 s after the fault, although two cells had room.
- Test: `TestALostTaskRunsAgainThoughItsSchedulerChangesWhileItsStandbyIsBehind` in `internal/jobs/scheduler`
- Found by a random generator: yes

This breaks P13. An independent review of [slow hosts](1242-tasks-cannot-leave-a-cell-whose-standby-is-behind.md#the-third-fix-slow-hosts) found it in 4 seeds of 80. It needs no slow link, and that fix did not cause it.

## The cause

A scheduler records that it owes a lost task to another cell, and sends it once the standby has that record. If that takes too long, it takes the task back, and runs it at home or on a remote lease.
It may do so only if it has not sent the task, and it knows that only in its memory (`task.unsent`). A new scheduler must assume that the task has been sent, so it can only wait for the standby and send it.

In a sweep with a quick link, the task was stranded if the scheduler died from 15 to 21 s after the machine. Nothing is lost, and no task runs twice.

## What could be done

The scheduler could store that it is about to send, and wait for its own cell to commit that. A successor in the same epoch of the span could then take back whatever has no such record.
That changes the format of a task's record, and a successor whose range has gone back after `node trust` or a restore must not rely on it. A mistake would run a task twice. It has not been tried.
