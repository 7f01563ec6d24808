# An independent review of the protocols between cells

It covered the shorter wait of a failover, the standing order, partitions, watches, the new backfill and the map as changes. Each fault was found by reading, and then shown by a test that failed before its fix.

## What failed

| Fault | Fix | Test |
| --- | --- | --- |
| The long wait had also given a standby's range time to elect a leader and be audited. After 2.5 s, a failover promoted a range that had none, and stated a loss of 9 s. The range came back from an old disk, and an older write that had waited for its standby was lost, and in no salvage. | The wait is short only once every range of the standbys has answered a probe, and their receivers have reported since. | `TestStoryAFailoverOfALongSilentCellWaitsForARangeWithNoLeader` |
| A span that had split got workers before the standby's range had split too. That range refused their shipments, and after 5 s a sound standby was called damaged. | A span is divided only if no range reaches beyond it. | `TestStoryAStandbyHasNoGapThoughItsRangesSplitLongAfterTheirSpan` |
| A successor skipped a partition whose rows were ahead of the head, and so had no receipts for its last segment. A copy that had lost just that segment passed every audit. | A partition's head has the receipts of the segment before. Rows that are further ahead count as a gap. | `TestAGapIsFoundThoughAWorkerHasStoredALaterSegment` |
| A worker whose map had given a copy up left its shipments out, and called them applied. The receiver had an older map, and stated a lag of 0.2 s after 2 s. This was [2623](bugs/2623-the-lag-left-out-a-replaced-standby.md) again, between two nodes. | The worker fails the commitment. | `TestTheLagCountsACopyThatOnlyAWorkerKnowsToBeGivenUp` |

## What held

- No lease outlasted a promotion when the leader that had last granted it was deposed just before the fence, with clocks that drift by 10%. `TestStoryAFailoverWaitsForAGrantThatWasForgotten` passed at four seeds for either grantor. A variant with a restored standby passed at one.
- A receiver that dies between the two phases loses nothing.
- A log of changes would miss a value that is changed in place. With a temporary check for that, the directory's tests and two seeds of `TestGoingBackSeeds` found none.

## What was only read

We found no fault in the watches, the two rules of a backfill and its cursor across splits, the deltas, or the standing order.

The first guess was that a repeated call would lose writes. A second preparation would empty a worker's segment, and a second start of a backfill's session would forget the streamed keys. But `rangeclient` never sends again what may have run. Both protocols depend on that.

## What is left

These were read, and not run.

- A range that has no leader for the whole 8.8 s is still promoted without an audit, as it always was. If an operator then trusts an old disk, the failover's stated loss does not cover what that disk lacks. A standing order can now make such a failover with nobody watching.
- A segment of several rows that its successor has half written over is taken as applied, and its receipts are lost. That too is older than the workers.
