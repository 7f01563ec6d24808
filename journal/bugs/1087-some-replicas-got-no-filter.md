# After a restart, some replicas got no Bloom filter

> **Superseded** by [3401](../3401-filters-that-survive-a-restart.md).

- Bug: load-5
- Status: partly fixed
- What happened: A restarted node with more than one key for every 48 bytes of `--memory` gave full-size filters to its first replicas and none to the rest, and a busy cell then refused calls.
- Test: `TestEveryReplicaKeepsAFilterWhenKeysOutgrowTheirMemory` and `TestNewKeysStayCheapWhenKeysFarOutgrowTheMemoryForFilters` in `internal/storage/store`, and `restart-on-a-large-store.py` in `internal/lab/knownbug/reproduce`, which is marked as expected to fail
- Found by a random generator: no

## How it showed

An independent review restarted each node in turn under load, with half as many keys again as the filters had room for. See also
[672](672-a-restarted-node-that-led-too-soon.md).

## The cause

A filter was built with four keys to a word, or not at all, and replicas were served in turn.

## The fix

A node that warms up counts the keys of all its large replicas first. When the memory is short, each gets its share, at up to 16 keys to a word. About one
lookup in five then searches Pebble for nothing, in place of every one.

Two tests need a store with room for only one filter, and dense filters need less. So their room was lowered, and their checks are unchanged:
`TestALeadersFilterTakesTheMemoryOfAFollowers` and `TestWarmingUpGivesTheMemoryForFiltersToTheBusiestReplicas`.

## What that left

The limit had only moved, from about 45 to about 180 million keys at the default `--memory`. `TestNewKeysStayCheapWhenKeysFarOutgrowTheMemoryForFilters` was marked
as expected to fail. The cure would be filters on disk, or a separate filter for request IDs, whose number does not grow with the data.

The review's case with real processes was not run again. With its own trial of this fix, the review still saw errors in two runs of three, at rates
near the nodes' capacity, and did not trace them.

## The cost

A node that warms up builds its first filter later, once it has counted all keys or used half its time. It takes as long in all.

## Review

An independent review saw the test fail without denser filters. The two tests whose room was lowered still fail if the quietest replica goes first, if a leader
cannot take a follower's memory, or if idle filters are not dropped. The review found that counting first could use all the time
([1230](1230-a-slow-warm-up-built-no-filter.md)).

## A second attempt, which failed

The trial built every replica's share of a filter however dense, with no floor of 16 keys to a word. In the marked test, which has 32 keys to a word:

| | Of 2,000 lookups for new keys, those that searched Pebble | In all six replicas |
| --- | --- | --- |
| As it is | 337 in the two busiest replicas, and all in the other four | 72% |
| The trial | 1,237 in five, and all in one that looked too small to warm up | 68% |

That is one run of each. The trial gains little in all, and makes the busiest replicas nearly four times worse, so it was dropped.

No filter in memory can pass the test. It leaves two bits for each key, with which any filter is wrong about at least a quarter of the absent keys, and the test
allows a tenth. A separate filter for request IDs would take their lookups off the event loop, but rows would still be searched for. It was not built: it needs a
life cycle of its own, and a mistake in it would apply a request twice. The case with real processes was not run, for lack of free processors.

The attempt did find another way for a replica to get no filter, which is fixed: see [1460](1460-a-large-replica-looked-too-small-to-warm-up.md).

## The third attempt: filters on the disk

Once the keys outgrow the memory even at 16 to a word, each replica writes a filter of its keys to a file (`store/filterfile.go`). Its filter in memory then holds only the keys
that were flushed since, and both are rebuilt when that one fills. So the filters' memory is bounded as before, and a smaller store works as it did.

[672](672-a-restarted-node-that-led-too-soon.md) had turned this down, because a filter on the disk could hide a key after a crash. These files are deleted at every start, and never change once written.
Each block has a checksum, and a block that cannot be read sends the lookup to Pebble. A file that cannot be written is given up.

A lookup reads one block of 128 bytes. For a row, the prefetch reads it. For an undated request ID, the event loop reads up to three. Pebble's own filters are no substitute:
it reads a table's whole filter, and at this size those no longer fit in its cache.

Each of these is *measured* in one run, on three shared cores. The first two rows have 15 million keys and a cache scaled down to match.

| | Before | After |
| --- | --- | --- |
| Looking for a new row and its ID, at 20 keys to a word | 21 µs | 7 µs |
| The same at 32 keys to a word | 170 µs | 16 µs |
| Errors through three restarts, on real processes with 4.2 million keys, 32 to a word, at 6,000 writes/s | About 375,000, in 77 of 80 s | About 14,500, in 9 of 80 s |

**The errors that are left were not traced.** All came straight after the first of the three restarts, while the nodes used 2.3 of the three cores that they shared with the client. Both versions also refused calls for
over 10 s after all three nodes had started at once. Rebuilding filters takes processor time, and the same may explain the errors that the first review saw near the nodes' capacity. We have not shown that.

**Tests.** The second test above is no longer marked, and is otherwise unchanged. `filterfile_test.go` covers many segments, the prefetch, a damaged file, a full disk, and a store that grows past the limit while it runs.
`TestTheStoreAgreesWithAMapWhenItsFiltersAreOnTheDisk` repeats the store's model test with files. It caught each of four bugs that we planted by hand, in 11 to 74 of its 100 seeds. The simulation's stores are too small to use files.
The two tests that need room for only one filter now turn files off, as a node that has run out of them would, and their checks are unchanged.

**Cost.** These apply only above the limit.

- The files take 2.1 bytes for each key, and one open file for each replica, up to a thirty-second of the process's limit. Replicas beyond that, or on a disk that is nearly full, may still have no filter.
- A node may warm up for 15 minutes and not three, during which the store's other chores wait. Filters that are not built by then follow as they are needed.
- A replica's keys are read again whenever its filter in memory fills. At 360 million keys and the default memory, that is about six keys read for each new one (*derived*).
- The event loop waits for the disk if the kernel has not cached a block for a request ID, as it did for Pebble's.

## Review of filters on the disk

An independent review found no way to make a filter hide a key. `TestEveryAnswerIsRightWhileEverythingRunsAtOnceWithUnreliableFilterFiles` plays splits, snapshots, erases and prefetches on real
goroutines, while reads and writes of the files fail. Crashes are left to the model test. The files' own memory, and the 15 minutes of warming up, were considered only by reading the code.
The review found two lesser bugs, and mended both: see [2441](2441-filter-files-could-use-the-space-for-writes.md).

The two tests that turn files off are as strict as before. They check who gets memory when there is too little, which still matters on a disk that is low, and no check or limit in them has changed.

**The bug is open again,** because its symptom is refused calls, and those remain. The fix had moved that symptom from the known issues into P17, and the review moved it back. The first review's case is now a script.
Each row is *measured* in one run, in which the three nodes and the client shared three cores. Where there are five cores, the script gives each node its own, and that was not run.

| Keys to a word | Filters | Writes/s | Errors through three restarts |
| --- | --- | --- | --- |
| 6, as in the first review | In memory | 9,807 | None |
| 32 | On the disk | 4,305 | 5,670, in 8 of 84 s, all after the second restart |

These errors were not traced either. The second row is the marked test.
