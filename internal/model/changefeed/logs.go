package changefeed

import (
	"fmt"
	"sort"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Rows are the hidden rows of one range, as its leader sees them. Put and Delete join the entry that is being made.
type Rows interface {
	Get(p keyspace.Position, key []byte) (value []byte, found bool, err error)
	Put(p keyspace.Position, key, value []byte)
	Delete(p keyspace.Position, key []byte)
}

// A Span is what a range knows of the span that it is in. It is zero until that has had a loss.
type Span struct {
	kv.Segment
	LossEpoch uint64
}

// Logs are those of one range, for as long as its leader, bounds, epoch and settings stay the same.
type Logs struct {
	rows     Rows
	settings Settings
	span     Span
	epoch    uint64
	logs     []*log // In order. While the feed is on, they cover the range.
	unsaved  []*log
}

type log struct {
	head
	rows     Rows
	position keyspace.Position

	unsaved bool
	full    [][]byte // The blocks of the open entry, but for the last.
	open    block

	oldest kv.Timestamp // The time of its first stored record, or zero if that is unknown.
}

// Open loads the logs of a range, whose heads are at some positions, in order. If the feed is on, it begins the logs that
// are missing. The stamp must be later than every write so far, and earlier than all that follow. Call Save afterwards.
func Open(rows Rows, bounds keyspace.Bounds, heads []keyspace.Position, settings Settings, span Span, now Stamp) (*Logs, error) {
	ls := &Logs{rows: rows, settings: settings, span: span, epoch: now.Epoch}
	for p, more := bounds.First, true; more; {
		l := &log{rows: rows, position: p, head: head{last: bounds.Last}}
		exists := len(heads) > 0 && heads[0] == p
		if exists {
			if err := l.loadHead(); err != nil {
				return nil, err
			}
			heads = heads[1:]
		}
		stored := l.head
		if l.last = min(l.last, bounds.Last); len(heads) > 0 {
			l.last = min(l.last, heads[0]-1)
		}
		if settings.On() && l.generation != settings.Generation {
			l.generation, l.born, l.bornLast, l.newest, l.first = settings.Generation, now, l.last, now, l.next
			l.bornIn, l.severed = span, kv.Segment{}
		} else if exists && span.LossEpoch > l.newest.Epoch && stored.last > span.Last {
			l.severed = kv.Segment{First: span.Last + 1, Last: max(stored.last, l.severed.Last)}
		}
		if exists || settings.On() {
			ls.logs = append(ls.logs, l)
		}
		if settings.On() && (l.head != stored || l.newest.Epoch != now.Epoch) {
			ls.touch(l)
		}
		p, more = l.last+1, l.last < bounds.Last
	}
	return ls, nil
}

func (l *log) get(key []byte) ([]byte, error) {
	value, found, err := l.rows.Get(l.position, key)
	if err == nil && !found {
		err = fmt.Errorf("%w: %x", errMissingRow, key)
	}
	return value, err
}

func (l *log) loadHead() error {
	value, err := l.get(headKey(l.position))
	if err == nil {
		l.head, err = parseHead(value)
	}
	return err
}

func (l *log) record(number uint64) (record, error) {
	value, err := l.get(recordKey(l.position, number))
	if err != nil {
		return record{}, err
	}
	return parseRecord(value)
}

func (ls *Logs) covering(p keyspace.Position) *log {
	if len(ls.logs) == 1 {
		return ls.logs[0]
	}
	return ls.logs[sort.Search(len(ls.logs), func(i int) bool { return ls.logs[i].last >= p })]
}

func (ls *Logs) touch(l *log) {
	if !l.unsaved {
		l.unsaved, ls.unsaved = true, append(ls.unsaved, l)
	}
}

// Add records a change at a position of the range. It returns how many more rows Save will put because of that.
func (ls *Logs) Add(p keyspace.Position, c *Change) (heads, records int) {
	l := ls.covering(p)
	if !l.unsaved {
		heads++
		ls.touch(l)
	}
	if len(l.open.encoded) >= recordSize {
		l.full, l.open = append(l.full, l.open.encoded), block{}
	}
	if len(l.open.encoded) == 0 {
		records++
	}
	l.open.add(c)
	return heads, records
}

// Unsaved reports whether Save has anything to put.
func (ls *Logs) Unsaved() bool { return len(ls.unsaved) > 0 }

// Save puts the changes that have been added, and the heads that have changed. No version of theirs may be later than
// clock, and every later version must be.
func (ls *Logs) Save(clock, time kv.Timestamp) {
	now := Stamp{Epoch: ls.epoch, Clock: clock}
	for _, l := range ls.unsaved {
		if l.newest.After(now) && l.newest.Epoch == now.Epoch {
			panic(fmt.Sprintf("changefeed: a record of %v follows one of %v", now, l.newest))
		}
		for _, full := range l.full {
			l.append(full, now, time)
		}
		// An epoch begins with a record even if that is empty, so that a later loss is not taken to reach back beyond it.
		if len(l.open.encoded) > 0 || l.newest.Epoch != now.Epoch && ls.settings.On() {
			l.append(l.open.encoded, now, time)
		}
		l.rows.Put(l.position, headKey(l.position), l.head.encode())
		l.unsaved, l.full, l.open = false, nil, block{encoded: l.open.encoded[:0]}
		if cap(l.open.encoded) > 2*recordSize {
			l.open.encoded = nil
		}
	}
	ls.unsaved = ls.unsaved[:0]
}

func (l *log) append(block []byte, now Stamp, time kv.Timestamp) {
	if l.stored == l.next {
		l.oldest = time
	}
	l.written += uint64(len(block) + MaxRecordOverhead)
	r := record{previous: l.newest, stamp: now, last: l.last, time: time, end: l.written, block: block}
	l.rows.Put(l.position, recordKey(l.position, l.next), r.encode())
	l.newest, l.next = now, l.next+1
}
