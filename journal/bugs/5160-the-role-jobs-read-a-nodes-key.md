# The role jobs read a node's key

- Bug: records-3
- Status: fixed
- Found by: an independent review of the project's own records
- Test: `TestNodesThatCannotHideTheirKeysRunOnlyTheJobsOfAdmins`, `TestAnUntrustedTaskCannotReadItsNodesKeyUnlessTheOperatorSaysSo`, `TestAnUntrustedTaskWaitsForANodeThatHidesItsKeysAndHoldsUpNoOther`

## How it showed

On a node that is not root, a task of a token with only the role `jobs` read `node.pem`. Nodes trust each other fully, so that is the whole fleet.

## The cause

Such a node runs tasks as its own user. It warned of that, and took every task.

## The fix

A job's delegation records whether its submitter is no admin (`untrusted`). A node that cannot hide its credentials reports `trusted_only`. Placement, the room that is offered to other
cells, and remote leases keep the two apart, and the node checks again before it starts a task. A job that no node may run is refused when it is submitted. An admin can make a join token anyway, and so gains
nothing from a node's key. `--trust-tasks` restores the old behavior.

## The cost

Such nodes run no jobs of other tokens by default. A stored job, a task's token and a check-in each gain an optional field. A service that another token submits again after the upgrade is rolled once.

## Other options, and what is left

Neither of these was built:

- **No tasks at all without a flag.** A local fleet needs no root and always has tokens, so `dev up` would have had to pass the flag, and the hole would have stayed open by default.
- **Landlock.** It can hide the data folder. But the task is still the node's user, and so can use that user's shell files and service manager, unless it is confined far more than a task of a root node is.

A job that the previous release stored has no record of its submitter's role, and counts as an admin's until it is submitted again.
