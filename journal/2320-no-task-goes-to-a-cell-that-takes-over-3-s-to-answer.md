# No task goes to a cell that takes over 3 s to answer

- Bug: review-2320
- Status: open
- What happened: In the scheduler's test world, a lost task did not run again although a cell had room for it, because a round trip to that cell took 4 s.
- Test: `TestALostTaskRunsInACellThatTakesFourSecondsToAnswer` in `internal/jobs/scheduler`
- Found by a random generator: no

This breaks P13, which counts room in any cell. We found it while fixing [review-1242](1242-tasks-cannot-leave-a-cell-whose-standby-is-behind.md). Unlike that bug, it needs no standby that is behind.

## The cause

A call that delivers a task, or reserves room for one, gives up after 3 s. Questions about room wait for 8 s, so the home knows of the room and cannot use it.

## What could be done

Longer timeouts would move the limit only a little, and have not been tried. The lost lease takes 14.2 s to run out, and the task then needs up to three and a half round trips, which passes 30 s at about 4.5 s.
Some limit is unavoidable: nothing can start the task in time if one message takes over 16 s. Between the two, the home would have to reserve room before the lease has run out.
