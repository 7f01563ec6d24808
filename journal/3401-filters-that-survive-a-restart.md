# Filters that survive a restart

> **Superseded in part.** [3841](3841-a-search-skips-tables.md) replaced the two ways to search.

- Date: 2027-01-08. Status: current. It replaces the designs of [672](bugs/672-a-restarted-node-that-led-too-soon.md) and [1087](bugs/1087-some-replicas-got-no-filter.md).
- Winners: `19ad464b`, and `8bff41ff`. The other options were not built.
- Repeat: `go test ./internal/storage/store -run - -bench Restart`, and `CELLSTONE_SOAK=1 go test -tags e2e -v ./internal/lab/knownbug/reproduce -run TestScripts/load-5`

## The problem
Each range had one Bloom filter, built by reading all its keys: after every restart, and whenever it filled. That is about 15 minutes on a full node (*derived*), and a busy cell refused calls meanwhile (load-5).

## Options
| | |
| --- | --- |
| Save each range's filter with the index that it covers | It still fills, and a range of 64 GiB must then be read again. A wrong index hides a key. |
| Ask Pebble about each new key | 10 to 25 µs a key, and milliseconds once its filters leave the block cache. |
| **Hold the filters of Pebble's own tables in memory** | Chosen. Pebble writes them anyway, and they never change. ScyllaDB and RocksDB keep a filter for each file too. |

The store lists Pebble's tables once a second, and after each flush or snapshot. An old list is safe, since a compaction adds no key. Keys that went to the memtable have a small filter of their own, until a flush that the store began has ended.
The format is ours, so that a key is hashed once for all tables, and so that each line of 64 bytes has a checksum. A filter that is not in memory can then be asked with one small read. So the filters work from the moment the store opens, with any amount of memory.
The tables of format 6 keep their old filters, which work once they are in memory.

## The wrong guess
We took load-5 for the cost of building filters. With the new filters alone, its script still failed. A profile showed that **Pebble reads a table's whole filter for each search,** in every level but the last.
When the block cache cannot keep those, a search reads megabytes. After any short delay, more searches ran at once, and prefetches took up to 7 s. The store now compares the filters' size with the cache's, and if they do not fit it searches without them.

## Results
*Measured* on four cores of a busy machine, which the nodes shared with the load. These are all the runs of the script, and none was made before the change. It sets its rate from what the cell can do. Rounds were paced after the first.

| Code | Writes/s | Errors through three restarts |
| --- | --- | --- |
| New filters | 10,632 | 10,147 |
| New filters, and [3402](3402-what-a-write-costs-the-store.md) | 9,317 | 78,463 |
| And searches that fit the cache | 17,218 | 0 |
| The same | 15,907 | 0 |
| The same | 18,356 | **5,681** |
| And `1d538f9f`, on a quiet machine, with a core for each node | 10,619 | 0 |

The last errors came about when the first node led again, while the machine's load was over 170, and were not traced. Reading the code then showed another burst of searches, which `1d538f9f` removes:
when a compaction deleted a table whose filter was not in memory, every new key of its span was searched for until the next listing. One run since is too few for a bug that shows by chance, **so load-5 stays open.**

A store of ten million keys opens and loads its filters in 12 ms, from the page cache, and they take 1.77 bytes a key. A killed node with 10.7 GB and 1 GiB voted again after 1.0 s. Each is *measured* once, on the quiet machine.

**The cost.** A new key is now looked for in up to a dozen filters, and not in one. On the leader, reading ahead rose from 1.06 to 1.33 µs a write. On each replica, background work fell from 2.83 to 2.56. Each is one run.
The filters' share of the cache rose from an eighth to a fifth.

**A node still does not lead again within 10 s by default.** It warms up for at most 3 s, but `--steady-after`, which is 10 s, counts from then.

## Tests that were replaced
| Old | New |
| --- | --- |
| `TestEveryReplicaKeepsAFilterWhenKeysOutgrowTheirMemory`, `TestNewKeysStayCheapWhenKeysFarOutgrowTheMemoryForFilters`, `TestAReplicaWithManyKeysWarmsUpThoughItLooksSmall`, `TestAReopenedStoreBuildsItsFiltersBeforeItIsAskedForKeys`, both `TestWarmingUp…`, `TestALeadersFilterTakesTheMemoryOfAFollowers`, `TestARunningStoreMovesItsFiltersToTheDiskAsItGrows`, `TestAFilterFileOfManySegmentsHidesNoKey` | `TestNewKeysAreCheapFromTheMomentOfARestart`. It allows at most half as many vain searches, in every replica, before any warming up, and with no memory at all. |
| `TestADamagedFilterFileHidesNoKeyAndIsReplaced` | `TestADamagedFilterHidesNoKey` |
| `TestAPrefetchAsksTheFilterFile` | `TestAPrefetchReadsTheFiltersThatAreOnTheDisk` |
| `TestAFilterFileThatCannotBeWrittenIsGivenUp`, `TestAFilterFileLeavesTheSpaceThatClientsNeed`, `TestSplitsDoNotTakeFilterFilesPastTheirLimit`, `TestAScanForAFilterSeesEveryKeyAndLetsGoOfOldFiles` | None. There is no such file or scan. |

`…WithUnreliableFilterFiles` now fails reads of the tables' filters, and `…WhenItsFiltersAreOnTheDisk` gives them no memory. `TestAPrefetchLeavesItsIteratorForMaintenanceToClose` fetches a row that exists, because an absent one no longer opens an iterator.
The planted bugs `gap-in-filter` and `id-not-in-filter` moved to the new code. Of 500 seeds, 4 and 444 catch them.
