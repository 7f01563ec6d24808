# Tombstones in the new home, and other writes that an overflow leaves no trace of

> **Superseded** by [6010](../6010-a-log-of-deletes.md).

- Bugs: copies-3 and ledger-2. Both are open.
- Tests, marked: `TestStoryASalvageListsADroppedDeleteOfAKeyThatHasBeenDeletedSince` and `TestStoryASalvageListsADroppedWriteThatExpiredBeforeAnOverflow`

## copies-3

[5531](5531-deletes-that-no-comparison-finds.md) said that tombstones in the new home have no bound. That was wrong: only the keys that it inherited need one. So a fix is possible, and we built it.
While a failover's old home is kept, a delete of an inherited key stored the tombstone of folder format 6, which the sweep skipped and the comparison offered. The marked story then passed.

We emptied one tag of 200,000 inherited keys with 8-byte values, compacted the store, and scanned for the first key that was left.

| | Deletes | Tombstones |
| --- | --- | --- |
| Bytes in the range, from 8.6 million | 29 | 12.4 million |
| Calls for the scan | 1 | 98, each with a log entry |
| Time in the evaluator | 0.14 ms | 221 ms |

It was not kept, for three reasons.

- The new home cannot know whether the backlog overflowed. So this would follow every failover, for as long as the old cell stays away. Deletes would then fill a disk where they should free it, which undoes [5123](5123-deleted-data-kept-its-space.md).
  To drop the tombstones on a low disk brings the bug back.
- Every reader of rows has to tell a tombstone from a key. By reading, the first version took one for a key in a second failover's comparison, which would have hidden a delete that is listed today.
- Three of the 16 usual seeds of `TestHastyOperatorSeeds` failed with it. Their checker reads the stores, and counts any row as a key, so it may be at fault. That was not settled.

The evidence belongs outside the rows, in a space of its own that snapshots, splits, backfills and moves carry. That is a change of the store, and was not built.

A count of the old home's dropped deletes would be cheap. It would name no key, and `partial` already says that there may be some.

For a key that 8ccf7e51 rewrote, no fix is possible. Its row is the same whether the key was inherited or new, and the old home lacks it in both cases.

## ledger-2

Found by an independent test of salvages, on real processes. A write with a ttl is dropped, its row expires and is swept, and the backlog overflows. Nothing then has the key's name.

The home would have to sweep no row that its standby lacks, from the first lag on, since the overflow can come later. A table of short-lived keys would then grow for as long as the standby is down,
and the overflow exists to prevent just that. With any bound on that space, some such writes are lost. We did not build a bounded version, which would only make the bug rarer.
