package retries

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// A Lookup gathers what each slot holds for one ID. Within a slot the latest record replaces the others, in the buffers as on
// the disk, so no answer depends on when a replica has spilled.
type Lookup struct {
	Table    keyspace.TableID
	Position keyspace.Position
	ID       kv.RequestID

	Records [eval.AllSlots][]byte
	Settled [eval.AllSlots]bool // A buffer has the slot's record, or has cleared the slot.
}

// Best returns nil if there is no record.
func (l *Lookup) Best() (best []byte) {
	for _, record := range l.Records {
		if record != nil {
			best = eval.BetterRecord(best, record)
		}
	}
	return best
}

// Size returns the bytes of the records.
func (l *Lookup) Size() (size int) {
	for _, record := range l.Records {
		size += len(record)
	}
	return size
}

// Reuse fills the slots that are not settled from an earlier Find, for which none was. The tree must not have changed
// since. It reports whether that has made another Find needless.
func (l *Lookup) Reuse(earlier *Lookup) bool {
	if earlier.Table != l.Table || earlier.Position != l.Position || earlier.ID != l.ID {
		return false
	}
	if l.ID.Dated() && l.Best() != nil {
		return true
	}
	for slot, settled := range l.Settled {
		if !settled {
			l.Records[slot] = earlier.Records[slot]
		}
	}
	return !l.ID.Dated() || l.Best() != nil // The search for a dated ID may have stopped at a slot that is now cleared.
}

// A Finder keeps iterators from one lookup to the next, and so sees the tree as it was at its first. After an outage most
// requests are retries, and each of those is looked for in every slot. Its zero value is ready for use.
type Finder struct {
	packs [eval.Slots]*pebble.Iterator
	key   []byte
}

// Close closes the iterators. The Finder may be used again.
func (f *Finder) Close() (err error) {
	for _, it := range f.packs {
		if it != nil {
			err = errors.Join(err, it.Close())
		}
	}
	clear(f.packs[:])
	return err
}

// packsOf lends an iterator over all of a slot's packs.
func (f *Finder) packsOf(db *pebble.DB, slot int) (_ *pebble.Iterator, err error) {
	if sec := tree.PackSection(slot); f.packs[slot] == nil {
		f.packs[slot], err = db.NewIter(&pebble.IterOptions{LowerBound: []byte{byte(sec)}, UpperBound: []byte{byte(sec + 1)}})
	}
	return f.packs[slot], tree.Classify(err)
}

// Find looks for an ID's records in the slots that are not settled. It calls get for a key that the filters do not rule out.
func (k *Keeper) Find(l *Lookup, f *Finder, filters *tablefilter.Set, get func(key []byte) ([]byte, bool, error)) error {
	if l.ID.Dated() {
		return k.findDated(l, f)
	}
	return k.findUndated(l, f, filters, get)
}

// findDated stops at the first record, because a dated ID is used only once.
func (k *Keeper) findDated(l *Lookup, f *Finder) error {
	for slot := 0; slot < eval.Slots && l.Best() == nil; slot++ {
		if l.Settled[slot] {
			continue
		}
		record, exists, err := k.packedRetry(f, slot, l.Table, l.Position, l.ID)
		if err != nil {
			return err
		}
		if l.Records[slot] = record; !exists {
			k.config.VainSearches.Add(1)
		}
	}
	return nil
}

// findUndated looks in every slot, because each may have a record of another use of the ID.
func (k *Keeper) findUndated(l *Lookup, f *Finder, filters *tablefilter.Set, get func([]byte) ([]byte, bool, error)) (err error) {
	f.key = tree.RetryKey(f.key[:0], eval.Slots, l.Table, l.Position, l.ID)
	key, runs := f.key, k.ownIDs.runs.View()
	mayBeInRuns := !runs.Lacks(key, eval.Slots)
	for slot := range eval.AllSlots {
		if l.Settled[slot] {
			continue
		}
		key[0] = byte(tree.RetrySection(slot))
		var exists bool
		if slot >= eval.Slots && mayBeInRuns {
			if l.Records[slot], exists, err = runs.Get(key); err != nil {
				return tree.Classify(err)
			}
		}
		if exists || filters.Lacks(key, true) {
			continue
		}
		if l.Records[slot], exists, err = get(key); err != nil {
			return err
		} else if !exists {
			k.config.VainSearches.Add(1)
		}
	}
	return nil
}

// LacksUndated reports whether the filters in memory show that there is no record of an undated ID.
func (k *Keeper) LacksUndated(table keyspace.TableID, p keyspace.Position, id kv.RequestID, filters *tablefilter.Set) bool {
	var scratch [64]byte
	key := tree.RetryKey(scratch[:0], eval.Slots, table, p, id)
	if !k.ownIDs.runs.View().Lacks(key, eval.Slots) {
		return false
	}
	for slot := range eval.AllSlots {
		if key[0] = byte(tree.RetrySection(slot)); !filters.Lacks(key, false) {
			return false
		}
	}
	return true
}
