# Tokens did more than their roles say, and two limits shut everybody out

- Bugs: tasks-6, tasks-7, tasks-8, tasks-19, known-55, api-11, review-7204
- Status: fixed, but for what the last section says
- Found by: independent tests of jobs and of the clients, and an independent review

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| tasks-6 | A revoked token's job got a secret's new value. | The grant believed the name and the role that were stored with the job. | The submitter's token must still be valid, as for a task's own token. | `TestARevokedTokensJobGetsNoSecret` |
| tasks-7 | A token without a job's rights read its `args`. | The status cleared a list of fields, which lacked the newest. | It keeps a list of fields. | `TestARestrictedStatusSaysNothingOfWhatTheTasksRun` |
| tasks-8 | After an automatic rollback, the old team read the output. | Only a manual rollback corrected the team. | The step that both share does so. | `TestARollbackLeavesTheOutputToTheJobsPresentTeam` |
| tasks-19 | A team ran `shop`, and got the DNS callers of `Shop`. | Names were guarded by case, and DNS ignores it. | A job with ports needs the right to change its namesakes. One without ports does not count in DNS. | `TestATeamCannotTakeAServicesCallersByAnotherCase` |
| known-55 | A team's token ran a job in the checkout pool, ahead of every priority. | No pool meant every pool. | For a team it means the batch pool. Its preemptible jobs may still use any open pool. | `TestATeamUsesTheCheckoutPoolOnlyIfItsTokenNamesIt` |
| api-11 | 320 idle Redis logins made a node refuse every other token. | A login held its token's client for as long as it lasted. | It gives the client back after 1 to 2 s without a command. | `TestAnIdleConnectionGivesItsClientBack` |
| review-7204 | After 2,000 names, no secret could be replaced. | Deleted secrets counted, and every put was held to the total. | Only secrets that exist count, and only a put that adds to a total is refused. | `TestOnlyAPutThatAddsToTheSecretsIsRefusedAtTheirLimit` |

For api-11, taking the client for each batch would have put the node's one lock on the path of every command. The login now takes a lock of its own connection.

## The cost

- A submission with ports, by anybody but an admin, asks every cell first. So it waits for a silent cell to time out.
- A team that uses the checkout pool needs a token that says so. A job of an expired token no longer starts if it needs a secret.

## What is left

- Names that differ in case have different homes, so their check and their acceptance are two steps. Two submissions at the same moment can both pass, and so can one
  while every cell that knows the first job is silent. Refusing then would stop teams' new services whenever any cell is down.
- The record of a deleted secret stays, so that it outranks older ones. Only an admin can make those, and nothing bounds them now.
- known-55 also says that an admin's job has the admin's tables unless its file names fewer, and that containers' system calls are unfiltered. Both stand.
