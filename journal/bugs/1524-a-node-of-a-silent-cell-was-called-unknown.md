# A node of a silent cell was called unknown

- Bug: review-1524
- Status: fixed
- What happened: `node remove`, `node drain`, `node trust` and `maintenance` exited 1 and said that a node or a domain did not exist, when its cell was only out of reach.
- Test: `TestANodeIsNotCalledUnknownWhileItsCellMayBeSilent` in `cmd/cellstone/internal/cli`
- Found by a random generator: no

## How it showed

An independent review cut one cell of real processes off, restarted a node of the other, and ran these commands there. A script could take `unknown_node` to mean that a node had been removed already, although its certificate was still good.

## The cause

These commands look for the name in the fleet's status, which lists a silent cell's nodes only if the asked node has seen them since it started. If no cell had the name, the asked node's own cell was left to say so.

## The fix

If no cell has the name, and the nodes of some cell are not listed, the command exits 3 with `cell_unreachable`, as the case above now does. A cell that has been failed over does not count, since it may never answer again.

## The cost

A misspelt name gets that answer too while such a cell is silent. A domain that is given without its cell is still taken to be in the one listed cell that has it.

## Review

An independent review found that the fix missed a cell of which the asked node has an old list. That is [1530](1530-a-node-that-had-joined-a-silent-cell-was-called-unknown.md), and the rule now covers every silent cell.
