package store

import (
	"bytes"
	"hash/maphash"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/cpucache"
	"github.com/cellstone/cellstone/internal/storage/store/retries"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// A buffer holds one replica's latest entries, which the tree has yet to see. It
// copies nothing: keys and values stay in the entries. A counter that changed a
// thousand times reaches the tree once, and what a standby has copied meanwhile never does.
type buffer struct {
	state State // After its last entry.
	size  int   // Roughly, in memory.

	entries list[entry]

	changes  list[item] // The latest for each key.
	byKey    index
	expiring bool // Some change bears on the index of expiries.

	retries   list[item]         // Every one, so that replicas agree wherever their buffers end.
	byID      index              // Followers keep it too, or a new leader would begin by indexing a whole buffer.
	clearedAt [eval.AllSlots]int // One more than the retries before the slot's last clearing; zero for none.

	kept    []eval.Change // For a backup. No key is kept twice for one cut.
	dropped bool          // Those that were kept before these are void.

	feedHeads []keyspace.Position // Of the changes for which changefeed.IsHeadKey holds.

	backlog []shipped
	floor   kv.Timestamp // Up to which the backlog was trimmed,
	trimmed bool         // if it was.

	deletes bufferedDeletes
}

type entry struct {
	encoded []byte
	clock   kv.Timestamp

	slot, lastingSlot uint8 // Of its retry records.
}

// An item says where a change or a retry record is encoded. It is small and has no pointer, because a buffer has a
// million, which the garbage collector would otherwise scan.
type item struct {
	position keyspace.Position
	entry    uint32
	offset   uint32 // With these flags.
}

const (
	itemExpires     = 1 << 31 // The change's row has an expiry.
	itemWasExpiring = 1 << 30 // The change is WasExpiring, or one that it has replaced was.
	itemLasting     = 1 << 29 // The retry record is Lasting.
	itemFlags       = itemExpires | itemWasExpiring | itemLasting
)

// A parsedEntry is the effects of an entry, with the offset of each change and then of each retry record.
type parsedEntry struct {
	eval.Effects
	offsets []uint32
	hashes  []uint64
}

func (e *parsedEntry) parse(encoded []byte) error {
	e.offsets, e.hashes = e.offsets[:0], e.hashes[:0]
	err := e.ParseWithOffsets(encoded, func(offset int) { e.offsets = append(e.offsets, uint32(offset)) })
	for i := range e.Changes {
		e.hashes = append(e.hashes, hashOf(e.Changes[i].Position, e.Changes[i].Key))
	}
	for i := range e.Retries {
		e.hashes = append(e.hashes, retries.Hash(e.Retries[i].Position, e.Retries[i].ID))
	}
	return err
}

type shipped struct {
	clock   kv.Timestamp
	effects []byte
}

// itemOverhead is what a change or a retry record takes beyond its entry's bytes.
const itemOverhead = 40

// rowOverhead is the same for a row that is held decoded.
const rowOverhead = 112

// prefetchGroup is how many keys are fetched into the processor's cache before the first of them is used.
const prefetchGroup = 32

// add takes an entry, both parsed and as it was.
func (b *buffer) add(e *parsedEntry, encoded []byte) {
	items, number := b.changes.length+b.retries.length, uint32(b.entries.length)
	window := &e.Meta.Window
	b.entries.add(entry{encoded, e.Meta.Clock, uint8(window.SlotFor(false)), uint8(window.SlotFor(true))})
	if e.ClearSlot {
		b.clearedAt[window.SlotFor(false)] = b.retries.length + 1
	}
	if e.ClearOwnIDSlot {
		b.clearedAt[window.SlotFor(true)] = b.retries.length + 1
	}
	b.addChanges(e, number)
	b.addRetries(e, number)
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
	b.size += len(encoded) + (1+b.changes.length+b.retries.length-items)*itemOverhead + len(e.Kept)*rowOverhead
	b.size += b.deletes.add(&e.Effects) * rowOverhead
}

func (b *buffer) addChanges(e *parsedEntry, number uint32) {
	var probes [prefetchGroup]probe
	for first := 0; first < len(e.Changes); first += prefetchGroup {
		n := min(prefetchGroup, len(e.Changes)-first)
		for i := range n {
			probes[i] = probe{b, e.hashes[first+i]}
		}
		prefetchChanges(probes[:n])
		for i := first; i < first+n; i++ {
			if c := &e.Changes[i]; !c.Superseded {
				b.change(c, item{c.Position, number, e.offsets[i]}, e.hashes[i])
			}
		}
	}
}

func (b *buffer) addRetries(e *parsedEntry, number uint32) {
	offsets, hashes := e.offsets[len(e.Changes):], e.hashes[len(e.Changes):]
	for i, hash := range hashes {
		for j := i; i%prefetchGroup == 0 && j < min(i+prefetchGroup, len(hashes)); j++ {
			b.byID.prefetch(hashes[j])
		}
		b.retries.add(item{e.Retries[i].Position, number, offsets[i] | uint32(codec.Flag(e.Retries[i].Lasting, itemLasting))})
		b.byID.add(hash)
	}
}

func (b *buffer) change(c *eval.Change, it item, hash uint64) {
	it.offset |= uint32(codec.Flag(c.Row.Expires != 0, itemExpires) | codec.Flag(c.WasExpiring, itemWasExpiring))
	b.expiring = b.expiring || it.affects(tree.Expiries)
	if earlier := b.findChange(hash, c.Position, c.Key); earlier != nil {
		it.offset |= earlier.offset & itemWasExpiring
		*earlier = it
	} else {
		b.byKey.add(hash)
		b.changes.add(it)
		if changefeed.IsHeadKey(c.Position, c.Key) {
			b.feedHeads = append(b.feedHeads, c.Position)
		}
	}
}

// encoding returns an item's entry from the item on.
func (b *buffer) encoding(it item) []byte {
	return b.entries.at(int(it.entry)).encoded[it.offset&^itemFlags:]
}

func (b *buffer) keyOf(it item) []byte {
	_, key := eval.ReadChangedKey(codec.NewReader(b.encoding(it)))
	return key
}

func (b *buffer) changeOf(it item) eval.Change {
	c := eval.ReadChange(codec.NewReader(b.encoding(it)), b.entries.at(int(it.entry)).clock)
	c.WasExpiring = it.offset&itemWasExpiring != 0
	return c
}

func (b *buffer) retryOf(it item) eval.Retry { return eval.ReadRetry(codec.NewReader(b.encoding(it))) }

// slotOf returns a retry record's slot, among eval.AllSlots.
func (b *buffer) slotOf(it item) int {
	e := b.entries.at(int(it.entry))
	if it.offset&itemLasting != 0 {
		return int(e.lastingSlot)
	}
	return int(e.slot)
}

func (b *buffer) prefetch(it item, size int) { cpucache.PrefetchBytes(b.encoding(it), size) }

// A probe is a hash that findChange will be asked for.
type probe struct {
	buffer *buffer
	hash   uint64
}

// prefetchChanges takes each of the three steps of findChange for all the probes at once.
func prefetchChanges(probes []probe) {
	for _, p := range probes {
		p.buffer.byKey.prefetch(p.hash)
	}
	for _, p := range probes {
		for i := range p.buffer.byKey.candidates(p.hash) {
			cpucache.Prefetch(p.buffer.changes.at(i))
		}
	}
	for _, p := range probes {
		for i := range p.buffer.byKey.candidates(p.hash) {
			p.buffer.prefetch(*p.buffer.changes.at(i), 48)
		}
	}
}

func (b *buffer) trim(floor kv.Timestamp) {
	b.floor, b.trimmed = max(b.floor, floor), true
	for len(b.backlog) > 0 && b.backlog[0].clock <= floor {
		b.backlog = b.backlog[1:]
	}
}

func hashOf(p keyspace.Position, key []byte) uint64 { return maphash.Bytes(seeds[0], key) ^ uint64(p) }

func (b *buffer) findChange(hash uint64, p keyspace.Position, key []byte) *item {
	for i := range b.byKey.candidates(hash) {
		if it := b.changes.at(i); it.position == p && bytes.Equal(b.keyOf(*it), key) {
			return it
		}
	}
	return nil
}

// findRetry settles each slot for which the buffer has the last word on an ID. Newer buffers must be asked first.
func (b *buffer) findRetry(found *retries.Lookup) {
	p, id := found.Position, found.ID
	var latest [eval.AllSlots]int // One more than the record's place.
	for i := range b.byID.candidates(retries.Hash(p, id)) {
		it := *b.retries.at(i)
		r, slot := b.retryOf(it), b.slotOf(it)
		if r.Position == p && r.ID == id && b.keeps(i) && !found.Settled[slot] && i >= latest[slot] {
			found.Records[slot], latest[slot] = r.Record, i+1
		}
	}
	for slot, at := range b.clearedAt {
		found.Settled[slot] = found.Settled[slot] || at > 0 || latest[slot] > 0
	}
}

// keeps reports whether a retry record has outlived every clearing of its slot.
func (b *buffer) keeps(i int) bool { return i+1 >= b.clearedAt[b.slotOf(*b.retries.at(i))] }

// seeds keep clients from choosing keys that collide. They affect no order.
var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}
