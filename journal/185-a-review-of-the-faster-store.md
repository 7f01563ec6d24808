# An independent review of the faster store, and of changed tests

## The problem
The store had been rewritten for speed within an hour: buffers, packs of retry records, caches, filters and blob files. Its
model test ran almost wholly on one goroutine, and no test or drill damaged a blob file. Several fault tests had been changed,
and each such change must be checked by someone who did not make it.

## What was found
Each has a test that failed first. None is a wrong answer to a client.

| Finding | Fix |
| --- | --- |
| **A scan or a sweep spilled the whole buffer, on the host's goroutine.** With one full buffer of 64 MiB that took 538 to 611 ms. Peers wait 150. | Reads in order lay the buffers over the tree: 0.5 to 2.6 ms for a scan, and 2.1 to 3.4 for a page of a sweep. `Tend` then spills that buffer, so the next read is cheaper. |
| **A blob file that was missing, cut short or had a bad footer made Pebble panic.** The store was not set aside, so a restart would meet it again. | The store checks a footer before Pebble reads it, and counts the files as it opens. |
| A failed last write or sync of a blob file made Pebble panic too. | The file reports the error itself, and the node stops as for any failed disk. |
| Pebble's `Get` reports an unreadable blob only when it is closed. EIO then passed for corruption, which sets a sound store aside, and corruption for a mere error. | The error is taken from there. |
| After a spill had failed, `Flush` succeeded without its buffer. The log is trimmed on that word, though the node is stopping by then. | A failed spill is final. |
| Two equal packs in one batch had one key. A standby that got a record twice could differ from its peers in an audit. | A pack's name counts the packs before it. |
| An erased replica's blob files stayed on a quiet node: all 16 MB of a test's, after 45 s. | After 30 s with no flush, `Tend` compacts what was erased, and has Pebble look for garbage. A busy node is left alone. |
| A range of a few large values was charged for its neighbors' too, since Pebble estimates by blocks of keys. | Under 500 keys, the estimate is capped by their true size. |
| A standing queue's door kept its bounds across a split, and so refused the other side's requests. | It is replaced. |

The times are from three runs on a shared machine, with files in memory. Nothing was added to `Apply`, `Row` or `Retry`.

For Pebble's panics we could have recovered from them, or given up blob files. The first cannot reach its own goroutines, and the
second is much of the speed. Version 2.1.7 is the newest.

A new test runs `Spill`, `Flush`, `Fetch`, `Tend` and `Export` on their own goroutines, beside applies, splits, erases and snapshots,
and checks every answer. It found nothing, with the race detector or without, though we had expected most from it. Debt does come to 1 before
Pebble stalls, and at the greatest strain 50 writes took 262 simulated ms, against 83. `bad-disk/flipped-values` now damages blob files.

## Still open
- The first page of a seed or a salvage that reaches the retry records spills on the host's goroutine, and can wait for another range's spill.
- Pebble spreads a file's blob bytes evenly over its keys. A large range of large values beside one of small values is underestimated.
- What a snapshot replaces, or what was erased just before a restart, waits for ordinary compactions.

## Changed tests
| Change | As strict? |
| --- | --- |
| `hangStore`, in `…NewLeaderHasNotAppliedItsLog` | Yes. It fails if a leader does not wait for its store. |
| `hangStore`, in `…LogIsTrimmedBeforeADroppedParentsSplitIsFlushed` | **No.** With its bug put back, the old story failed and the new one passed: a trim's flush let the split through. More writes now stand before the split, and it fails again. |
| Lopsided's sizes | **No.** The old sizes failed, rightly. Both are now run. |
| `…ALossThatWasFoundForNoSpan…` | **No.** It allowed an unknown loss that nobody had accepted. Restored. |
| `…StillKnowsWhenAnEpochBegan` | **No.** It had stopped asking that this stream's loss be unknown. Restored. Its 2 s of slack stays, since the cut-off is the earlier of two spans', and a forgotten time is zero or later. |
| The recorded history's excuse for an unknown loss | The excuse is sound, but a reply with an unknown loss that nobody had accepted passed too. It now fails. |
| The scheduler's check of permits | **No.** It missed a second run in the same epoch. Restored. |
| `jammed`; `forgotten-retry` (run, and caught); `checkErase`; `dump` | Yes. |
| `sole-voter`; the harness's `Vouch`; the extra adds; the fake store; `stall` | Yes. The first four demand more, and the last marks the same bits. |
| `…LagGrowsOnADeadLink…`; `…FailedOverAfterARestore…`; `writeOff`; the simulation's excuse | Yes. An unknown lag is no longer estimated. `writeOff` accepts one only after a refusal, and a stated bound is always held to. |
| `backlog` at 15 s; `no-fence` at 2 s | Yes. The honest run is longer, and the bug has less time to show. |
| The directory's golden stories; job streams counted apart | Yes. Only times and wording moved, and jobs have a stream of their own by design. |
| The generation of a synced majority; reads left out; `outrunLog`; `leftBehind` | Yes. A read that spans an equal one fits wherever that one does. |
| The simulation without the race detector | Yes, in seeds and checks. It never ran the store's goroutines at once; the new test does. |

Those with no mention of a run were judged by reading.
