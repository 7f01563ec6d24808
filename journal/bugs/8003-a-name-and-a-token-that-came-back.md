# A team took DNS callers with a name that it once had, and a resubmission kept a dead token

- Bugs: what the fixes of tasks-19 and tasks-6 ([8707](8707-tokens-did-more-than-their-roles-say.md)) had left
- Status: fixed
- Found by: an independent test of those fixes
- Tests: `TestATeamCannotTakeAServicesCallersByAnotherCase` in `cmd/cellstone`, and `TestAJobThatCanGetNoSecretIsNotCalledUnchanged` in `internal/jobs/scheduler/engine`

## The name

One team updated `shop` to have no port, another then ran `Shop`, and the first rolled back and had its callers. Or a team stopped `cart`, an admin ran `Cart`, and the team ran `cart` again.
The check ran only for a name that had no ports yet, and did not count the ports that a rollback brings back.

A name now keeps its claim while a rollback could give it ports, and only a job that has not ended is spared the check.

## The token

A job's tasks get no secret once its submitter's token has ended. Submitting an unfinished batch job again with a valid token exited 0 as `unchanged`, and the job then failed.
That is now refused as `submitter_revoked`, with the advice to stop the job first. Passing the job to the new token lost: the token is part of a task's version, and only a service can have two versions.

The fix of tasks-6 also called a token revoked that a node had merely not yet heard of, so a cut of 2 s cost a task a retry in 3 tries of 10. The node now takes the blame,
by the rule that tasks' own tokens already had. `TestANodeThatHasYetToLearnATokenDoesNotBlameItsJob` in `internal/auth/credentials` shows that.

## The cost

A second spelling is refused for a little longer. A batch job whose token has ended must start again, and loses its finished tasks.
