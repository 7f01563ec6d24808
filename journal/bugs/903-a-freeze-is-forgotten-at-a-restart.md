# A freeze is forgotten at a restart

- Bug: review-903
- Status: fixed
- What happened: A node that restarted after its machine had been frozen with its monotonic clock stated a lag of 5 s, when the link had been dead for 25 s.
- Test: `TestStoryALagCountsAFreezeFromBeforeARestart` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

In the simulation, once that kept a machine's clock behind across a restart. In another run, a machine that had just woken reported too small a lag before any heartbeat had reached it.

## The cause

The marks on a machine's clock last until it reboots, and the [list of its freezes](902-a-lag-counts-a-freeze.md) lasts only as long as one process. Reports are also answered without a round trip to any peer.

## The fix

- Each reading of a machine's clock, and so each mark, now states the cell time at which that clock seemed to have read zero. That grows by all the time that the clock misses. A receiver or a
  directory that takes up a lag from a mark adds the growth. To store that figure on the node's own disk would have needed a write at every correction of the cell time.
- A receiver confirms its record before every report. The span manager and the directory did so already. Those round trips now always bring a peer's time: see [review-940](940-a-frozen-leader-trusts-its-permits.md).

The new stories and a reading of the code found two relatives.

- A receiver that woke and heard from a home before it heard from a peer confirmed that home's present time. The home then stated a lag of 0.5 s where 20 s was true. A receiver now takes it for a
  freeze when the home's time leaps ahead of its own clock.
- A home's leader worked out the lag for an answer before the round trip that showed it the time. It now adds what it has missed as it answers.

No fix is possible if most of a cell is frozen with all its clocks, since each node then sees what it would have seen with no freeze. The assumptions in `docs/promises/README.md` say so.

One narrow case is left, and has not been shown by a test. A restart hides a freeze if most of the cell's clocks were also put back by as much.

## The tests

The story above, `TestStoryAMachineThatHasJustWokenUnderstatesNoLag` and `TestStoryAHomeThatHasJustWokenUnderstatesNoLag`. No test freezes the directory's leader.

## The cost

A reading has one more field, in a stream's head, in reports and in the directory's row. Each report costs its stream one more read, about once a second. If most of a cell's wall clocks step forward, its
standbys now overstate their lags after a restart too, and its homes count the step twice, until they next hear from each other.

## Review

An independent review showed that a leader which had just woken took a write beyond its table's lag limit. That is fixed with [1148](1148-a-woken-leader-shortens-a-ttl.md). The story of a home's lag stops
the other clients first. It makes the same demand as before, and the story in 1148 runs the same freeze with those clients.
