# A sick node was drawn green

- Bug: console-8
- Status: fixed
- Found by: an independent test of the console
- Tests: `TestASickOrFullNodeLooksUnlikeAHealthyOne`

## How it showed

The test filled a node's disk, and saw no change.

## The cause

The square went only by the node's state.

## The fix

A live node that is sick, stuck, nearly full, restarting or without a certificate is an amber triangle. All but sickness come from the status's problems, of which a cell lists only so many of each kind.

## The cost

None.
