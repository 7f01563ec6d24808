# A forgotten cell is shut out by its ID

- Found by: an independent review of the project's records, item 26
- Test: `TestAForgottenCellIsShutOutButNotItsNamesake` in `cmd/cellstone`

After `cell forget`, the cell's disks could still act as nodes. Removals were by node, and only the lost cell had the list of its nodes.
[The first fix](5166-a-forgotten-cell-kept-its-certificates.md) went by the cell's name. It shut out a new cell of that name, and kept signers from returning.

## The fix

A node's first certificate is older than its cell, so it cannot have the cell's ID. The node now renews it as soon as it has joined, and the new one does. `cell forget` announces a removal of that ID,
which the directory's reply gives it. A map that was read afterward might already show the namesake.

A signer's certificate names no cell. Its disk has the authority's key, so shutting it out would protect nothing.

A node whose round of gossip reached nobody also asks the directory. Otherwise only the few nodes that speak to other cells would hear that they are shut out.

A list of each cell's nodes in the directory was not built: a cell that is founded again usually has the same names for its nodes too.

## Cost

Each node renews once more, also after the upgrade. A forgotten cell that returns needs `node.pem` deleted and a new join token before it can be salvaged. `cell forget` ends every join token.
A cell that was lost before the upgrade is not shut out, and a large one that was only cut off takes several rounds of gossip to stop.

## What is left of item 26

A node that is cut off accepts a revoked token until it is back in touch. Refusing tokens after a silence would stop checkout in a cell that is only cut off. Replacing the authority is a feature.
