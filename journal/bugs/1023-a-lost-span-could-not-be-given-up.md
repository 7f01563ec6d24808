# A span whose only copy was lost could never be given up

- Bug: cells-8
- Status: fixed
- What happened: after the loss of a cell with a `--no-standby` table, its keys could never be written again, no table could be backed up, and no new cell could take the name.
- Test: `TestStoryASpanWhoseCopiesAreAllLostCanBeGivenUp` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review followed the documents with real processes: `failover --partial`, `forget --accept-loss`, and a new cell. Three of nine writes still failed, and `backup create` timed out.

## The cause

A span got a new home only by a move or a promotion, and both need a copy.

## The fix

`cell forget --accept-loss` starts each such span again in an empty copy in another cell, in a new epoch, and lists them. The cell must have been failed over, and have been neither heard nor
renewed for a lease. A retired copy that waited for its cut-off from the lost cell is marked as uncertain, so that it can still be salvaged.

## The tests

The story fails without the fix. `lost-spans` in the directory's stories has the cases in which nothing is given up, and a new cell that takes the name.

## The cost

The command can now destroy more than it did, which its help and its refusal say. A span with no standby needs no lease, so the directory cannot stop a home that is only cut off. As with
`cell vouch`, it goes by the operator's word.

## Review

An independent review found that an older copy of a span that was given up could be deleted with its keys never listed. See [1220](1220-the-last-copy-of-a-span-that-was-given-up.md).
It also showed that a home which was only cut off deleted, on its return, the orders that it had taken meanwhile. See [1224](1224-a-forgotten-home-deleted-its-keys-on-its-return.md).
