package directory

import (
	"cmp"
	"reflect"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// ledgerChanges are one entry of the log in which the ledger is stored.
type ledgerChanges struct {
	Map   fleet.Changes          `json:"map"`
	Notes map[fleet.SpanID]*note `json:"notes,omitempty"` // Nil for one that is gone.
	Rest  *ledger                `json:"rest,omitempty"`  // All but the map and the notes, if any of it has changed.
}

func (l ledger) ChangesTo(next ledger) ledgerChanges {
	changes := ledgerChanges{Map: l.Map.ChangesTo(next.Map), Notes: map[fleet.SpanID]*note{}}
	for id := range l.Notes {
		if _, kept := next.Notes[id]; !kept {
			changes.Notes[id] = nil
		}
	}
	for id, n := range next.Notes {
		if old, had := l.Notes[id]; !had || old != n {
			changes.Notes[id] = new(n)
		}
	}
	l.Map, l.Notes, next.Map, next.Notes = nil, nil, nil, nil
	if !reflect.DeepEqual(l, next) {
		changes.Rest = &next
	}
	return changes
}

func (l ledger) With(changes ledgerChanges) (next ledger, err error) {
	next = *cmp.Or(changes.Rest, &l)
	next.Notes = cloneMap(l.Notes)
	for id, n := range changes.Notes {
		if n == nil {
			delete(next.Notes, id)
		} else {
			next.Notes[id] = *n
		}
	}
	next.Map, err = l.Map.With(changes.Map)
	return next, err
}
