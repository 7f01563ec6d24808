# An independent review of the feed, and of dropping tables

It covered [4040](4040-a-change-feed-in-hidden-rows.md) and [4042](4042-altering-and-dropping-tables.md), mostly by reading.

## A backfill could follow a log for ever

`cell-drain/kill-source --feed --shared-table`, with seed 1658140103, gave up with its backfill at 88%. Its machine was short of CPU, but there was a bug too.
A log grows at the very place that a backfill reads. Records newer than the stream's start were left out of the pages, but were still read a page at a time. So a backfill that was slower than the log never ended.

The home now skips the rest of a log once it has left out one record. `TestABackfillPassesALogThatGrowsFasterThanItIsRead` failed before that.
The drill's fleet did not settle on our two cores, so that seed has not been replayed, and we have not shown that this was its cause.

A page whose rows are left out counts for a quarter of its size, which also narrows the session's window. By the code, a table whose rows have mostly been overwritten is therefore backfilled slowly on a long link. We did not measure it.

## Two losses with no notice

Both were assumptions of P28, and are now known bugs, with tests in the feed's model.

- **review-4310.** The halves of a span fail over at different points, one of them before their split. Only balancing waits for the standby to pass a split. A drain, or the replacement of a lost standby, does not.
  A reader cannot detect it, since the logs look the same as after a failover that drops only the right half's first write. A fix needs the cut-off, or a split that waits for the standby.
- **review-4311.** The model ran first scans only with clocks that agree. With any clocks, 53 of 1,500 seeds fail. In two of them the consumer keeps a row that the table does not have, where P28 admitted only a wrong order.
  To give scanned rows their true epoch is not enough, because a consumer that has read no dropped record gets no notice.

Keys that `4cc6361b` stored under the feed's prefix cannot be read after the upgrade, and backups leave them out. We added the upgrade step to the changelog, and no migration.

## What held

- We found no way for a drop to delete another table's keys, or for an alteration to lose a write. `TestTableSeeds` does not read its table back, though, and never drops a shared one.
- A node says that a user's table is unknown only on the word of a confirmed directory or of the metadata range. The client then spares every call that is in doubt.
- `TestTableSeeds` may stop its load before it waits, as the other fleets' runs do. Under load, seed 19 still fails. Its streams have 32 KiB of memory and a round trip of 200 ms, which leaves room for about one entry in each pull, so a stream falls ever further behind. Seed 82 no longer fails.
- The feed's checker accepts a repeated scanned row only if it is identical, and it compares every key's last state with the table, so it would notice an omitted row.
