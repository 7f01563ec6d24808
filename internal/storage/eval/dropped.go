package eval

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Dropped asks about a copy that has lost its place in its span, before that is freed. Both the home's ranges and the copy's
// own are asked. See journal/6031-a-copy-is-freed-only-on-proof.md.
type Dropped struct {
	Copy keyspace.TableID
}

// An Account answers Dropped.
type Account struct {
	Bounds keyspace.Bounds
	Role   Role

	// Open is from a home that answers clients, and no longer has the copy as a follower.
	Open bool `json:",omitempty"`

	// Has is how far the range is known to have all that the copy had. It is zero if it has no record of the copy.
	Has kv.Timestamp `json:",omitempty"`

	// Reached is from the copy. It has no later write or delete, and none at all if this is zero.
	Reached kv.Timestamp `json:",omitempty"`
}

func (e salvager) accountFor(d Dropped) (a Account, err error) {
	span := &e.batch.Meta.Span
	a = Account{Bounds: e.bounds, Role: span.Role}
	if span.Role.Mode == Retired {
		a.Reached, err = e.reached()
	}
	a.Open = span.Role.Mode == Home && !e.Closed() && span.Backlog.follower(d.Copy) == nil
	former := span.Former.list()
	switch i := slices.IndexFunc(former, func(f FormerFollower) bool { return f.Copy == d.Copy }); {
	case i >= 0 && !former[i].Unchecked:
		a.Has = kv.MaxTimestamp
	case i >= 0:
		a.Has = max(1, former[i].Sent)
	case span.Evicted.Greatest != 0:
		a.Has = span.Evicted.mark(false)
	}
	return a, err
}

func (e salvager) reached() (kv.Timestamp, error) {
	span := &e.batch.Meta.Span
	if latest := max(span.Through, span.LastWrite); latest > 1 {
		return latest, nil
	}
	var page Effects // Rows from folder format 7 have left no LastWrite.
	if _, err := e.view.reader.Dump(e.bounds, nil, 1, &page); err != nil || len(page.Changes) == 0 {
		return 0, err
	}
	return 1, nil
}
