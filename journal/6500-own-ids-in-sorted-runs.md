# Callers' own ids go in sorted runs, and large values stay in Pebble

- Date: 2027-01-10. Status: current. It replaces the choice of [6110](6110-own-ids-stay-in-pebble.md).
- Repeat: `go test ./internal/storage/store -run - -bench Checkout -benchtime 4000000x`, with `-dated` or `-order-size 40`;
  the same with `-bench OwnIDWindow -benchtime 1x`; and `scripts/checkout-performance --ids own`.

## The problem
Each own id was a key of Pebble. That doubled what a write cost the store, from 10 µs of a cell's processor time to 20, and three busy nodes stalled for 55 to 161 ms with no fault.
A profile put 6.4 of the extra 18 s in flushes and compactions, and 4.3 in asking filters and searching for ids that they let through.

## The roofline
*Derived,* for a node that stores 40,000 ids a second, and so up to 2.8 billion.

- **Storing.** A record is 64 bytes with its key. To sort it and write it once takes about 0.2 µs on each replica, and each rewrite about 0.15.
- **Showing an id to be new.** The default `--memory` has 0.05 bytes for each id, and a useful filter needs 1.5. So with a full window no design avoids the disk. One read is the least, and costs about 2 µs from the page cache.
- **The two trade against each other.** One read means one index, which must be rewritten whenever the memory fills: 50 times for each id. With k reads, it is about k times the kth root of 100, halved.

So own ids must cost a cell about 1 µs more than dated ones while their filters fit in memory, and about 8 µs more once the window is full. **The target of 45,000 writes per core-second leaves 5.5 µs for them,** so it cannot hold with a full window at the default memory.

## Options
| | Verdict |
| --- | --- |
| A flat table that points into the log, as in the trial | Only for what has not been spilled, which the write buffers already did. For the window it needs 22 GB or more. |
| Recent ids outside Pebble, and old ones moved in later | Not built. It only postpones Pebble's cost, so it would flatter every benchmark of a minute. |
| Packs under an index of hashes, as in 3d686ac4, with larger runs | Not built. Its index is the cheapest to merge. But a page of a backfill or a backup needs records in order, and would open a pack of each of 9,000 spills. |
| Runs in Pebble's own table format | Not built. It would have saved about 300 lines, at an estimated 0.25 µs for each rewrite. |
| **Sorted runs of whole records, each table with a filter** | Chosen. A record keeps the key that it had in Pebble, so snapshots, pieces, checksums, backfills and backups carry the same bytes as before. |

Each table has a description in Pebble, with the spans of keys in which it still counts. Every deletion of a range's data narrows those spans in the same batch. So a split needs no code, and a crash leaves ids just as it leaves rows.
A merge replaces its inputs one table at a time, so it needs room for 140 MB and not for a copy of the window.

A small spill, or one with no space for a file, still gives Pebble keys. Replicas spill differently, and must agree on which of two records is the later. So a run hides Pebble, and a spill that writes a key cuts that key out of the runs.
3d686ac4 had the opposite rule, which costs a lookup for every id on every replica.

## The form of old ids
*Measured* three times each, side by side on four quiet cores each, with the window and the memory 500 times smaller. Filters were read from the page cache. The median is first.
A run is merged with the later ones once those are *ratio* times its size; that is `largeRunRatio`.

| | Storing, µs an id | A lookup, µs | Reads for a lookup | Bytes written for an id | Bytes on disk | A cell: 3 stores and a lookup |
| --- | --- | --- | --- | --- | --- | --- |
| Keys of Pebble | 9.7; 9.6; 12.4 | 79; 79; 86 | 7.2; 6.4; 7.6 | 453; 417; 496 | 62 | 108 |
| Runs, ratio 3 | 3.2; 3.1; 3.2 | 15.7; 15.2; 16.3 | 7.2 | 309 | 64 | 25 |
| **Runs, ratio 1** | 3.9; 3.7; 3.9 | 13.5; 13.3; 14.2 | 5.6 | 439 | 64 | 25 |
| Runs, ratio 1/4 | 4.5; 4.3; 4.7 | 10.7; 10.4; 10.9 | 4.3 | 671 | 65 | 24 |

The three ratios cost the same, so the middle one was kept: it writes no more than Pebble did. All rows overstate storing, which includes making the records, and the syncs of spills that are 25 times too small.
Pebble's row also has a block cache that is scaled down to nothing.

## What each change gains
| Change | Commit | Gain |
| --- | --- | --- |
| Runs | `1eb9946c` | The store's share of a cell's write went from 20.1 µs to 10.8, where dated ids had 10.1, in one run each on a busy machine. See the fleet below. |
| Packages `retries` and `tree` | `4797bf5e` | None was meant. |
| A note that an id is new outlives a spill | `0ff55577` | Not timed. With a full window, the event loop would have made six reads for every id in flight after each spill. A test now counts none. |

Three nodes on 12 quiet cores, with a million items and own ids, at 120,000 writes a second for 30 s. The commits took turns, and every answer was right.

| | Writes per core-second | p99, ms | The longest stall, ms |
| --- | --- | --- | --- |
| Before, `43983dde` | 19,442; 22,551; 18,952 | 77; 696; 22 | 116; 95; 60 |
| Runs, `84291472` | 26,302; 29,135; 28,493 | 16.1; 16.1; 15.4 | 20; 20; 14 |

At that rate the stall is gone. We did not trace it, so which of 6110's suspects caused it is unknown.

The same cell at 200,000 writes a second for 25 s, with `f709b809`, which has other work on the event loop too. The two kinds of id took turns, and every answer was right.

| | Writes per core-second | p99, ms | The longest stall, ms | Refused |
| --- | --- | --- | --- | --- |
| Own ids | 33,587; 31,410; 32,345 | 22; 117; 28 | 34; 151; 47 | None |
| Dated ids | 31,215; 34,842; 36,861 | 1,122; 41; 614 | 130; 85; 1,350 | 50,775; none; 117,946 |

**No run held that rate. The target of 45,000 with own ids is missed by 28%, and that of 60,000 with dated ones by 42%.** Own ids now cost 7% more than dated ones, so what is left is common to both.
The store's benchmark accounts for 11 to 14 µs of about 30. The stalls and refusals with dated ids have no known cause. No earlier commit was run beside them, so they may be new.

## What lost
*Measured* with the store's benchmark, three times, all six side by side. Each figure is µs of a cell's write.

| | Dated ids | Own ids |
| --- | --- | --- |
| As it is | 12.3; 11.0; 10.8 | 15.3; 14.0; 12.5 |
| Orders of 40 bytes and not 300 | 11.1; 11.4; 9.8 | 13.5; 12.9; 12.0 |
| Huge pages for the whole heap, in `a31c739c` | 12.1; 11.9; 9.3 | 14.3; 13.2; 11.3 |

**Large values were not taken off Pebble's write path.** The second row is the most that this could gain, since those values are not written anywhere: about 1 µs, or 3% of a write. Pebble already moves them to blob files at the first flush.
A log of our own would still write them, and would need its own cleaning, and a second way to read a row in every scan and export.

## Tests
`TestOwnIDSeeds` passed 100 seeds, with 6,517 steps of merges and 1,574 files refused for lack of space, and the story of bad sectors passed 100. A copy of a real ext4 device was sound at all 316 cuts.
Five bugs were planted by hand. One, a file deleted before the flush, passed until the test of power loss tended before it flushed. That test also hung once, in a deadlock between two methods of Pebble's `MemFS`.

## Wrong guesses
- We expected own ids to cost the store the same as dated ones, as the first runs showed. On a quiet machine they cost 3 µs more: 2 for spills and merges, and 1 for lookups.
- We expected the ratio of merges to matter.

## What remains
- **With a full window, a lookup is 13 µs from the page cache,** and six reads of the disk without 7.5 GB of that. No fleet has run in that state. An index of hashes alone, over all the runs, would need two or three reads, and is the next step.
- A snapshot still brings each record as a key of Pebble. Until those slots are cleared, a new replica also asks Pebble's filters, which open their file for each line.
- Each page of an export or a backfill parses every table's description, which is about 2 MB with a full window.
- The lookups of one batch could share their waits for memory. That is about 0.3 µs.
- No drill has run with own ids, and the simulation has them between cells only in `TestHastyOperatorSeeds`, whose spills are mostly too small for runs.
- Dated ids still go in packs. They were not tried in runs.
