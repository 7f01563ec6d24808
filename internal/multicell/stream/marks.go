package stream

import (
	"math"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A receiver's own clock means nothing to its successor, which on a dead link
// cannot ask the home. So each head holds marks: the moment that lag counts from,
// on the clocks of the machines that may have to know it next. Those are the
// receiver's own, the others that could run it, and the directory's.

// docs/promises/assumptions.md assumes that no monotonic clock runs faster than another by more than one part in driftDivisor.
const driftDivisor = 10

// Clocks are what a span manager tells a receiver of those machines' clocks.
type Clocks struct {
	Latest fleet.Readings     `json:"latest,omitempty"`
	Near   fleet.NearReadings `json:"near,omitzero"` // For a receiver that may not know its lag.
}

// witnesses relate other machines' clocks to this process's.
type witnesses struct {
	readings fleet.Readings
	arrived  map[fleet.Clock]time.Duration // Each reading was taken no later.
	met      int                           // Counts the clocks.
	freezes  actor.Freezes                 // Of this process's clock, as of the last reading's arrival.
}

func (w *witnesses) hear(readings fleet.Readings, now time.Duration) {
	before, arrived := w.readings, map[fleet.Clock]time.Duration{}
	for _, r := range readings {
		w.readings = w.readings.With(r)
	}
	for _, r := range w.readings {
		last, met := w.arrived[r.Clock]
		if arrived[r.Clock] = now; slices.Contains(before, r) {
			arrived[r.Clock] = last
		} else if !met {
			w.met++
		}
	}
	w.arrived = arrived
}

// mark adds to marks a reading of each clock that is no later than a moment.
//
// A reading that arrived before the moment is used as it is. One that arrived afterwards is counted back by the time
// in between, which only this clock has measured. The other clock may run faster, so the count allows for the greatest
// drift. Without that allowance, each change of receiver during a long outage could move the marks later, and the lag
// would be understated. See journal/505.
func (w *witnesses) mark(marks fleet.Readings, moment time.Duration) fleet.Readings {
	for _, r := range w.readings {
		arrived := w.arrived[r.Clock]
		sinceMoment := max(0, arrived-moment)
		if arrived >= moment {
			sinceMoment += w.freezes.Since(moment)
		}
		marks = marks.With(r.Add(-sinceMoment - sinceMoment/driftDivisor))
	}
	return marks
}

// recall takes up a predecessor's lag, if it left a mark on this machine's clock.
func (r *receiver) recall(t *actor.Task, marks ...fleet.Reading) {
	now := r.receiverSet.config.Origin.Add(t.Now()).Dated(t.Wall())
	lag, known := now.Since(marks...)
	// The freezes that this process has noticed are added whenever the lag is stated. Only the dates show earlier ones.
	lag += max(0, now.Missed(marks...)-t.Freezes().Since(t.Now()-lag))
	r.fresh, r.marked = moment{at: t.Now() - lag, known: known}, math.MinInt64
}

// recallThrough takes up a predecessor's lag by way of another machine's clock, as one that has been rebooted must. Otherwise
// reboots in turn would leave no mark on any clock that still runs.
func (r *receiver) recallThrough(t *actor.Task, near fleet.NearReadings) {
	i := slices.IndexFunc(near.Readings, func(reading fleet.Reading) bool { return reading.Clock == r.receiverSet.config.Origin.Clock })
	for _, witness := range near.Readings {
		if lag, known := witness.Since(r.applied.Marks...); known && i >= 0 && !r.fresh.known {
			lag += witness.Missed(r.applied.Marks...) + near.Within + near.Within/driftDivisor
			r.recall(t, near.Readings[i].Add(-lag))
		}
	}
}

// mark brings the next head's marks up to date. A copy that has yet to tell its
// own lag will, once ready, have at least all that came before it was admitted.
func (r *receiver) mark(t *actor.Task, next *head) {
	if !r.fresh.known {
		return
	}
	moment := r.fresh.at
	for _, m := range r.members {
		if m.joined() && !m.Lost && (m.ranges() == 0 || slices.ContainsFunc(slices.Collect(m.sources), func(f *feed) bool { return !f.fresh.known })) {
			moment = min(moment, m.admitted)
		}
	}
	if r.met = r.witnesses.met; moment < r.marked {
		next.Marks = nil
	}
	own := r.receiverSet.config.Origin.Add(moment).Dated(t.Wall().Add(-t.AgeOf(moment)))
	next.Marks = r.witnesses.mark(next.Marks, moment).With(own)
	r.marked = moment
	for _, m := range r.members {
		m.markServed(t, moment)
	}
}

// noteLeap takes it for a freeze of this machine if a home's time has advanced by more than delays and drift can explain.
// A machine that wakes may hear from the home before any peer has shown it the time. It would then confirm the home's
// present time, though it has applied nothing since it was frozen.
func (f *feed) noteLeap(homeTime kv.Timestamp, askedAt, now time.Duration) {
	const tolerance = 100 * time.Millisecond // The steps by which the home's cell time is ordinarily corrected.
	elapsed := now - f.heardAt
	leap := homeTime.Sub(f.time) - elapsed
	if f.time != 0 && leap > f.took+elapsed/driftDivisor+tolerance {
		f.leaps = f.leaps.With(now, leap)
	}
	f.took = now - askedAt
}
