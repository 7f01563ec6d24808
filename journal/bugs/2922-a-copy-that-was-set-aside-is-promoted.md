# A copy that its cell has set aside is promoted, and the salvage misses what it lacks

- Bug: review-2922
- Status: fixed
- What happened: A span moved, and its old home became the standby. During a failover of the new home, that standby was restored to when it was the home and had another standby. It was promoted. An order from before the move was neither at the new home nor listed, although the failed-over cell had it.
- Test: `TestStoryASalvageListsTheWritesOfAnEarlierEpochThoughTheHeirHadSetItsCopyAside` in `internal/lab/sim`
- Found by a random generator: no

The fix of [2742](2742-a-restored-home-beside-a-former-standby-loses-writes.md) caused this: the story passes just before that commit. An independent review found it.

## The cause

The restored cell sets its copy aside as soon as it learns of the move. The directory records that only for a span that is serving, so a failover that has fenced the span goes on, and promotes the copy.
Its ranges were retired, and never became followers. So no receiver found the gap, and the cut-off was zero but not uncertain.

[2522](2522-a-salvage-missed-the-writes-of-an-earlier-epoch.md) lists the earlier epochs for a cut-off of zero only if the heir had been backfilled. This heir was a former home.

## What was tried

The first attempt listed all the old home's rows for any cut-off of zero. That is also the cut-off if a home is lost just after an ordinary move,
so it failed `TestStoryAStreamWaitsForASpanThatHasMovedIntoIt` by listing writes that were kept.

## The fix

The heir's span manager keeps its restored record among its strays until the cut-off is known (`Span.AwaitsCutFrom`). While it has such a record, it reports a cut-off of zero as uncertain.
The salvage then lists all the old home's rows, as in 2522. The story fails without this.

## The cost

Such a salvage also lists kept writes, and sets `uncertain` and `partial`. No format changes, and no other failover is affected.

A second reader went through the change and found no fault, but wrote no test to attack it.
