# A rotation brought a suspended token back

- Bug: badges-1, which [5540](5540-a-dead-machine-no-longer-blocks-a-revocation.md) caused
- Found by: an independent test of that fix
- Test: `TestARotationToABriefAdminBringsNoSuspendedTokenBack` in `internal/auth/credentials`

An admin's token was suspended beside a dead node. Later, the remaining admin's token was about to expire, and was replaced by one that lasted an hour. The suspended token was then valid again.

A brief token may succeed one that it outlasts, but not one that never expires. So the rotation was allowed, and left the suspended token with no successor.

A revocation now makes final every suspension that it would undo. That can cost the fleet only an admin whose token had at most an hour to run.
