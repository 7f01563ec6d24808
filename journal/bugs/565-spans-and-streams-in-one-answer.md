# Spans and streams in one answer

2027-01-01. Status: done.

    go test ./internal/lab/check/history -run 'OfOneMoment|LeavesOutASpan'

## The problem
`cell-drain/kill-source` failed in CI at `ea98470`, with seed 1024309014 and one `not_a_prefix` finding. A status was taken to say that west-1 had every
write of a span up to some time, and a later remote read in west-1 lacked one of them.

The record and the directory's log show what happened. Times are seconds into the drill.

| Time | Event |
| --- | --- |
| 14.6 | The three nodes of west-1 are killed. West-1 is the standby of span 938998277, whose home is east-1. |
| 14.70 | Span 317667291 finishes its move to east-1, and west-1 becomes its standby too. |
| Before 15.272 | The recorder asks for the spans. Both spans go from east-1 to west-1. |
| 15.283 | The directory makes north-1 the standby of span 938998277. |
| 15.272 to 15.980 | The recorder asks for the status. One stream goes from east-1 to west-1, and it carries **one** span. Its cut-off is the start of span 317667291's new epoch. |
| 16.1 to 17.0 | West-1 has restarted, and has not yet heard that it was replaced. It answers a remote read of span 938998277, with its true watermark and its true lag of 2.6 s. |

Each answer was true. The recorder joined the first one's spans to the second one's streams, and so the checker held span 938998277 to a cut-off
that was stated of another span. P5 allows a replaced standby to answer with its true lag. So the test was wrong, and the system was right.

## A wrong guess
That the receiver had reported a watermark before it was durable, because the cut-off was within 25 ms of the kill. The count of spans in the
stream's status disproved that.

## Options
| Option | Verdict |
| --- | --- |
| Ask for the spans again afterwards, and ignore a status if they have changed | It is less strict. It would ignore true claims that are made just before a change, which is when a false one is most likely. |
| **Let one answer hold both** | Chosen. A user's program has the same problem as the recorder, and had no way around it. |

The admin call `status` now takes `"spans": true`, and then lists the spans from the map that its streams were computed from. The checker's rules are
unchanged, and it has one more: a status that lists fewer spans than its streams carry is `unverified`. Without that rule, a status that
left its spans out would have claimed nothing, and passed.

## An independent review
The reviewer did not write the change. **The old test was wrong, the system kept P5, P6 and P8, and the replacement is at least as strict.**
Figures are counted in the records of the runs that are named.

    go test ./internal/lab/check/history -run 'TestEachCheckBetweenCellsCanFail'

### Was the test wrong?
- In 12 of the failed run's 113 surveys, the spans contradict the streams' counts. The survey in the finding is one of them. When span 938998277
  is given its true standby in that survey, the `not_a_prefix` finding goes away and no new one appears.
- The read was honest. Its watermark ends in 069775, and the append that it lacked in 112135. It stated a lag of 2.6 s, and that append had been
  acknowledged 0.8 s before. The append waited for the standby, was acknowledged after north-1 had become the standby, and was read back.
- The record does not hold the start of span 317667291's epoch, so that this was the cut-off is derived. The cut-off is 100 ms before the directory
  logged the move. Four other epochs, whose starts are in the kept maps, began 84 to 147 ms before their log lines. It is also 23 ms after the
  kill began, while west-1's lag in the surveys just before was over 110 ms. So it cannot be a watermark that west-1 reported and then lost.

### Is the replacement as strict?
No rule was loosened, and a survey is recorded whenever it was before. The spans are now read after `Sent`, as `leftBehind` in `loss.go` always assumed.
If the directory does not answer, the spans and the streams both come from the one map that the node knows. `backupcheck.go` only counts surveys, and
`lagplot.go` reads only their streams.

The three planted bugs of `TestPlantedBugsBetweenCellsAreCaught` are still caught. To test the surveys alone, three more were planted in the answer to
`status`, for one run of `cell-drain` each. They are not committed.

| Bug in the status | Findings |
| --- | --- |
| Every known lag is zero | 232 `lag_understated` |
| Every cut-off is a second later | 15,798 `not_a_prefix` |
| The spans are left out | 159 `unverified` |
| None | None. The spans agreed with the streams in all 337 surveys. |

No test noticed if the checker stopped calling `checkSurveys`. One does now. Two more show that a replaced standby is held to its former
stream's cut-off only in the spans that it still follows.

### Can the new rule fail on a correct system?
Not in a drill. Both counts are taken from one map, both leave out the jobs table, and a stream's ID is only ever shared by spans with the same home and
the same standby. The rule does report `unverified` for a record that was made before this change and has a contradictory survey, and for a recording of
older nodes, which do not list their spans. In both cases the claims really cannot be checked.

### Other answers that the checker joins
These were found by reading the code. No run is known to have met them, so their rules were left as they are.

- An acknowledgment states a lag but names no standby. `reign.fresh` applies it only if the record shows a single standby in that epoch. So after a
  replacement those lags go unchecked. And if no survey and no remote read ever showed the new standby, the old one would be wrongly held to them.
  A survey now shows a new standby sooner than before.
- While a broken stream is being replaced, two streams join the same cells, and a span does not name its own. `streamOf` uses the one with the
  greater lag, so a false claim by the other would be missed.
