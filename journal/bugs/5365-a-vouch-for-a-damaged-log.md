# A vouch for a damaged log lost writes

- Bug: seals-1
- Status: fixed
- Found by: an independent test of [5362](../5362-a-power-cut-that-one-voter-does-not-survive.md)
- Tests: `TestDamageIsReportedUntilItIsForgotten` in `internal/storage/raftlog`, and `TestANodeWithADamagedLogTakesNoVouch` in `internal/replication/multiraft`

## How it showed

Two nodes acknowledged 20 writes that the third missed. One died, the other crashed, and a bit flipped in its newest log segment. Status advised `node vouch`, and the writes were then gone.

## The cause

The log took any bad batch in its last segment for a torn write, and silently dropped all that followed. That was safe while no restarted disk was believed. We had assumed that an operator would know of damage.

## The fix

Batches are synced one at a time, so a whole batch after a bad one shows damage. The log now looks for one, says so, and leaves a mark that outlasts a restart. So does the dropping of a segment.
A node with that mark, or with a disk that is not whole, refuses a vouch. The mark goes once every replica has caught up.

Damage that leaves no whole batch after it cannot be told from a torn write. A vouch assumes that there is none, and the runbook says so. A seal is not affected, because it names each log's end.

## The cost

A start searches up to 1 MiB beyond the end of the log.
