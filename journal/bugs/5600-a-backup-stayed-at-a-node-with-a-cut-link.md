# A backup stayed at a node with a cut link

- Bug: none with an id
- Status: fixed
- Found by: an independent test of the operator's tools
- Tests: `TestARelayLeavesANodeThatCannotReachACell`

## How it showed

With one link between two cells cut, a restore through a node of one made no progress, and one through a node of the directory passed.

## The cause

After a failure the command looked for a node again, but always asked the first address first, and that node was well.

## The fix

Each search starts at the address after the one that failed.
