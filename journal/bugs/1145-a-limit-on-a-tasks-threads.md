# A limit on a task's threads

- Bug: jobs-8
- Status: fixed
- What happened: A task could use up the threads that it shared with its node, which then aborted.
- Test: `TestTasksLeaveTheirNodeSomeThreads` in `internal/jobs/runner`
- Found by a random generator: no

## How it showed

An independent review put three nodes in a cgroup of 600 threads, as systemd would, and ran tasks that started threads in a loop. A node died in three of seven runs.

## The cause

Only a task's CPU and memory were limited.

## The fix

Each run has a user of its own, so `RLIMIT_NPROC` counts just that run. Half of the node's allowance is shared out by the CPU and memory that tasks have set aside. Small tasks get
a minimum, so the node also adds up the limits, across its own restarts, and starts no task that would take them beyond three quarters.

`pids.max` was considered. It would not work without cgroups, and a limit for all tasks together would let one task stop the others from forking. Polling would lose to a fork loop.

A node that cannot give each run a user gives all its tasks one limit. `docs/jobs/tasks.md` says what that leaves.

## The tests

The test above replaces a script that was an expected failure. It needs root. Nothing tests the shared limit.

## The cost

A task that needs thousands of threads must ask for CPU or memory to match. With `kernel.pid_max` at 32,768, a node runs at most about 160 tasks.

## Review

An independent review worked out that a task which states no needs gets 128 threads on most machines whose `kernel.pid_max` is 32,768. That is too few for many Java servers, which ran before.
The documents now say to raise that setting. It did not try a node in a user namespace.
