package eval

import (
	"cmp"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A caller's own request ID carries no date, so nothing but its record can tell a repeat from a new use. The record must
// therefore last long enough for a queue that redelivers, and end soon enough for an ID that is used daily.
//
// Its age is measured twice. Watched time is what monotonic clocks have seen pass, so it is never too much, and only
// it frees an ID. The date also counts an outage, but it may be wrong. If only the date says that a record is old, the range
// cannot tell a repeat from a new use, and refuses the request as unknown. Both are in the record, so every copy of it
// ends at the same moment, however long its slot stays on the disk. See journal/6020-only-watched-time-frees-an-id.md.

// DefaultOwnIDWindow is the Limits.OwnIDWindow of a node that sets none.
const DefaultOwnIDWindow = 12 * time.Hour

// ownIDMargin is added to the window. It covers a monotonic clock that is slewed. It is also how often a quiet range logs its
// watched time, and so the most of that which a restart can lose.
func (l *Limits) ownIDMargin() time.Duration { return l.ownIDWindow() / 12 }

func (l *Limits) ownIDWindow() time.Duration {
	return max(cmp.Or(l.OwnIDWindow, DefaultOwnIDWindow), l.RetryWindow)
}

// ownIDLife is how long a record counts.
func (l *Limits) ownIDLife() time.Duration { return l.ownIDWindow() + l.ownIDMargin() }

// watchedTime is the clock by which records expire.
func (m *Meta) watchedTime() kv.Timestamp { return m.Time - m.Window.Unwatched }

// recordDate is the clock by which records lapse. It is the cell time, without the steps forward that a leader has seen.
func (e *Evaluator) recordDate() kv.Timestamp { return e.now.Wall - e.batch.Meta.Window.Steps }

// dateRecord gives a new record its two ends.
func (e *Evaluator) dateRecord(h *recordHeader) {
	life := e.limits.ownIDLife()
	h.expires = max(e.batch.Meta.watchedTime().Add(life), 1)
	h.lapses = max(e.recordDate().Add(life), 1)
}

func (e *Evaluator) hasExpired(h recordHeader) bool {
	return h.expires != 0 && h.expires <= e.batch.Meta.watchedTime()
}

// hasLapsed reports whether a record's date has passed. One from folder format 8 has a single date for both its ends.
func (e *Evaluator) hasLapsed(h recordHeader) bool {
	return h.expires != 0 && cmp.Or(h.lapses, h.expires) <= e.recordDate()
}

var lapsedID = kv.Failure(kv.TooOld, "this request id was used before an outage, a restore or a change of the cell's clocks, so "+
	"the cell cannot tell a repeat from a new request; nothing was applied now; if the request is new, send it with another id")

// watch counts time that has passed on this node's monotonic clock.
func (e *Evaluator) watch(elapsed time.Duration) {
	w := &e.batch.Meta.Window
	w.OwnIDAge = min(w.OwnIDAge+elapsed, e.limits.ownIDLife())
	if w.hasOwnIDs() {
		w.Unwatched = w.Unwatched.Add(-elapsed)
		e.watchedUnlogged += elapsed
	}
}

// setTime changes the range's time, and leaves its watched time as it is. A range with no own IDs has no need of that, and
// its entries are shorter without.
func (m *Meta) setTime(t kv.Timestamp) {
	if m.Window.hasOwnIDs() {
		m.Window.Unwatched += t - m.Time
	}
	m.Time = t
}

// ageRecords follows the node's clocks from e.now to now.
func (e *Evaluator) ageRecords(now Time, elapsed time.Duration) {
	w := &e.batch.Meta.Window
	w.Age += elapsed
	e.watch(elapsed)
	if step := dateShift(e.now.Wall.Add(elapsed), now.Wall); step > 0 && w.hasOwnIDs() {
		w.Steps += step
		e.stepUnlogged = true
	}
}

// ownIDsNeedEntry reports whether the next leader should be told how the records have aged.
func (e *Evaluator) ownIDsNeedEntry() bool {
	return e.stepUnlogged || e.watchedUnlogged >= e.limits.ownIDMargin()
}

// dateShift returns what to add to a date on one clock to have it on another. Clocks that are within maxSkew count as
// the same, so that a date is normally copied exactly.
func dateShift(from, to kv.Timestamp) kv.Timestamp {
	if to.Sub(from).Abs() <= maxSkew {
		return 0
	}
	return to - from
}

// A recordShift is what to add to the two ends of a record.
//
// In a stream, a record's expiry is the watched time that it has left, so that no clock of either cell can shorten
// that on the way. The date at which it lapses is in the receiver's cell time.
type recordShift struct{ expires, lapses kv.Timestamp }

func (e *Evaluator) shiftIntoStream(receiversClock kv.Timestamp) recordShift {
	return recordShift{expires: -e.batch.Meta.watchedTime(), lapses: dateShift(e.recordDate(), cmp.Or(receiversClock, e.now.Wall))}
}

func (e *Evaluator) shiftOutOfStream() recordShift {
	return recordShift{expires: e.batch.Meta.watchedTime(), lapses: dateShift(e.now.Wall, e.recordDate())}
}

// apply returns a record with its ends moved, and of the same length.
func (s recordShift) apply(retry Retry) Retry {
	if retry.ID.Dated() {
		return retry
	}
	h, answer := splitRecord(retry.Record)
	if h.expires == 0 {
		return retry
	}
	h.expires = cmp.Or(h.expires+s.expires, -1) // Zero would mean that it has none.
	if h.lapses != 0 {
		h.lapses = max(h.lapses+s.lapses, 1)
	}
	retry.Record = append(h.append(make([]byte, 0, len(retry.Record))), answer.Rest()...)
	return retry
}
