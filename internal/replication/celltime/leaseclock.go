package celltime

import (
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// This file keeps the lease clock, by which a node counts the leases and permits that it holds.
//
// A hypervisor can stop a machine together with its monotonic clock. When the machine wakes, its leases seem to have
// time left, though the grantor has waited them out and another cell may be the home. Two things can show what
// happened: the machine's wall clock is put forward, or a peer's cell time is ahead of its own. The lease clock is the
// monotonic clock plus all the time that either has shown it to have skipped.
//
// The evidence may be false, as when a wall clock is simply wrong. That is safe, because a holder whose clock runs
// fast only asks for a renewal sooner. For the same reason nobody may wait a lease out by this clock.
// See journal/bugs/744-a-suspended-machine.md.

// longestSkip outlasts every lease. It keeps a clock that is wrong by centuries from overflowing the sum.
const longestSkip = time.Minute

// longestFreeze does the same for Missed, which must cover the whole of a freeze and not only a lease.
const longestFreeze = 30 * 24 * time.Hour

type leaseClock struct {
	mu         sync.Mutex
	skipped    time.Duration
	missed     time.Duration // See Missed.
	wallOrigin kv.Timestamp  // The lowest since the wall clock last stepped forward. Zero before the first reading.
}

// Skipped returns how far the lease clock is ahead of the monotonic clock. It never decreases.
func (p *Published) Skipped(now Reading) time.Duration {
	c := &p.lease
	c.mu.Lock()
	defer c.mu.Unlock()
	switch origin := now.origin(); {
	case c.wallOrigin == 0 || origin < c.wallOrigin:
		c.wallOrigin = origin
	case origin > c.wallOrigin.Add(Tolerance):
		c.skipped += min(origin, c.wallOrigin.Add(longestSkip)).Sub(c.wallOrigin)
		c.wallOrigin = origin
	}
	return c.skipped
}

// Missed returns how much time the monotonic clock has missed, by the evidence of the cell time alone. It never
// decreases. Lags go by this and not by Skipped, so that one wrong wall clock has no say in them.
func (p *Published) Missed() time.Duration {
	p.lease.mu.Lock()
	defer p.lease.mu.Unlock()
	return p.lease.missed
}

// LeaseTime reads the lease clock.
func (p *Published) LeaseTime(now Reading) time.Duration { return now.Mono + p.Skipped(now) }

// IsBehind reports whether a peer has just shown that this node has missed some time, which a majority of the clocks has
// yet to put right. It gives up once every vote could have been renewed, since there may be no such majority.
func (c *Clock) IsBehind(now Reading) bool {
	for _, node := range c.peers {
		if l := c.links[node]; l != nil && l.lead[forLags] > Tolerance && now.Mono-l.aheadSince <= c.config.Lifetime {
			return true
		}
	}
	return false
}

// A tally is one of the two sums of time that the monotonic clock seems to have lost. Each keeps its own account of the
// leads that it has counted, because lags ignore some evidence that leases do not.
type tally int

const (
	forLeases tally = iota // See Skipped.
	forLags                // See Missed.
	tallies
)

// notePeerAhead counts the lead of a peer's cell time, which it read before arrived, over this node's.
func (c *Clock) notePeerAhead(l *link, m Message, arrived time.Duration) {
	if m.CellTime == 0 || !c.Known() {
		return
	}
	own := c.currentOrigin().Add(arrived)
	lead := max(m.CellTime, own).Sub(own)
	c.countLead(forLeases, l, lead)

	// When the cell's clocks step back, its nodes follow one after another. A peer that has yet to follow is ahead
	// for a moment, but its wall clock agrees with this node, and not with its own cell time.
	// That is no freeze, unless it lasts.
	if lead <= Tolerance {
		l.aheadSince = 0
	} else if l.aheadSince == 0 {
		l.aheadSince = arrived
	}
	steppedBack := m.CellTime.Sub(m.Wall) > Tolerance && m.Wall.Sub(own).Abs() <= c.tolerance()
	mayFollow := lead > Tolerance && steppedBack && arrived-l.aheadSince <= c.config.Lifetime
	if !mayFollow {
		c.countLead(forLags, l, lead)
	}
}

// countLead counts a lead once, however many peers show it, and for however long the cell time takes to follow.
func (c *Clock) countLead(t tally, l *link, lead time.Duration) {
	if lead-l.lead[t] <= Tolerance {
		l.lead[t] = min(l.lead[t], lead)
		return
	}
	c.skipTo(t, lead)
	l.lead[t] = lead
}

// noteCorrection skips the lease clock forward with the cell time. A node that wakes to a queue of heartbeats is
// corrected a little by each, so that no peer need ever seem far ahead.
func (c *Clock) noteCorrection(forward time.Duration) {
	if forward <= 0 || !c.Known() {
		return
	}
	for t := range tallies {
		c.skipTo(t, forward)
		for _, l := range c.links {
			l.lead[t] = max(0, l.lead[t]-forward)
		}
	}
}

// skipTo counts whatever part of a lead over this node's cell time has not been counted yet.
func (c *Clock) skipTo(t tally, lead time.Duration) {
	var counted time.Duration
	for _, l := range c.links {
		counted = max(counted, l.lead[t])
	}
	c.lease.mu.Lock()
	defer c.lease.mu.Unlock()
	uncounted := max(0, lead-counted)
	if t == forLeases {
		c.lease.skipped += min(uncounted, longestSkip)
	} else {
		c.lease.missed += min(uncounted, longestFreeze)
	}
}
