# A run gets no user ID that is in use

- Bug: review-891
- Status: fixed
- What happened: A run could get the user ID of an account, or of a process that held no visible ticket, and its guard would then kill that user's processes.
- Test: `TestARunGetsNoUserIDThatAProcessOrAnAccountHas` in `internal/jobs/runner`
- Found by a random generator: no

## How it showed

An independent review of [800](800-a-user-id-and-a-pid-namespace-for-each-run.md) and [803](803-a-task-is-killed-in-one-step.md) read every path to `kill(-1)`. It then started
a process with the user ID of a run, outside that run's PID namespace. The run's guard killed it. No collision was seen to happen by chance.

## The cause

A ticket was the only proof that an ID was free, and a ticket is a socket's name in one network namespace. So the node overlooked three kinds of owner:

- A run of a node in another network namespace.
- A process that outlived its guard, where there is no PID namespace. In the range of 477 IDs, a later run soon gets that ID, and the process can read its token.
- An account. The wide range also lay within the IDs that SSSD and FreeIPA give to accounts by default, which end at 2,000,200,000.

Also, the guard killed by user ID even when the run had a PID namespace, where it has no need to.

## The fix

- A guard whose run has a PID namespace kills only its own descendants. So a node that may mount never calls `kill(-1)` outside such a namespace.
- The node skips an ID that has an account, or a process in the node's own PID namespace or below it. Those are just the processes that `kill(-1)` could reach.
  `getpriority` answers that in one call, which a fork loop cannot outrun.
- The ID is chosen after the files have been fetched, so the task has a process moments later.
- The wide range now begins at 2,013,265,920, and has 67 million IDs. A range is not used if its first ID, which the killing thread borrows, has an account.

Two runs can still draw one ID, if a node in a container cannot see the other run, or if nodes in two network namespaces draw at the same moment. The chance is
one in 67 million for each such pair. The narrow range is used only inside a user namespace.

## The tests

The test above, `TestARunWithAPIDNamespaceKillsNothingOutsideIt` and `TestNoRangeOfUserIDsIsUsedThatBeginsWithAnAccount`. Each fails without its part of the fix.

## The cost

Each launch looks up one user ID, and makes one more system call. That was not measured.

## Review

A second independent review read the fix and found no fault. The one existing test that changed, `TestTasksGetUserIDsThatTheNodesUserNamespaceHas`, only passes a new argument,
and has the same cases and checks. The new tests passed three runs of three as root, with the race detector. No new attack was run.
