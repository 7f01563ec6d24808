# Callers' own ids stay in Pebble, and retry files take dated ids only

> **Superseded in part.** [6500](6500-own-ids-in-sorted-runs.md) replaced all but its last three decisions.

- Date: 2027-01-10. Status: replaced by [6500](6500-own-ids-in-sorted-runs.md), except for its last three decisions. It replaced [3840](3840-undated-request-ids-leave-pebble.md).
- Repeat: `go test ./internal/storage/store -run - -bench Checkout -benchtime 3000000x`, with and without `-dated`.

## The problem
Two lines of the store had to become one. 3d686ac4 kept undated ids for ten minutes in three slots, in files under an index of their hashes.
8defe093 keeps a caller's own id for twelve hours, in three more slots, as keys of Pebble. Joined as text, the new slots had no Bloom filter, which read as "absent", so a spilled own id was applied again.

## Options
At 40,000 writes a second a node stores up to 2.8 billion such records, and the default `--memory` leaves 0.05 bytes of filter for each. So every design reads the disk.
The first three rows were *measured* in a trial before this work, with 9 million ids and that share of memory.

| | Files and an index, for six slots | **Keys of Pebble** |
| --- | --- | --- |
| Disk for each id | 79 B | 46 B |
| Bytes written for each id | 193 | 289 |
| Reads for a new id | 10.1 | 4.1, and 10.4 unless each slot has tables of its own |
| The same at full size, *derived* | At least 42 | 5 to 7 |
| Code | 1,000 more lines. The index had two bits for a slot, and the sixth slot's section was the backlog's. | |

Upgrades and snapshots deliver records as keys of Pebble in either design, so that path had to carry the whole load anyway. The index and its files are deleted, and remain in 3d686ac4.

## The price
*Measured* alternately on four cores of a busy machine, in µs of a cell's processor time for each write. The machine's load changed between runs, so compare within a column.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Dated ids, 3d686ac4 | 11.7 | 11.6 | 6.9 |
| Dated ids, now | 13.2 | 9.5 | 6.5 |
| Own ids, 3d686ac4, kept for ten minutes | 14.2 | 14.2 | 13.2 |
| Own ids, now, kept for twelve hours | 25.9 | 27.1 | 23.0 |

Dated ids cost the same, within the noise. Own ids cost nearly twice as much, and most of the difference is in the background. Flushes and compactions were a third of a profile.

## Which record answers
An id can have a record in each slot, and a standby can get two for one slot. 8defe093 chose the best of all that it could see, though a spill then kept only the later one within a slot.
Now the later one wins within a slot, in the buffers as in the tree, and `BetterRecord` chooses only among slots. So no answer depends on when a replica spilled.

## Pieces
The number of pieces was a constant that assumed 13 sections besides the rows. With more, a range of 16 to 24 MiB was installed with no rows, and no error.
One list of sections now gives the extents of erasures, exports, pieces and sizes, and an assembly fails unless its pieces cover each extent exactly once.
The twelve-hour slots are cut by position together with the rows, since one can reach 43 GB on a node. A piece for each slice of each section was the other way. It would have needed four times the transfers for the same files.

An export takes a backlog only from the range's first position. A split that a crash interrupted may have left copies at another, and a checksum that counted those could have had a sound replica erased.

## A full disk
An export keeps the store from freeing space, and a copy in pieces takes one on every replica.

| Option | |
| --- | --- |
| No full node is a source | If all three replicas are full, which is when a node gets added, the range could never move. |
| A node gives up its export whenever it is short | A leader that is short now and then would start the copy again each time. |
| **Only the node that offered a copy keeps its export, and a short leader sends whole** | Chosen. A full node then keeps no more than it did in 8defe093. |

A short node collects its retry files every five seconds, and empties sparse ones at once if their records fit. The folder is made with its first file, because making it would have had an upgraded node wait on a full disk.

## Also found
- Errors in reading a table's filter were swallowed. Nothing else need ever read those bytes, so they now stop the node like any other.
- A leader prolongs an adoption while it is sending the range. Between two pieces, or while only followers sent them, it thought that it was not.
- A wrong guess: the row cache could mark a `Carried` row by negating its version, as the tree does. Its test uses any version, so it has a flag.

## What remains
- No run has lasted a whole window of twelve hours, and the figures at full size are derived.
- A filter that is not in memory is opened for each line that is read. The trial measured 30 µs for a lookup. Open files would have to share Pebble's limit.
- A note that an id is absent lasts only until the next commit. The event loop then repeats those reads under the store's lock.
- Compacting a slot once it has closed gave 3.1 reads for a new id in the trial, and is not done.
- The filters of own ids come before those of rows, so a node with many ids reads the rows' filters from the disk too.
- **A stall with own ids has no known cause yet.** On three quiet nodes at 60,000 writes a second for 20 s, the longest was 55 to 161 ms in six runs of six. 8defe093 had 12 to 27, and 3d686ac4 22 to 29.
  These suspects come from reading, and none has been tested. An execution trace of such a run would tell them apart.
  - A spill is now one batch for all replicas, and own ids put a key in it for every write. 8defe093 had those keys, but in a batch for each replica, and 3d686ac4 had the one batch without them.
    The memtable then turns over sooner, and a new one holds up reads for tens of milliseconds ([671](671-what-held-up-a-connection.md)). Try several batches after the retry file is finished.
  - After each commit, the event loop asks the filters again for every id in flight, and may read the disk. A table that has been listed but not yet located makes it read the table's whole index, in `readPlace`, under the store's lock.
