# A repeated cell init founded a second cell

- Bug: identity-5
- Status: fixed
- What happened: Wiped members founded a second cell of the same name because the rest of their cell was silent for half a second.
- Test: `TestInitFoundsNoCellWhileAJoinAddressIsSilent` in `internal/control/membership`
- Found by a random generator: no

## How it showed

An independent review repeated `cell init` while the surviving members were cut off. The second cell served an empty table, and stayed apart.

## The cause

A `--join` address that did not answer was taken for one that is in no cell.

## The fix

A node founds a cell only when every `--join` address has answered, and none has a folder that names a cell. The command repeats its request until then. A node whose join
addresses have all lost their disks, or that has none, still cannot know of the old cell until a member calls it. `docs/promises/README.md` states that.

## The tests

The test above. The review's script passes.

## The cost

Every machine in the founder's `--join` must be up for `cell init`.

## Review

An independent review founded a second cell with no cut at all, by wiping every join address and running the command at once. [877](877-init-before-the-cell-calls.md) has the fix.
