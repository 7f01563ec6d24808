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

It was not found. In the run that reached 262 MiB, the live heap reached 166 MiB, so the collector's slack does not explain it. The ledger allows 68 MiB.
Writes also fill limits that are outside it: the requests at ranges, the entries that wait for the store, and the frames for peers.

Heap profiles were taken only in the run that peaked at 238 MiB, and showed no single holder. The largest had 133 MiB: 33 in copies of clients' writes, 18 in clients' frames, 18 in peers' frames, 12 in Redis commands,
10 in connections' buffers and 10 in rows that had been read. That suggests that the limits, each at its floor, add up to more than 256 MiB leaves beside the cache.

## The fix

None has been tried. The candidates are to raise the least `--memory`, or to give a small node a smaller cache.

## The tests

The test above is marked as expected to fail, by chance. It sends twelve rounds, and peaked at 274 and 322 MiB in its two runs. It runs only with `CELLSTONE_SOAK`.

## The cost

Nothing was changed.
