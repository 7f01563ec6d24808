package eval

import (
	"bytes"
	"iter"
	"slices"

	"github.com/cellstone/cellstone/internal/keyspace"
	"github.com/cellstone/cellstone/internal/kv"
)

// A view lays the effects that are on their way to the store over it. The
// store may run ahead of release: the view's copy is then equal or newer.
type view struct {
	reader  Reader
	table   keyspace.TableID
	changes map[string]pendingChange
	retries map[retryKey][]byte

	open   layer
	sealed []layer // Oldest first.
}

type pendingChange struct {
	Change
	layer uint64 // The number of the last layer that wrote the key.
	place int    // Where in that layer's batch.
}

type retryKey struct {
	position keyspace.Position
	id       kv.RequestID
}

// A layer lists what one batch put in the view.
type layer struct {
	number  uint64
	index   uint64
	keys    []string
	retries []retryKey
}

func newView(reader Reader, table keyspace.TableID) view {
	return view{reader: reader, table: table, changes: map[string]pendingChange{}, retries: map[retryKey][]byte{}}
}

// write records c and returns its place in the open batch: next, unless the
// batch has changed the key before.
func (v *view) write(c Change, next int) int {
	key := string(c.Key)
	if old, ok := v.changes[key]; ok && old.layer == v.open.number {
		next = old.place
	} else {
		v.open.keys = append(v.open.keys, key)
	}
	v.changes[key] = pendingChange{Change: c, layer: v.open.number, place: next}
	return next
}

func (v *view) remember(retry Retry) {
	key := retryKey{retry.Position, retry.ID}
	v.retries[key] = retry.Record
	v.open.retries = append(v.open.retries, key)
}

func (v *view) seal(index uint64) {
	v.open.index = index
	v.sealed = append(v.sealed, v.open)
	v.open = layer{number: v.open.number + 1}
}

func (v *view) release(stored uint64) {
	for len(v.sealed) > 0 && v.sealed[0].index <= stored {
		oldest := v.sealed[0]
		v.sealed = v.sealed[1:]
		for _, key := range oldest.keys {
			if v.changes[key].layer == oldest.number {
				delete(v.changes, key)
			}
		}
		for _, key := range oldest.retries {
			delete(v.retries, key)
		}
	}
}

func (v *view) row(p keyspace.Position, key []byte) (Row, bool, error) {
	if c, ok := v.changes[string(key)]; ok {
		return c.Row, !c.Deleted, nil
	}
	return v.reader.Row(v.table, p, key)
}

// rows merges the pending changes at p with the stored rows, from start on.
func (v *view) rows(p keyspace.Position, start []byte) iter.Seq2[Keyed, error] {
	var pending []Keyed
	for _, c := range v.changes {
		if c.Position == p && !c.Deleted && bytes.Compare(c.Key, start) >= 0 {
			pending = append(pending, Keyed{p, c.Key, c.Row})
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
