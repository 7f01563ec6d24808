package eval

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A view lays the effects that are on their way to the store over it. The
// store may run ahead of release: the view's copy is then equal or newer.
type view struct {
	reader  Reader
	table   keyspace.TableID
	changes pending[pendingChange] // The latest for each key.
	retries pending[Retry]

	read [8]readRow // Some that this batch has read from the store, by their hashes. A hot key is read only now and then.

	stored    kv.Timestamp // The clock of the last entry that the store has.
	lastWrite kv.Timestamp // And of the last that holds more than a clock.

	last   layer   // The last that was sealed. The open batch has all that follows it.
	sealed []layer // Oldest first. Their indexes rise.
}

type pendingChange struct {
	Change
	after uint64 // The index of the last entry before its batch.
	place int    // Where in that batch.
}

type readRow struct {
	hash     uint64 // A caller may use its key's bytes again, for another key.
	position keyspace.Position
	key      []byte
	row      Row
	found    bool
}

type retryKey struct {
	position keyspace.Position
	id       kv.RequestID
}

// A layer says how much had been put in the view when a batch ended.
type layer struct {
	index            uint64
	clock            kv.Timestamp
	changes, retries uint64
}

// viewSeed keeps clients from choosing keys that collide. It affects no order.
var viewSeed = maphash.MakeSeed()

func newView(reader Reader, table keyspace.TableID, clock kv.Timestamp) view {
	return view{reader: userRows{reader}, table: table, stored: clock}
}

// change returns a key's pending change, or nil. A row of the change feed may have the same key as a user's, at another position.
func (v *view) change(p keyspace.Position, key []byte) *pendingChange {
	return v.changeByHash(maphash.Bytes(viewSeed, key), p, key)
}

func (v *view) changeByHash(hash uint64, p keyspace.Position, key []byte) *pendingChange {
	return v.changes.find(hash, func(c *pendingChange) bool { return c.Position == p && bytes.Equal(c.Key, key) })
}

// place returns where the open batch has changed a key, if it has.
func (v *view) place(p keyspace.Position, key []byte) (int, bool) {
	if old := v.change(p, key); old != nil && old.after == v.last.index {
		return old.place, true
	}
	return 0, false
}

// write records a change that is at a place in the open batch.
func (v *view) write(c Change, place int) {
	hash, same := maphash.Bytes(viewSeed, c.Key), func(old *pendingChange) bool { return old.Position == c.Position && bytes.Equal(old.Key, c.Key) }
	if old := v.changes.find(hash, same); old != nil && old.after == v.last.index {
		old.Change, old.place = c, place
	} else {
		v.changes.replace(hash, pendingChange{c, v.last.index, place}, same)
	}
}

// retry returns a request's record, if it has one.
func (v *view) retry(p keyspace.Position, id kv.RequestID) ([]byte, bool, error) {
	if r := v.retries.find(hashOfRequest(p, id), func(r *Retry) bool { return r.Position == p && r.ID == id }); r != nil {
		return r.Record, true, nil
	}
	return v.reader.Retry(v.table, p, id)
}

func (v *view) remember(retry Retry) {
	p, id := retry.Position, retry.ID
	hash, same := hashOfRequest(p, id), func(r *Retry) bool { return r.Position == p && r.ID == id }
	if !id.Dated() { // Only such an ID can have several records.
		if old := v.retries.find(hash, same); old != nil {
			retry.Record = BetterRecord(retry.Record, old.Record)
		}
	}
	v.retries.replace(hash, retry, same)
}

func hashOfRequest(p keyspace.Position, id kv.RequestID) uint64 {
	return maphash.Comparable(viewSeed, [...]uint64{uint64(p), uint64(id.Born), id.Session, id.Seq})
}

func (v *view) seal(index uint64, clock kv.Timestamp) {
	if index <= v.last.index {
		panic(fmt.Sprintf("eval: entry %d is sealed after entry %d", index, v.last.index))
	}
	if v.changes.added+v.retries.added > v.last.changes+v.last.retries {
		v.lastWrite = clock
	}
	v.last = layer{index: index, clock: clock, changes: v.changes.added, retries: v.retries.added}
	v.sealed = append(v.sealed, v.last)
}

func (v *view) release(stored uint64) {
	clear(v.read[:]) // The changes that hid them may go.
	for len(v.sealed) > 0 && v.sealed[0].index <= stored {
		oldest := v.sealed[0]
		v.sealed, v.stored = v.sealed[1:], oldest.clock
		v.changes.dropThrough(oldest.changes)
		v.retries.dropThrough(oldest.retries)
	}
}

func (v *view) row(p keyspace.Position, key []byte) (Row, bool, error) {
	hash := maphash.Bytes(viewSeed, key)
	if c := v.changeByHash(hash, p, key); c != nil {
		return c.Row, !c.Deleted, nil
	}
	read := &v.read[hash%uint64(len(v.read))]
	if read.hash == hash && read.position == p && bytes.Equal(read.key, key) {
		return read.row, read.found, nil
	}
	row, found, err := v.reader.Row(v.table, p, key)
	if err == nil {
		*read = readRow{hash, p, key, row, found}
	}
	return row, found, err
}

// rows merges the pending changes in bounds with the stored rows, from key start of the first position.
func (v *view) rows(bounds keyspace.Bounds, start []byte) iter.Seq2[Keyed, error] {
	var pending []Keyed
	for c := range v.changes.all() {
		row := Keyed{Position: c.Position, Key: c.Key, Row: c.Row}
		if !c.Deleted && !kv.IsFeedKey(c.Position, c.Key) && c.Position <= bounds.Last && comparePlaces(row, Keyed{Position: bounds.First, Key: start}) >= 0 {
			pending = append(pending, row)
		}
	}
	slices.SortFunc(pending, comparePlaces)

	return func(yield func(Keyed, error) bool) {
		for stored, err := range v.reader.Within(bounds, start) {
			for ; len(pending) > 0 && comparePlaces(pending[0], stored) <= 0; pending = pending[1:] {
				if !yield(pending[0], nil) {
					return
				}
			}
			if v.change(stored.Position, stored.Key) == nil && !yield(stored, err) {
				return
			}
		}
		for _, row := range pending {
			if !yield(row, nil) {
				return
			}
		}
	}
}

func comparePlaces(a, b Keyed) int {
	if a.Position != b.Position {
		return cmp.Compare(a.Position, b.Position)
	}
	return bytes.Compare(a.Key, b.Key)
}
