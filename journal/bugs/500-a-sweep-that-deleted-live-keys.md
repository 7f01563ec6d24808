# A sweep that deleted live keys

2027-01-01. Current. Fixed in `7327a3f`. To repeat the evidence:

```sh
go test ./internal/storage/eval -run Sweep                                                             # passes
go test -overlay "$(go run ./internal/lab/mutants/overlay swept-live-key)" ./internal/storage/eval -run Sweep   # fails
```

## The problem, and how we knew
An independent review found that acknowledged keys vanished with no fault at all: 14 keys in 12.5 million writes. Each had once had
a ttl, and had then been written twice without one.

The store keeps an index of expiries beside the rows. It keeps that index without reading anything, because each change says
whether the row that it replaces had an expiry. An ordered read of the index lays two write buffers over Pebble: the active one, and
the one that is being flushed.

| Layer | What it has for the key | What the read of the index did with it |
| --- | --- | --- |
| Active buffer | `put "sent"`; the replaced row had no expiry | Skipped it, because it does not affect the index |
| Buffer being flushed | `put "paid"`; the replaced row had an expiry | Skipped it, because the active buffer has a newer change |
| Pebble | The old entry, whose time has passed | Returned it |

Each skip is right alone. Together they let the old entry show. The sweep then deleted the key on the strength of that entry.
So there were two mistakes: a wrong read, and a deletion that depended on derived data.

## How others do it
- CockroachDB's [row-level TTL](https://www.cockroachlabs.com/docs/stable/row-level-ttl) selects candidates at a past timestamp, and its
  `DELETE` tests the expiry again on the current row.
- RocksDB's [TTL](https://github.com/facebook/rocksdb/wiki/Time-to-Live) has no index. A compaction filter drops a value by the time that is stored in it.
- Redis samples its table of expiries, but one thread changes that table and the keys together, so the two cannot differ.

## Options
| Option | | Result |
| --- | --- | --- |
| Yield a key's latest change whenever either buffer affects the index | **Chosen.** Measured | Fixes the read. Nothing is added to a write. |
| The sweep reads the row before it deletes | **Chosen too.** Measured | With the overlay's mistake put back, no key is lost, and the leader logs the wrong entry. It costs one lookup for each expired key. |
| Copy the flag from the older buffer as each change is added | Not built | Also right, but it adds a second hash lookup to every write during a flush. |
| Delete the index entry at every write | Not built | It needs no flag, but it doubles the keys that Pebble gets for rows that never had a ttl. |
| Flush the buffers before a sweep | Measured [before](../185-a-review-of-the-faster-store.md) | It held the node for 538 to 611 ms. |
| Drop expired rows in compactions, with no index | Not built | Pebble has no compaction filter. Replicas would also drop rows at different moments, and their checksums would differ. |

We took both of the first two. The first removes the cause. The second means that the next mistake in the index costs a wasted lookup, and
not a key. An expired value may be 1 MiB, so a page of the sweep now also ends after reading 4 MiB.

A wrong entry is logged and not asserted, because a node can safely go on. The simulation fails on that message.

## On real processes
Three nodes and the load shared three cores of a busy machine, for one run of five minutes each. 3,000 clients each gave a key a ttl of
300 ms, and then wrote it 31 times without one, all but the first on condition of its version. Another 120,000 keys had a ttl of an hour.

| Build | Writes | Keys that vanished |
| --- | --- | --- |
| With both mistakes | 17.3 million | 33 |
| Fixed | 18.1 million | 0, and no wrong entry was logged |

## Relatives
We read every other place where one layer hides another, and then tested those places with [a randomized test](../502-the-store-against-a-map.md).

| Place | Why it is right |
| --- | --- |
| Rows in an ordered read | Every change affects them, so the newer change is never skipped. |
| The row cache | A flush updates it while the buffer still hides it. A prefetch caches nothing if Pebble was written meanwhile. |
| The Bloom filter | A flush adds its keys before Pebble has them, to the filter in use and to one that is being built. |
| Dedup records | A buffer that cleared a slot hides that slot in all older layers. |
| Rows kept for a backup | No key is kept twice, and a buffer that drops them is flushed before they are read. |
| A standby's backlog | The highest floor of either buffer hides all older entries. |
| Splits and snapshots | Both sides of a split share the cache and the filter. A snapshot starts with neither. |
| A restore | It replaces a row only after reading it. |
| A standby's apply | **Here the index can be wrong for a while.** A page of a backfill does not say whether its rows replace ones with an expiry. The entries that follow the page put that right, and a standby does not sweep. The fleet simulation now compares each copy's index with its rows. |

We had expected to find a second wrong read, most likely in the row cache. We found none. The changed simulation did find two faults elsewhere:
[503](503-a-lost-copy-that-hid-its-lag.md) and [504](504-a-trim-in-the-middle-of-an-apply.md).
