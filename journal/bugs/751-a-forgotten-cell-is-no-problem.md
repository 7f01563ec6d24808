# A forgotten cell is no problem

- Bug: operations-10
- Status: fixed
- What happened: A cell that was failed over and forgotten stayed a problem in status for ever, and stopped the rolling restart.
- Test: `TestACensusAddsUpToAStatus` in `internal/server/adminserver`
- Found by a random generator: no

## How it showed

After `cell failover` and `cell forget`, status was never healthy again, and the documented loop for a restart stopped at the lost cell's first node.

## The cause

Status listed the nodes and the problems of every cell in the map, and no command removes a cell.

## The fix

A silent cell that has been failed over and holds no copy is still listed among the cells, but its nodes and its problems are left out.

## The tests

The case "a cell that holds nothing is silent" expected the problem, and now expects a healthy fleet.

## The cost

None was seen.

## Review

An independent review repeated the first reproduction with real processes, and the bug was gone. The changed case had been the only one with a silent cell that holds nothing. Two new cases show that such a cell is still a problem if it has not been
failed over, and so is one that has yet to be salvaged.
