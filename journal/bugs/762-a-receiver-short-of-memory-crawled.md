# A receiver that was short of memory fetched one entry in each round trip

- Bug: cells-7
- Status: fixed
- What happened: with little stream memory, one range or one page of a backfill took all of it, so the stream fell ever further behind.
- Test: `TestRangesThatAreBehindShareThePool` and `TestAWaitingPageLeavesRoomForTheEntriesBeforeIt` in `internal/multicell/stream`
- Found by a random generator: yes, by `TestFleetSeeds` with seed 913149855193

## How it showed

In a soak test with 32 KiB for streams, a span had no standby two minutes after a failover. Its stream was advancing, and was 123 s behind.

## The cause

- The range that was furthest behind reserved the whole pool for one pull. The other busy ranges got one entry each, and the watermark follows the slowest.
- A backfill may always have one page beyond the limit, but that page counted against the limit once it had arrived. A page of 36 kB, far ahead of the watermark, left
  no room for the entries that it waited for.

## The fix

One pull takes at most an equal share of the pool among the ranges that are behind, or its next entry if that is larger. One waiting page of each backfill is left out of the count.

## The tests

Each unit test shows one cause, and fails without the fix. A seed proves less, because any change gives it another run.

## The cost

None is known. The bound on a receiver's memory in docs/reference/limits.md already allowed for that page.

## Review

An independent review ran the tests of the streams with the race detector, and 90 new fleet seeds. Nothing broke.
