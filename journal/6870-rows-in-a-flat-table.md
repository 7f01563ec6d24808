# Rows stay in Pebble: a flat table saves a sixth

- Date: 2027-01-10. Status: current.
- Loser: `fa8a90d6`, on the branch `rows-flat`. `CS_FLAT=23` turns it on, with 2^23 slots.
- Repeat, on that branch: `CS_FLAT=23 VIEW=stall scripts/checkout-profile --rate 200000 --ids own --duration 60s`;
  `scripts/checkout-abreast "A=1 CS_FLAT=23" --rate 90000 --ids own --duration 25s`; and `go test ./internal/storage/store -run - -bench 'Checkout$' -after`.

## The problem
A write and its read cost three nodes 30 to 35 µs, and the target is 22. An earlier trial with no Pebble at all had halved the cost, but could neither restart nor scan. We agreed beforehand to keep a flat table only if it reached 22 µs over 60 s.

*Measured* at `91362998`, on 12 quiet cores, with a million items and own ids, at 200,000 writes a second. The rows come from four runs of 25 s. Most were overloaded, which moves reads onto the event loop.

| | % of the nodes' CPU | Would a flat table save it? |
| --- | --- | --- |
| Spills; of that, the memtable 3.1, and own ids 4.2 | 12.4 | The memtable |
| Pebble's flushes, and its compactions | 5.3, and 5.8 | Yes, until it is full |
| Searching Pebble, mostly for old orders | 12.1 | Most |
| Finding what to read ahead | 8.2 | No |
| Merging runs of own ids | 4.0 | No |
| Applying entries | 4.1 | No |
| Evaluation, without the store | About 9 | No |
| System calls, and waking threads | 8.6, and 3.5 | No |
| Allocation | 5.4 | No |

So Pebble is now about a quarter of the cost, and not half. The rest of that half was own ids, which [have left it](6500-own-ids-in-sorted-runs.md).

## What was built
A spill appends its rows to one file, unsorted, and syncs it. A flat hash table in huge pages points into that file, and the row cache stays in front.
Pebble gets the rows only when the table is *drained*: when it is three quarters full, or before a scan, an export, a consistency check or an erasure. Opening the store reads the live part of the file.

It is the most favorable form, and not fit to use. In a run of 60 s it never fills, so Pebble's work is put off and not counted. It has no checksums, no cleaning and no expiries, and a scan that overlaps a spill can miss rows. It was not crash-tested.

## Measured
Every answer was right. **The host withheld 10 to 33% of the cores in these runs,** so only the pairs compare well. Each pair ran at once, on five cores each.

| µs for a write and its read | Pebble | Flat | |
| --- | --- | --- | --- |
| 200,000/s for 60 s, once, overloaded | | **24.5** | |
| 90,000/s for 25 s, overloaded | 41.2 | 34.6 | 16% less |
| The same again | 35.1 | 29.1 | 17% less |

A sixth off a quiet host's 30 to 33 µs over 25 s is 25 to 27. The best runs, of 18 s, cost 27, which would become 22.4, and longer runs cost more. The store alone gave these, on two cores of a busy machine, once or twice each:

| | Pebble | Flat |
| --- | --- | --- |
| 2 million writes, a cell's µs for each | 9.2; 8.6 | 7.5; 7.7 |
| Then a restart, ms | 2; 3 | 323; 506 |
| A scan's first row, and all 1.5 million, ms | 0, and 523 | **1,067,** and 1,592 |
| Until a repair can send its first byte, ms | 0 | 1,319 |
| With 64 MiB of memory and about ten times that in data, a cell's µs | 33.1 | 27.6 |
| Then a restart, and a whole scan, ms | 7, and 2,335 | 20, and 2,106 |

The last two rows had the machine's whole page cache, so they show no reads of a disk. The table was drained every 200,000 rows there, and still won, since the newest rows were found without a search.
A scan's drain would run on the event loop, and a full table holds four times as many rows as were drained here.

**It misses 22 µs, so it is not kept.**

## Wrong guesses
- We expected the table to lose once the data outgrew it.
- We expected memtables and compactions to be the largest part. Reads of old orders cost as much as flushes and compactions together, at about 30 µs each (*derived*).

## What remains
**The target of 45,000 writes per core-second is still missed by 20%,** in [runs of 18 s](6871-the-stall-at-200000-writes.md). No one part of the profile is over an eighth. In order of promise:

- A search always walks the memtables, which was 40% of a search in a profile at 50,000 writes a second. The filters of unflushed keys could spare that, but they would have to hold deletes, and agree with an iterator's older view.
- Requests are 16% of all the bytes that a node allocates, and could be reused.
- Nodes that shared two full cores made 57,000 writes per core-second, with 200,000 items, on another machine. We did not find out how much of that gain is larger batches, and how much is less traffic between cores.
