# A salvage missed the writes of an earlier epoch that a restored heir lacked

- Bug: review-2522
- Status: fixed
- What happened: A span moved, and its old home, now the standby, was restored to before the move and then promoted. An order from before the move, which had waited for its standby, was neither at the new home nor listed by a salvage, although the failed-over cell had it.
- Test: `TestStoryASalvageListsTheWritesOfAnEarlierEpochThatARestoredHeirLacks` and `TestStoryASalvageListsTheWritesOfAnEarlierEpochThoughTheHeirWentBackToBeforeItsBackfill` in `internal/lab/sim`
- Found by a random generator: no

An independent review found it while it attacked [2382](2382-a-restored-home-wrote-to-a-span-that-had-left.md), which did not cause it.

## The cause

A salvage after a failover never looked further back than the start of the old home's epoch. That assumes that the heir had all the earlier epochs.
A copy that has gone back to before the move lacks some of them, and one that has gone back to before its backfill lacks them all.

In the first case the receiver did find the gap. But the copy had never been in a segment, so the receiver recorded no end for it, and the remnant was not even marked as uncertain.

## The fix

A receiver now records an uncertain end for a damaged copy, even if it has been in no segment. A salvage lists all the rows of an old home whose epoch is not the first,
if its heir had a gap, or had been backfilled and yet has a cut-off of zero. Both stories fail without this.

## The cost, and what it leaves

Such a salvage is longer, and lists keys that the heir still has. It sets `uncertain` and `partial`. No format changes.

Deletes of the earlier epochs are not listed, because the rows do not show them. A standby that goes back to the middle of its backfill still lost rows; that is [2364](2364-an-heir-went-back-to-the-middle-of-its-backfill.md).

## A later reading

An independent review ran the stories and read the fix. It found no fault in it, but [2366](2366-a-split-hid-a-gap-from-a-failover.md) could hide the gap.
