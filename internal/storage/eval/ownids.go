package eval

import (
	"cmp"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A caller's own request ID carries no date, so nothing but its record can tell a repeat from a new use. The record must
// therefore last long enough for a queue that redelivers, and end soon enough for an ID that is used daily. Each such
// record has an expiry, which alone decides whether it counts. So every copy of it ends at the same moment, however long
// its slot stays on the disk. See journal/5010-own-request-ids.md.

// DefaultOwnIDWindow is the Limits.OwnIDWindow of a node that sets none.
const DefaultOwnIDWindow = 12 * time.Hour

// ownIDLife is how long a record counts. The extra twelfth covers what dateShift may cost it.
func (l *Limits) ownIDLife() time.Duration {
	window := max(cmp.Or(l.OwnIDWindow, DefaultOwnIDWindow), l.RetryWindow)
	return window + window/12
}

// recordTime is the clock by which records expire. It is the range's time, without the steps that a leader has seen it take.
func (e *Evaluator) recordTime() kv.Timestamp { return e.batch.Meta.Time - e.batch.Meta.Window.Steps }

func (e *Evaluator) hasExpired(h recordHeader) bool {
	return h.expires != 0 && h.expires <= e.recordTime()
}

// dateShift returns what to add to a date on one clock to have it on another. Clocks that are within maxSkew count as
// the same, so that a date is normally copied exactly.
func dateShift(from, to kv.Timestamp) kv.Timestamp {
	if to.Sub(from).Abs() <= maxSkew {
		return 0
	}
	return to - from
}

// ageRecords follows a change of the range's time, which was at before until elapsed ago.
func (e *Evaluator) ageRecords(before kv.Timestamp, elapsed time.Duration) {
	meta := &e.batch.Meta
	unled := max(e.now.Wall.Sub(before), 0) // Only the cell time can tell how long the range was without a leader.
	meta.Window.Age += elapsed
	meta.Window.OwnIDAge = min(meta.Window.OwnIDAge+elapsed+min(unled, e.limits.ownIDLife()), e.limits.ownIDLife())
	e.noteStep(max(before, e.now.Wall).Add(elapsed), meta.Time)
}

// noteStep keeps a step of the range's time out of recordTime.
func (e *Evaluator) noteStep(from, to kv.Timestamp) {
	if step := dateShift(from, to); step != 0 {
		e.batch.Meta.Window.Steps += step
		e.stepUnlogged = e.batch.Meta.Window.hasOwnIDs()
	}
}

// redated returns a record with its expiry moved.
func redated(encoded []byte, shift kv.Timestamp) []byte {
	if shift == 0 {
		return encoded
	}
	h, answer := splitRecord(encoded)
	if h.expires == 0 {
		return encoded
	}
	h.expires = max(h.expires+shift, 1)
	return append(h.append(nil), answer.Rest()...)
}

// takeRecord stores a record that has come from the home, with an expiry in this cell's time.
func (e *Evaluator) takeRecord(retry Retry) {
	if !retry.ID.Dated() {
		retry.Record = redated(retry.Record, dateShift(e.now.Wall, e.recordTime()))
	}
	e.keep(retry)
}

// isExpiredRetry reports whether a record no longer counts. A backfill must leave it out, or it could overwrite the record
// of the ID's next use.
func (e *Evaluator) isExpiredRetry(retry Retry) bool {
	h, _ := splitRecord(retry.Record)
	return e.hasExpired(h)
}
