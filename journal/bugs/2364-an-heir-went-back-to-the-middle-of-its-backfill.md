# An heir went back to the middle of its backfill

- Bug: review-2364
- Status: fixed
- What happened: A standby was restored to disks from the middle of its backfill, and was then promoted. An old order that it had not yet copied was neither at the new home nor listed by a salvage.
- Test: `TestStoryASalvageListsTheWritesOfAnEarlierEpochThoughTheHeirWentBackToTheMiddleOfItsBackfill` in `internal/lab/sim`
- Found by a random generator: no

## The cause

The review that found [2522](2522-a-salvage-missed-the-writes-of-an-earlier-epoch.md) suspected this case. A copy follows its stream while it is backfilled, so it has a cut-off. The salvage trusted that, although the copy lacked older rows.

## The fix

A copy that leaves its stream with an unfinished backfill has an uncertain end, like one with a gap. The salvage then lists all the old home's rows. The story fails without this.

## The cost

Such a salvage is longer, and lists keys that the heir has.

## A later reading

An independent review ran the story and read the fix. An ordinary run ends a copy in mid-backfill only when the backfill is given up, and nobody reads that end, or when its span splits, and the later end of each half wins. It found the older bug [2366](2366-a-split-hid-a-gap-from-a-failover.md).
