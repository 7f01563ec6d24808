# What a write costs the store, and why Pebble is not fed in bulk

- Date: 2027-01-08. Status: current.
- Winners: `e8413c69`, `78b4c7cc` and `ef399d97`. Loser: `54486820`, which `d8ef611b` deletes.
- Repeat: `go test ./internal/storage/store -run - -bench Checkout -benchtime 8000000x`, and with `-memory 1024 -orders 12000000`

## The problem
Evaluation and the store took about 17 of the 66 µs that three nodes spent on a write and its read, and the whole budget is 20. The profile was mostly cache misses, each waited for alone.

## Each change
The benchmark runs one leader's evaluator and store, with a million items. A cell pays for reading ahead and evaluating once, and for the rest three times.
*Measured* once each, in µs a write, on four cores of a machine whose other load varied. **A difference under 15% is not proven.**

| Each row adds to those above | Reading ahead | Evaluating | Applying | Background | Cell |
| --- | --- | --- | --- | --- | --- |
| Before | 0.98 | 2.04 | 0.45 | 2.95 | 13.2 |
| [Retry files](3400-retry-records-in-files.md) | 1.06 | 2.11 | 0.47 | 2.83 | 13.1 |
| [Filters of tables](3401-filters-that-survive-a-restart.md) | 1.33 | 2.02 | 0.45 | 2.56 | 12.4 |
| Flat buffers, overlapped misses, radix sort | 1.62 | 2.14 | 0.30 | 2.36 | 11.7 |
| Ingested tables (lost) | 1.61 | 2.17 | 0.31 | **3.36** | 14.8 |
| Rings in the evaluator | 1.34 | 1.40 | 0.26 | 3.07 | 12.7 |
| No ingestion, and a row cache of twice the rows | 0.96 | 1.50 | 0.26 | 1.98 | **9.2** |

Run side by side on another machine, beside a loaded cell, the first row cost 15.5 µs and the final code 12.3. **So the gain is 20 to 30%,** and a third with 12 million orders, as below.

## Feeding Pebble in bulk lost twice
**Ingested tables.** Pebble 2.1 cannot ingest blob files, and a compaction separates no value once any of its inputs refers to one. So every level rewrote the orders. The memtable that was saved costs only 0.2 to 0.3 µs a write, since spills are sorted.
Try again when Pebble can ingest blob files.

**Batches larger than the memtable,** which Pebble flushes as they are. Each spill is then a table of level 0, and there are more compactions.
*Measured* once each, side by side on a quiet machine of 32 cores, as cell µs a write. These have the flat buffers and rings, and the old row cache. They differ only in settings.

| | Empty, 2 GiB | 12 million orders, 1 GiB |
| --- | --- | --- |
| Before all this work | 17.3 | 31.5 |
| **Through the memtable** | 14.0 | 20.9 |
| The same, with twice the level 0, and larger levels | 13.5 | 20.0 |
| A memtable of an eighth, so that spills bypass it | 16.9 | 27.5 |
| The same, with twice the buffers | 15.8 | 23.1 |
| And twice the level 0 | 14.5 | 20.2 |
| Through the memtable, with twice the buffers, and huge pages for the row cache | 15.5 | 22.1 |

## 10 GiB on each of three nodes held to 1 GiB: the target is missed
*Measured* once on the quiet machine, with `bench --case big --modes blocking --rate 80000`, on 12 cores. It completed 78,541 writes/s, with correct answers, but p99 was 168 ms and 1.0 million calls were refused. The released version completed 45,000, in an earlier run on another day.
No lower rate was tried, so the rate that is held is unknown. Over the run, its loading and its audit, 112,000 prefetches took more than 12 ms, and only 83 syncs of the log did.
Each node kept 700 to 800 MB resident, which leaves little page cache, and its two memtables leave Pebble under 80 MB of blocks (*derived*). We would next give less of that memory to garbage, and profile the reads of old orders.

## Bursts were not traced to one cause
Temporary logging recorded every spill, flush and compaction, and each iteration, sync or prefetch of more than 12 ms. A window of 100 ms counted as bad if its p99 was over 1.6 times the usual one.

| Three nodes, one run each | Bad windows | A spill was running in bad / other windows | A flush | A long iteration |
| --- | --- | --- | --- | --- |
| 45,000 writes/s, on four shared cores | 15 of 551 | 73% / 17% | 13% / 7% | 40% / 0% |
| 200,000 offered and 191,000 completed, on 12 quiet cores | 140 of 352 | 55% / 70% | 17% / 32% | 71% / 88% |

Where cores are short, bursts follow spills and not flushes, and collections were mostly under 10 ms. The second run was overloaded, with long iterations throughout, and so says nothing of bursts.

A spill of all the buffers took up to 0.6 s, and one of over a second counted as a hung disk. So spills now begin at about 32 MiB, and a long one counts only once the buffers fill behind it. What that costs was not measured alone.

## Wrong guesses
- The roofline charged the memtable with much of what was really sorting and gathering.
- We expected reading ahead to halve with overlapped misses. It now also fetches for evaluation, and most of its time is in the prefetch instruction itself, perhaps in walks of page tables.
