# Floods with large writes can take the smallest node past its memory

- Bug: review-1491
- Status: fixed
- What happened: Under floods of reads and of 1 MiB writes on every listener at once, a node with `--memory 256MiB` peaked at up to 322 MiB.
- Test: `TestTheSmallestNodeKeepsWithinItsMemoryUnderFloodsOfReadsAndWrites` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review measured the peaks of [1064](1064-the-listeners-limits-add-up.md) again, after [1485](1485-strangers-use-the-ledger-against-tokens.md) and [1486](1486-large-writes-fill-the-ledger.md).
The program that had sent the writes was not kept, so these are new ones, and the figures do not show whether those fixes changed the peak. The node, its two peers and the floods shared two cores of a busy machine.

With seven rounds of floods, five runs with 256 MiB peaked at 238, 249, 252, 262 and 296 MiB, and two with 512 MiB at 372 and 421 MiB. Each figure includes 37 MiB of the program's own file. The first round had no writes, and stayed under 230 MiB in the three runs that recorded it.

## The first attempt, which failed

It found no single cause. In the run that reached 262 MiB, the live heap reached 166 MiB, so the collector's slack does not explain it. The ledger allows 68 MiB.
Writes also fill limits that are outside it: the requests at ranges, the entries that wait for the store, and the frames for peers.

Heap profiles were taken only in the run that peaked at 238 MiB, and showed no single holder. The largest had 133 MiB: 33 in copies of clients' writes, 18 in clients' frames, 18 in peers' frames, 12 in Redis commands,
10 in connections' buffers and 10 in rows that had been read. That suggests that the limits, each at its floor, add up to more than 256 MiB leaves beside the cache.

The attempt was to give a small node a smaller cache. It used the floods of the test above, with one run for each row, two at a time on two cores of a busy machine. The program was built with cgo. All figures are in MiB.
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

## The cause

The second attempt sampled the runtime's figures every 20 ms, and took a profile at each new peak. Four runs of the test peaked at 282 to 315 MiB, for three reasons.

1. **Closed HTTP/2 connections kept their memory** for up to two minutes, so each round began with more than the last. That is a bug of its own, [1760](1760-closed-http2-connections-keep-their-memory.md).
2. **A flood of HTTP/2 requests had up to 7,300 goroutines, with 57 MiB of stacks,** most of them waiting for a lock before their first charge. The node stopped reading only at 9,557 requests, a figure from before the ledger.
   It also counted a request only once its handler had begun, and thousands had yet to.
3. **The cache and the limits behind the ledger were too large for a small node.** They were fixed sizes, or fractions of all of `--memory`, though the program's file and the floors of other limits take the same from any node.
   Writes that waited held up to 56 MiB, and rows that were being read ahead 47 MiB.

## The fix

- The node stops reading HTTP at the number of requests that the ledger and an admin's limit can hold, which is 3,603 with 256 MiB. A connection's reader yields after every 16 reads, so that handlers begin, and are counted.
- Under 512 MiB, the cache, the memtables and the limits on requests that wait are taken from a smaller base, which is half of 256 MiB. The limits on hand-offs and on reading ahead now follow that base too, up to their old sizes.

To count waiting writes in the ledger would not have lowered the sum, unless they could have connections closed, which was the bug of [1486](1486-large-writes-fill-the-ledger.md). The least `--memory` is unchanged.

Each row has the floods of the test, on two cores of a busy machine, in a build with cgo. The figures are in MiB, and include the program's file.

| `--memory` | Build | Floods, as a multiple of the test's | Peaks |
| --- | --- | --- | --- |
| 256 | Before | 1 | 282, 282, 309, 315 |
| 256 | Smaller queues, and a count of uncharged handlers that was not kept | 1 | 260, 268 |
| 256 | That, and the smaller cache | 1 | 231, 253 |
| 256 | All of the fix but the smaller cache and memtables | 1 | 216, 259 |
| 256 | The fix | 1 | 217, 230, 231, 234 |
| 512 | The fix | 2 | 385, 400 |
| 2,048 | The fix | 3 | 1,384 |

The count of uncharged handlers missed those that had not begun. It would also have stopped all HTTP while a few hundred calls waited for a restarted node to learn its tokens.
A run with 2,048 MiB and four times the floods peaked at 1,386 MiB, but the test's own process, which holds the node's peers, ran out of files. A build without cgo peaked at 221 MiB of 256 in one run. Floods under TLS were not measured, nor floods at a node whose row cache is full of small rows.

## The tests

The test above has lost its mark, and is otherwise as it was. It takes a minute and a real process, so it runs only with `CELLSTONE_SOAK`. CI runs the tests of 1760, and `TestTheHTTPRequestsThatMayHaveHandlersFitInMemory`.
No test in CI covers the yield. With the yield, the most goroutines in a run fell from about 11,000 to 2,000.

## The cost

A node with 256 MiB has a cache of 43 MiB where it had 85, and so half the room for Bloom filters. Its memtables have 8 MiB where they had 16. It refuses requests as `overloaded` when 16 MiB wait at its ranges, where it took 32.
That difference shrinks to nothing at 512 MiB. Under 1 GiB a node has fewer threads that read ahead: 16 with 256 MiB, and 64 with 512 MiB, where it had up to 128.

A node with up to about 3 GiB stops reading HTTP sooner in a flood: at 23,912 requests by default, where it was 38,229. Speed was not measured.

## Review

An independent review ran the test once as it is, and once with every connection under TLS. Both runs peaked at 231 MiB of 256.

It sent gRPC and JSON writes and reads from 500 callers with values of 200 bytes, 64 with 64 KiB, and 8 with 1 MiB. None was refused, with 256 MiB or with the default `--memory`.
The machine was too busy to compare speed. Small gRPC calls seemed about a fifth slower than before the fix, but runs of one build differed by a factor of two.

It added `TestTheSmallestNodeLeavesRoomForWhatDoesNotShrinkWithIt` and `TestOnlyNodesUnder512MiBHaveASmallerCacheAndQueues`, which fail without the smaller cache and queues. They check the sizes, and do not run a node.
