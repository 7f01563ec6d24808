# The fleet's map is sent and stored as changes

## The problem

Any change to the map rewrote one row in the directory and one in each cell, and sent the whole map to each cell and each node. A row holds 1 MiB, which was about 24 tables in 27 cells.

## Sending

| Option | |
| --- | --- |
| Send the changed records, and merge them | Rejected on paper. The rules for restored disks judge a sender's whole map: whether it would lift a fence, which era it is from, and whether a cold cell has now seen all of it. Each would need a new proof. |
| Number the changes, and send those after a number | Rejected on paper. Cells merge news from several paths, and a restored directory repeats its numbers. |
| Send a delta from a map that both have, named by its digest | Chosen. The receiver rebuilds the sender's whole map, checks the digest, and goes on as before. No rule changed, and so `restoremodel` did not. |

The first design named only the asker's present map. But a home often has a change before its standby does, and the standby would then have answered with a whole map. So a request names 16 earlier maps too.
A whole map travels only between parties with none in common, as after a restart that missed changes.

The digest is now a sum over the records, so it follows a delta. A merge compares only the records that differ. It used to sort all of them by age, and encode each pair of equal ones as JSON.

## Storing

| Option | |
| --- | --- |
| A row for each span | Rejected on paper. A command has 128 operations, and a failover changes about 200 spans at full size. Learning a forgotten map changes all. Either must be atomic. |
| A log of changes beside the record (`actor.LoggedRecord`) | Chosen. Rows count only once the record's own row says so, which makes a save of any size atomic. Converting a record of folder format 6 is one such save. |

The first version read the record and then its log. The directory's stories showed the extra round trip in every change of leader, as 80 ms more of possible loss. One scan now reads both.

## Figures

At 27 cells, with about 2,800 spans and 1,000 tables:

| One new shared table | Bytes |
| --- | --- |
| Stored by the directory | 464 |
| Sent to each cell | 520 |
| Stored by each span manager | 375 |
| Sent to each node | 396 |

The whole state is also rewritten once in 256 changes.

## What still reads every span

On a busy machine, the directory's plan took 30 ms at 1,296 spans, and ran after each of 27 reports a second. It now takes 30 ms at 2,754, and rests for 55 ms after each, so a report waits for at most one plan.
An overview takes 30 ms too, and a span manager spends about 10 ms on each change. These grow with spans, which are bounded at 6,000, and not with shared tables.

## Tests that changed

Their names and assertions are the same.

- `TestStoryASpanManagerThatHasGoneBackIsStillObeyed` puts back the record's log as well as its row.
- `TestADirectoryThatHasAcceptedItsTablesCanStoreAFailover` and `TestADirectoryThatHasSplitItsSpansCanStoreAFailover` save through the log, into a store that has all the real limits on a command.
- The directory's model cells, and the grantors in the tests of `actorhost`, use deltas.
