# A change feed in hidden rows

## The problem

A table could be listed and exported, but not followed. A feed must keep hours of changes, which at 100,000 writes a second is tens of gigabytes. Those must stay with their span through splits, moves and failovers.

## The options

These were argued. Only the last was built.

| Option | Verdict |
| --- | --- |
| Keep the backlog for longer | A split copies the whole backlog in one batch, while the node waits. A standby has none, so a move would end every cursor. |
| An actor copies the backlog to a second table | That table fails over at a cut-off of its own, and can then lack writes that were kept. Its homes are 80 ms away. |
| Keep old versions of each row, and scan them to catch up | It takes a key in Pebble for each write, where a hot counter now takes one for each spill. Catching up reads the whole range. |
| Fixed slices of positions, each with a log | A range can split inside a slice, and a hot tag puts all its history in one. With enough slices, an entry makes a record for nearly every write. |
| **One record for each entry, as a row at the range's first position** | Chosen. Streams, backfills, snapshots, splits, merges and consistency checks needed no change. |

The price is that each change is in its Raft entry and in its stream twice. To derive the record as the entry is applied would save that, but a standby's ranges have other bounds, so each would need the changes of its neighbors.

**Logs only ever get narrower.** A new home goes on with the logs that it finds, and begins one where a range has none. If each range had begun its own, a cursor would have had to find logs that began two moves ago, in the middle of today's ranges.
To find those logs, the store needed an index of their heads. Following each head to the next is not enough, since a failover can keep the right half's first write and drop the left half's.

**A cursor detects a loss by itself.** It holds the stamp of its last record. If the log has another there, the range searches for the last stamp that both share. So nothing keeps a list of failovers' cut-offs, and an adoption or a trust gives the same notice.
The notice is a condition on positions and versions, and not a list of keys, because only the lost cell had that list.

**Consumers poll.** A request that waits at the leader would save idle consumers 20 reads a second for each log. It would also need a place in the leader's queue, its timeouts and its handovers.

## What the checks found

The model in `changefeed` runs 10,000 seeds in about a minute, and found what 80 seeds of the fleet's simulation did not:

- A key was deleted just before a first scan, and a failover then dropped that delete. No change and no notice named the key. A loss that reaches back before the scan now repeats the scan (seed 351).
- After a loss, we had lowered the version up to which a scan lists rows. A new home whose clock was behind then hid old rows (seed 98).

The model also caught each of five mistakes that we made on purpose in `read.go` and `part.go`, within 90 seeds.

## What is left

- [P28](../docs/promises/cells.md#p28-a-change-feed-has-no-silent-gap) had three assumptions, of which [4320](4320-three-faults-of-the-change-feed.md) closes two. The third comes from the history before a span's split staying with the left half. Balancing now waits until the standby has passed the split. To split only a frozen span would close that wholly, at the price of a stall.
- Logs are never joined, so a span that moves between many layouts collects more of them, and a cursor's parts only divide.
- Each log is bounded, but not their sum on a node, except that full disks shrink them.
