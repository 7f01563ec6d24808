# A node took another cell of the same name for its own

- Bug: identity-8
- Status: fixed
- What happened: A node found a namesake cell at the address of a dead peer, and submitted its jobs there.
- Test: `TestANodeNamesItsOwnCellAndFleetWhenItCallsThem` in `internal/server/node`
- Found by a random generator: no

## How it showed

In an independent review, two cells that stood alone had the default name and one secret. After a pause of the leader, a job of one ran in the other.

## The cause

A node dialed its own cell without the cell's ID, and adopted the routes of whoever answered.

## The fix

Both of a node's internal clients give the ID of its own cell. A cell that stands alone also counts as a fleet of its own, so the check of [706](706-fleet-id.md) keeps
two such cells' tokens and events apart.

## The tests

The test above. The review's script passes.

## The cost

None.

## Review

An independent review ran the first script again on the merged code, and it passes. It tried no further variant.
