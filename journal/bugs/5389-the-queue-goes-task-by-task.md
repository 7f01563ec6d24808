# The queue goes task by task

- Bugs: tasks-2, tasks-6
- Found by: an independent test of tasks and tokens
- Tests, in `internal/jobs/scheduler`: `TestLostTasksGoFirstWhateverTheirSizes`, `TestJobsStartByAgeWhateverTheirSizes`, `TestATaskThatEndsWithItsMachineGetsARemoteLease`

**tasks-2.** When a dead node returned to a full pool, a task that had never run took the room of a service's lost task. `Place` sorted the lines of equal tasks once, and then emptied each,
so every task behind a lost one went ahead of the other lines. It now chooses the line again after each offer. Tasks that have run also have lines and wants of their own, so they go first
in other cells too. It costs a binary search for each offer. Among tasks of one priority that are passed to another cell, age still counts only by a line's first task.

**tasks-6.** A task whose machine was shut down in order got no remote lease, and stayed queued beside an idle cell while its standby was out of reach. The scheduler took a task for lost only if
it had no exit code, and this one had. A task's record now says whether its last run was lost, in a new optional field.
