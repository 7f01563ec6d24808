package admission

import "time"

const (
	// A probe times so many batches, of at most so many requests.
	probeBatches, probeBatch = 3, 8

	// Probes begin only at whole multiples of these in cell time.
	probeSoon, probeAgain = time.Second / 2, 4 * time.Second
)

// A prober finds how long a round takes with next to nothing in its way.
//
// Delay alone cannot tell a full disk or follower from a slow one. Only doing less can, so a full node all but stops for two
// rounds. Leaders share followers and disks, so they all do that at the same moment. Otherwise each would take the
// others' work for slowness, and allow itself more.
type prober struct {
	cellTime, lookedAt time.Duration
	measuredAt         time.Duration

	// These describe the probe that is running.
	began   time.Duration // Zero if there is none.
	since   time.Duration // Only batches that were begun from then on count.
	drained bool          // The work from before the probe has been finished.
	batches int
	slowest time.Duration
}

func (p *prober) running() bool { return p.began != 0 }

// consider begins a probe if one is due. The first of an overload comes soon, whether or not other nodes probe then.
func (p *prober) consider(now, base time.Duration) {
	every := probeAgain
	if 2*base > probeAgain/20 { // Or probes would take over a twentieth of the time.
		every *= 2
	}
	if p.measuredAt == 0 || now > p.measuredAt+every+probeSoon {
		every = probeSoon
	}
	due := p.cellTime/every != p.lookedAt/every && p.cellTime-p.lookedAt < reviewEvery
	if p.lookedAt = p.cellTime; due {
		p.began, p.since, p.drained, p.batches, p.slowest = now, now, false, 0, 0
	}
}

// abandon ends the probe, if one is running.
func (p *prober) abandon() { p.began = 0 }

// note takes a round, and returns the base once the probe is done.
func (p *prober) note(now, took time.Duration) (base time.Duration, done bool) {
	if now-took < p.since {
		return 0, false
	} else if !p.drained {
		p.drained, p.since = true, now
		return 0, false
	}
	if p.slowest, p.batches = max(p.slowest, took), p.batches+1; p.batches < probeBatches {
		return 0, false
	}
	p.began, p.measuredAt = 0, now
	return p.slowest, true
}
