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
