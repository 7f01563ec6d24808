package eval

import (
	"iter"
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// When a backlog overflows, the rows stand in for its entries in a salvage. But a delete leaves no row, and neither does
// a write that has been deleted or has expired. So a home also keeps those in a delete log, which no overflow trims.
//
// The log is ordered by position, like the rows, so a split moves none of it. It has two slots. One fills while the
// standby catches up with the other, which is then cleared as a whole.
// See journal/6010-a-log-of-deletes.md.

// DeleteSlots is the number of slots in a delete log.
const DeleteSlots = 2

// A DeleteLog describes a range's. It is zero unless the range is, or was last, a home with a copy that could replace it.
// A follower keeps one too until its backfill ends, and never trims it, since it may be given the delete of a row that it lacks.
type DeleteLog struct {
	Open bool

	// Floor is the version after which the log has every delete, and the last value of every key that is gone.
	Floor kv.Version

	Slot   int                     // The one that is filling.
	Newest [DeleteSlots]kv.Version // It bounds the versions in each. Zero is for an empty one.
}

// DeleteLogEffects are what an entry does to the delete log: first what it clears, then what it adds.
type DeleteLogEffects struct {
	Clear [DeleteSlots]bool

	// Add says that the entry's deletes and Gone go in the slot that is filling.
	Add bool

	// Gone are rows beyond the log's Floor that the entry deletes, or that it replaces after their expiry.
	Gone []Change
}

// LoggedDeletes yields what an entry adds to the delete log.
func (e *Effects) LoggedDeletes() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		if !e.DeleteLog.Add {
			return
		}
		for _, row := range e.DeleteLog.Gone {
			if !yield(row) {
				return
			}
		}
		for i, c := range e.Changes {
			byClient := c.Deleted && !c.Swept && !kv.IsFeedKey(c.Position, c.Key)
			if byClient && !e.isUndone(i) && !yield(Change{Position: c.Position, Key: c.Key, Row: c.Row, Deleted: true}) {
				return
			}
		}
	}
}

// isUndone reports whether a change's own transaction went on to change the key again, so that nobody could see it.
func (e *Effects) isUndone(index int) bool {
	c := &e.Changes[index]
	for i := index + 1; c.Superseded && i < len(e.Changes) && e.Changes[i].Row.Version == c.Row.Version; i++ {
		if slices.Equal(e.Changes[i].Key, c.Key) {
			return true
		}
	}
	return false
}

// covers reports whether the log has all that followed a version.
func (l *DeleteLog) covers(version kv.Version) bool { return l.Open && l.Floor <= version }

// wants reports whether a row must be logged when it goes. An absent one has no version.
func (l *DeleteLog) wants(row Row) bool { return l.Open && row.Version > l.Floor }

// keepDeleteLogFor opens or closes the log of a range that has been given its present role.
func (e *Evaluator) keepDeleteLogFor(a Assign) {
	span := &e.batch.Meta.Span
	wanted := span.Backlog.followed() || a.HasFallback
	if span.Role.Mode == Following { // A log that began late would pass for a whole one.
		wanted = a.Backfills && !span.Backfill.Within(e.bounds).Done && (span.DeleteLog.Open || span.Applied <= Joined)
	}
	if span.Role.Mode == Retired || wanted == span.DeleteLog.Open {
		return
	}
	if e.stamp = true; wanted {
		span.DeleteLog = DeleteLog{Open: true, Floor: max(e.sealed, span.Backlog.Floor)}
	} else {
		e.closeDeleteLog()
	}
}

func (e *Evaluator) closeDeleteLog() {
	span := &e.batch.Meta.Span
	span.DeleteLog.trim(kv.MaxTimestamp, &e.batch.DeleteLog)
	span.DeleteLog = DeleteLog{}
	e.batch.DeleteLog.Add, e.batch.DeleteLog.Gone = false, nil
}

// trim raises the floor, and clears the slots that hold nothing beyond it.
func (l *DeleteLog) trim(floor kv.Version, effects *DeleteLogEffects) {
	l.Floor = floor
	for slot, newest := range l.Newest {
		if newest != 0 && newest <= floor {
			l.Newest[slot], effects.Clear[slot] = 0, true
		}
	}
	if other := 1 - l.Slot; l.Newest[other] == 0 && l.Newest[l.Slot] != 0 {
		l.Slot = other
	}
}

// deleteLogLags reports whether every copy that may be the standby has come further than the log's floor. The backlog's
// floor shows that, unless an overflow has raised it.
func (s *Span) deleteLogLags() bool {
	lost := slices.ContainsFunc(s.Backlog.promotable(), func(f Follower) bool { return f.Lost })
	return s.DeleteLog.Open && s.DeleteLog.Floor < s.Backlog.Floor && s.Backlog.protected() && !lost
}

// trimDeleteLog follows the backlog's floor. That may lie among the versions of the backlog's first entry, which the
// standby lacks as a whole.
func (e *Evaluator) trimDeleteLog() error {
	span := &e.batch.Meta.Span
	if !span.deleteLogLags() {
		return nil
	}
	floor := span.Backlog.Floor
	for entry, err := range e.view.reader.Backlog(e.bounds, floor) {
		var first Effects
		if err == nil {
			err = first.Parse(entry)
		}
		if err != nil {
			return err
		}
		floor = min(floor, first.earliestStamp()-1)
		break
	}
	if floor > span.DeleteLog.Floor {
		span.DeleteLog.trim(floor, &e.batch.DeleteLog)
		e.stamp = true
	}
	return nil
}

// noteDelete runs for every change but the feed's.
func (e *Evaluator) noteDelete(c *Change) {
	if c.Deleted && !c.Swept && e.batch.Meta.Span.DeleteLog.Open {
		e.batch.DeleteLog.Add = true
	}
}

// stageGone notes the row that a staged change ends, if the log wants it.
func (e *Evaluator) stageGone(c *Change, old Row, expired bool) {
	sameTransaction := old.Version == c.Row.Version
	if (c.Deleted || expired) && e.batch.Meta.Span.DeleteLog.wants(old) && !sameTransaction {
		e.going = append(e.going, Change{Position: c.Position, Key: c.Key, Row: old})
	}
}

// fittingIn returns those of some rows that fit in what a command leaves of its limit. To refuse the command instead would
// let the standby's lag decide which requests are legal.
func fittingIn(stored writeSize, rows []Change) []Change {
	return slices.DeleteFunc(rows, func(row Change) bool {
		with := stored
		if with.kept += changeSize(row.Key, row.Row.Value); with.fits() {
			stored = with
		}
		return stored != with
	})
}

// logGone adds a row to the log.
func (e *Evaluator) logGone(p keyspace.Position, key []byte, row Row) {
	e.batch.DeleteLog.Add = true
	e.batch.DeleteLog.Gone = append(e.batch.DeleteLog.Gone, Change{Position: p, Key: key, Row: row})
	e.size += changeSize(key, row.Value)
}

// sealDeleteLog runs once the entry has its clock.
func (e *Evaluator) sealDeleteLog() {
	if log := &e.batch.Meta.Span.DeleteLog; e.batch.DeleteLog.Add {
		log.Newest[log.Slot] = e.batch.Meta.Clock
	}
}

// The flags of an encoded DeleteLog.
const (
	deleteLogSecondSlot = 1 << iota
	deleteLogHasFirst
	deleteLogHasSecond
	deleteLogFlags = 1<<iota - 1
)

// appendDeleteLog writes the versions as differences, because they are close to the backlog's floor.
func appendDeleteLog(b []byte, l *DeleteLog, o *Backlog) []byte {
	b = codec.AppendUint(b, codec.Flag(l.Slot == 1, deleteLogSecondSlot)|
		codec.Flag(l.Newest[0] != 0, deleteLogHasFirst)|codec.Flag(l.Newest[1] != 0, deleteLogHasSecond))
	b = codec.AppendInt(b, l.Floor-o.Floor)
	for _, newest := range l.Newest {
		if newest != 0 {
			b = codec.AppendInt(b, newest-o.Floor)
		}
	}
	return b
}

func readDeleteLog(r *codec.Reader, o *Backlog) DeleteLog {
	flags := r.UintUpTo(deleteLogFlags)
	l := DeleteLog{Open: true, Slot: int(flags & deleteLogSecondSlot), Floor: o.Floor + kv.Version(r.Int())}
	for slot := range l.Newest {
		if flags&(deleteLogHasFirst<<slot) != 0 {
			l.Newest[slot] = o.Floor + kv.Version(r.Int())
		}
	}
	return l
}
