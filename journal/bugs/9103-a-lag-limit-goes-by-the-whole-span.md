# A lag limit goes by the whole span

- Bug: fleetrec-6
- Status: fixed; for a span with a keeper, from protocol 15
- Found by: an independent test of fleets. [8401](8401-a-lag-limit-goes-by-each-range.md) has the symptom, the cause and the first attempt.
- Test: `TestStoryALagLimitStopsTheQuietRangesOfASpanToo` in `internal/lab/sim`. The check of every simulated fleet now compares all the writes of a span, and not only those of one tag.

## The fix

A write is taken only if the standby or the keeper has shown that it had the whole span, as of the limit before that write arrived.
A standby's pulls always said so. A keeper's now do too (`Keep.Whole`). If the last word is too old, the leader wakes both, and holds the write for up to 2 s, or half its timeout.

What the first attempt lacked:

| Its fault | Now |
| --- | --- |
| A table with keepers still went by each range. | The keeper takes the earliest moment at which it had asked each range, and had since stored all of it. |
| It refused every write where two round trips take longer than the limit. | A write is judged as of its arrival, so its own wait counts for it. |
| It changed when stock could be fetched. | An inventory's commands still go by each range. Its limit is promised to nobody, and its transfers wait for a second cell anyway. |

Having the span manager collect each range's oldest write would refuse only when one really waits. But it would have to be a lease that is shorter than the limit, so each change of the span manager would stop writes.

## The cost

- A span whose standby and keeper are both out of reach refuses writes after the limit, even if none is waiting. The manual always said so of `--lag-limit`.
- Under a limit of less than about 2 s, the first write after a rest waits for a round trip or two between regions. So does the first after a change of leader.
- One more field in a keeper's pulls, only for tables with a limit.

A span knows nothing of its table's spans in other cells. A failover drops the writes of one home, so each span's limit is what bounds a loss.
