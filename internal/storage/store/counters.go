package store

import (
	"encoding/binary"
	"hash/maphash"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// counters caches the tree's smallest rows, which are those that get added to. It
// starts small, so that a quiet node stays so, and forgets whatever it likes.
type counters struct {
	sets   []counterSet
	limit  int // Of sets.
	filled int // The rows that it has taken.
}

// A counterSet has rows one after another, the last that was used first, and then zeros. Four counters fit.
type counterSet [counterSetSize]byte

// A row is a byte with its length and flags, its name, its version, its expiry if the first byte has a flag, and its value.
const (
	counterSetSize = 128
	maxCachedValue = 31

	versionAt   = 1 + 8 + 5
	valueAt     = versionAt + 8
	expiryFlag  = 0x80
	carriedFlag = 0x40
)

// A counterName stands for a key, in one life of its replica. With the 104 secret bits that the cache keeps,
// two that are equal by chance are far rarer than a fault in the memory that holds them.
type counterName [2]uint64

func nameOf(life uint64, p keyspace.Position, key []byte) counterName {
	// The second word has those bits of the position that the cache drops from the first.
	return counterName{hashOf(p, key), maphash.Bytes(seeds[1], key) + (life<<droppedBits | uint64(p)&^keptBits)}
}

// keptBits are those of a name's first word that a row has.
const (
	droppedBits = 24
	keptBits    = 1<<64 - 1<<droppedBits
)

func nameIn(row []byte) counterName {
	return counterName{binary.LittleEndian.Uint64(row[versionAt-8:]) & keptBits, binary.LittleEndian.Uint64(row[1:])}
}

func newCounters(size int64) counters {
	return counters{sets: make([]counterSet, 1), limit: max(1, int(size/counterSetSize))}
}

func setOf(sets []counterSet, name counterName) *counterSet {
	return &sets[name[0]>>32*uint64(len(sets))>>32]
}

// endOf returns where the row that starts at some place ends. That is the same place if there is none.
func (set *counterSet) endOf(start int) int {
	if start == len(set) {
		return start
	}
	return start + int(set[start]&^(expiryFlag|carriedFlag))
}

// find returns where a row is. If there is none, both are the end of the last row.
func (set *counterSet) find(name counterName) (start, end int) {
	name[0] &= keptBits
	for end = set.endOf(0); end > start && nameIn(set[start:]) != name; {
		start, end = end, set.endOf(end)
	}
	return start, end
}

func (set *counterSet) remove(start, end int) {
	clear(set[start+copy(set[start:], set[end:]):])
}

// insert puts a row where another starts, or after the last, and drops those that then do not fit.
func (set *counterSet) insert(at int, row []byte) {
	copy(set[at+len(row):], set[at:])
	copy(set[at:], row)
	for end := set.endOf(at); end > at && end <= len(set); end = set.endOf(at) {
		at = end
	}
	clear(set[at:])
}

// admit puts a newcomer second, so that a stream of rows that are used once leaves each set its busiest.
func (set *counterSet) admit(row []byte) { set.insert(set.endOf(0), row) }

func (cs *counters) has(name counterName) bool {
	start, end := setOf(cs.sets, name).find(name)
	return end > start
}

func (cs *counters) get(name counterName) (eval.Row, bool) {
	set := setOf(cs.sets, name)
	start, end := set.find(name)
	if end == start {
		return eval.Row{}, false
	}
	encoded := append(make([]byte, 0, counterSetSize/2), set[start:end]...)
	if start > 0 {
		copy(set[len(encoded):], set[:start])
		copy(set[:], encoded)
	}
	row, value := eval.Row{Version: kv.Version(binary.LittleEndian.Uint64(encoded[versionAt:]))}, encoded[valueAt:]
	row.Carried = encoded[0]&carriedFlag != 0
	if encoded[0]&expiryFlag != 0 {
		row.Expires, value = kv.Timestamp(binary.LittleEndian.Uint64(value)), value[8:]
	}
	row.Value = append([]byte(nil), value...)
	return row, true
}

// note says what the tree holds for a key, and reports whether the cache has taken it.
func (cs *counters) note(name counterName, row eval.Row, exists bool) bool {
	set := setOf(cs.sets, name)
	start, end := set.find(name)
	if end > start {
		set.remove(start, end)
	}
	if !exists || len(row.Value) > maxCachedValue {
		return false
	}
	encoded := make([]byte, valueAt, counterSetSize/2)
	binary.LittleEndian.PutUint64(encoded[versionAt-8:], name[0])
	binary.LittleEndian.PutUint64(encoded[1:], name[1])
	binary.LittleEndian.PutUint64(encoded[versionAt:], uint64(row.Version))
	if row.Expires != 0 {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(row.Expires))
		encoded[0] = expiryFlag
	}
	if row.Carried {
		encoded[0] |= carriedFlag
	}
	encoded = append(encoded, row.Value...)
	encoded[0] |= byte(len(encoded))
	if end > start {
		set.insert(0, encoded)
		return true
	}
	set.admit(encoded)
	if cs.filled++; cs.filled > len(cs.sets) && len(cs.sets) < cs.limit {
		cs.grow()
	}
	return true
}

func (cs *counters) grow() {
	old := cs.sets
	cs.sets = make([]counterSet, min(cs.limit, 4*len(old)))
	for i := range old {
		for start, end := 0, old[i].endOf(0); end > start; start, end = end, old[i].endOf(end) {
			setOf(cs.sets, nameIn(old[i][start:])).admit(old[i][start:end])
		}
	}
}
