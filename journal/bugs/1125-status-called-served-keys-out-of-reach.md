# Status called keys out of reach while all were served

- Bug: records-K13
- Status: fixed
- What happened: a node whose cell was cut from the two others said "Some keys are out of reach", although no write failed.
- Test: `TestACellThatOthersCanReachIsNotCalledOutOfReach` and `TestANodeThatReachesNobodySaysWhoseViewItGives` in `internal/server/adminserver`
- Found by a random generator: no

## How it showed

It was noted in [594](../594-the-fifteen-faults-from-outside.md#what-is-left), and an independent review played it again. The runbook leads from that verdict to a failover, which drops writes.

## The cause

The verdict counted every cell that did not answer the node that was asked.

## The fix

The directory's overview now names the cells that have just answered it. If a silent cell is among those, or its stream is at most 2 s behind, the verdict says that this node
cannot reach the cell and that others can. It does not say that the keys are served, which the node cannot know. A node that reaches neither the cell nor the directory still calls the keys out of reach, and adds
whose view that is.

The same goes within a cell. A range whose majority is cut off from the controller, or has yet to report to a new one, is now counted in `unseen_ranges`. If no other range has stopped, the
verdict says that it cannot tell.

## The tests

`TestRangesThatMayBeServingAreNotCalledOutOfReach` covers the case within a cell. The tests replace the script that showed the bug. The helper that silences a cell in the other tests of this package now also lets that cell's streams fall behind, as a dead
cell's do. What those tests expect is the same.

## The cost

For the first 2 s after a cell dies, the verdict may say that others can reach it.

## Review

An independent review checked by reading that the evidence cannot be stale: the lag in an old report counts as unknown. The change to the helper that silences a cell
only gives it the lag that a dead cell has.
