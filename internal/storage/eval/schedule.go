package eval

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// ScheduleMemory bounds what a node's leaders hold, all together, to remember which keys expire soon.
type ScheduleMemory struct {
	Limit int
	used  int
}

// Used returns the bytes that are held.
func (m *ScheduleMemory) Used() int { return m.used }

// DefaultScheduleMemory holds about two million short keys.
const DefaultScheduleMemory = 64 << 20

// A schedule lists the keys of a range that expire soon, in order of time, so that the sweep need not search for them.
//
// It lives only in a leader's memory, and holds only hints. The sweep reads a key's row before it deletes it, so a wrong
// hint costs a read. A key with no hint waits for the next pass over the expiry index. See journal/7070.
type schedule struct {
	memory *ScheduleMemory
	grain  kv.Timestamp // The keys that expire within one grain are due together.

	horizon kv.Timestamp // Keys that expire at or after this are left out.
	groups  []dueGroup   // The earliest first.
}

type dueGroup struct {
	due  kv.Timestamp // All its keys have expired by then.
	keys []byte       // Each follows its position.
	done int          // How many of those bytes have been taken.
}

const dueGroupSize = 64

// add lists a key, if it expires before the horizon. At the limit on memory, it draws the horizon in.
func (s *schedule) add(k Keyed) {
	if k.Expires >= s.horizon {
		return
	}
	due := k.Expires + s.grain - 1 - (k.Expires+s.grain-1)%s.grain
	i, found := slices.BinarySearchFunc(s.groups, due, func(g dueGroup, due kv.Timestamp) int { return cmp.Compare(g.due, due) })
	if !found {
		s.groups = slices.Insert(s.groups, i, dueGroup{due: due})
		s.memory.used += dueGroupSize
	}
	g := &s.groups[i]
	before := cap(g.keys)
	g.keys = codec.AppendBytes(codec.AppendWord(g.keys, k.Position), k.Key)
	s.memory.used += cap(g.keys) - before

	for s.memory.used > s.memory.Limit && len(s.groups) > 0 {
		last := len(s.groups) - 1
		s.horizon = min(s.horizon, s.groups[last].due-s.grain)
		s.drop(last)
	}
}

// next returns when the first keys are due, or zero if there are none.
func (s *schedule) next() kv.Timestamp {
	if len(s.groups) == 0 {
		return 0
	}
	return s.groups[0].due
}

func (s *schedule) dueBy(now kv.Timestamp) bool { return len(s.groups) > 0 && s.next() <= now }

// keyAt returns the place of the key at an offset, with the time by which it was to have expired, and the next key's offset.
func (g *dueGroup) keyAt(offset int) (k Keyed, next int) {
	r := codec.NewReader(g.keys[offset:])
	k.Position, k.Expires = keyspace.Position(r.Word()), g.due
	k.Key = r.Bytes()
	return k, len(g.keys) - r.Len()
}

// take removes the first key, and returns it.
func (s *schedule) take() (k Keyed) {
	g := &s.groups[0]
	if k, g.done = g.keyAt(g.done); g.done == len(g.keys) {
		s.drop(0)
	}
	k.Key = bytes.Clone(k.Key) // Or it would keep the whole group in memory.
	return k
}

// first returns what take would, but for a key that is only lent.
func (s *schedule) first() Keyed {
	k, _ := s.groups[0].keyAt(s.groups[0].done)
	return k
}

// appendDue appends the first keys that are due by a time, until the list has so many. It removes none.
func (s *schedule) appendDue(keys []Keyed, now kv.Timestamp, most int) []Keyed {
	for i := 0; i < len(s.groups) && s.groups[i].due <= now && len(keys) < most; i++ {
		g := &s.groups[i]
		for offset := g.done; offset < len(g.keys) && len(keys) < most; {
			var k Keyed
			k, offset = g.keyAt(offset)
			keys = append(keys, k)
		}
	}
	return keys
}

func (s *schedule) drop(i int) {
	s.memory.used -= dueGroupSize + cap(s.groups[i].keys)
	s.groups = slices.Delete(s.groups, i, i+1)
}

// forget empties the schedule, and gives its memory back.
func (s *schedule) forget() {
	for len(s.groups) > 0 {
		s.drop(len(s.groups) - 1)
	}
	s.horizon, s.groups = 0, nil
}
