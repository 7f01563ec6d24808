package eval

import (
	"bytes"
	"fmt"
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
	changes map[string]pendingChange
	retries map[retryKey]pendingRetry

	stored    kv.Timestamp // The clock of the last entry that the store has.
	lastWrite kv.Timestamp // And of the last that holds more than a clock.

	open   layer
	sealed []layer // Oldest first. Their indexes rise.
}

type pendingChange struct {
	Change
	layer uint64 // The number of the last layer that wrote the key.
	place int    // Where in that layer's batch.
}

type pendingRetry struct {
	record []byte
	layer  uint64
}

type retryKey struct {
	position keyspace.Position
	id       kv.RequestID
}

// A layer lists what one batch put in the view.
type layer struct {
	number  uint64
	index   uint64
	clock   kv.Timestamp
	keys    []string
	retries []retryKey
}

func newView(reader Reader, table keyspace.TableID, clock kv.Timestamp) view {
	return view{reader: reader, table: table, stored: clock, changes: map[string]pendingChange{}, retries: map[retryKey]pendingRetry{}}
}

// place returns where the open batch has changed a key, if it has.
func (v *view) place(key []byte) (int, bool) {
	old, ok := v.changes[string(key)]
	return old.place, ok && old.layer == v.open.number
}

// write records a change that is at a place in the open batch.
func (v *view) write(c Change, place int) {
	key := string(c.Key)
	v.open.keys = append(v.open.keys, key)
	v.changes[key] = pendingChange{Change: c, layer: v.open.number, place: place}
}

func (v *view) remember(retry Retry) {
	key, record := retryKey{retry.Position, retry.ID}, retry.Record
	if !retry.ID.Dated() {
		record = BetterRecord(record, v.retries[key].record)
	}
	v.retries[key] = pendingRetry{record, v.open.number}
	v.open.retries = append(v.open.retries, key)
}

func (v *view) seal(index uint64, clock kv.Timestamp) {
	if n := len(v.sealed); n > 0 && index <= v.sealed[n-1].index {
		panic(fmt.Sprintf("eval: entry %d is sealed after entry %d", index, v.sealed[n-1].index))
	}
	v.open.index = index
	v.open.clock = clock
	if len(v.open.keys)+len(v.open.retries) > 0 {
		v.lastWrite = clock
	}
	v.sealed = append(v.sealed, v.open)
	v.open = layer{number: v.open.number + 1}
}

func (v *view) release(stored uint64) {
	for len(v.sealed) > 0 && v.sealed[0].index <= stored {
		oldest := v.sealed[0]
		v.sealed, v.stored = v.sealed[1:], oldest.clock
		for _, key := range oldest.keys {
			if c, ok := v.changes[key]; ok && c.layer == oldest.number {
				delete(v.changes, key)
			}
		}
		for _, key := range oldest.retries {
			if key.id.Dated() || v.retries[key].layer == oldest.number { // Only an undated ID can be used again.
				delete(v.retries, key)
			}
		}
	}
	// A change that outlived its layer would hide the store's row for the rest of the term.
	if len(v.sealed) == 0 && len(v.changes) > len(v.open.keys) {
		panic(fmt.Sprintf("eval: the store has every entry, and %d changes still hide it", len(v.changes)))
	}
}

func (v *view) row(p keyspace.Position, key []byte) (Row, bool, error) {
	if c, ok := v.changes[string(key)]; ok {
		return c.Row, !c.Deleted, nil
	}
	return v.reader.Row(v.table, p, key)
}

func (v *view) retry(p keyspace.Position, id kv.RequestID) ([]byte, bool, error) {
	if pending, ok := v.retries[retryKey{p, id}]; ok {
		return pending.record, true, nil
	}
	return v.reader.Retry(v.table, p, id)
}

// rows merges the pending changes at p with the stored rows, from start on.
func (v *view) rows(p keyspace.Position, start []byte) iter.Seq2[Keyed, error] {
	var pending []Keyed
	for _, c := range v.changes {
		if c.Position == p && !c.Deleted && bytes.Compare(c.Key, start) >= 0 {
			pending = append(pending, Keyed{Position: p, Key: c.Key, Row: c.Row})
		}
	}
	slices.SortFunc(pending, func(a, b Keyed) int { return bytes.Compare(a.Key, b.Key) })

	return func(yield func(Keyed, error) bool) {
		for stored, err := range v.reader.Rows(v.table, p, start) {
			for ; len(pending) > 0 && bytes.Compare(pending[0].Key, stored.Key) <= 0; pending = pending[1:] {
				if !yield(pending[0], nil) {
					return
				}
			}
			if _, replaced := v.changes[string(stored.Key)]; !replaced && !yield(stored, err) {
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
