# A task is charged for what it fetches

- Bug: jobs-9
- Status: fixed
- What happened: A file that the disk could not hold failed a neighbor's job, while its own job was retried without end.
- Test: `TestATaskIsChargedForTheFilesThatItIsFetching` in `internal/jobs/runner`
- Found by a random generator: no

## How it showed

An independent review ran a job with a file larger than the free space, beside a task that held 10 MiB. The small task was evicted until it was out of retries.

## The cause

Only tasks that had started were measured, so the largest other task was evicted. The fetch's failure was blamed on the node, which costs a job no retry.

## The fix

A run counts the bytes that its fetches write, and is compared with the running tasks by that. A fetch that runs out of room fails the task, if the run had written
enough to be blamed. A destination that no node could create, such as a name that is too long, now fails the task too, where it had made each node unfit in turn.

The review also suggested a bound on the runs that a task may lose before it has ever started. That was not built, because losing a machine must cost no retry.

## The tests

The test above, `TestATaskWhoseFileFillsTheDiskFailsThroughItsOwnFault`, and the last case of `TestNoReasonShowsWhatARestrictedCallerMayNotSee`. The review's script passes.

## The cost

A task that has fetched more than an eighth of `--min-free-space` when the disk fills loses a retry, even if another task holds more.

## Review

An independent review reran the script, and read the change. It broke nothing.
