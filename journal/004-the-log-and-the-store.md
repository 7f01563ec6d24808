# The log and the store

> **Superseded in part.** Rows reach Pebble through buffers since [300](300-the-store-again.md).

## The problem
A node holds many Raft groups. Each needs its entries synced before it acknowledges them, and its state kept somewhere
that can be read, scanned and copied. In the prototypes, nine tenths of the CPU at high load went to the tree.

## Options
| | Syncs for a turn that touches n ranges | Times a value is written before compaction | Damage |
| --- | --- | --- | --- |
| A file for each range | n | 2 | Ours to handle |
| Log and state in one Pebble | 1 | 4: the entry and the row, each in Pebble's log and in a table | The whole store |
| The log in a second Pebble | 1 | 3, and compaction of entries that are about to be deleted | Pebble refuses to open |
| **Our own shared log; Pebble with its log off** | 1 | 2 | Ours to handle |

The counts are *derived*. The prototypes measured a sync at 0.3 ms when it appends and 0.12 ms when it writes over
blocks that the file already has, so segments are reused.

## The choice
The last. The Raft log *is* the store's write-ahead log. After a crash the store is at its last flush, with each
replica's applied index in the same atomic batches as its rows, and the rest is replayed. The log is trimmed by size,
after a flush, so that a follower that was paused for seconds catches up from it and is not sent a snapshot.

Applying runs on another goroutine, and clients are answered before it. A Pebble write stall then delays no beat.

This is the plain layout, on purpose. Rows and retry records all go to the tree at random positions. The first profile
of three nodes at 100,000 writes/s shows what there is to gain: 30% of the CPU in flushes and compactions, 16% in
inserting into the memtable, and 15% in the leader's reads.

## What turning Pebble's log off broke
Each of these was found on paper, by asking "what if the power goes now?".
- **A new range existed only in memory.** Its log could hold acknowledged writes while no store knew of the range, on all
  three nodes at once. Creating a range now waits for a flush.
- **The right side of a split hides in its parent's log** until the next flush. A flush at each split would stall it for as
  long as a flush takes. Instead a starting node answers no peer until it has replayed all that it knew to be committed.
- **An ingested snapshot is durable at once, and earlier batches are not.** A crash could bring back a parent that overlaps
  it. Installing flushes first.
- **Trimming moves a stalled range's entries to the head of the log.** Replayed record by record, a torn move would cut off
  entries that had been acknowledged. So the checksum covers a whole write, not a record.

## A wrong guess
We expected to need to tell a torn tail from a flipped bit, as the papers on protocol-aware recovery do. We do not. A log
cut at the damage has forgotten something, which is exactly what an old disk has done, and 008 already covers that.
