# A span that is given back to a freed copy

- Bug: review-2421
- Status: fixed
- What happened: An operator vouched for a live cell, and a restored directory overruled a span's move away from it. That cell had freed its copy, so the span did not serve again.
- Test: `TestStoryASpanServesThoughAnOperatorOverrulesItsMoveFromAFreedCopy` and `TestStoryATableKeepsItsWritesThoughAnOperatorOverrulesItsMoveFromAFreedCopy` in `internal/lab/sim`
- Found by a random generator: no

## The cause

This is what was left of [2420](2420-an-abandoned-failover-undid-a-move.md). It takes an operator who breaks the assumption in [recovery.md](../../docs/operations/recovery.md#the-directory-has-forgotten-a-decision).
The record named a copy that had no ranges, and the cell's span manager waited for them for ever. Status said only that the span waited for the cell to take it up.

A second failover of the old home made the stale standby serve. The fleet still did not settle, because the old home never took up a record that named its freed copy as a retired one.

## The fix

To make the copy again would be worse than the outage, because an empty home would answer that its keys do not exist. So the directory learns that the copy is gone, and makes the later home the home again.

1. A span manager that stores a map notes each copy in it that the cell has already freed. It reports such a home as `freed` for as long as the copy has no range. Status then has the problem `copy_freed`.
2. The directory freezes the span and drops its followers, which are older than the later home. It does so only if every cell is up and has been heard, the span has exactly one stray, that stray's epoch is later, and it has ranges for the whole span.
3. Once the old home has stored the freeze and still has no range, the stray becomes the home in a new epoch. A copy with no ranges has acknowledged nothing, so nothing is dropped.

Otherwise an operator can fail the old home over. A freed copy that a failover has retired now holds up neither its cell nor a salvage.
`TestStoryASpanWhoseHomeHasFreedItsCopyIsReportedAndCanBeFailedOver` shows that, and runs with `CELLSTONE_SOAK`. All three stories fail without the fix.
`TestOnlyAnUndoubtedLaterHomeReplacesAFreedOne` in `internal/multicell/directory` checks the conditions of the second step.

## What was tried

The first version took a copy for freed if the cell's map had no range of it. That passed the story, and was given up on reading: the map can have a gap after a split, and a copy with writes could then have been dropped.

## What is left

Some freed copies are not detected. That is an open bug, [2821](2821-freed-copies-that-are-not-detected.md).

## The cost

The span has no standby for one backfill. A span manager's stored row and its report each gain a field, `freed`, which is absent except in this case. No format's version changes.

## Review

An independent review found no false `freed` report, by reading and in these stories, which pass and run with `CELLSTONE_SOAK`:

- `TestStoryAReinstatementOutlastsAFaultAfterItsFreeze` restarts the directory, the old home or the later home between the two records, or cuts either home off for 30 s.
- `TestStoryAReplicaThatMissedTheFreeingOfItsCopyDoesNotStopAReinstatement` brings back a node that still has replicas of the freed copy.

It reproduced the three cases that had been left by reading, and found a fourth: see [2821](2821-freed-copies-that-are-not-detected.md).
If an operator also trusts the node that returns, its old replicas can serve as the home again. The simulation then reported a home that had lost data, which follows from that trust.

By reading, the first record drops the old standby before the later home has a new one. If the later home is destroyed before that backfill ends, the span is lost, with the writes that the old standby had.
The review did not run the fix's own stories without the fix.
