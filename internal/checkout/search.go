package checkout

import (
	"context"
	"errors"
	"math"
)

const (
	probePrecision = 1.05 // Probing ends when a rate that held and one that failed are this close.
	holdPrecision  = 1.12 // The same for holds, each of which takes far longer.
	minRate        = 100
	maxProbes      = 40
	maxHolds       = 12
	maxSales       = maxProbes + maxHolds
)

// A search chooses the rates to try in finding the highest that a store holds.
//
// It doubles until a probe fails, and then bisects. A probe gets a second
// chance, or one hiccup at a low rate would end the climb. The best probe is
// only a candidate: it must be held for the full duration. Each failure to do
// so steps down further than the last, and a long step is then bisected too.
type search struct {
	rate    float64 // The next to try.
	holding bool    // Probing is over.

	// These start again when it is.
	good, bad  float64 // The highest rate that held and the lowest that failed; zero if none.
	tries      int
	failedOnce bool
}

// record takes the verdict on s.rate, and reports whether to try another.
func (s *search) record(held bool) (more bool) {
	s.tries++
	if s.failedOnce = !held && !s.holding && !s.failedOnce; held {
		s.good = s.rate
	} else if !s.failedOnce {
		s.bad = s.rate
	}
	if s.holding {
		return s.chooseHold()
	}
	if !s.chooseProbe() {
		*s = search{rate: s.good, holding: true}
	}
	return s.rate > 0
}

func (s *search) chooseProbe() (more bool) {
	switch {
	case s.failedOnce:
	case s.bad == 0:
		s.rate *= 2
	case s.good == 0:
		s.rate = math.Round(s.rate / 2)
		return s.rate >= minRate && s.tries < maxProbes
	case !s.bisect(probePrecision):
		return false
	}
	return s.rate <= maxRate && s.tries < maxProbes
}

func (s *search) chooseHold() (more bool) {
	if s.good > 0 {
		return s.bisect(holdPrecision) && s.tries < maxHolds
	}
	s.rate = math.Round(s.rate * max(1-0.05*float64(s.tries), 0.75))
	return s.rate >= minRate && s.tries < maxHolds
}

func (s *search) bisect(precision float64) (worthIt bool) {
	s.rate = math.Round(math.Sqrt(s.good * s.bad))
	return s.bad > s.good*precision
}

// findMax returns the result of the highest rate that was held, or else of the
// last one tried. It does so even with an error.
func (s *shop) findMax(ctx context.Context) (best *Result, err error) {
	var tries []Try
	for find, more := (search{rate: s.cfg.Rate}), true; more && err == nil && !s.stopped(); {
		o := offer{Probing, find.rate, s.cfg.Probe}
		if find.holding {
			o.stage, o.duration = Selling, s.cfg.Duration
		}
		var r *Result
		if r, err = s.sell(ctx, o); r == nil {
			break
		}
		try := Try{o.stage, r.OfferedPerS, r.WritesPerS, r.P99Ms, r.DurationS, r.Held, r.NotHeld}
		s.report(Progress{Stage: Tried, Rate: o.rate, Try: try})
		if tries, more = append(tries, try), find.record(r.Held); r.Held && o.stage == Probing {
			r.Held, r.NotHeld = false, "it was only a probe"
		}
		if best == nil || r.Held || !best.Held {
			best = r
		}
		best.Tries = tries
	}
	if best == nil && err == nil {
		err = errors.New("stopped before the first probe")
	}
	return best, err
}

func (s *shop) stopped() bool {
	select {
	case <-s.cfg.Stop:
		return true
	default:
		return false
	}
}
