# A task that was fetching its files got a revoked token

**Found by** an independent test of jobs and tokens (relay-4).

**How it showed.** `token revoke --job` ran while a task was fetching a file. The task started 8 s later, and its token was refused for as long as it ran.

**Cause.** The node made the token when the order to start arrived.

**Fix.** The runner asks for the token once the files are in place. It writes the run's record again then, since that holds the token's digest.

**Test.** `TestATasksTokenIsMadeAfterItsFilesAreFetched` in `internal/jobs/runner`.

**Cost.** One more small write for each start, which is not synced.

**Left.** If a task's node and its scheduler have both missed the revocation, the run still gets a token that ends when the revocation arrives. The command names both as `unreached`.
Neither can know whether the run began before the revocation or after it, except by clocks, which [5545](5545-a-new-run-got-a-revoked-token.md) rejected. To spare it wrongly would keep a leaked token alive.
Restarting every run whose token has been revoked would end the harm, but would change what the command does.
