# A lag counts a freeze

- Bug: review-902
- Status: fixed
- What happened: A standby whose machine had been frozen with its monotonic clock for 20 s stated a lag of 5 s, when the link had been dead for 25 s.
- Test: `TestStoryALagCountsAFreezeOfTheStandbysMachine` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The fix for [records-K7](744-a-suspended-machine.md) named this as a limit. An independent review showed it in the simulation: the frozen machine ran the stream's receiver again, and took up
the lag from a mark on its own clock. The possible loss of a failover is worked out from that lag.

## The cause

Lags were counted by the monotonic clock alone.

## The fix

Each process keeps a list of the times at which the cell time showed its monotonic clock to be behind, and by how much (`actor.Freezes`). The receiver, the span manager and the
directory add to a lag all that was missed since the moment that it counts from.

The lease clock would not do. It jumps at each forward step of the node's own wall clock, so one wrong clock would raise a possible loss, and each jump is at most a minute. Nor can the missed time be
added to the stored marks. It is forgotten at a restart, and later marks would then be too late.

What remains is [review-903](903-a-freeze-is-forgotten-at-a-restart.md).

## The tests

The story above, with one clock frozen and with both, and `TestALongFreezeKeepsItsPlaceAmongManyShortOnes` in `internal/platform/actor`. No test freezes the directory's leader.

## The cost

If most of a cell's wall clocks step forward, its standbys overstate their lags by the step, until they next hear from their homes.

## Review

A second independent review saw both cases of the story fail without the fix, and asked whether ordinary faults are taken for freezes.

- One wall clock that is wrong by 150 ms to a year in either direction is not, even if its node restarts. Nor is a pause of a minute. `TestOneWrongWallClockOrAPauseIsNotTakenForAFreeze`
  in `internal/replication/celltime` now checks that.
- One wrong clock does count in one case. Two of three nodes started alone, one of them an hour behind, and took the earlier time. When the third corrected them, both counted an hour as missed.
  That overstates their lags until they next hear from the home, and `docs/concepts/clocks.md` now says so. It was left, because to ignore the correction could hide a real freeze.

By a reading of the code, an overstated lag does not make a table with a lag limit refuse writes while its stream flows. The home keeps the latest confirmation that it has had, and a
freeze is deducted only from a confirmation that is older than the freeze. No test ran that case with a lag limit.
