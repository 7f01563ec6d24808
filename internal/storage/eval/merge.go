package eval

import "time"

// CanAbsorb reports whether the range could take over a neighbor in some state, with no promise of either weakened.
//
// Neither may have a role or a backup's cut, since nothing here combines two backlogs or two cuts. Nor may either's time
// be ahead of the cell time, because the other's keys would then expire early.
func (e *Evaluator) CanAbsorb(right Meta) bool {
	isPlain := func(s Span) bool { return s == Span{Reopenings: s.Reopenings, Feed: right.Span.Feed} }
	return isPlain(e.batch.Meta.Span) && isPlain(right.Span) && max(e.sealedTime, right.Time) <= e.now.Wall
}

// Absorb returns the state of a range that has taken over a neighbor. It needs a new Evaluator.
func (m Meta) Absorb(right Meta, retryWindow time.Duration) Meta {
	m.Clock = max(m.Clock, right.Clock)
	m.Time = max(m.Time, right.Time)
	m.NextExpiry = earliest(m.NextExpiry, right.NextExpiry)
	m.Window.absorb(right.Window, retryWindow)
	return m
}

// absorb leaves every record in its slot. If the other range was filling another slot, that may be the next to be dropped,
// so the next turn waits for a whole window.
func (w *Window) absorb(other Window, window time.Duration) {
	if w.Age = min(w.Age, other.Age); w.Slot != other.Slot {
		w.Age = min(w.Age, window/(Slots-1)-window)
	}
	w.Forgotten = max(w.Forgotten, other.Forgotten)
	for slot, born := range other.Newest {
		w.Newest[slot] = max(w.Newest[slot], born)
	}
}
