# A forgotten cell keeps its certificates

- Bug: item 26 of the review of the records
- Status: this fix was undone; [5546](5546-a-forgotten-cell-is-shut-out-by-its-id.md) has the next
- Found by: an independent review of the project's own records

## How it shows

After `cell forget`, the cell's disks can still act as nodes of the fleet. The manual says to run `token revoke --node` for each.

## The cause

Removals are by node, and only the lost cell had the list of its nodes.

## The attempt

A removal could name a cell, and then counted toward the generation of every node in it. `cell forget` added one when it retired a cell. That shut the old disks out, but an independent test
found that it broke two documented recoveries:

- **A cell that was founded again under its name lost every node** (machines-7). Status says to forget the old cell, so that the new one is admitted. A certificate has the cell's name and not its ID, so that
  ended the new nodes too. We had listed this as a cost, and missed that status leads operators to it.
- **Signers of a forgotten cell could not return** (machines-5). With `node.pem` deleted, each signs for itself by its own keyring, which lacks the removal. By our reading, its equally stale peers then
  convince it that it is up to date, so it exits when it hears of the removal. Three tries never gave the cell a majority.

Both are worse than a manual step, so the change was reverted. Both recoveries then worked again.

Another attempt should tell the two cells apart: by a cell's ID in its certificates, or by a copy of each cell's list of nodes in the directory.

## What else is left

The same item names two more limits: a node that is cut off accepts a revoked token until it is back in touch, and the authority cannot be replaced.
