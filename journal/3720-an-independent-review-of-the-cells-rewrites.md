# An independent review of the rewrites inside a cell

- Date: 2027-01-08. It covers [3351](3351-copying-a-large-range-in-pieces.md), [3400](3400-retry-records-in-files.md) to [3402](3402-what-a-write-costs-the-store.md), the event loop's sockets, and the existing tests that changed between `8ccf7e51` and `2dedeb34`.

The review found no lost write, no write applied twice and no wrong read. It was mostly reading, and ran no real node.

## What failed
Both limits had been chosen for ranges of 1 GiB.

| Fault | Test | Fix |
| --- | --- | --- |
| Two large copies held both of a node's places for snapshots, for up to an hour (*derived*). A small range waited for them, even if it had no majority without that node. | `TestASmallRangeDoesNotWaitForLargeCopies` | A range of a sixteenth of their size runs beside them, with at most four in all. Ranges of similar size still wait. |
| The log kept open every file that it had read, which is up to 4,000 after a long copy (*derived*). A node that cannot open one stops. | `TestReadingALongLogKeepsFewFilesOpen` | It keeps 64. |

## What held
`TestPiecesMakeAWholeReplicaThoughTheirSourcesHaveErasedIt` takes pieces from two stores that packed their records differently, and then erased the range, collected and compacted. The receiver finds every row and record through its filters, also after a power loss.

## What was only read
The flat buffers, the evaluator's rings, the row cache and the sockets. So were the order of commits, flushes and listings in the filters, and retry files on a full disk or in a split. Three risks remain:

- The log may grow by 64 GiB during a copy. Nobody has measured a restart with such a log, or the memory of its index.
- A range that has no majority without the receiver is usually sent whole, by one node, and a lost connection starts that again.
- A follower that has diverged unnoticed now supplies pieces. Before, the leader's copy was the usual source.

## The changed tests
Five checks had been lost in replacements. They are restored, and the code passed them unchanged.

| Lost check | Now in |
| --- | --- |
| The event loop reads no filter from the disk | `TestOnlyThePrefetchItselfReadsAFilter` |
| A store says that it is warming up, and stops in time | `TestAStoreSaysThatItIsWarmingUpAndStopsInTimeOnASlowDisk` |
| 20,000 orders in each replica, and not 2,000 | `TestEveryReplicaKeepsAFilterWhenKeysOutgrowTheirMemory` |
| A cold home sends no entries, as well as no pages | `TestNoCopyIsMadeFromAHomeThatMayBeBehindItsStandby` |
| A backfill to a disk of 700 KiB/s, beside 200 KiB/s of writes | `TestABackfillDoesNotOutgrowAStandbyWithSlowDisks` |

Four tests had their scenes changed, and keep their limits and final checks. Their old forms were not run again.

- `TestStoryADrainLosesNoWriteThatAStandbySkippedInOneAnswerOfARestoredHome` may now need an adoption ([3220](3220-stories-that-passed-by-luck.md)).
- `TestStoryAReplacedStandbyListsNoKeptWriteThoughItsHomeWasFailedOver` waits for an acknowledgment, without which the old standby is kept by design.
- `TestStoryAStandbyWithAFullBacklogOpensItsColdHome` no longer splits by size, which could keep it from filling the receiver. So it has fewer ranges to open.
- `TestFailOverSalvageAndFailBack`, like the directory's stories `interrupted` and `witnesses`, was adjusted so that its fault still falls within a failover that is now shorter.

The existing fault tests keep two ranges for each node, and so are as strict as before. But the default layout meets faults on real nodes in only one drill.
