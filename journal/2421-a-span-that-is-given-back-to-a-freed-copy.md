# A span that is given back to a freed copy

- Bug: review-2421
- Status: open
- What happened: An operator vouched for a live cell, and a restored directory overruled a span's move away from it. That cell had freed its copy, so the span did not serve again.
- Test: `TestStoryASpanServesThoughAnOperatorOverrulesItsMoveFromAFreedCopy` in `internal/lab/sim`
- Found by a random generator: no

## The cause

This is what is left of [2420](2420-an-abandoned-failover-undid-a-move.md). It takes an operator who breaks the assumption in [cells.md](../docs/cells.md#what-it-cannot-know).
The record names a copy that has no ranges, and the cell's span manager waits for them for ever. Status says only that the span waits for the cell to take it up.
By reading, a span that begins an epoch in the same stream waits too, because `spreadCensus` must first reach those ranges.

## What was tried

In a trial, a second failover of the old home made the stale standby serve. The fleet still did not settle, because the old home never took up a record that named its freed copy as a retired one.

No fix was attempted. To make the copy again would be worse than the outage, because an empty home would answer that its keys do not exist.
The directory would have to learn that the copy is gone, and make the retired later home the home again.
