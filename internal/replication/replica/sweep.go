package replica

import "time"

// A leader sweeps one page at each tick. Between ticks, the node's leaders take turns at longer pages, which get up to a
// quarter of the event loop's time while no client needs it. See journal/6513-a-sweep-that-keeps-up.md.
const (
	leastSweepGap = 4 * time.Millisecond // Each page may cost a round.
	sweepSlowdown = 4
)

// StaleExpiryIndex is the message that a leader logs when its sweep meets a wrong entry in the store's expiry index.
// A node can safely go on, but the simulation treats the message as a failed assertion.
const StaleExpiryIndex = "the expiry index disagrees with some rows, which is a bug; no live key was deleted"

// maySweep reports whether the range can afford a sweep's entries, and is known to be the right one to write them.
func (t *leaderState) maySweep() bool { return !t.exhausted() && !t.replica.lacksMappedGeneration() }

func (t *leaderState) wantsToHurrySweep() bool {
	return t.eval != nil && t.eval.SweepUnderWay() && !t.replica.env.Gate.Crowded() && !t.full() && t.maySweep()
}

func (t *leaderState) mayHurrySweep() bool {
	return t.replica.now() >= t.replica.env.nextHurriedSweep && t.wantsToHurrySweep()
}

// planSweep wakes the leader for its next hurried page. If that is overdue, it is waiting for something else.
func (t *leaderState) planSweep() {
	if r := t.replica; r.env.nextHurriedSweep > r.now() && t.wantsToHurrySweep() {
		r.wakeBy(r.env.nextHurriedSweep)
	}
}

// sweepOnce adds a page of the sweep to the open batch, if one is due.
func (t *leaderState) sweepOnce() {
	r := t.replica
	sweep := t.eval.Sweep
	if !t.sweep && !t.mayHurrySweep() {
		return
	} else if !t.sweep {
		sweep = t.eval.HurrySweep
	}
	t.sweep = false
	began := r.env.Host.Stopwatch()
	stale, err := sweep()
	if err != nil {
		r.env.Host.Halt(err)
	}
	if stale > 0 {
		r.logger.Error(StaleExpiryIndex, "entries", stale)
	}
	if t.eval.SweepUnderWay() {
		gap := max(leastSweepGap, sweepSlowdown*(r.env.Host.Stopwatch()-began))
		r.env.nextHurriedSweep = max(r.env.nextHurriedSweep, r.now()+gap)
	}
}
