# A lost task kept returning to a node that could not start it

- Bug: review-1940
- Status: fixed
- What happened: In the scheduler's test world, a lost task got a remote lease on a node that starts nothing. It had not run after three minutes, although the node next to that one was idle.
- Test: `TestALostTaskLeavesAHostsNodeThatStartsNothing` in `internal/jobs/scheduler`, and `TestARemoteLeaseThatNeverReachesItsNodeRunsOutThoughItsTaskHasFiles` in `internal/jobs/scheduler/engine`
- Found by a random generator: no

This breaks P13. It came with the [remote leases](1242-tasks-cannot-leave-a-cell-whose-standby-is-behind.md#the-second-fix-remote-leases), and an independent review of them found it.

**Cause.** A scheduler shuns a node for 10 s after it has failed to start a task. With a remote lease only the home sees the failure, but the host picks the node. It picked the
one with the most room, which was the same one each time.

A relative: a task that has files may take any time to start. If a node's relays reached the home, but the answers came too late for the host, the home renewed a lease that the node had never heard of.

**Fix.** A request for room names the host's nodes that the home shuns. A task stays overdue until it is seen to start, so it asks again at once, while the node is still shunned.
A remote lease that its node does not list has the usual 8 s to start, whether or not the task has files.

**Tests.** Both tests fail without the fix. The scheduler's test machines now give no exit code for a run that is stopped before it starts, as the real runner does.

**Cost.** The request has one more field.

## Review

An independent review read the fix for a change of leader, for a host whose nodes are all shunned, and for a running task that one relay leaves out. It found no fault.
The real runner does give `NoCode` to a run that is stopped before it starts, so the change to the test machines makes them truer, and loosens no check.
The tests fail without the shunned nodes, and without the limit for an unlisted lease. The first still passes if a task stops being overdue at its grant, so it does not pin that part.
