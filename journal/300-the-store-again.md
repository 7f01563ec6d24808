# The store, again

## The problem
Every row and retry record went into Pebble as it was applied (004). At 60,000 writes/s a node spent 30% of its CPU on flushes and
compactions, 17% on inserting at random into the memtable, and 13% on the leader's reads.

## Options
| | |
| --- | --- |
| Tune Pebble | Gains little: there are still two random keys for each write. |
| Our own tree, of runs sorted by hash | The cheapest on paper, and a storage engine to get right. Not built. |
| A log with a hash index | Ten times cheaper in the prototypes, but no scans, and memory for every key. Not built. |
| **Give Pebble less** | Chosen. |

1. **Buffers** (`68e0244`). A replica's entries stay in memory, under a hash index, and are spilled in sorted batches. A counter
   reaches the tree once for each spill, and an outbox entry that the standby has copied never does. Applying is now only memory,
   so it moved onto the host's goroutine and saved a wake-up. Small rows have a cache of their own.
2. **Packs** (`d4e23a2`). Retry records go in a hundred or so to a key.
3. **Blob files** (`30ee378`). Compactions rewrite an order's key, not its bytes.
4. **Filters** (`b939bfb`). A leader proves an order new from memory.

The loser, the plain layout, is `b1d4465`. One run of each stage, at 40,000 writes/s, with three nodes on five cores of a separate machine:

| | Writes per core-second | p99, ms | MiB a node |
| --- | --- | --- | --- |
| Plain | 10,135 | 27.9 | 175 |
| Buffers | 10,193 | 47.6 | 560 |
| And packs | 11,074 | 18.8 | 570 |
| And blob files | 11,916 | 20.7 | 575 |
| And gathering (301) | 13,818 | 21.5 | 560 |

That looked like a failure. At this rate wake-ups were most of the cost, and hid the rest. At 90,000 writes/s the same machine gave
23,400, and saturated it gave 39,600.

## Why packs are by stripe
Keying records by time would spare compaction altogether, but a range would then lie in hundreds of runs of keys, and erasing,
copying and splitting all assume a few. A pack that never leaves one 4,096th of a table lets a lookup read one short run, and a split
cut only the packs of one stripe. Replicas spill at different moments, so their packs differ. Audits therefore sum records rather than
hash bytes, and a seed pages by stripe and birth, which means the same on any replica.

## What it costs
- Memory: 560 MiB to 1 GiB a busy node, against 175 MiB. `--memory` bounds it.
- The store doubled in size, and has locks and a background builder that it had no need of before.
- Pebble's blob files are young. Two reviews found three ways to make them panic (185, 190).

## Wrong guesses
- **A Go map would do for the index.** It took 750 ns for each item, in cache misses. It is now one flat array.
- **A wrong yes from the filter of recent ids would be cheap.** On a hot tag it reads many packs. Refused requests come back with old
  ids, and a leader's death under overload stalled the range for 9.9 s. With packs in order of birth and a surer filter it was 85 ms,
  though batches grew in the same change.
- **A dropped backlog would leave the disk as before.** Pebble saw nothing to gain from compacting keys whose values were in blob
  files. The drill `reseed` failed, and the outbox now keeps its values in the tree.
- **A scan could simply spill first.** That held the host for over half a second (185).
- **More layers in level 0 would be nearly free.** With eight, a lookup took about 23 µs, and reading ahead became the top cost.

One run, far into overload at 200,000 writes/s, ended with `correct: false`, and we had not printed why. Its slowest writes took over
70 s against a patience of 60, so it was probably `unverified`. Every later run beyond capacity was correct.
