package replica

import (
	"time"

	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A leader sweeps one page at each tick. Between ticks, the node's leaders take turns at further pages, which get up to a
// quarter of the event loop's time while no client needs it. A leader that is asleep wakes for the keys that it has scheduled.
// See journal/6513-a-sweep-that-keeps-up.md.
const (
	leastSweepGap = 4 * time.Millisecond // Each page may cost a round.
	sweepSlowdown = 4

	// After a page that has had all its time, the pages of the node's ticks wait too. Hundreds could otherwise fill the loop.
	slowSweep = eval.SweepPageTime
)

// StaleExpiryIndex is the message that a leader logs when its sweep meets a wrong entry in the store's expiry index.
// A node can safely go on, but the simulation treats the message as a failed assertion.
const StaleExpiryIndex = "the expiry index disagrees with some rows, which is a bug; no live key was deleted"

// maySweep reports whether the range can afford a sweep's entries, and is known to be the right one to write them.
// Exhausted disks do not stop it, since nothing else could free them.
func (t *leaderState) maySweep() bool {
	r := t.replica
	waits := t.fetching || r.now() < r.env.nextSweep || !r.env.Host.MayFetchRows()
	return !waits && (t.thrift != eval.Refusing || t.exempt()) && !r.lacksMappedGeneration()
}

// sweepDue reports whether the sweep has work, with the room that the disks now have.
func (t *leaderState) sweepDue() bool {
	t.reviewThrift()
	return t.eval.SweepDue()
}

// nextHurriedSweep returns when the leader next wants a hurried page, or Never.
func (t *leaderState) nextHurriedSweep() time.Duration {
	r := t.replica
	if t.eval == nil {
		return Never
	}
	wait, ok := t.eval.UntilHurriedSweep()
	if !ok || r.env.Gate.Crowded() || t.full() || !t.maySweep() {
		return Never
	}
	return max(r.now()+wait, r.env.nextHurriedSweep)
}

func (t *leaderState) mayHurrySweep() bool { return t.replica.now() >= t.nextHurriedSweep() }

// planSweep wakes the leader for its next hurried page. If that is overdue, it is waiting for something else.
func (t *leaderState) planSweep() {
	if next := t.nextHurriedSweep(); next > t.replica.now() {
		t.replica.wakeBy(next)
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
		t.stir() // The schedule may have woken it.
	}
	hurried := !t.sweep
	t.sweep = false
	began := r.env.Host.Stopwatch()
	stale, err := sweep()
	if err != nil {
		r.env.Host.Halt(err)
	}
	if stale > 0 {
		r.logger.Error(StaleExpiryIndex, "entries", stale)
	}
	took, least := r.env.Host.Stopwatch()-began, leastSweepGap
	rows := t.eval.TakeColdRows()
	// A page that had no rows at hand goes on once they have come. If every page did, the sweep would keep to no pace.
	goesOn := len(rows) > 0 && !t.hasFetched
	if t.hasFetched = len(rows) > 0; goesOn {
		least = 0
	}
	if t.hasFetched {
		t.fetch(rows, goesOn && !hurried)
	}
	if wait, ok := t.eval.UntilHurriedSweep(); hurried || ok && wait == 0 {
		r.env.nextHurriedSweep = max(r.env.nextHurriedSweep, r.now()+max(least, sweepSlowdown*took))
	}
	if took > slowSweep { // By chance, or the range whose tick comes first would have every turn.
		r.env.nextSweep = r.now() + sweepSlowdown*took + time.Duration(r.env.Host.Random()%uint64(r.tickEvery()))
	}
}

// fetch has the sweep wait for some rows. With sweepAfter, the next page does not wait for a tick.
func (t *leaderState) fetch(rows []eval.Keyed, sweepAfter bool) {
	r := t.replica
	t.fetching = true
	r.env.Host.FetchRows(r, rows, func() {
		if t.fetching = false; r.leaderState == t {
			t.sweep = sweepAfter && !r.lacksMappedGeneration()
			t.stir()
		}
	})
}
