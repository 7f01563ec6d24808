# A split over a large backlog filled low disks

- Bug: seals-3, which [5340](5340-a-split-and-a-backlog-waited-for-each-other.md) caused
- Status: fixed
- Found by: an independent test of that fix
- Test: `TestARangeWithALargeBacklogSplitsOnlyWhereItsSpanHas`

## How it showed

A span split over a backlog of 160 MiB, with 40 MiB free on each disk. No range of the cell answered a read until space was freed.

## The cause

Every replica copied the backlog at once. Its store waited for space, and applied nothing else.

## The fix

The leader reports a large backlog's size. The planner orders the split only when each live replica has room for it, and for the other splits under way there.

## The cost

Until there is room, that one range waits as it did before 5340: its backlog does not drain, and after a restart it stays closed. Status does not name this wait.
Halves that share their stored entries would need no copy, but that changes the store's layout.
