package stream

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A stream's lag is about the writes of one epoch. That is all that a move, a failover and a lag limit ask, since each of
// them knows the present epoch. A reader asks about every write, and the standby may not have heard that its span has a new
// home. The old one still answers pulls, but it is frozen or has lost its lease. So a reader's lag counts from no later than
// the last moment at which the whole home was serving. See journal/bugs/5044-a-frozen-home-vouched-for-its-standby.md.

// lastServed returns the last moment at which the whole of the member's home is known to have been serving. A source's
// served is when the last pull was sent that found all its ranges so.
func (m *member) lastServed() moment {
	if whole := m.sourcesServed(); whole.known {
		m.served = m.served.orLater(whole.at)
	}
	return m.served
}

func (m *member) sourcesServed() moment {
	whole := moment{at: actor.Forever, known: m.ranges() > 0}
	for f := range m.sources {
		whole = whole.orEarlier(f.served)
	}
	return whole
}

// orEarlier is unknown if either moment is.
func (m moment) orEarlier(other moment) moment {
	return moment{at: min(m.at, other.at), known: m.known && other.known}
}

func (m moment) orLater(at time.Duration) moment {
	if m.known && m.at > at {
		return m
	}
	return moment{at: at, known: true}
}

// lagForReaders bounds the age of any acknowledged write that a ready member lacks, in whichever epoch.
func (r *receiver) lagForReaders(t *actor.Task, m *member) time.Duration {
	if m == nil || !m.lastServed().known || !r.fresh.known {
		return kv.LagUnknown
	}
	return t.AgeOf(min(r.fresh.at, m.served.at))
}

// markServed sets progress.Unvouched, for a head whose marks stand for a moment.
func (m *member) markServed(t *actor.Task, marked time.Duration) {
	m.Unvouched = kv.LagUnknown
	if m.lastServed().known {
		m.Unvouched = max(0, t.AgeOf(m.served.at)-t.AgeOf(marked))
	}
}

// recallServed undoes markServed.
func (m *member) recallServed(marked moment) {
	if marked.known && m.Unvouched != kv.LagUnknown {
		m.served = moment{at: marked.at - m.Unvouched, known: true}
	}
}
