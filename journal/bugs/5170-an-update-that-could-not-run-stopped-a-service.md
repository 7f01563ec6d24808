# An update that could not run stopped a service

- Bug: machines-3, caused by [the fix for records-3](5160-the-role-jobs-read-a-nodes-key.md)
- Status: fixed
- Found by: an independent test of that fix
- Test: `TestAnUntrustedJobIsAcceptedOnlyIfAKnownNodeMayRunIt`

No node could hide its keys, and one cell was paused. An update by a token with the role `jobs` was accepted. It stopped the healthy task, and its own never started.

A submission was refused only if every cell had answered and every node had reported. So one dead machine had the same effect.

If some node refuses the submitter and no known node fits, the job is now refused as `not_ready`, and nothing changes.

The cost falls on a fleet with both kinds of node: while all that hide their keys are unknown to the scheduler, such a job is refused and not queued.
