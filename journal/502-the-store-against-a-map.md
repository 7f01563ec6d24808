# The store and the evaluator against a map

2027-01-01. Current. Landed in `52f5186`. To repeat the evidence:

```sh
go test ./internal/storage/store/modeltest -tags e2e -v
go test -overlay "$(go run ./internal/lab/mutants/overlay swept-live-key)" ./internal/storage/store/modeltest -seeds 1000
```

## The problem
Three randomized tests had missed [the sweep that deleted live keys](bugs/500-a-sweep-that-deleted-live-keys.md).

| Test | Why it missed |
| --- | --- |
| The evaluator against a model | It flushed every entry at once, so there was never a buffer. |
| The store against a model | Each flush finished before the next step. |
| The store's stress test | Flushes ran on real goroutines, but it read the expiry index six times in a run, and rarely wrote one key three times in a row. |

## How others do it
Pebble's [metamorphic tests](https://github.com/cockroachdb/pebble/tree/master/metamorphic) run one random sequence under many configurations, and compare the
results. RocksDB's [db_stress](https://github.com/facebook/rocksdb/wiki/Stress-test) compares threads' reads with an expected state. Amazon's ShardStore checks its
store against a reference model, with background work as operations in the random sequence, and explores interleavings separately with a controlled scheduler (Bornholt and others,
"Using Lightweight Formal Methods to Validate a Key-Value Storage Node in Amazon S3", SOSP 2021). Ours is closest to the last, with both in one test.

## Options
| Option | | |
| --- | --- | --- |
| A new test, in which one step of background work is an action like any other | **Chosen.** Measured | It uses the [points](501-background-work-takes-time.md) that the simulation uses. |
| Rely on the simulation | Measured | 2 seeds in 1,000 find the bug, at about 1 s each. |
| Longer runs of real goroutines | Measured | The stress test has its 600 rounds again. It does not replay, and it had 600 when it first missed this bug. |
| Drive it with package rapid, as the older models are | Not built | Rapid shrinks a failure. Plain seeds let each run weigh its actions differently, and let us count how many runs a bug needs. |

There are two oracles. Clients' answers are compared with a map that knows nothing of entries. The store's own reads are compared with what its entries must have
left, which shows a wrong read before any answer depends on it. Neither has any knowledge of this bug.

## What it finds
A run has 600 steps and takes about 55 ms of one core, on a busy machine. Each mutant was run with seeds 1 to 1,000.

| Mutant | Runs that caught it | The first |
| --- | --- | --- |
| `swept-live-key` | 30: a wrong read of the index in 21, and a client's wrong answer in 9 | Seed 19; a wrong answer at seed 103 |
| `stale-prefetch` | 33 | Seed 20 |
| `gap-in-filter` | 116 | Seed 2 |

So the bug needs about 33 runs, or two seconds of one core. The 200 everyday seeds would miss it once in 400 times, and the 500 of the mutants' test once in four million (both derived).
Without a mutant, 10,000 runs from seed 10001 passed.

## Wrong guesses, and limits
We expected that choosing any unfinished work at random would reach every point. Most choices went to work that was waiting for the write lock, and in 2,000 runs only 153 batches
met a snapshot that was half installed. Blocked work is now skipped, and splits and installs are sometimes taken straight to their last points. The test fails if a point is never reached.

It has no standby, no entries that fail to commit, and too few keys to fill a page of a sweep or of an ordered read. The fleet simulation, the evaluator's older model test
and the stress test cover those in turn.
