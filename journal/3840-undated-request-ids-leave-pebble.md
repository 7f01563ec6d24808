# The records of undated request IDs leave Pebble

> **Superseded** by [6110](6110-own-ids-stay-in-pebble.md), and then by [6500](6500-own-ids-in-sorted-runs.md).

- Date: 2027-01-08. Status: replaced by [6110](6110-own-ids-stay-in-pebble.md). It replaced the last decision of [3400](3400-retry-records-in-files.md).
- Winners: `eae10dc0`, `fcaaa073`, `bc0d9be7` and `472936c9`. The other options were not built.
- Repeat: `go test ./internal/storage/store -run - -bench Checkout -benchtime 8000000x`

## The problem
Blocking callers send IDs of their own, like UUIDs, and the speed targets are for those callers. But the store's benchmark used dated IDs, so 3400 and [3402](3402-what-a-write-costs-the-store.md) tuned a path that the target load never took.
Each undated record was a key of Pebble, which every level rewrote, and each false positive of a filter was a search on the event loop. The benchmark now uses undated IDs, unless it is given `-dated`.

## Options
| | |
| --- | --- |
| A hash table in memory | At least 3 bytes for each ID, whatever `--memory` is. |
| A filter for each spill | A new ID would be looked for in 750 filters. |
| Small keys in Pebble that point into files | Pebble's cost is mostly for each key, and not for each byte. |
| **Packs in files, under a merge tree of 8-byte hashes** | Chosen. A record is written once. |

The index is only a hint, and belongs to the whole store. The packs' keys in Pebble still say which records exist, so splits, merges, erasures and expiry needed almost no new code.
Snapshots, backfills and consistency checks merge the packs into the order of the old keys, so they carry and sum the same bytes as before.

A standby can get two records for one ID in one slot, and replicas must agree on the later however they spilled. So a spill gives a record a key of its own if an earlier one may have such a key.
The model test found that a write buffer did not always return the later of the two. It does now.

## Results
*Measured* once each, in µs a write. The first two rows ran side by side on a quiet machine, and the others on four cores of a busy one.

| | Reading ahead | Evaluating | Applying | Background | Cell |
| --- | --- | --- | --- | --- | --- |
| Before (`0c540c4f`) | It had not finished 8 million writes after 70 s. | | | | |
| All of this | 1.21 | 3.05 | 0.33 | 2.84 | 13.8 |
| The files and the index | 1.23 | 3.69 | 0.28 | 2.04 | 11.9 |
| And no filter is asked about a section that has no keys | 1.14 | 2.75 | 0.27 | 1.92 | 10.5 |

Reading ahead also notes which keys the filters have ruled out, so that the event loop does not ask again. Those lookups were 7% of the CPU of three nodes, and 43% of evaluation. That change was not measured alone.

## What failed
**The first version was slow when its filters had too little memory.** The script of load-5 gives them 0.8 MB for 2.5 million IDs. Every filter was then equally dense and nearly useless, each read opened its file,
and the event loop repeated the reads. Its one run had 1.3 million errors, from 22 s after the first kill to the end. The machine was also overloaded then, so the cause is *derived*, and was not traced.
Now small runs get the memory first, their files stay open, and an absence is noted. [3844](3844-the-edges-targets.md) has the later runs.

## What is left
- The filters still want 2 bytes for each ID. At the default `--memory` that is about 70,000 writes a second on a node, for 15 minutes on end (*derived*). No run lasted that long.
- A snapshot still brings each record as a key, so a new replica pays the old price of a lookup for up to 15 minutes.
- A backfill reads its pages on the event loop, and a page of these records opens one pack of each spill.

## Tests
The model test reuses IDs, collects and restarts. `TestStoryUndatedRetriesSurvivePowerCutsDuringSpillsAndMerges` is the simulation's only use of undated IDs; its random seeds have none.
`TestAPowerCutLeavesTheRetryRecordsOfWholeEntries` copies the device of a real ext4 before each write, and passed at all 188 cuts. No machine's power was cut. The planted bugs are `id-run-not-stored` and `stale-absence`.
