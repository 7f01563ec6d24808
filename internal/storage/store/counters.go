package store

import (
	"hash/maphash"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// counters caches the tree's smallest rows, which are those that get added to. It
// starts small, so that a quiet node stays so, and forgets whatever it likes.
type counters struct {
	sets   []counterSet
	older  []counterSet // From before it last grew. Rows move over as they are found.
	limit  int          // Of sets.
	filled int          // Since it last grew.
}

// A counterSet has a place for a row that has been used twice, and one for a newcomer.
type counterSet [2]counter

const counterSetSize = 128

type counter struct {
	name    counterName
	version kv.Version
	expires kv.Timestamp
	size    uint8
	carried bool
	value   [30]byte
}

// A counterName stands for a key, in one life of its replica. With 128 secret bits,
// two that are equal by chance are far rarer than a fault in the memory that holds them.
type counterName [2]uint64

func nameOf(life uint64, p keyspace.Position, key []byte) counterName {
	return counterName{hashOf(p, key), maphash.Bytes(seeds[1], key) + life}
}

func newCounters(size int64) counters {
	return counters{sets: make([]counterSet, 1), limit: max(1, int(size/counterSetSize))}
}

func setOf(sets []counterSet, name counterName) *counterSet {
	return &sets[name[0]>>32*uint64(len(sets))>>32]
}

func (set *counterSet) find(name counterName) *counter {
	if set[1].name == name {
		set[0], set[1] = set[1], set[0]
	}
	if set[0].name != name {
		return nil
	}
	return &set[0]
}

func (set *counterSet) place() *counter {
	if set[0].name == (counterName{}) {
		return &set[0]
	}
	return &set[1]
}

// find returns a row's place, or nil.
func (cs *counters) find(name counterName) *counter {
	set := setOf(cs.sets, name)
	c := set.find(name)
	if c == nil && cs.older != nil {
		if old := setOf(cs.older, name).find(name); old != nil {
			c = set.place()
			*c, *old = *old, counter{}
		}
	}
	return c
}

func (cs *counters) get(name counterName) (eval.Row, bool) {
	c := cs.find(name)
	if c == nil {
		return eval.Row{}, false
	}
	return eval.Row{Value: append([]byte(nil), c.value[:c.size]...), Version: c.version, Expires: c.expires, Carried: c.carried}, true
}

// note says what the tree holds for a key, and reports whether the cache has taken it.
func (cs *counters) note(name counterName, row eval.Row, exists bool) bool {
	c, fits := cs.find(name), exists && len(row.Value) <= len(counter{}.value)
	if c != nil {
		*c = counter{}
	} else if fits {
		c = cs.place(name)
	}
	if fits {
		*c = counter{name: name, version: row.Version, expires: row.Expires, size: uint8(len(row.Value)), carried: row.Carried}
		copy(c.value[:], row.Value)
	}
	return fits
}

func (cs *counters) place(name counterName) *counter {
	if cs.filled++; cs.filled > len(cs.sets) {
		if cs.older, cs.filled = nil, 0; len(cs.sets) < cs.limit {
			cs.older, cs.sets = cs.sets, make([]counterSet, min(cs.limit, 4*len(cs.sets)))
		}
	}
	return setOf(cs.sets, name).place()
}
