# Clocks that stepped back were taken for a freeze

- Bug: review-1123
- Status: fixed
- What happened: after every wall clock stepped back by a minute, a failover stated a possible loss that was a minute too long, and was refused for it.
- Test: `TestClocksThatStepBackTogetherAreNotTakenForAFreeze` in `internal/replication/celltime`
- Found by a random generator: no

## How it showed

An unrelated change altered the schedule of `TestStoryALossIsBoundedAfterRestartsWhateverTheClocksSay`, and it failed. It then failed with four of six seeds.

## The cause

A node [adds to its lags](902-a-lag-counts-a-freeze.md) any time by which a peer's cell time is ahead of its own, since that may show a freeze. When the clocks of a
cell step back, its nodes follow one after another. For the first to follow, every other node is ahead by the whole step until its next heartbeat.

## The fix

Lags ignore a peer's lead while that peer's wall clock agrees with this node's cell time, but for no longer than a vote lasts. Leases still count the lead
at once, so each of the two now keeps its own account of what it has counted. The story was not changed, and passes with seeds 1 to 8.

## The tests

The first test fails without the fix. `TestAPeerThatStaysAheadShowsAFreezeWhateverItsWallClockSays` checks that a lead which lasts is still counted.

## The cost

Two nodes may be frozen together with their wall clocks, and one of them learn the time from a third. If the other hears only from that one, its lags count the
freeze up to 2 s later than before, or 5 s in the directory. A peer whose wall clock did not step with the majority can still make a lag too long, which is safe.

## Review

An independent review saw the first test fail without the fix. It found that the exemption also covered a short freeze, which is [review-1161](1161-a-short-freeze-was-counted-late.md).
