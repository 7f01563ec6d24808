# A freeze is forgotten at a restart

- Bug: review-903
- Status: open
- What happened: A node that restarted after its machine had been frozen with its monotonic clock stated a lag of 5 s, when the link had been dead for 25 s.
- Test: `TestStoryALagCountsAFreezeFromBeforeARestart` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

In the simulation, once that kept a machine's clock behind across a restart. In another run, a machine that had just woken reported too small a lag before any heartbeat had reached it.

## The cause

The marks on a machine's clock last until it reboots, and the [list of its freezes](902-a-lag-counts-a-freeze.md) lasts only as long as one process. Reports are also answered without a round trip to any peer.

## The fix

The fix of review-902 was the attempt, and it does not reach these cases. Two things are left to try.

- A node could store the difference between the cell time and its machine's clock. At a start it would take any growth of that for a freeze, or else give its clock a new name.
- The receiver and the span manager could confirm their records before every report, as a remote read does.

No fix is possible for a whole cell that is frozen with all its clocks, since each node then sees what it would have seen with no freeze.

## The tests

The story above is marked as expected to fail.

## The cost

None.
