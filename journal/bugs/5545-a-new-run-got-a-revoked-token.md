# A new run got a revoked token

- Bug: tasks-3
- Found by: an independent test of jobs and security
- Tests: `TestANewRunOutlivesARevocationThatOnlyItsHomeHasHeardOf` in `internal/jobs/scheduler`, `TestATasksTokenOutlivesOnlyTheRevocationsThatItsSchedulerKnew` in `internal/auth/credentials`

A node was cut off during `token revoke --job`, and was given the job's task as it returned. That run's token was refused for as long as it ran.

## The cause

A task's token states how many revocations came before it, and its node took that from its own keyring. A node checks in every second, but gossips only every five.

## The fix

The count travels with the task: in the order to start it, also under a remote lease, and in a handoff to another cell. The node signs the highest count that it has been told of.
Each count is that of some keyring from before the run began, so no token outlives a later revocation.

Dating revocations, and sparing later leases, would need no messages. But a cell whose clocks were ahead would then keep its tokens through a revocation.

## Cost, and what is left

Orders and handoffs have an optional field. If the scheduler that holds the task was itself among the `unreached`, the revocation takes effect there when it arrives, and ends the tokens made until then.
