# A forgotten cell kept its certificates

- Bug: item 26 of the review of the records
- Status: fixed
- Found by: an independent review of the project's own records
- Test: `TestTheNodesOfAForgottenCellAreShutOut`

## How it showed

By reading, and then in the test: after `cell forget`, the cell's disks could still act as nodes of the fleet.

## The cause

Removals were by node, and only the lost cell had the list of its nodes.

## The fix

A removal may name a cell, and then counts toward the generation of every node in it. `cell forget` adds one when it retires a cell. A node whose partner in its own cell does not answer now asks the
directory, so all the nodes of such a cell learn that they are shut out, and not only those that speak to other cells.

## The cost

With TLS, a retired cell that returns needs new certificates before it can be salvaged. So does a new cell of the same name that was started before the command. Every join token ends, as with any removal.

## Other options, and what is left

The same item names two more limits, which stay: a node that is cut off accepts a revoked token until it is back in touch, and the authority cannot be replaced.
