# Failures that had been repaired held back the repair of the next

- Bug: aging-7
- Status: fixed
- What happened: After several machines had died and been replaced, repair slowed down and then stopped, because the dead nodes still counted as missing.
- Test: `TestStories/old-failures` in `internal/control/controller`
- Found by a random generator: no

## How it showed

With real processes, the fourth failure in a cell of four was held, although the first three had been repaired.

## The cause

The brake on repair counted every dead storage node, whether or not it still had replicas.

## The fix

A dead node with no replica counts neither as missing nor as part of the cell.

## The tests

The new story fails without the fix. The story `brake` relied on the bug: it reached "more than half" with four nodes that had been repaired. It now kills nine of the sixteen that are left, and expects the same hold.

## The cost

The brake is released a little sooner during a large repair, as the dead nodes are emptied.

## Review

An independent review saw both stories fail without the fix. The story `brake` is as strict as before: it still has the least majority missing, and expects that nothing is copied.
