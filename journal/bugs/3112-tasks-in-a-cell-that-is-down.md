# The tasks of a cell that is down were shown as queued

- Status: fixed
- What happened: A job of six tasks over three cells was stopped, and its home was killed. `job list` and the console changed from "6 stopped" to "6 queued". A task in a dead cell was "on its way to another cell".
- Test: `status_test.go` in `internal/jobs/scheduler`, and `TestTheStatesOfJobsWhileACellIsDown` in `cmd/cellstone`

## The cause

Each cell counted the tasks that it held as running or ended, and all the rest were called queued. That is right only for a task between two cells. It was wrong in four cases.

| The task | It is now |
| --- | --- |
| is in a cell that does not answer | `unknown`, with a note that names the cell |
| is in a cell that answers, but cannot open that shard | `unknown` |
| has ended in a remote shard, which cannot give it back because a standby is down or behind | counted by how it ended |
| belongs to a job that has ended, whose home is down | counted from `end_counts`, which the head now sends with the job's end |

## The options

Keeping `queued` and adding a warning would have kept the five documented states, and scripts that list them. But a script that waits for "none queued", or an operator who adds machines, is then misled, and the JSON already had `silent` beside the wrong counts.
So there is a sixth state. The changelog says what a script must do.

Counts are taken from each cell at slightly different moments, and not task by task, since a list covers a thousand jobs. If a head and a remote shard each wait for the other to acknowledge a delivery, a task that has ended may still be counted as queued. The page of tasks shows it rightly.
