# A good standby is taken for a restored home if only its metadata range goes back

- Bug: review-2521
- Status: open
- What happened: An operator trusted a replica of a standby's metadata range, from a time when that cell was the span's home and had no standby. The cell's whole and current copy was set aside. The home was down, so the span could not be failed over, and stayed closed.
- Test: `TestStoryAStandbyWhoseMetadataRangeWentBackCanStillTakeOver` in `internal/lab/sim`
- Found by a random generator: no

## The cause

The fix of [2382](2382-a-restored-home-wrote-to-a-span-that-had-left.md) caused this, and the story passes without that fix. `Span.revealsRestore` judges by the cell's stored map alone, and not by the roles of the copy's ranges.
The directory then drops the standby, whether or not the home is there to backfill another.

The trusted replica must have missed both a whole backfill and a move. If the home is up, the span only lacks a standby for one backfill. If the home returns, nothing is lost.
If it is gone for good, `cell forget` starts the span again empty, and `cell salvage` then lists all the rows of the copy. That was run once, after a failback of the standby's cell, which had been drained.

## Why the fix of 2382 stays

The old bug was worse, because it lost acknowledged writes and listed none of them. This one closes a span and keeps its rows.

No fix was attempted. The span manager could ask the copy's ranges for their epoch before it reports a stray, since a range that has a later epoch than the stored map has not been restored.
It would not be enough to keep the standby while the home is down. With `revealsRestore` turned off, a failover to a cell that really had been restored lost an order that had waited for its standby, and no salvage listed it.
