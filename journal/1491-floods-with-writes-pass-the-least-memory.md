# Floods with large writes can take the smallest node past its memory

- Bug: review-1491
- Status: open
- What happened: Under floods of reads and of 1 MiB writes on every listener at once, a node with `--memory 256MiB` peaked at up to 322 MiB.
- Test: `TestTheSmallestNodeKeepsWithinItsMemoryUnderFloodsOfReadsAndWrites` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review measured the peaks of [1064](1064-the-listeners-limits-add-up.md) again, after [1485](1485-strangers-use-the-ledger-against-tokens.md) and [1486](1486-large-writes-fill-the-ledger.md).
The program that had sent the writes was not kept, so these are new ones, and the figures do not show whether those fixes changed the peak. The node, its two peers and the floods shared two cores of a busy machine.

With seven rounds of floods, five runs with 256 MiB peaked at 238, 249, 252, 262 and 296 MiB, and two with 512 MiB at 372 and 421 MiB. Each figure includes 37 MiB of the program's own file. The first round had no writes, and stayed under 230 MiB in the three runs that recorded it.

## The cause

No single cause was found. In the run that reached 262 MiB, the live heap reached 166 MiB, so the collector's slack does not explain it. The ledger allows 68 MiB.
Writes also fill limits that are outside it: the requests at ranges, the entries that wait for the store, and the frames for peers.

Heap profiles were taken only in the run that peaked at 238 MiB, and showed no single holder. The largest had 133 MiB: 33 in copies of clients' writes, 18 in clients' frames, 18 in peers' frames, 12 in Redis commands,
10 in connections' buffers and 10 in rows that had been read. That suggests that the limits, each at its floor, add up to more than 256 MiB leaves beside the cache.

## The fix

One attempt has failed: to give a small node a smaller cache. It used the floods of the test above, with one run for each row, two at a time on two cores of a busy machine. The program was built with cgo. All figures are in MiB.
The live heap is as the collector reports it, which includes what was allocated during a collection.

| `--memory` | Cache | Memtable | Go's memory limit | Largest live heap | Stacks | Peak |
| --- | --- | --- | --- | --- | --- | --- |
| 256 | 85, the default | 16 | 135 | 157 | 20 | 301 |
| 256 | 32 | 4 | 135 | 152 | 15 | 260 |
| 256 | 16 | 4 | 110, and one `malloc` arena | 144 | 17 | 243 |
| 384 | 128, the default | 24 | 203 | 175 | 19 | 344 |

The plan for 256 MiB is 135 for Go, 57 for Pebble outside the heap, and 64 for all else, of which the program's file takes 37. But the live heap and the stacks take about 175, and the collector cannot hold a limit that is below them.
They hardly shrink with the cache, and a half more `--memory` adds only a tenth to them, so most of them do not scale with it. The limits that writes can fill allow more still: 68 for the ledger, 32 each for requests, unstored entries
and frames for peers, and 16 each for the two kinds of frames from nodes, which is 196.

So only a node with almost no cache stayed within its memory, by 13 MiB, where runs of one build differ by 48. That would slow every small node and prove nothing, and it was not kept.
What is left to try is to count the writes that wait at ranges and for the disk in the ledger, or to raise the least `--memory` to 512 MiB, which would stop smaller nodes from starting.
The last row does not show that 384 MiB is enough, because its floods were sized for 256. A build without cgo was not measured.

## The tests

The test above is marked as expected to fail, by chance. It sends twelve rounds, and peaked at 274 and 322 MiB in its two runs. It runs only with `CELLSTONE_SOAK`.

## The cost

Nothing was changed.
