package celltime

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// This file settles a node's time by those of other cells. A node asks them only until its time is Witnessed, and while it
// holds a step off, so a fleet with right clocks asks nothing after its start.

// A Testimony is the time of another cell, or of the directory.
type Testimony struct {
	Time kv.Timestamp `json:"time"`

	Witnessed bool `json:"witnessed,omitempty"` // See Standing.
	Steady    bool `json:"steady,omitempty"`    // It is Witnessed, and the cell's own clocks do not dispute it.

	// Arrived is the asker's monotonic clock, when it had the answer.
	Arrived time.Duration `json:"-"`
}

// origin is never later than the witness's.
func (t Testimony) origin() kv.Timestamp { return t.Time.Add(-t.Arrived) }

// Testify returns what to tell another cell, given the cell time.
func (p *Published) Testify(now kv.Timestamp) Testimony {
	return Testimony{Time: now, Witnessed: p.outside.witnessed.Load(), Steady: p.outside.steady.Load()}
}

// WantsWitnesses reports whether the node should ask other cells for the time, and give their answers to Judge.
func (p *Published) WantsWitnesses() bool { return p.outside.wantsWitnesses.Load() }

// A backing is how many cells have some time. One that is steady outweighs any number that are not, and so does one that has
// kept a witnessed time, since cells that start or step together may share a wrong time service.
type backing struct{ steady, witnessed, cells int }

func (b backing) compare(other backing) int {
	return cmp.Or(b.steady-other.steady, b.witnessed-other.witnessed, b.cells-other.cells)
}

// Judge takes the answers of one round of questions.
func (c *Clock) Judge(testimonies []Testimony) {
	if len(testimonies) == 0 || !c.WantsWitnesses() {
		return
	}
	own, t := c.currentOrigin(), &c.trust
	testimonies = slices.DeleteFunc(slices.Clone(testimonies), func(w Testimony) bool {
		return !w.Steady && !agree(w.origin(), own) && t.stored.Sub(w.origin()) > MaxStep // This cell has been past it.
	})
	best, backed, decided := c.bestBacked(testimonies)
	t.refuted, t.fleet, t.disputed = false, 0, false
	switch {
	case !decided || backed == backing{cells: 1}:
		t.disputed = slices.ContainsFunc(testimonies, func(w Testimony) bool { return own.Sub(w.origin()) > MaxStep })
		if !t.disputed {
			t.standing = max(t.standing, Accepted)
		}
	case agree(best, own):
		t.standing = Witnessed
		t.refuted = backed.steady > 0
	case agree(best, t.held):
		c.setOrigin(t.held)
		t.standing = Witnessed
	case best > own:
		t.standing, t.fleet = Accepted, best
	case t.standing == Unconfirmed:
		c.agreed.Store(true)
		c.setOrigin(best)
		t.standing = Witnessed
		t.held, t.refuted = own, backed.steady > 0
	}
	c.publishTrust()
}

// bestBacked returns the origin that has the most backing, unless a different one has as much.
func (c *Clock) bestBacked(testimonies []Testimony) (best kv.Timestamp, most backing, decided bool) {
	best = c.currentOrigin()
	most, decided = c.backingOf(best, testimonies), true
	for _, w := range testimonies {
		backed := c.backingOf(w.origin(), testimonies)
		if order := backed.compare(most); order > 0 {
			best, most, decided = w.origin(), backed, true
		} else if order == 0 && !agree(w.origin(), best) {
			decided = false
		}
	}
	return best, most, decided
}

// backingOf counts this cell for both of its times, if it is holding one off.
func (c *Clock) backingOf(origin kv.Timestamp, testimonies []Testimony) (b backing) {
	if agree(origin, c.currentOrigin()) || agree(origin, c.trust.held) {
		b.cells++
	}
	if agree(origin, c.currentOrigin()) && c.trust.standing == Witnessed {
		b.witnessed++
	}
	for _, w := range testimonies {
		if !agree(origin, w.origin()) {
			continue
		}
		b.cells++
		if w.Steady {
			b.steady++
		}
		if w.Witnessed {
			b.witnessed++
		}
	}
	return b
}
