# A task is killed in one step

- Bug: jobs-7
- Status: fixed
- What happened: A task that forked, called `setsid` and exited in a loop outlived its lease, and ran beside its successor for 21 s.
- Test: `TestATaskThatForksAndExitsInALoopEndsWithItsRun` in `internal/jobs/runner`
- Found by a random generator: no

## How it showed

An independent review gave such a task a core of its own, on a root node with cgroups v1, and cut the node off.

## The cause

Only cgroups v2 killed a task in one step. Otherwise the supervisor listed the task's processes and then signaled them, and the loop was always ahead.

## The fix

`kill(-1)` signals every process that the caller may signal, and no fork can slip by it. A root node has two ways to make that reach just one task
(see [800](800-a-user-id-and-a-pid-namespace-for-each-run.md)):

- The supervisor is the first process of the task's PID namespace, and calls it there. If the supervisor dies, the kernel kills the rest.
- Without a namespace, one thread of the supervisor or the guard takes the run's user ID, drops all capabilities, checks both, and calls it.

A node that is not root can do neither. No fix is possible there against a hostile task, which has the node's own user and can kill its guard, its supervisor and
the node. Such a node says so, and docs/jobs/tasks.md lists exactly which cases remain.

## The tests

The review's script showed the bug in only one of nine runs, because a single chain of processes is caught by luck. The test's task keeps six chains going and
restarts any that is killed. It is ended by its supervisor and by its guard, with and without a namespace. The script passes too.

## The cost

Only that of 800.

## Review

An independent review reran the script, and read every path to `kill(-1)`. The user comes from the plan, which is in memory, and never from a file. If the thread fails
to take both IDs or to drop its capabilities, it sends nothing. A user from `--task-user` has no spare ID, and so is never killed as a whole. But the run's ID could
belong to somebody else too, which [891](891-a-run-gets-no-user-id-that-is-in-use.md) fixes.

A task of a root node cannot pause its guard or its supervisor. If somebody else pauses both, and there is no PID namespace, a fork loop still outlives its lease.
