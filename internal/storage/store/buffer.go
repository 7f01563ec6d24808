package store

import (
	"bytes"
	"hash/maphash"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A buffer holds one replica's latest entries, which the tree has yet to see. It
// copies nothing: keys and values stay in the entries. A counter that changed a
// thousand times reaches the tree once, and what a standby has copied meanwhile never does.
type buffer struct {
	state State // After its last entry.
	size  int   // Roughly, in memory.

	changes  list[eval.Change] // The latest for each key.
	byKey    index
	expiring bool // Some change bears on the index of expiries.

	retries   list[slotted]      // Every one, so that replicas agree wherever their buffers end.
	byID      index              // Followers keep it too, or a new leader would begin by indexing a whole buffer.
	clearedAt [eval.AllSlots]int // One more than the retries before the slot's last clearing; zero for none.

	kept    []eval.Change // For a backup. No key is kept twice for one cut.
	dropped bool          // Those that were kept before these are void.

	backlog []shipped
	floor   kv.Timestamp // Up to which the backlog was trimmed,
	trimmed bool         // if it was.

	deletes bufferedDeletes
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

// add takes an entry, both parsed and as it was.
func (b *buffer) add(e *eval.Effects, encoded []byte) {
	items := b.changes.length + b.retries.length
	window := &e.Meta.Window
	if e.ClearSlot {
		b.clearedAt[window.SlotFor(false)] = b.retries.length + 1
	}
	if e.ClearOwnIDSlot {
		b.clearedAt[window.SlotFor(true)] = b.retries.length + 1
	}
	for i := range e.Changes {
		if !e.Changes[i].Superseded {
			b.change(e.Changes[i])
		}
	}
	for _, retry := range e.Retries {
		b.retries.add(slotted{retry, window.SlotFor(retry.Lasting)})
		b.byID.add(hashOfID(retry.Position, retry.ID))
	}
	if e.DropKept {
		b.kept, b.dropped = nil, true
	}
	b.kept = append(b.kept, e.Kept...)
	if e.Trim {
		b.trim(e.Meta.Span.Backlog.Floor)
	}
	if e.Ship {
		b.backlog = append(b.backlog, shipped{e.Meta.Clock, encoded})
	}
	b.size += b.deletes.add(e) * itemOverhead
	b.size += len(encoded) + (b.changes.length+b.retries.length-items+len(e.Kept))*itemOverhead
}

func (b *buffer) change(c eval.Change) {
	b.expiring = b.expiring || affects(&c, sectionExpiries)
	hash := hashOf(c.Position, c.Key)
	if earlier := b.findChange(hash, c.Position, c.Key); earlier != nil {
		c.WasExpiring = c.WasExpiring || earlier.WasExpiring
		*earlier = c
	} else {
		b.byKey.add(hash)
		b.changes.add(c)
	}
}

func (b *buffer) trim(floor kv.Timestamp) {
	b.floor, b.trimmed = max(b.floor, floor), true
	for len(b.backlog) > 0 && b.backlog[0].clock <= floor {
		b.backlog = b.backlog[1:]
	}
}

func hashOf(p keyspace.Position, key []byte) uint64 { return maphash.Bytes(seeds[0], key) ^ uint64(p) }

func hashOfID(p keyspace.Position, id kv.RequestID) uint64 {
	return maphash.Comparable(seeds[0], id) ^ uint64(p)
}

func (b *buffer) findChange(hash uint64, p keyspace.Position, key []byte) *eval.Change {
	for i := range b.byKey.candidates(hash) {
		if c := b.changes.at(i); c.Position == p && bytes.Equal(c.Key, key) {
			return c
		}
	}
	return nil
}

// findRetry returns an ID's best record, from a slot that has not been cleared since, or nil.
func (b *buffer) findRetry(p keyspace.Position, id kv.RequestID, cleared [eval.AllSlots]bool) (best []byte) {
	for i := range b.byID.candidates(hashOfID(p, id)) {
		if r := b.retries.at(i); r.Position == p && r.ID == id && b.keeps(i) && !cleared[r.slot] {
			best = eval.BetterRecord(best, r.Record)
		}
	}
	return best
}

// keeps reports whether a retry record has outlived every clearing of its slot.
func (b *buffer) keeps(i int) bool { return i+1 >= b.clearedAt[b.retries.at(i).slot] }

// seeds keep clients from choosing keys that collide. They affect no order.
var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}
