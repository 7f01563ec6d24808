# A warm-up that ran out of time built no filter

- Bug: review-1230
- Status: fixed
- What happened: A restarted node that could not count all its keys in three minutes ended its warm-up with no Bloom filter at all, and then took its leaderships back.
- Test: `TestWarmingUpThatRunsOutOfTimeHasBuiltTheBusiestReplicasFilter` in `internal/storage/store`
- Found by a random generator: no

## How it showed

An independent review of [1087](1087-some-replicas-got-no-filter.md) found it by reading, and showed it with a slow disk and a fake clock.

## The cause

That fix made the warm-up count the keys of every replica before it built any filter. The counting could use all the time. Before, each filter
was built straight after its count, so the busiest replicas had theirs when the time ran out.

## The fix

The counting stops when half the time has passed, and the replicas that have been counted get their filters. Building takes about as long as counting.

## The cost

The replicas that were not counted are left out of the shares of memory. If the memory is short as well as the time, they may get no filter
until others fall idle. That was part of [load-5](1087-some-replicas-got-no-filter.md).

## Review

An independent review saw the test fail without the fix. It read the handling of both time limits and of a cancellation, and found no fault.
