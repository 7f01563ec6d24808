package loan

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A line is the broker's conversation with one cell. It is quiet while no loan is
// open and the cell has the broker's list.
type line struct {
	broker *Broker
	cell   string

	wanted bool // Somebody waits for a question that has yet to leave.
	asking bool // And for this one.
	asked  bool // A question has ended, with an answer or without.

	// From the last answer.
	poll   poll
	knows  list
	digest uint64

	failing     bool
	failedSince time.Duration
}

func (l *line) run(t *actor.Task) {
	b := l.broker
	for {
		l.wanted, l.asking = false, l.wanted
		sent := b.digest
		news := l.ask(t)
		if b.change(t, func(v view, loans list) (list, error) { return v.plan(loans.join(news)), nil }) != nil {
			return
		}
		l.asking, l.asked = false, true
		t.Until(askEvery, func() bool { return l.wanted || b.digest != sent })
		t.Until(actor.Forever, func() bool {
			return l.wanted || l.failing || l.digest != b.digest || slices.ContainsFunc(b.loans(), func(l loan) bool { return l.Stage != returned })
		})
	}
}

// ask returns the cell's list, if that is not the broker's.
func (l *line) ask(t *actor.Task) (news list) {
	ours, out, askedAt := l.broker.loans(), exchange{Digest: l.broker.digest}, t.Now()
	if l.digest != out.Digest {
		out.Loans = ours
	}
	in, err := actor.Call[exchange](t, actor.CellLeader(l.cell), methodExchange, out, actor.Timeout)
	if err != nil {
		if !l.failing {
			l.failing, l.failedSince = true, askedAt
		}
		return nil
	}
	if l.failing, l.poll, l.digest, l.knows = false, in.Poll, in.Digest, ours; in.Digest != out.Digest {
		l.knows = in.Loans
	}
	return in.Loans
}

// awaited reports whether it is worth waiting for the line, which may be nil.
func (l *line) awaited(afresh bool, now time.Duration) bool {
	return l == nil || !l.asked || afresh && !l.dark(now) && (l.wanted || l.asking)
}

func (l *line) dark(now time.Duration) bool { return l.failing && now-l.failedSince >= darkAfter }

func (l *line) standing(c fleet.Cell, now time.Duration) standing {
	return standing{
		name: c.Name, duty: c.Duty, poll: l.poll, knows: l.knows,
		answers: l.digest != 0 && !l.failing, dark: l.dark(now),
	}
}
