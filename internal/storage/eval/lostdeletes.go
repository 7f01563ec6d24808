package eval

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A standby keeps no trace of a delete. So to salvage the deletes that a home lost when it went back, the home lists the
// keys that it has from before the loss, and the retired standby says which of those it once had, and now lacks.
//
// A key that the home wrote after it went back must never be listed as deleted, nor one that the standby has lost itself.
// Three checks of the key's version prevent that. The home leaves out what is later than its clock was when the loss was
// found, and the standby what is later than it has copied. A key from a leader that the standby does not know of is then
// listed apart, as only possibly deleted (see FirstWrites). See journal/888, journal/949 and journal/1420.

// ListKeys asks a home's range for a page of the keys that lie within a BoundaryEntry, and were last written no later than its At.
type ListKeys struct {
	Bounds          keyspace.Bounds
	BoundaryEntries []fleet.BoundaryEntry
	Place           []byte // From the last page.
}

// FindKeys asks a retired range which of some keys it has deleted.
type FindKeys struct {
	Keys []ListedKey

	// AnyVersion asks for all the keys that the range has no row for, including those that it may never have had.
	AnyVersion bool `json:",omitempty"`
}

// A ListedKey is a key that the home has had since before it lost the writes from a version on.
type ListedKey struct {
	Position keyspace.Position
	Key      []byte
	Version  kv.Version
	LostFrom kv.Version
}

// KeyList answers ListKeys and FindKeys.
type KeyList struct {
	Bounds keyspace.Bounds // The range's.
	Ready  bool            // It has the role that the request needs.
	Keys   []ListedKey
	Place  []byte // Empty after the range's last page.
}

func (e *Evaluator) listKeys(l ListKeys) (answer KeyList, err error) {
	mode := e.batch.Meta.Span.Role.Mode
	answer = KeyList{Bounds: e.bounds, Ready: mode == Home || mode == Frozen}
	bounds := e.bounds
	bounds.First = max(bounds.First, l.Bounds.First)
	bounds.Last = min(bounds.Last, l.Bounds.Last)
	if !answer.Ready || bounds.First > bounds.Last {
		return answer, nil
	}
	var page Effects
	answer.Place, err = e.view.reader.Dump(bounds, l.Place, salvagePage/4, &page) // The keys must fit in one FindKeys.
	for _, c := range page.Changes {
		if c.Row.expiredAt(e.batch.Meta.Time) {
			continue // The sweep may have deleted it.
		}
		i := slices.IndexFunc(l.BoundaryEntries, func(s fleet.BoundaryEntry) bool {
			return s.First <= c.Position && c.Position <= s.Last && c.Row.Version <= s.At
		})
		if i >= 0 {
			key := ListedKey{Position: c.Position, Key: c.Key, Version: c.Row.Version, LostFrom: l.BoundaryEntries[i].From}
			answer.Keys = append(answer.Keys, key)
		}
	}
	return answer, err
}

func (e *Evaluator) findKeys(f FindKeys) (KeyList, error) {
	span := &e.batch.Meta.Span
	answer := KeyList{Bounds: e.bounds, Ready: span.Role.Mode == Retired}
	for _, k := range f.Keys {
		// A range that has gone back takes no more shipments, so it has had every version up to its own Through.
		if !e.bounds.Contains(e.bounds.Table, k.Position) || k.Version > span.Through && !f.AnyVersion {
			continue
		}
		_, found, err := e.view.row(k.Position, k.Key)
		if err != nil {
			return answer, err
		}
		if !found {
			answer.Keys = append(answer.Keys, k)
		}
	}
	return answer, nil
}
