# The count of nodes hid a dead cell

- Bug: console-1
- Status: fixed
- Found by: an independent test of the console
- Tests: `TestTheCountOfNodesDoesNotHideADeadCell`

## How it showed

The test saw "17 of 17 live" beside a dead cell.

## The cause

Status lists a silent cell's nodes only if the asked node remembers them.

## The fix

The figure names the cells that it does not count. The list of hot ranges likewise speaks only for the cells that report.

## The cost

None.
