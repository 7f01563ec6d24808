# One node name in two cells

- Bug: shop-5
- Status: fixed
- Found by: an independent test that followed the documents
- Tests: `namesake_test.go` in the command line's package

## How it showed

The test named the nodes of two cells alike. `node wait` passed a dead node, and `job logs` left out a task in silence.

## The cause

Both took the first node of a name. So did the wait of `node drain`, and the console's output and list of changes.

## The fix

Every `node` command takes `CELL/NODE`, and refuses a name that two cells use. Output is read from every node of a name, since a job's status has bare names and a node with none of its runs answers with no lines. Refusing the second node at its start would have made a join depend on the other cells.

## The cost

`node wait` with a bare name asks for the fleet's status once. A namesake in a silent cell that the asked node has never seen cannot be noticed.
