# Keepers in the directory

**The problem.** A write that waits needs its standby. With one cell of three dead, checkout in the whole fleet fell to between 0 and 32% for 15 s, and a promoted span took no
such write until it had been backfilled, which takes hours at full size. So each span whose writes wait gets a *keeper*: a log in a third region. A write waits for the standby or the keeper,
and a failover reads both. This entry has the directory's part. [6311](6311-a-model-of-keepers.md) has the model.

**The invariant.** Each acknowledged write that waited is in the standby, or in a log that the span's record lists. Everything below follows from keeping that true.

| Event | The record |
| --- | --- |
| A span lacks a keeper, and its home is open | It gets one as far from the home as a standby, and as far from the standby as possible. It shares the standby's cell only while that copy cannot confirm writes. |
| A log is silent, unverified or full for 15 s, or its cell is drained or failed over | It becomes the `OldKeeper`, until the home says that the standby has caught up. |
| A failover | It is refused unless every listed log answers, is verified and joins on. The logs pass to the retired copy, and go once the new home is open. |
| A move | The logs go, since both copies have everything. |
| An adoption, a fallback, a span that is given up | The logs become `RetiredLogs`, which only a salvage frees. |

## Where the first design changed

| It said | What was built | Why |
| --- | --- | --- |
| A retired copy lists the logs that are kept for a salvage. | The span does. | A span with a keeper and no standby has no copy to retire at an adoption. |
| Nothing about a keeper's cell that is forgotten. | The keeper stays listed, in no cell. | To drop it would let the next failover claim to be whole. To leave its cell's name would keep a new cell from taking that name, and in a fleet of three that cell is the only possible standby. A flag would have needed a second rule to clear it. |
| `--accept-unknown-loss` sets `Uncertain`. | It does so only for inventories. | The standby is still a prefix, so a plain table keeps its exact cut-off and salvage. An inventory's transfers may have counted on the log. |
| An unverified log is not read. | With that flag its tail is applied, though the failover is not whole. | After a power cut of all three cells, nothing that waited was lost before keepers, and it would have been now. |
| A move begins a new log. | The new home gets one once it is open. | In one of the first 100 seeds the new home died first. The log could never be verified, and the failover needed an operator. |
| A failover says whether it was whole. | The span keeps a run of whole failovers too. | A retired copy can be forgotten before a shard has looked at it. |

A log that is up and does not work is dismissed even if nothing can replace it, since it would hold up a failover. Its cell is then shunned for a minute. Without that, a cut link
between a home and the only third cell would have an unverified log listed nearly all the time. At first the time for which a cell had been down counted too, and it was shunned for five minutes.
On real processes, a cell that was back after 16 s then lost its logs two seconds later, before it could verify them, and the next fault stalled writes.

## One function begins an epoch

Six places began an epoch by hand, and `revise` inferred a loss from a zero. With keepers, each would also have had to decide what becomes of the logs. `beginEpoch` now takes a cause, and
retires any log that its caller has not accounted for. `Span.State` names the seven states, and `Span.CheckFollows` rejects a record that the four silent repairs used to mend. No story's transcript changed.

## Which backfill comes first

Spans whose writes wait are backfilled before others, and the running backfills of plain tables take no room from them. The directory knows only how many ranges a span has, so "smallest" goes by that.
Sorting alone is not enough, because a large span may be ready a moment before a small one, and take the room. So spans fall into classes of size that double, and count only those of their own class or an earlier one.

## The gate

`directory.Config.Keepers` is set only by the simulation, and by the build tag `keepers`.

## What remains

- A log needs two round trips to its home before it is verified. If the home dies within those, its failover needs an operator. An absent log cannot be told from one that was restored.
- A cold home whose keeper is lost is adopted, which costs it a working standby and a backfill. A new epoch that kept the standby would be cheaper.
- With no standby, only one keeper can be replaced. If its successor dies too, writes that wait stall until the backfill ends.
- Spans of one broken stream are backfilled again together, so there a small one still waits for the large ones.
- A restored directory that an operator has vouched for may not know of the last keeper, as it may not know of the last standby.
