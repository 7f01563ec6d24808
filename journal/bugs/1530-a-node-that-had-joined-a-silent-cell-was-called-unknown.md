# A node that had joined a silent cell was called unknown

- Bug: review-1530
- Status: fixed
- What happened: In a test, `node remove` exited 1 with `unknown_node` for a node of a silent cell, because the asked node's list of that cell was from before the node joined.
- Test: `TestANodeIsNotCalledUnknownOnAnOldListOfASilentCell` in `cmd/cellstone/internal/cli`
- Found by a random generator: no

## How it showed

An independent review of the fix for [1524](1524-a-node-of-a-silent-cell-was-called-unknown.md) found it by reading, and wrote the test. It was not tried on real processes.

## The cause

That fix took a silent cell's nodes to be known if the status listed any. But the list is only the cell's last answer to the asked node, which may be of any age.

## The fix

If no cell has the name, and any cell is silent that has not been failed over, the command exits 3 with `cell_unreachable`.

## The cost

A misspelt name, or that of a node which has been removed, gets that answer whenever such a cell is silent.

## Review

An independent review saw the test fail without the fix, and read the callers. The rule applies only when no cell lists the name, so a silent cell holds up no command about another cell's node. It found nothing.
