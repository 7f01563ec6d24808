package celltime

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// This file settles a node's time by those of other cells. A node asks them only until its time is Witnessed, and while it
// holds a step off, so a fleet with right clocks asks nothing after its start.

// startPatience is how long a node that starts waits for silent cells before it reports that as a dispute.
const startPatience = 30 * time.Second

// A Testimony is the time of another cell, or of the directory.
type Testimony struct {
	Time kv.Timestamp `json:"time"`

	Watched bool `json:"watched,omitempty"` // It rests on more than the word of that cell's clocks.
	Steady  bool `json:"steady,omitempty"`  // It is Witnessed, and the cell's own clocks do not dispute it.

	// Until its time is Witnessed, a cell says how much later the true time may be, and how much of that its own clocks show.
	Doubt time.Duration `json:"doubt,omitempty"`
	Ahead time.Duration `json:"ahead,omitempty"`

	// These are the asker's monotonic clock, before it asked and once it had the answer.
	Sent, Arrived time.Duration `json:"-"`
}

func (t Testimony) origins() interval {
	return interval{earliest: t.Time.Add(-t.Arrived), latest: t.Time.Add(-t.Sent)}
}

func (t Testimony) isBefore(origin kv.Timestamp) bool {
	return origin.Sub(t.origins().latest) > MaxStep
}

// confirms reports whether the witness has watched a time, and has no doubt left from before it was Witnessed.
func (t Testimony) confirms(origin kv.Timestamp) bool {
	return t.Watched && t.Doubt <= MaxStep && t.origins().allows(origin)
}

// A Round is the answers to one round of questions.
type Round struct {
	Answers  []Testimony
	Complete bool // They are from the directory, and from every other cell that has not been failed over.
}

// Testify returns what to tell another cell, given the cell time.
func (p *Published) Testify(now kv.Timestamp) Testimony {
	o := &p.outside
	return Testimony{Time: now, Watched: o.watched.Load(), Steady: o.steady.Load(), Doubt: time.Duration(o.doubt.Load()), Ahead: time.Duration(o.ahead.Load())}
}

// WantsWitnesses reports whether the node should ask other cells for the time, and give their answers to Judge.
func (p *Published) WantsWitnesses() bool { return p.outside.wantsWitnesses.Load() }

// A backing is how many cells have some time. One that is steady outweighs any number that are not, and so does one that has
// watched its time, since cells that start or step together may share a wrong time service.
type backing struct{ steady, watched, cells int }

func (b backing) compare(other backing) int {
	return cmp.Or(b.steady-other.steady, b.watched-other.watched, b.cells-other.cells)
}

// Judge settles the node's time, as far as a round allows.
func (c *Clock) Judge(round Round) {
	if len(round.Answers) == 0 || !c.WantsWitnesses() {
		return
	}
	if c.holdsStepBack() && c.judgeStepBack(round.Answers) && c.trust.standing == Witnessed {
		return
	}
	own, t := c.currentOrigin(), &c.trust
	wasWitnessed, doubted := t.standing == Witnessed, kv.Timestamp(0)
	if c.Doubt() > MaxStep {
		doubted = own.Add(c.Doubt())
	}
	answers := slices.DeleteFunc(slices.Clone(round.Answers), func(w Testimony) bool {
		return !w.Steady && !w.origins().allows(own) && w.isBefore(t.stored) // This cell has been past it.
	})
	hasEarlier := func(origin kv.Timestamp) bool {
		return slices.ContainsFunc(answers, func(w Testimony) bool { return w.isBefore(origin) })
	}
	best, backed, decided := c.bestBacked(answers)

	// Cells that have only started may share a wrong time. One that is silent, or earlier, may be the only one that is right.
	unwatched := t.standing == Unconfirmed && backed.watched == 0
	t.fleet, t.disputed = 0, false
	verdict := unsettled
	switch {
	case unwatched && !round.Complete:
		t.disputed = t.steppedAt > startPatience
	case unwatched && hasEarlier(min(best, own)):
		t.disputed = true
	case !decided || backed == backing{cells: 1}:
		if t.disputed = hasEarlier(own); !t.disputed {
			t.standing = max(t.standing, Accepted)
		}
	case agree(best, own):
		t.standing = Witnessed
		if backed.steady > c.backingOf(t.held, answers).steady {
			verdict = refuted
		}
	case agree(best, t.held):
		c.setOrigin(t.held)
		t.standing = Witnessed
	case t.held != 0 && backed.steady > 0: // Nothing else corrects a time that its own clocks dispute.
		c.setOrigin(best)
		t.standing, verdict = Witnessed, refuted
	case best > own && (backed.steady == 0 || backed.steady == 1 && !round.Complete): // To take it would expire keys for good.
		t.standing, t.fleet = Accepted, best
	case best > own || t.standing == Unconfirmed:
		c.agreed.Store(true)
		c.setOrigin(best)
		t.standing, t.held = Witnessed, own
		if backed.steady > 0 {
			verdict = refuted
		}
	}
	if !wasWitnessed && t.standing != Unconfirmed {
		c.keepDoubt(doubted, Round{Answers: answers, Complete: round.Complete})
	}
	if c.holdsStepBack() {
		verdict = refuted
	}
	if t.held != 0 {
		t.hold(t.held, verdict)
	}
	c.publishTrust()
}

// keepDoubt stops cells that are in doubt from confirming each other's time. It is given the latest origin that the node had thought
// possible, if it was in doubt. A doubt spreads and lasts, until a witness confirms the time, or everybody has answered and no
// clocks show a later one.
func (c *Clock) keepDoubt(doubted kv.Timestamp, round Round) {
	own, shown := c.currentOrigin(), c.trust.held
	for _, w := range round.Answers {
		if w.confirms(own) {
			return
		}
		shown = max(shown, w.origins().earliest.Add(w.Ahead))
		if w.Doubt > MaxStep {
			doubted = max(doubted, w.origins().earliest.Add(w.Doubt))
		}
	}
	latest := shown
	if !round.Complete {
		latest = max(shown, doubted)
	}
	if min(doubted, latest).Sub(own) > MaxStep {
		c.trust.standing, c.trust.fleet = Accepted, latest
	}
}

// judgeStepBack keeps the node's time if more of the other cells' clocks agree with it than with this cell's, and reports
// that it has. Otherwise the node follows its clocks. So a fleet that was ahead goes back once all its clocks are put right.
// Clocks that are later than the node's time count for it too, while their cell is in doubt.
func (c *Clock) judgeStepBack(answers []Testimony) (kept bool) {
	backingByClocks := func(origin kv.Timestamp) (b backing) {
		for _, w := range answers {
			if w.origins().allows(origin) && w.Steady {
				b.steady++
			} else if w.origins().allows(origin) && (!w.Watched || w.Ahead > 0 && origin == c.currentOrigin()) {
				b.cells++
			}
		}
		return b
	}
	if kept = backingByClocks(c.currentOrigin()).compare(backingByClocks(c.trust.held)) > 0; !kept {
		c.setOrigin(c.trust.held)
	}
	return kept
}

// bestBacked returns the origin that has the most backing, unless a different one has as much. A witness stands for this
// cell's own time, or for the one that it holds off, if it allows that.
func (c *Clock) bestBacked(answers []Testimony) (best kv.Timestamp, most backing, decided bool) {
	best = c.currentOrigin()
	most, decided = c.backingOf(best, answers), true
	for _, w := range answers {
		origin := w.origins().earliest
		if own := c.currentOrigin(); w.origins().allows(own) {
			origin = own
		} else if w.origins().allows(c.trust.held) {
			origin = c.trust.held
		}
		backed := c.backingOf(origin, answers)
		if order := backed.compare(most); order > 0 {
			best, most, decided = origin, backed, true
		} else if order == 0 && !w.origins().allows(best) {
			decided = false
		}
	}
	return best, most, decided
}

// backingOf counts this cell for both of its times, if it is holding one off.
func (c *Clock) backingOf(origin kv.Timestamp, answers []Testimony) (b backing) {
	if agree(origin, c.currentOrigin()) || agree(origin, c.trust.held) {
		b.cells++
	}
	if agree(origin, c.currentOrigin()) && c.hasWatched() {
		b.watched++
	}
	for _, w := range answers {
		if !w.origins().allows(origin) {
			continue
		}
		b.cells++
		if w.Steady {
			b.steady++
		}
		if w.Watched {
			b.watched++
		}
	}
	return b
}
