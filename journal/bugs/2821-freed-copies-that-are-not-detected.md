# A restored directory names a freed copy, and that is not detected

> **Superseded** by [3090](../3090-whom-a-cold-directory-waits-for.md).

- Bug: review-2821
- Status: fixed
- What happened: An operator vouched for a live cell, and a restored directory overruled a history in which a copy had been freed. The cell did not report the copy as freed, so the span waited for it for ever.
- Test: four stories in `internal/lab/sim/freedcopy_test.go`, of which `TestStoryASpanServesThoughItsHomeHasFreedAPartOfItsCopy` runs without `CELLSTONE_SOAK`
- Found by a random generator: no

This is what the fix of [2421](2421-a-span-that-is-given-back-to-a-freed-copy.md) left. It takes an operator who breaks the assumption in [recovery.md](../../docs/operations/recovery.md#the-directory-has-forgotten-a-decision).

## The cause

A span manager reports only a home, only if the cell's map showed the whole copy as freed when the record was stored, and only while that map has no range of it. An independent review reproduced four cases outside those conditions.

| Case | Result |
| --- | --- |
| The span had split, and the home had freed one part. | The home never takes the record up. After a failover of that cell the span served, but the fleet still did not settle. |
| The home freed its copy a few milliseconds after it stored the record. | The home neither takes the record up nor reports the copy as freed. |
| A node that missed the freeing returned together with the record. | The cell maps that node's replica again, beside two empty ones, and never takes the record up. |
| The record names a freed standby. | The home serves, but the standby is not replaced. A failover of the standby's cell did not end the wait. |

No story showed a lost write or a wrong answer. The span with a freed standby has only one copy, though.

## The fix

The cell's map forgot a freeing, because the controller held a part again as soon as a record named it. So the span manager had to catch the moment, and each of the first three cases slipped past that.

A freed part is now never held again, and the map shows it for good. A span manager reports each copy that is wholly or partly freed, whatever its role.
The directory drops a freed follower. It splits a span of which a part is left, until each piece is wholly there or wholly gone, and a piece whose home is gone goes to its later home as before.
Spans split only in halves, so that retraces the forgotten splits.

To judge by the ranges that the map lacks was given up in 2421, because a gap after a split could drop a copy that has writes. The parts have no such gaps, and a part that is missing has been erased already.

A copy that the first release had held again, empty, is left out of the holdings once, so that the map shows it as freed.
A retired copy that is wholly freed stays in the record until it is forgotten, so status can say `unsalvaged` of a cell that has nothing to list.
