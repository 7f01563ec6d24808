package changefeed

import (
	"math"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// StartAt returns a cursor that will deliver a segment's changes from a time on, as their versions tell it.
func StartAt(segment kv.Segment, since kv.Timestamp) Cursor {
	return Cursor{{place: place{segment: segment, step: seeking, log: segment.First, after: Stamp{Clock: since}}}}
}

// seek finds the log that covered the segment at the time in r.after, and there the first record from that time on.
func (r *reader) seek() error {
	l, since := r.current, r.after.Clock
	if r.isFirstRequest() { // This is the log that covers the segment now. What one log covers now, one covered then.
		r.generation = l.generation
		if l.last < r.segment.Last {
			rest := StartAt(kv.Segment{First: l.last + 1, Last: r.segment.Last}, since)[0]
			r.answer.places, r.segment.Last = append(r.answer.places, rest.place), l.last
		}
	}
	if l.born.Clock >= since || l.bornLast < r.segment.First {
		r.seekLeft()
		return nil
	}
	beyond, err := firstWhere(l.first, l.next+1, func(number uint64) (bool, error) {
		before, err := l.stampBefore(number)
		return before.Clock >= since, err
	})
	if err != nil || beyond == l.first {
		r.answer.verdict = trimmed
		return err
	}
	r.coveredIn = math.MaxUint64
	return r.goBack(beyond - 1)
}

func (r *reader) seekLeft() {
	r.epoch = max(r.epoch, r.rangeEpoch)
	switch l := r.current; {
	case l.position > 0:
		r.log = l.position - 1
	case r.settings.FromBirth: // The segment had no changes before its first log, so the whole feed will do.
		r.step, r.log, r.after = entering, 0, Stamp{}
	default:
		r.answer.verdict = notYetOn
	}
}
