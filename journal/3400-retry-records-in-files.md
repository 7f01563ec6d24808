# Retry records go in files, and their index stays in Pebble

> **Superseded in part.** [6500](6500-own-ids-in-sorted-runs.md) says where callers' own ids go.

- Date: 2027-01-08. Status: current.
- Winner: `f878e90d`. The other options were not built.
- Repeat: `go test ./internal/storage/store -run - -bench Checkout -benchtime 8000000x`

## The problem
Every write leaves a record of about 58 bytes for 10 to 15 minutes. At 250,000 writes/s that is 225 million records, and a node may have 1 GiB.
A trial that simply left the records in the log, with no restart or expiry, had taken three nodes from 64 to 54 µs a write.

## Options
| | Memory for 225 million | Splits, snapshots, expiry | |
| --- | --- | --- | --- |
| Leave them in the log, under a hash index | 2 GB or more | Each needs new code, and the log must last 15 minutes, with its orders | Too large |
| Sorted files, with a list of them for each range | A few MB | Each needs new code, and a backfill must merge 750 files | |
| **Packs in files, each under a key in Pebble** | None for each record | Unchanged, since they work on keys by position | Chosen |

Dated records were already packed, about a hundred to a key. Now a large spill appends the packs to one file, syncs it, and puts the place and checksum of each at the end of its key.
Only reading a pack, and deleting files, are new. A pack that is a key's value is still valid, so what format 6 stored answers as it did. That form also serves small spills, snapshots, and a disk with no space for a file.

- **A spill takes all the buffers at once,** so that they share a file and a sync. It used to take the largest.
- **Files are collected by reading the keys,** at most once a minute, and only if packs have been deleted. Counts of references would have had to follow every split, erasure and snapshot.
- **An idle range never clears its slots,** and would keep the shared files for ever. So the packs of a file that stays under half full for ten minutes move into Pebble.
- **Undated IDs stay in Pebble.** They have no order in time, so only a merged tree with filters bounds the search for one.

**A new ID costs no read.** The leader knows most to be new from their session's sequence. Otherwise the store compares the ID's birth with the latest that it has spilled for that session, and then asks the filters of the last 32 spills.
The first of those is new: without it, a client whose clock is minutes behind had a pack read for each spill of those minutes, whenever its leader could not tell. That is still so for as long as its IDs are older than the node's last restart.

## Result
*Measured* once each, on four cores of a busy machine. The store's background work fell from 2.95 to 2.83 µs a write, **which is within the noise.**

## The wrong guess
The trial's gain was taken for the cost of Pebble. Most of it was indexing, sorting and gathering each record, with a cache miss at every step, and [3402](3402-what-a-write-costs-the-store.md) removed that.
What the files do gain is room: records were about two fifths of the bytes that entered the memtable (*derived*), and they no longer make blob files that Pebble must rewrite or collect.

## Tests
The model test and the simulation write files in most runs, and collect them. `TestPowerLossAtAnyStepOfLargeSpillsLeavesWholeEntries` cuts the power before every write, sync and deletion.
The simulation catches the planted bug `unsynced-retry-file`, and the model test `retry-file-deleted-early`.

## What is left
- A true retry whose record has left the buffers is read on the event loop, as before. It could be read ahead, as rows are.
- A lookup steps over the keys of its stripe, a 4,096th of a table. A range that is both very busy and only a few stripes wide has thousands there.
