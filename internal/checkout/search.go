package checkout

import "math"

const (
	precision = 1.05 // Probing ends when a rate that held and one that failed are this close.
	minRate   = 100
	maxProbes = 40
	maxHolds  = 12
	maxSales  = maxProbes + maxHolds
)

// A search chooses the rates to try in finding the highest that a store holds.
//
// It doubles until a probe fails, and then bisects. A probe gets a second
// chance, or one hiccup at a low rate would end the climb. The best probe is
// only a candidate: it must be held for the full duration, and each failure to
// do so steps it down, further every time.
type search struct {
	rate          float64 // The next to try.
	holding       bool    // The next try is for the full duration.
	good, bad     float64 // The highest probe that held and the lowest that failed twice; zero if none.
	failedOnce    bool
	probes, holds int
}

// record takes the verdict on s.rate, and reports whether to try another.
func (s *search) record(held bool) (more bool) {
	if s.holding {
		s.holds++
		s.rate = math.Round(s.rate * max(1-0.05*float64(s.holds), 0.75))
		return !held && s.holds < maxHolds && s.rate >= minRate
	}
	s.probes++
	switch s.failedOnce = !held && !s.failedOnce; {
	case held:
		s.good = s.rate
	case !s.failedOnce:
		s.bad = s.rate
	}
	if !s.failedOnce {
		s.rate = s.nextProbe()
	}
	if s.probes == maxProbes || s.rate < minRate && s.good == 0 || s.rate > maxRate || s.bad > 0 && s.bad <= s.good*precision {
		s.holding, s.rate = true, s.good
	}
	return s.rate > 0
}

func (s *search) nextProbe() float64 {
	switch {
	case s.bad == 0:
		return s.good * 2
	case s.good == 0:
		return math.Round(s.bad / 2)
	}
	return math.Round(math.Sqrt(s.good * s.bad))
}
