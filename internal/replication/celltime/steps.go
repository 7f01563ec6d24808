package celltime

import (
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// This file doubts time that nobody watched pass.
//
// A key that has expired stays expired, so the cell time does not follow its clocks far ahead on their word alone. It holds
// such a step off, and runs on by the monotonic clock, until a peer, another cell or an operator confirms the later time.
// The step may be true, as after a freeze of the whole cell, so meanwhile the time is in doubt: it is the cell time or
// up to Doubt later. If nothing settles that, a small step is followed once drift could have gained as much. No ttl is set
// meanwhile, so no key loses more than drift could take from it.
//
// A step back expires nothing, but what is dated after it ends early once the clocks are put right. So a cell whose time other
// cells have agreed with holds that off too, until it has asked them, and so does one that shares their doubt. Any other cell
// follows it at once.
//
// Nobody watches an outage either. A cell that starts must take its clocks' word, but in a fleet its time is Unconfirmed,
// and its ranges expire nothing by it, until other cells have been asked. See witnesses.go, and
// journal/6210-no-key-expires-by-an-unchecked-time.md.

// MaxStep is the most that recent steps forward may add up to and be taken on trust. It is also how far
// apart the times of two cells may be and agree.
const MaxStep = kv.TimeTolerance

// maxDriftedStep is the largest step that is followed for having lasted.
const maxDriftedStep = time.Minute

// A Standing says how well a cell time has been checked outside its cell. The values are part of the nodes' protocol.
type Standing uint8

const (
	Unconfirmed Standing = iota // It comes from the clocks of a cell in a fleet, which has just started.
	Accepted                    // It is not known to be ahead. That is all that a cell which stands alone can know.
	Witnessed                   // Another cell or an operator has agreed with it since its last large step.
)

// trust is what a Clock knows of its time beyond the votes. Its times are origins, and zero means none.
type trust struct {
	standing Standing

	stored  kv.Timestamp // The latest time that a range on this node had stored when the node started.
	reached kv.Timestamp // The latest that this node or a peer has had, unless it was Unconfirmed.

	// stepped is how far the node's own time has lately moved beyond its highest. It shrinks as fast as clocks may drift.
	stepped   time.Duration
	steppedAt time.Duration
	highest   kv.Timestamp

	steppedBack time.Duration // How far it has lately followed its clocks back. It shrinks in the same way.

	held    kv.Timestamp  // That of a majority of the clocks, if it is being held off.
	verdict verdict       // On the held time.
	drifted time.Duration // What drift could have gained while that was unsettled.

	fleet    kv.Timestamp // A later one that other cells show or think possible, and that this node dare not take.
	disputed bool         // The time is Unconfirmed because the other cells that answer could not settle it.
}

// A verdict is what other cells have said of a time that is held off.
type verdict uint8

const (
	unasked   verdict = iota
	unsettled         // They cannot tell, or there are none.
	refuted           // One has shown that it is wrong.
)

func (t *trust) hold(origin kv.Timestamp, v verdict) {
	if v != unsettled {
		t.drifted = 0
	}
	t.held, t.verdict = origin, v
}

// publishedTrust is the part of a trust that any goroutine may read.
type publishedTrust struct {
	watched, steady, unconfirmed, wantsWitnesses atomic.Bool
	doubt, ahead                                 atomic.Int64 // See Testimony.
}

// IsUnconfirmed reports whether the node holds replicas, and has a time that nothing may expire by yet.
func (p *Published) IsUnconfirmed() bool { return p.outside.unconfirmed.Load() }

// MayExpireKeys reports whether the cell time is Known, and not IsUnconfirmed.
func (p *Published) MayExpireKeys() bool { return p.Known() && !p.IsUnconfirmed() }

// NoteStored takes the time that a range had stored before the node started. The cell has had that time, so returning
// to it needs no confirmation.
func (c *Clock) NoteStored(stored kv.Timestamp, now Reading) {
	c.trust.stored = max(c.trust.stored, stored.Add(-now.Mono))
}

// Doubt returns how much later than the cell time the true time may be.
func (c *Clock) Doubt() time.Duration {
	latest := max(c.currentOrigin(), c.trust.fleet)
	if c.trust.verdict != refuted {
		latest = max(latest, c.trust.held)
	}
	return latest.Sub(c.currentOrigin())
}

// IsInDoubt reports whether the time may need an operator: the clocks must be put right, or else accepted.
func (c *Clock) IsInDoubt() bool {
	return c.Doubt() > MaxStep || c.trust.disputed && c.standing() == Unconfirmed
}

// Accept takes an operator's word that most of the cell's wall clocks are right. The node's peers then follow it. It
// reports false if the node has no say, because it has no peers or has yet to agree with them.
func (c *Clock) Accept() bool {
	if len(c.peers) == 0 || !c.Agreed() {
		return false
	}
	if c.trust.held != 0 {
		c.setOrigin(c.trust.held)
	}
	c.setStanding(Witnessed)
	return true
}

func (c *Clock) standing() Standing {
	if !c.config.InFleet {
		return Accepted
	}
	return c.trust.standing
}

func (c *Clock) setStanding(s Standing) {
	c.trust.standing = s
	c.publishTrust()
}

// hasWatched reports whether the cell time rests on more than the word of the cell's clocks.
func (c *Clock) hasWatched() bool {
	return c.standing() == Witnessed || c.standing() == Accepted && c.trust.held != 0
}

// publishTrust follows every change of the trust, the origin or the peers.
func (c *Clock) publishTrust() {
	standing, hasPeers := c.standing(), len(c.peers) > 0
	if standing != Unconfirmed && c.Agreed() {
		c.trust.noteOwn(c.currentOrigin())
	}
	var doubt, ahead time.Duration
	if standing == Witnessed {
		c.trust.fleet = 0
	} else {
		doubt, ahead = c.Doubt(), max(c.trust.held, c.currentOrigin()).Sub(c.currentOrigin())
	}
	c.outside.doubt.Store(int64(doubt))
	c.outside.ahead.Store(int64(ahead))
	steady := standing == Witnessed && c.trust.held == 0
	c.outside.watched.Store(c.hasWatched())
	c.outside.steady.Store(steady)
	c.outside.unconfirmed.Store(standing == Unconfirmed && hasPeers)
	c.outside.wantsWitnesses.Store(c.config.InFleet && hasPeers && c.Known() && !steady)
}

func (t *trust) noteOwn(origin kv.Timestamp) {
	if highest := max(t.highest, t.stored); t.highest != 0 && origin > highest {
		t.stepped = min(t.stepped+origin.Sub(highest), MaxStep)
	}
	t.highest = max(t.highest, origin)
	t.reached = max(t.reached, origin)
}

// forgiveDrift takes off the steps what drift can explain.
func (t *trust) forgiveDrift(mono time.Duration) {
	drift := maxDrift(mono - t.steppedAt)
	t.stepped, t.steppedBack = max(0, t.stepped-drift), max(0, t.steppedBack-drift)
	if t.verdict == unsettled {
		t.drifted = min(t.drifted+drift, maxDriftedStep)
	}
	t.steppedAt = mono
}

func agree(a, b kv.Timestamp) bool { return a.Sub(b).Abs() <= MaxStep }

// allows reports whether an origin agrees with any in the interval.
func (i interval) allows(origin kv.Timestamp) bool { return agree(i.nearest(origin), origin) }

// noteMove follows a change of the origin, which was at before.
func (c *Clock) noteMove(before kv.Timestamp) {
	origin := c.currentOrigin()
	if agree(c.trust.held, origin) {
		c.trust.hold(0, unasked)
	}
	switch {
	case agree(before, origin):
	case !c.Agreed():
		c.trust.standing = Unconfirmed // The node is still choosing its first time.
	default:
		c.trust.standing = min(c.trust.standing, Accepted)
	}
	c.publishTrust()
}

// followMajority moves the cell time to where a majority of the clocks demand, unless that is too far.
func (c *Clock) followMajority(target kv.Timestamp) {
	t := &c.trust
	if c.mayFollow(target) {
		t.steppedBack = min(max(0, t.steppedBack+c.currentOrigin().Sub(target)), MaxStep)
		t.hold(0, unasked)
		c.setOrigin(target)
		return
	}
	if further := target.Sub(max(t.held, c.currentOrigin())); further > c.tolerance() {
		// The monotonic clocks may have stood still. Leases and lags must allow for that at once.
		for tally := range tallies {
			c.skipTo(tally, further)
		}
	}
	switch {
	case !c.config.InFleet:
		t.hold(target, unsettled)
	case agree(t.held, target):
		t.held = target
	default:
		t.hold(target, unasked)
	}
	c.publishTrust()
}

func (c *Clock) mayFollow(target kv.Timestamp) bool {
	t := &c.trust
	if back := c.currentOrigin().Sub(target); back > 0 {
		return c.standing() != Witnessed && t.fleet == 0 || back <= MaxStep-t.steppedBack+c.tolerance()
	}
	return c.standing() == Unconfirmed || target.Sub(max(t.reached, t.stored)) <= MaxStep-t.stepped+t.drifted+c.tolerance()
}

// holdsStepBack reports whether most of the cell's clocks are behind its time.
func (c *Clock) holdsStepBack() bool { return c.trust.held != 0 && c.trust.held < c.currentOrigin() }

// notePeerStanding takes what a peer knows of its own cell time, whose origin is among those given.
func (c *Clock) notePeerStanding(standing Standing, doubt time.Duration, origins interval) {
	if standing == Unconfirmed {
		return
	}
	c.trust.reached = max(c.trust.reached, origins.earliest)
	if !c.Agreed() {
		return
	}
	if c.standing() == Unconfirmed && !origins.allows(c.currentOrigin()) {
		c.setOrigin(origins.earliest)
	}
	if standing == Witnessed && c.holdsStepBack() && origins.allows(c.trust.held) && !origins.allows(c.currentOrigin()) {
		c.setOrigin(c.trust.held) // An operator has accepted the clocks there.
	}
	if standing > c.standing() && origins.allows(c.currentOrigin()) {
		if doubt > MaxStep {
			c.trust.fleet = c.currentOrigin().Add(doubt) // The node may lead ranges before it has asked any cell.
		}
		c.setStanding(standing)
	}
}
