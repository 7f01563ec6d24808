# A log of deletes that no overflow trims

- Bugs: copies-3, ledger-2, and two more that an independent test found. All are fixed.
- Tests: `internal/storage/eval/deletelog_test.go`, the store's model test, and the stories in `salvagecopies_test.go` and `fallback_test.go`

## The problem

After an overflow, a salvage read the old home's rows, and found its deletes by comparing it with the new home. So it missed every key that neither copy still had:

- a voucher that both homes deleted (copies-3);
- a hold that expired in the old home (ledger-2);
- a coupon that the failover brought back, and that then expired;
- an order that was queued and taken off again. One run hid 60 to 87 of those, and 313 after a failover to a kept standby, whose home keeps no backlog at all.

A saturated link and one lost cell were enough.

## Options

| Option | Result |
| --- | --- |
| Tombstones among the new home's rows | Built and dropped in [5747](bugs/5747-tombstones-in-the-new-home.md). It could not fix the last three either. |
| Pick the deletes out of the backlog when it overflows | Free with a healthy standby, but every replica would read 256 MiB while it applies one entry. It does nothing for a kept standby. Not built. |
| A log ordered by clock, stored and trimmed like the backlog | This was the proposal. Not built; see below. |
| **A log ordered by position, in two slots** | Chosen. |

The backlog lies under its range's first position, and a split copies all of it to both halves. That works because it is bounded. A log with no bound would make a range split for its size,
and each split would double the log and leave both halves as large as before. Ordered by position, it divides as the rows do, and splits, snapshots and erasures need no new code.

The price is that no range deletion can trim it by time. So it has two slots, like the retry records: one fills while the standby catches up with the other, which is then cleared whole. That holds at most about twice the lag.
The leader decides both, so all replicas have the same bytes.

## What goes in it

Replicas add an entry's deletes blindly. The leader adds the row that a delete or the sweep removes, if the standby may lack it; it has just read that row. The proposal kept only swept rows.
But a salvage that names a paid order's key and not its contents is of little use. Those rows are taken out of the entry before it is sent to a standby.

Two exceptions keep deletes as available as they were. On a full disk a delete logs only its key, so that it frees space. And values that would take a request past its 4 MiB are left out, or the lag would decide which requests are legal.

The log follows the backlog's floor only while no copy that could be promoted is lost. It outlives an adoption, and a home keeps it for a kept standby too. A range with neither has none.

## Wrong guesses

- "A row is confirmed if its version is below the standby's watermark." A watermark can lie among the versions of an entry, which the standby then lacks as a whole ([152](bugs/152-a-watermark-inside-an-entry.md)). The floor stops before that entry.
- The first version also listed deletes from before the cut-off, after a restore, and left the new home to confirm them as it does rows. But a home cannot show that it has had a delete. It would have confirmed a later write of the key,
  and left a lone delete of a live key in the list. Those deletes are still left to the comparison.

Both were found by reading.

## A delete by a moved home

[5741](bugs/5741-new-keys-stay-new-after-a-move.md) left a miss: after a failover, a row says only whether its key is older than that. The log does not close it, because a home that was restored unnoticed may have had no follower, or one that confirmed the delete.
The comparison now offers such a copy every key that the present home has written. That errs toward listing, in a list that was already `uncertain`.

## Cost

Checkout at 100,000 writes a second for 20 s, on two cells of three nodes that stand by for each other, on 32 quiet cores. The two programs took turns.

| Writes for each core-second | Five runs | Median |
| --- | --- | --- |
| `8defe093` | 9,374, 9,467, 9,712, 10,628, 9,754 | 9,712 |
| With the log | 9,905, 9,942, 9,636, 9,693, 9,557 | 9,693 |

That is 0.2% less, within the noise. The median p99 was 12.6 ms before and 11.8 ms after. Checkout deletes nothing, so it pays only a few bytes in each entry.

The worst case is a queue, whose rows are all deleted before the log hears that the standby has them. On the same fleet, two `redis-benchmark -r 20000 -c 50 -P 32` ran at once, one with `SET`s of 300 bytes and one with `DEL`s.

| Commands a second | Four runs | Median |
| --- | --- | --- |
| Before | 142,908, 170,430, 175,290, 164,645 | 167,500 |
| With the log | 154,238, 155,719, 158,928, 154,056 | 155,000 |

That is 7.5% less, and took 8.6% more CPU time. Each such value is in the range's log twice, which is the likely cause. Logging keys alone was not measured.

## What remains

- With a dead standby, short-lived keys fill the disk as inserts do. No finite disk can name unboundedly many keys.
- Overwritten values are still lost in an overflow, and `partial` says so. To keep them would be to keep the backlog.
- A delete that a standby confirmed and then lost in a restore is in no log. Only the comparison finds it, and only while the new home has the key. The same goes for what an earlier release has discarded.
