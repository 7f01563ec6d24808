# Control, jobs and backups in the merge

Two lines of work were joined: 8defe093 with its fixes, and 3d686ac4 with its features. This entry covers the controller, placement, jobs,
credentials, backups and the command line. The conflicts were the easy part. The faults were in new code that merged cleanly, and went round a fix of the other line.

## What merged cleanly, and was wrong

A review of both trees predicted the first seven. Reading each fix beside the other line's new code found the rest.

| What happened | Test |
| --- | --- |
| A surge split a range in spite of its large backlog. | `TestASurgeSplitsNoRangeWithALargeBacklog` |
| Status took a node in a crash loop for a spare, and allocated a byte for each skipped node ID: 256 MiB in the test. | The story `crash_loop`, and `TestAStatusTakesNoMemoryForTheNodeIDsThatWereSkipped` |
| A restore of one table claimed the fleet under one name, and freed it under another. | `TestNodesBackUpToABucketAndOneTableComesBack` |
| A backup to a bucket did not start again after a move, and one to a folder had to list the folder above. | `TestABackupStartsAgainAfterAMoveOrADrop`, `TestABackupNeedsNoRightToListTheFolderAbove` |
| A plain task's own `/dev/shm` covered its secret files. | `TestTasksGetTheirSecrets` |
| An update to an image that no node can run stopped a healthy task. | The story `no_images` |
| `secret delete` exited 0, though no disk had taken it. | `TestAChangeOfASecretThatCannotBeSavedIsNotConfirmed` |
| Relief of a full node compared weights as if they were counts. So "two more replicas" always held, and it never waited. | `TestAFullNodeGetsTimeToFreeSpaceIfAMoveWouldEvenNothingOut` |
| A range that fits on no spare node was split to leave a dead node, but not one that keeps restarting. | `TestARangeThatFitsNowhereIsSplitToLeaveANodeThatKeepsRestarting` |
| A restore asked the backup's name of a table whether to wait for a standby. With `--as`, that is another table. | `TestARestoreUnderANewNameWaitsForThatTablesStandby` |
| A table that was dropped just after the cut could leave a manifest that cannot be read, and the backup would exit 0. | `TestABackupStartsAgainAfterAMoveOrADrop` |

## Choices

**Where both lines had fixed one bug, one fix stays.** A node's salvage keeps `Checkpoint.Pending`, and loses the comparison of epochs. Callers share a status that was begun after
their call, and the cached one is gone. Replicas are found through `holders`, which answers by range, and the index for each report is gone.

**A new job with an image that no node can run is refused.** 3d686ac4 queued it. But a job that is too large, or that only an admin may run, is refused too, and one rule now
serves all three: `node.refusal`. A node that has yet to report still counts as able, except for an update.

**A rollback never crosses a change of token.** A template holds its submitter's delegation.

| Option | Verdict |
| --- | --- |
| Restore the old template whole, as 3d686ac4 did | An update is how a service is taken from a revoked token. Three crashes would bring that token's code back. |
| Restore the old code with the new delegation | The digest changes, so every healthy task restarts. Old code also gets rights that nobody gave it. |
| Ask whether the old token is revoked | A scheduler has no keyring, and a revocation may come later than the rollback. |
| **Roll back only if the token is the same** | Chosen. Otherwise the update stops after `update.parallel` tasks, as in 8defe093. A pipeline that makes a token for each run loses rollbacks. |

**Pieces in a bucket are padded to one size.** Some services refuse uneven ones, and a piece used to end on a block.

| Option | Verdict |
| --- | --- |
| Cut a block in two, and pass the rest to the next node through the command | Rows would cross the operator's link: half a page for each piece, twice. |
| Have the next node read the page again, and skip some bytes | A page is not the same twice, if a range splits or a row expires. |
| A new kind of block for padding | It needs a new format, though objects can be copied to a folder for an older program. |
| **Pad with blocks that have no rows** | Chosen. Those take 9 or 10 bytes, so they fill any gap of 72 or more, and every reader takes them. A piece wastes half a page on average. |

Pieces used to grow after each thousand. They now grow once, after 70 GiB, so the largest file falls from 430 to 195 GiB. A range splits at 64.

## What remains

- A range with a large backlog does not split to fit a spare node, so that repair waits for its standby.
- No real S3 service was tried. The tests use gofakes3, and stand-ins with single rules of other services.
- A profile's `role_arn` and `services` are not read.
