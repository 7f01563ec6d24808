package admission

import "time"

const (
	// It takes about so long for a rate to become a range's habit.
	habitForms = time.Second

	// A range keeps to its habit while it asks for no more than half as much again, and a burst.
	habitLeeway = 1.5
	habitBurst  = 150 * time.Millisecond
)

// A habit is the rate at which a range has lately been offered requests. When a range that keeps to it falls behind, the
// likely cause is a stall, which will pass. A new leader's habit is whatever it finds.
type habit struct {
	rate   float64 // Requests a second.
	excess float64 // Requests beyond the leeway, less those that it has since gone without.

	arrived   int // Since at.
	began, at time.Duration

	keptUp   time.Duration // How long the range has been served whole, beyond its habit.
	keptUpOf int           // The requests that came meanwhile.
}

func (h *habit) advance(now time.Duration, keepsUp bool) {
	if now == h.at {
		return
	}
	elapsed, age := (now - h.at).Seconds(), min(now-h.began, habitForms)
	if age > habitBurst {
		// What was sent during a long turn may arrive only in the next.
		h.excess = min(max(h.excess+float64(h.arrived)-habitLeeway*h.rate*elapsed, -h.rate*elapsed), 2*h.burst())
	}
	h.rate = h.rate*max(1-elapsed/age.Seconds(), 0) + float64(h.arrived)/max(age.Seconds(), elapsed)
	if h.keptUp, h.keptUpOf = h.keptUp+now-h.at, h.keptUpOf+h.arrived; !keepsUp || h.isKept() {
		h.keptUp, h.keptUpOf = 0, 0
	} else if h.keptUp >= habitBurst { // A jump that has been served whole for so long is no flood.
		h.rate, h.excess = max(h.rate, float64(h.keptUpOf)/h.keptUp.Seconds()), 0
		h.keptUp, h.keptUpOf = 0, 0
	}
	h.at, h.arrived = now, 0
}

func (h *habit) burst() float64 { return h.rate * habitBurst.Seconds() }

func (h *habit) isKept() bool { return h.excess <= h.burst() }
