# An unaudited promotion, lost receipts and a false loss

[3710](3710-a-review-of-the-protocols-between-cells.md) left the first two open. The third showed on separate machines. Each test below failed before its fix.

## A range with no leader was promoted

If an operator then trusted an old disk, the stated loss did not cover what that disk lacked. A receiver now audits a copy when it is asked about a fenced span, and reports the fence's revision.
The directory waits for that until the full 8.8 s are over. It used to infer the audit from a probe and a delay, which also missed a range that lost its leader in between.

| If a range still does not answer | Verdict |
| --- | --- |
| Wait for ever | The home would stay fenced although it may be well. |
| Promote, and close the range if it returns with less | Not built. The loss that was stated would still have been wrong. |
| **Treat its standby as silent** | Built. With `--accept-unknown-loss` it is promoted, and the salvage lists the whole epoch. |

The price is that a standing order waits for one range that has lost its majority. The test is `TestStoryARangeThatCannotBeAuditedMakesAFailoversLossUnknown`. No test covers `--partial` here.

## A segment that was half written over lost its receipts

A successor got a segment's receipts by applying it again, so a range that had lost just that segment passed every audit. Spilled entries had the same fault.
Two alternating sets of rows would have covered only the parts, and doubled their space. Instead the head is stored again, with the receipts, before any row changes apart from it.
That is one more write for a segment of over 1 MiB. `TestAGapIsFoundThoughItsSegmentIsHalfWrittenOver` covers a receiver and a worker, but not spilled entries.

## A sound home was closed as one that had gone back

Under overload, with no fault injected, a worker logged a loss 0.2 s after it had started. Two earlier workers had shared a range of the home, and one had received further.
The receiver then took the range back, read the first part's landmark, and stored nothing because that had not changed. The second part's landmark fell behind the watermark, and its next worker sent it.
A feed now always gives its whole bounds one landmark.

A random story with shared ranges passed 14 seeds without the fix. The span must be divided again before the home has heard of the last segment, which in practice needs a stream that is behind.
`TestStoryWorkersThatShareARangeFindNoLossInASoundHome` sets that scene, and without the fix logs the same lines as the real run.

## Stories that other schedules broke

| Story | Cause | Change |
| --- | --- | --- |
| `TestStoryAWriteThatReachedAStandbyWithAGapSurvivesItsReplacement` | A successor had to be as current as a standby with a gap, whose lag means nothing. | To the directory |
| `TestStoryAStandbysRangeThatGoesBackToBeingAHomeLosesNoOrder` | Its restore fell just after a learner had been added. Such a range rightly waits for `node trust`. | `prepareLoneHome` now gives that trust, only in that case. |
| `TestStoryAFailoverIsCalledOffForAGapThatIsFoundMeanwhile` | It also wiped the majority of the stream's own range, so the failover was refused for another reason. | It first moves that range away, as its sibling does. |

Neither story's checks changed.
