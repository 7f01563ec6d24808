package celltime

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Message lets its receiver measure the sender's clocks. One goes with every heartbeat.
type Message struct {
	// Stamp is the sender's monotonic clock plus its nonce. It means nothing to the receiver, which sends it back.
	Stamp uint64

	// Echo is the last Stamp that the sender got from the receiver, or zero. Held is the time from that stamp's
	// arrival to the reading of Wall, which the receiver subtracts from the round trip.
	Echo uint64
	Held time.Duration

	Wall     kv.Timestamp  // The sender's wall clock, which is its vote.
	CellTime kv.Timestamp  // The sender's cell time at the same moment, or zero unless that is agreed.
	Standing Standing      // Of that.
	Doubt    time.Duration // See Testimony.

	// Urgent asks for a Message in return at once, as when the sender has no agreed time. A reply never sets it.
	Urgent bool
}

// A link is what a node knows of one other node's clock.
type link struct {
	stamp   uint64        // The last that the other node sent.
	arrived time.Duration // When that arrived.

	lead       [tallies]time.Duration // How far its cell time is ahead of this node's, as far as each tally has counted that.
	aheadSince time.Duration          // Zero unless it is ahead.

	measured   bool
	measuredAt time.Duration // The other node read its clock no earlier than this.
	origins    interval      // Where the origin of its wall clock was then.
}

// Heartbeat returns the Message that goes with a heartbeat to a node.
func (c *Clock) Heartbeat(to cell.NodeID, now Reading) Message {
	m := c.Reply(to, now)
	m.Urgent = !c.Agreed()
	return m
}

// Question returns a Message that any node answers, so that one which is no peer can be measured.
func (c *Clock) Question(to cell.NodeID, now Reading) Message {
	m := c.Reply(to, now)
	m.Urgent = true
	return m
}

// Reply returns the Message that answers an urgent one.
func (c *Clock) Reply(to cell.NodeID, now Reading) Message {
	m := Message{Stamp: c.config.Nonce + uint64(now.Mono), Wall: now.Wall}
	if c.Agreed() {
		m.CellTime = c.Now(now)
		m.Standing, m.Doubt = c.standing(), time.Duration(c.outside.doubt.Load())
	}
	if l := c.links[to]; l != nil {
		m.Echo = l.stamp
		m.Held = now.Mono - l.arrived
	}
	return m
}

// Receive takes a Message, and corrects the cell time if a majority now demands that. Arrived is a reading of the
// monotonic clock from after the message came in, which now need not be.
func (c *Clock) Receive(from cell.NodeID, m Message, arrived time.Duration, now Reading) {
	l := c.links[from]
	if l == nil {
		l = new(link)
		c.links[from] = l
	}
	l.stamp = m.Stamp
	l.arrived = arrived
	c.notePeerAhead(l, m, arrived)

	// The sender read its clocks after it had held our stamp for a while, and before its message arrived here.
	sent := time.Duration(m.Echo - c.config.Nonce)
	readAfter := min(sent+m.Held-maxDrift(m.Held), arrived)
	echoIsOurs := m.Echo != 0 && 0 <= sent && sent <= arrived
	if !echoIsOurs || arrived-readAfter > c.config.Lifetime {
		return
	}
	l.measured = true
	l.measuredAt = readAfter
	l.origins = interval{earliest: m.Wall.Add(-arrived), latest: m.Wall.Add(-readAfter)}

	if !c.Agreed() && m.CellTime != 0 {
		c.Follow(m.CellTime, readAfter, arrived, now)
	}
	c.trust.forgiveDrift(arrived)
	c.notePeerStanding(m.Standing, m.Doubt, interval{earliest: m.CellTime.Add(-arrived), latest: m.CellTime.Add(-readAfter)})
	switch {
	case !c.Agreed():
		c.start(now)
	case !l.origins.contains(c.currentOrigin()) || c.trust.held != 0:
		// A vote that agrees with the cell time cannot complete a majority against it, and is the usual case.
		c.correct(now)
	}
}

// maxDrift returns how far two clocks can drift apart in a time. docs/promises/assumptions.md assumes that no monotonic clock
// runs over 10% faster than another.
func maxDrift(d time.Duration) time.Duration { return d.Abs() / 10 }

// An interval holds the times from earliest to latest, inclusive.
type interval struct{ earliest, latest kv.Timestamp }

func (i interval) contains(t kv.Timestamp) bool { return i.earliest <= t && t <= i.latest }
func (i interval) width() time.Duration         { return i.latest.Sub(i.earliest) }
func (i interval) middle() kv.Timestamp         { return i.earliest + (i.latest-i.earliest)/2 }

// nearest returns the time in the interval that is closest to t.
func (i interval) nearest(t kv.Timestamp) kv.Timestamp { return min(max(t, i.earliest), i.latest) }

func (i interval) widened(by time.Duration) interval {
	return interval{earliest: i.earliest.Add(-by), latest: i.latest.Add(by)}
}
