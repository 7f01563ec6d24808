# A success that nobody saw

2027-01-01. An investigation. **The cause was not found.**

    go test ./internal/lab/check/jobhistory
    go test -tags e2e ./internal/jobs/runner -run TestATaskThatIsKilledNeverSucceeds -count 40

## The problem
Once, in outside use on a very busy machine, a batch task was reported as `succeeded`, but its own report of completion
never arrived. It did not happen again in 1,551 jobs. We have no record of that run, and do not know which program the
task ran. Either the fleet reported a false success, or the task's report was lost.

## What we read
| Path to `succeeded` | Why it does not explain the event |
| --- | --- |
| The supervisor sees the task's first process exit with code 0 | The code comes from `wait4` for that very process. It counts only if the task had no notice and its lease had not run out. |
| We kill a task's child first, and a shell then exits with 0 | This was our best guess. But a supervisor decides the cause before it kills. A guard kills the supervisor first, and a node stops every process before it kills any. |
| A restarted node reads an old status file | Its folder is named by job, task and lease epoch, and is emptied before a run. A torn line is not JSON, and is ignored. |
| The scheduler takes a report for another lease | Reports are matched by task and epoch, and each is decoded into a new value. |
| A job ends as `succeeded` because no task is left open | A failed task fails its job first, and a stopped one is queued again unless the job already has an outcome. Both happen under the same conditions as the ending. |
| A job's old home passes on successes that it could not store | They too are matched by epoch. |
| The drill's probe exits with 0, and its report is lost | It exits with 0 only after the observer has recorded its report and answered. |

Three explanations are left, and we cannot choose among them. A task that sends its report and does not wait for an answer
can lose it. A shell script exits with 0 if something else kills its child, such as the kernel on a node with no cgroups.
And `job run` with the name and file of a job that has succeeded runs nothing, unless it is given `--again`.

## What we ran
All of it was on four cores of a very busy machine, shared with other drills.

| Attempt | False successes |
| --- | --- |
| A shell that exits with 0 as soon as its child dies, ended in eight ways, with and without cgroups, as root and as another user | None in 1,280 runs. With the node changed to kill children first, the test fails at once. |
| The four drills with jobs, with the old check and then with the new | None in 788 and 812 jobs. |
| The job simulation, which checks each success against its tasks | None in 3,071 jobs. |

## The check that would catch it
The drills' check was looser than it needed to be. It accepted a report of completion from *any* lease of the task, at
*any* time, and only looked once the whole job had succeeded. Now each success that status shows, of a task or a job,
needs an earlier report from the lease that it names.

Each probe also writes how it is about to exit to a file, its *receipt*, which depends on neither the node nor the
connection. Kubernetes has a container's termination message for the same reason. A success with no report is then one of these:

| The receipt | Finding | Whose fault |
| --- | --- | --- |
| Says that the probe exited with 0 | `report_lost` | The drill's |
| Says that it failed, and why | `false_success` | The fleet's: it misjudged an exit |
| Does not exist | `false_success` | The fleet's: the task was killed, or never started |

We tried both findings on real processes, in `zombie-task/quick-regrant`. A node that took exit code 1 for a success gave
`false_success`, with "the receipt says that it failed: told to fail". A probe that exited without reporting gave
`report_lost`.

We did not make the scheduler assert that every task of a successful job has succeeded. The simulation checks that already,
and a failed assertion on stored state would stop each new scheduler in turn.
