package store

import (
	"bytes"
	"hash/maphash"

	"github.com/cellstone/cellstone/internal/eval"
	"github.com/cellstone/cellstone/internal/keyspace"
	"github.com/cellstone/cellstone/internal/kv"
)

// A buffer holds one replica's latest entries, which the tree has yet to see. It
// copies nothing: keys and values stay in the entries. A counter that changed a
// thousand times reaches the tree once, and what a standby has copied meanwhile never does.
type buffer struct {
	state State // After its last entry.
	size  int   // Roughly, in memory.

	changes  []eval.Change // The latest for each key.
	byKey    index
	expiring bool // Some change bears on the index of expiries.

	retries   []slotted // Every one, so that replicas agree wherever their buffers end.
	byID      index
	clearedAt [eval.Slots]int // One more than the retries before the slot's last clearing; zero for none.

	outbox  []shipped
	floor   kv.Timestamp // Up to which the outbox was trimmed,
	trimmed bool         // if it was.
}

type slotted struct {
	eval.Retry
	slot int
}

type shipped struct {
	clock   kv.Timestamp
	effects []byte
}

// itemOverhead is what a change or a retry record takes beyond its entry's bytes.
const itemOverhead = 112

func newBuffer() *buffer { return &buffer{byKey: index{}, byID: index{}} }

// add takes an entry, both parsed and as it was.
func (b *buffer) add(e *eval.Effects, encoded []byte) {
	items := len(b.changes) + len(b.retries)
	slot := e.Meta.Window.Slot
	if e.ClearSlot {
		b.clearedAt[slot] = len(b.retries) + 1
	}
	for i := range e.Changes {
		if !e.Changes[i].Superseded {
			b.change(e.Changes[i])
		}
	}
	for _, retry := range e.Retries {
		hash, _ := b.findRetry(retry.Position, retry.ID)
		b.byID[hash], b.retries = int32(len(b.retries)), append(b.retries, slotted{retry, slot})
	}
	if e.Trim {
		b.trim(e.Meta.Span.Outbox.Floor)
	}
	if e.Ship {
		b.outbox = append(b.outbox, shipped{e.Meta.Clock, encoded})
	}
	b.size += len(encoded) + (len(b.changes)+len(b.retries)-items)*itemOverhead
}

func (b *buffer) change(c eval.Change) {
	b.expiring = b.expiring || c.WasExpiring || c.Row.Expires != 0
	if hash, earlier := b.findChange(c.Position, c.Key); earlier != nil {
		c.WasExpiring = c.WasExpiring || earlier.WasExpiring
		*earlier = c
	} else {
		b.byKey[hash], b.changes = int32(len(b.changes)), append(b.changes, c)
	}
}

func (b *buffer) trim(floor kv.Timestamp) {
	b.floor, b.trimmed = max(b.floor, floor), true
	for len(b.outbox) > 0 && b.outbox[0].clock <= floor {
		b.outbox = b.outbox[1:]
	}
}

// findChange returns a key's change, or nil, and its place in the index.
func (b *buffer) findChange(p keyspace.Position, key []byte) (uint64, *eval.Change) {
	hash, i := b.byKey.find(maphash.Bytes(seeds[0], key)^uint64(p), func(i int32) bool {
		return b.changes[i].Position == p && bytes.Equal(b.changes[i].Key, key)
	})
	if i < 0 {
		return hash, nil
	}
	return hash, &b.changes[i]
}

// findRetry returns an ID's place in the index, and that of its latest record, or -1.
func (b *buffer) findRetry(p keyspace.Position, id kv.RequestID) (uint64, int32) {
	return b.byID.find(maphash.Comparable(seeds[0], id)^uint64(p), func(i int32) bool {
		return b.retries[i].Position == p && b.retries[i].ID == id
	})
}

// keeps reports whether a retry record has outlived every clearing of its slot.
func (b *buffer) keeps(i int) bool { return i+1 >= b.clearedAt[b.retries[i].slot] }

// touches reports whether any key at a position has changed.
func (b *buffer) touches(p keyspace.Position) bool {
	for i := range b.changes {
		if b.changes[i].Position == p {
			return true
		}
	}
	return false
}

// seeds keep clients from choosing keys that collide. They affect no order.
var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// An index finds items by hash, and holds nothing for the garbage collector to
// follow. An item whose hash is taken goes under the next.
type index map[uint64]int32

// find returns the item that matches and its hash, or else -1 and a free hash.
func (x index) find(hash uint64, matches func(int32) bool) (uint64, int32) {
	for ; ; hash++ {
		if i, taken := x[hash]; !taken {
			return hash, -1
		} else if matches(i) {
			return hash, i
		}
	}
}
