# Provisional requests pile up while the directory is down

> **Superseded** by [3110](../3110-a-job-shard-waits-after-a-cold-start.md).

- Bug: review-2801
- Status: fixed, by [3110](../3110-a-job-shard-waits-after-a-cold-start.md). [3111](../3111-the-tests-of-jobs-that-were-replaced.md) names its tests now.
- What happened: A cell whose map was not confirmed was sent the same job 200 times, and kept 200 copies of it in its metadata range. Nothing limits their number.
- Test: `TestProvisionalRequestsForOneJobDoNotPileUp` in `internal/jobs/scheduler`, and `TestAPileOfProvisionalRequestsIsReadInParts` for the part that is fixed
- Found by a random generator: no

## The cause

The fix of [2381](2381-a-restored-home-beside-cells-that-are-as-stale.md) keeps every request that a cell accepts between an election in its metadata range and the directory's answer.
A request takes up to 64 KiB. A repeat is kept too, because it must overrule an earlier stop at the real home. No real disk was filled to show this.

## What is fixed

The scheduler read all these requests into memory at once, so a long outage could have exhausted the memory of each leader in turn. That was found by reading.
It now holds the earliest 32 MiB, and reads the rest only to learn which jobs were stopped. The cost is that a larger pile is read once for each 32 MiB, and that 32 MiB of requests for a home that is down hold up the later ones.

## What is left

The growth on disk remains, and no fix was built. A repeat could replace the row of its predecessor, but different jobs would still pile up.
A limit must either refuse jobs while the directory is down, which breaks P20, or drop requests, which brings back the loss of 2381. That loss was worse than this bug.
