# Jobs that only waited stopped the scheduler, and one silent cell slowed every update

- Bugs: tasks-12, tasks-18
- Status: fixed
- Found by: an independent test of jobs
- Tests: `TestJobsThatWaitCostOneQuestionForEachThatTheyName` and `TestASilentCellSlowsNoOtherServicesUpdate` in `internal/jobs/scheduler`

**tasks-12.** A team submitted 1,238 jobs with `after`. Hundreds of submissions got no answer, the scheduler changed up to seven times, and once checkout's tasks were killed.
Each held job asked about all the jobs before it, every second. [Entry 9301](../9301-jobs-that-wait.md) has the fix and its options.
The cost is that a cycle which two submissions close at once is found 2 s later.

**tasks-18.** With ten paused canaries that had a task in a silent cell, another service's update took 81 s in place of 11. One loop surveyed the services in turn, and waited 1.5 s for that cell each time.
Updates, spreading and scaling by load now each run for one service at a time, side by side, through one helper. It costs nothing.
