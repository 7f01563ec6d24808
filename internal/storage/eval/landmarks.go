package eval

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// Landmarks are what a follower has received from a home's range. Each pull repeats them, and a range that they do not
// match has another history than the follower.
//
// Follower.Sent cannot always show that. If a restore is undone, the disks that return may have sent answers that never
// arrived, so the follower seems merely behind. See journal/bugs/1901-a-standby-missed-a-restore-that-was-undone.md.
type Landmarks struct {
	// Entry is the clock of the last entry, so the range has no other up to Pull.After. It is zero if it is not known.
	Entry kv.Timestamp `json:",omitempty"`

	// FirstWrite is the latest of the range's FirstWrites. A range lists such a write until it has been copied.
	FirstWrite kv.Version `json:",omitempty"`
}

// With returns the landmarks after an answer. LastEntry is the clock of the last entry in it, or zero.
func (l Landmarks) With(answer *Pulled, lastEntry kv.Timestamp) Landmarks {
	l.Entry = max(l.Entry, lastEntry)
	if answer.Last <= answer.To {
		l.Entry = max(l.Entry, answer.Last, 1) // To know that there has been no entry is to know something.
	}
	for _, version := range answer.FirstWrites {
		if version <= answer.To {
			l.FirstWrite = max(l.FirstWrite, version)
		}
	}
	return l
}

// checkLandmarks notices a follower that differs from this range even before Sent. If the range has merely gone back, the
// two agree as far as Sent, and that is left to compare.
func (e *Evaluator) checkLandmarks(f *Follower, p Pull) (err error) {
	if f.returned() {
		return nil // Nothing is known of what it has.
	}
	write := p.Landmarks.FirstWrite
	differs := f.Copied < write && write <= f.Sent && !slices.Contains(e.batch.Meta.Span.Backlog.FirstWrites.list(), write)
	seemsBehind := p.After <= f.Sent && !f.Ahead && !f.Lost
	if !differs && seemsBehind && p.Leadership != e.opened { // A follower that knows this leadership has been checked in it.
		differs, err = e.hasOtherEntries(f, p)
	}
	if differs {
		f.Sent = min(f.Sent, f.Copied) // The two are known to agree no further.
		f.Ahead = true
		e.stamp = true
	}
	return err
}

// hasOtherEntries reports whether the range lacks a follower's last entry, or has a later one that the follower has passed.
func (e *Evaluator) hasOtherEntries(f *Follower, p Pull) (bool, error) {
	last, agreed := p.Landmarks.Entry, max(f.Copied, e.batch.Meta.Span.Backlog.Floor)
	if last == 0 || last > min(f.Sent, e.view.stored) || max(last, p.After) <= agreed {
		return false, nil
	}
	lacksLast := last > agreed
	for entry, err := range e.view.reader.Backlog(e.bounds, max(last-1, agreed)) {
		if err != nil {
			return false, err
		}
		if clock := ClockOf(entry); clock != last {
			return lacksLast || clock <= p.After, nil
		}
		lacksLast = false
	}
	return lacksLast, nil
}
