# A schedule ran its oldest time, and each run hid the last one's output and history

- Bugs: tasks-3, user-4, user-8
- Status: fixed
- Found by: independent tests of jobs, and of a new shop's first week
- Tests: `TestOnlyTheLatestTimeRunsAfterAnOutageBeforeTheFirst`, `TestOnlyTheLatestTimeRunsWhenADeadStandbyReturns` and `TestAScheduleKeepsItsHistoryAndItsOutputThroughRunsAndChanges` in `internal/jobs/scheduler`

**tasks-3.** After an outage over a new schedule's first times, the oldest ran and the latest was `skipped`. A run that was merely held counted as under way.
To replace any held run would be wrong: after a failover, a run that the standby has as held may have started, and one that waits for a slower job would never get its turn.
So a run is now `pending` until its time has come and the standby has answered. Only such a run is replaced, and it is then truly `missed`. That costs one more wait for the standby at each run.

**user-4 and user-8.** Each run is a new job in the same row, which dropped the last one's nodes and history, and whose first epoch hid its output.
A run now carries the first run's epoch, and keeps the nodes and the history. `job logs` therefore prints every run that the nodes still have.

The two new fields are behind protocol 15.
