# Documented steps that did not do as written

- Bug: operations-commands
- Status: fixed
- What happened: an independent review followed the documents to the letter, and eight steps failed or misled.
- Test: `TestADrainIsNotDoneWhileItsNodeMayRunATask` in `cmd/cellstone/internal/cli`
- Found by a random generator: no

## The causes, the fixes and their tests

| Step | What happened | Fix | Test |
| --- | --- | --- | --- |
| Retiring a node | `node drain` counted only replicas, and said that a node could be stopped while its batch tasks ran. | Status gives each node's tasks. The command waits until the scheduler knows of the drain and has no task there. | The one above, which replaces a script. |
| `cellstone init` again | Its join token counted no removals, so any earlier removal had ended it. | A signer counts the removals when it first reads the token. A merge keeps the lowest count, so a restart revives no token. | `TestTheJoinTokenOfARepeatedInitIsEndedOnlyByALaterRemoval` |
| The same | `token revoke admin` called two tokens "the only token". | The message and the page say to revoke one by its ID. | None. |
| Removing a signer | It stayed in every join command, and a node with a bad token waited for it. | A signer's entry has its generation, and removed signers are left out. | `TestARemovedSignerIsNamedOnlyOnceItHasJoinedAgain` |
| An expired certificate | Status said "healthy" while no client could connect to that node. | The node reports it, and status lists `certificate_expired` and is not settled. | `TestACellWithAnExpiredCertificateIsNotCalledHealthy`, which covers the controller and not the node's report. |
| Adding a node | The command had no `--directory`. | The page names the flags that a fleet needs. | None. |
| Copying the authority again | A second `scp -rp` nests the folder. | The page copies the files. | None. |
| Replacing the directory | With TLS, `cell init` was refused at first, and a node with the name of a removed one exited. | The page says to make a new admin token first, and to use new names. A node with an empty disk cannot tell an old removal of its name from its own. | None. |
| The benchmark in the runbook | It left its keys in the table `default`. | The page gives it a table of its own. | None. |

The last four change only the documents, and those steps were not run again.

## The cost

`node drain` now takes as long as the node's longest batch task, and waits while the cell's scheduler is down. The keyring, a node's report and status have new fields.

## Review

An independent review ran the last four steps with TLS, in a fleet of two cells and a directory of three nodes, and they did as written. It copied the authority with `cp`,
and stopped the benchmark's search after 15 s. The repeated `init` and `token revoke admin` also did as the table says.
In a lone cell, a drain waited for a real batch task, and status listed `certificate_expired` for three real nodes whose signer had been down.
