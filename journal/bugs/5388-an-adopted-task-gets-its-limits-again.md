# An adopted task gets its limits again

- Bug: contracts-4, in part
- Found by: an independent reading of the source of systemd and of ours. It has not been seen to happen.
- Test: `TestARestartedNodeSetsItsTasksLimitsAgain` in `internal/jobs/runner`

By that reading, systemd 261 turns a unit's controllers off before it starts the node again, and the tasks that ran on would lose their limits for good.
A node now sets the limits of each run that it adopts. A run's record has a new optional field, `cpu`, for that. The test changes a limit by itself while the node is down, and has run only with cgroups v1.

The other half stays suspected: before 254, and from 258 to 260, systemd may be unable to start the node while its tasks keep the unit's cgroup alive.
To show that, or to try a fix, takes a running systemd and the cpu and memory controllers of cgroups v2. We had neither.
