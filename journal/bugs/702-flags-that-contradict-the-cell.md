# One node with another --directory served a second table

- Bug: replication-2, identity-6
- Status: fixed
- What happened: A node that restarted, joined or founded with another `--directory` setting than its cell served a second `default` table, whose writes vanished.
- Test: `TestANodeWhoseFlagsContradictItsCellIsRefused` in `internal/control/membership`
- Found by a random generator: no

## How it showed

Two independent reviews saw writes acknowledged through one node that no node could read once the flag was corrected.

## The cause

Nothing recorded whether a cell is in a fleet. Each node went by its own flag.

## The fix

The founder records it in the cell's map, and each node in `identity.json`. A node whose flag disagrees with its folder exits before it writes anything. A new node compares
its flag with a member's greeting before it asks to be admitted. If the founder's flag was the wrong one, the others refuse, so the cell never forms a table.

## The tests

The test above, and `TestANodeOfANewFleetCannotRestartWithoutItsDirectory`, for a cell that has no table yet. The reviews' three scripts pass.

## The cost

The folder's format is 3. A cell that was founded with the wrong flag must be founded again.

## Review

An independent review ran the first script again on the merged code, and it passes. It tried no further variant.
