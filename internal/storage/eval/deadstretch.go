package eval

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A deadStretch is a run of expired or deleted keys that a scan has stepped over without finding a row.
//
// One page must show one moment, and one evaluation may take only so long. So a caller whose scan has ended in such a run
// sends the same scan again. That looks only at the keys that have been written in the stretch since, and goes on behind it.
type deadStretch struct {
	position  keyspace.Position
	from, end []byte          // The end is not part of it.
	written   map[string]bool // The keys that have been put in it since, and not deleted.
	size      int             // Of those keys, with keyOverhead.
	usedAt    time.Duration
	awaited   bool // Its scan has yet to be sent again.
}

// deadStretches are in order of their last use.
type deadStretches []deadStretch

const (
	maxDeadStretches = 64
	keyOverhead      = 64
	maxWrittenSize   = 2 * maxSkipped * keyOverhead
	deadStretchLife  = 10 * time.Second // Every write looks at them all, so they do not stay for long.

	// awaitScanFor is more than a round trip between regions. A scan that has not been sent again by then has probably timed out.
	awaitScanFor = 500 * time.Millisecond
)

// note accounts for a change.
func (all deadStretches) note(c *Change) {
	for i := range all {
		s := &all[i]
		if s.position != c.Position || bytes.Compare(c.Key, s.from) < 0 || bytes.Compare(c.Key, s.end) >= 0 {
			continue
		}
		s.note(string(c.Key), c.Deleted)
	}
}

func (s *deadStretch) note(key string, deleted bool) {
	switch {
	case deleted && s.written[key]:
		delete(s.written, key)
		s.size -= len(key) + keyOverhead
	case !deleted && !s.written[key]:
		s.written[key] = true
		s.size += len(key) + keyOverhead
	}
	if s.size > maxWrittenSize {
		s.endAt([]byte(slices.Min(slices.Collect(maps.Keys(s.written)))))
	}
}

// endAt is for a key before which no row is live.
func (s *deadStretch) endAt(key []byte) { s.end, s.written, s.size = key, map[string]bool{}, 0 }

func (all deadStretches) index(p keyspace.Position, from []byte) int {
	return slices.IndexFunc(all, func(s deadStretch) bool { return s.position == p && bytes.Equal(s.from, from) })
}

// add records that no key from from up to end has a live row. If every place is taken by an unfinished scan, it records
// nothing, and this scan waits its turn. Otherwise each scan could push out the next one's stretch, and none would end.
func (all *deadStretches) add(p keyspace.Position, from, end []byte, now time.Duration) {
	if i := all.index(p, from); i >= 0 {
		*all = slices.Delete(*all, i, i+1)
	} else if len(*all) == maxDeadStretches {
		if i = slices.IndexFunc(*all, func(s deadStretch) bool { return !s.awaited || now-s.usedAt > awaitScanFor }); i < 0 {
			return
		}
		*all = slices.Delete(*all, i, i+1)
	}
	*all = append(*all, deadStretch{position: p, from: bytes.Clone(from), end: bytes.Clone(end), written: map[string]bool{}, usedAt: now, awaited: true})
}

func (all *deadStretches) dropUnused(now time.Duration) {
	*all = slices.DeleteFunc(*all, func(s deadStretch) bool { return now-s.usedAt > deadStretchLife })
}

// notePassed is told of a scan that no stretch starts with. Its caller may be going on after the end of one instead.
func (all deadStretches) notePassed(p keyspace.Position, start []byte) {
	after, _ := bytes.CutSuffix(start, []byte{0})
	for i := range all {
		if all[i].position == p && bytes.Equal(all[i].end, after) {
			all[i].awaited = false
		}
	}
}

// skipDead returns a key before which, from start on, no row is live.
func (e *Evaluator) skipDead(p keyspace.Position, start []byte) ([]byte, error) {
	i := e.deadStretches.index(p, start)
	if i < 0 {
		e.deadStretches.notePassed(p, start)
		return start, nil
	}
	s := &e.deadStretches[i]
	s.awaited = false
	for _, key := range slices.Sorted(maps.Keys(s.written)) {
		row, found, err := e.view.row(p, []byte(key))
		if err != nil {
			return nil, err
		}
		if found && e.live(row) {
			s.end = []byte(key)
			break
		}
	}
	s.endAt(s.end)
	return s.end, nil
}
