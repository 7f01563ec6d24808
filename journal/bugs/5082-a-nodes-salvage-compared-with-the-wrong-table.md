# A node's salvage compared checkpoints with tables that could not vouch for them

- Bug: history-3, and the gap that [3180](../3180-a-review-of-jobs-and-trusts-after-a-restore.md) left open
- Found by: an independent test of restores in a fleet, and the review in 3180
- Tests: `TestOnlyACheckpointOfAUsersTableIsComparedWithIt`, `TestACheckpointIsNotForgottenOnTheWordOfTheReplicaThatItSaves`

## How it showed

In a fleet, `node salvage` exited with `there is no table "(streams)"`, and listed nothing.

A voter saves its checkpoint before it takes an adopted copy. By reading, a salvage in between finds every row in the table, and lists none. `--forget` then deletes the checkpoint just as the replica goes.

## The cause

The command leaves out the rows that a client can read from their table. The streams' table was not marked as Cellstone's own. And nothing told the command that the table might be the very replica that was saved.

## The fix

One function now says which tables are internal. A node marks a checkpoint as `pending` while its replica runs unchanged, and `--forget` refuses to compare such a one.
If it is not pending when the run begins, no later erasure can rely on it.

Later work that did not land sent the replica's epoch back with the request to forget, and refused if it had changed. That could fail after some checkpoints had been deleted. This refuses before anything is listed.

## The cost

One more field in a report. During an adoption, `--forget` must be repeated, or given `--all`.
