package eval

import (
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Where no backlog or delete log says what was dropped, a salvage compares the retired copy with the home, in both directions.
// The home says which of the copy's rows it may never have had (FindRows). A delete leaves no row, so the home also
// lists its older keys (ListKeys), and the copy says which of those it lacks (FindKeys).

// A Comparison names the two copies that a salvage compares, by their epochs.
type Comparison struct {
	Retired fleet.Epoch
	Home    fleet.Epoch // A range that has yet to begin it is not Ready.
}

// FindRows asks a home's range which of a retired copy's rows it cannot be shown to have had. For a Doubtful row, only
// its having that very version shows it.
type FindRows struct {
	Comparison
	Rows []ListedKey
}

// ListKeys asks a home's range for a page of its keys, without those that it has created in a later epoch than the
// retired copy's.
type ListKeys struct {
	Comparison
	Bounds keyspace.Bounds
	Place  []byte // From the last page.
	Stray  bool   `json:",omitempty"` // The retired copy may have served after the span had moved.
}

// FindKeys asks a retired range which of some keys it has deleted.
type FindKeys struct {
	Keys []ListedKey

	// AnyVersion asks for all the keys that the range has no row for, including those that it may never have had.
	AnyVersion bool `json:",omitempty"`

	// Backfill says that the range began empty. It knows nothing of a key that neither its backfill nor its stream has reached.
	Backfill bool `json:",omitempty"`
}

// A ListedKey is a row without its value.
type ListedKey struct {
	Position keyspace.Position
	Key      []byte
	Version  kv.Version

	// Doubtful says that the retired copy may never have had this version: it may have followed other disks than those which
	// had it, or has itself gone back.
	Doubtful bool `json:",omitempty"`

	// Carried says that the retired copy may have had an earlier version instead. See Row.Carried.
	Carried bool `json:",omitempty"`
}

// KeyList answers FindRows, ListKeys and FindKeys.
type KeyList struct {
	Bounds keyspace.Bounds // The range's.
	Ready  bool            // It has the role that the request needs.
	Closed bool            `json:",omitempty"` // It is a home that answers no client.
	Keys   []ListedKey
	Place  []byte // Empty after the range's last page.
}

// comparedPage is the size of a page whose keys must fit in one FindRows or FindKeys.
const comparedPage = salvagePage / 4

func (e salvager) beginComparison(c Comparison) KeyList {
	role := e.batch.Meta.Span.Role
	return KeyList{Bounds: e.bounds, Ready: (role.Mode == Home || role.Mode == Frozen) && role.Epoch >= c.Home, Closed: e.Closed()}
}

func (e salvager) findRows(f FindRows) (KeyList, error) {
	span := &e.batch.Meta.Span
	answer := e.beginComparison(f.Comparison)
	knowsGaps := span.Gaps.covers(f.Retired, span.Role.LossEpoch)
	for _, k := range f.Rows {
		had := knowsGaps && !k.Doubtful && !span.Gaps.mayLack(k.Version, f.Retired) && k.Version <= span.lastEntry()
		if had || !e.bounds.Contains(e.bounds.Table, k.Position) {
			continue
		}
		row, found, err := e.view.row(k.Position, k.Key)
		if err != nil {
			return answer, err
		}
		if !found || row.Version != k.Version {
			answer.Keys = append(answer.Keys, k)
		}
	}
	return answer, nil
}

func (e salvager) listKeys(l ListKeys) (answer KeyList, err error) {
	span := &e.batch.Meta.Span
	answer = e.beginComparison(l.Comparison)
	bounds := e.bounds
	bounds.First = max(bounds.First, l.Bounds.First)
	bounds.Last = min(bounds.Last, l.Bounds.Last)
	if !answer.Ready || bounds.First > bounds.Last {
		return answer, nil
	}
	mayBeAdopted := l.Retired > 1 && !span.Gaps.covers(l.Retired, span.Role.LossEpoch) // No adoption begins the first epoch.
	// After a failover, Row.Carried says only whether a key is older than that. A later home may have had any other too.
	mayHaveHadAny := l.Stray && span.Role.LossEpoch != 0 && l.Retired >= span.Role.LossEpoch
	var page Effects
	answer.Place, err = e.view.reader.Dump(bounds, l.Place, comparedPage, &page)
	for _, c := range page.Changes {
		if kv.IsFeedKey(c.Position, c.Key) {
			continue
		}
		writtenSince := span.Role.Epoch > l.Retired && c.Row.Version > span.Backlog.Start
		carried := c.Row.Carried || writtenSince && mayHaveHadAny
		createdSince := writtenSince && !carried || l.Retired < span.Role.LossEpoch && !e.isInherited(c.Row)
		if createdSince || c.Row.expiredAt(e.batch.Meta.Time) { // The copy's sweep may have deleted an expired one.
			continue
		}
		doubtful := writtenSince || mayBeAdopted || span.Gaps.inherited(c.Row.Version, l.Retired)
		answer.Keys = append(answer.Keys, ListedKey{Position: c.Position, Key: c.Key, Version: c.Row.Version, Doubtful: doubtful, Carried: carried})
	}
	return answer, err
}

func (e salvager) findKeys(f FindKeys) (KeyList, error) {
	span := &e.batch.Meta.Span
	answer := KeyList{Bounds: e.bounds, Ready: span.Role.Mode == Retired}
	unfinished := unfinishedCopy{e.Evaluator, map[keyspace.Position]map[string]bool{}}
	for _, k := range f.Keys {
		// A range that has gone back takes no more shipments, so it has had every version up to its own Through. If it was
		// once the home, it may have written and deleted later ones.
		if !e.bounds.Contains(e.bounds.Table, k.Position) || k.Version > max(span.Through, span.LastWrite) && !f.AnyVersion && !k.Carried {
			continue
		}
		if f.Backfill {
			if known, err := unfinished.knows(k); err != nil {
				return answer, err
			} else if !known {
				continue
			}
		}
		k.Doubtful = k.Doubtful || k.Version > span.Through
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

// An unfinishedCopy is a retired range whose backfill may not have ended.
type unfinishedCopy struct {
	e       *Evaluator
	deleted map[keyspace.Position]map[string]bool // What has been read of its delete log.
}

// knows reports whether the range's lacking a key could show a delete. Its backfill has then passed the key, or its stream has
// brought that delete. With no log of those, it can go only by the home's ranges that the backfill has begun.
func (u unfinishedCopy) knows(k ListedKey) (bool, error) {
	span := &u.e.batch.Meta.Span
	if !span.DeleteLog.Open {
		return span.Backfill.mayHaveReached(k.Position), nil
	}
	if span.Backfill.hasPassed(u.e.view.reader, k.Position, k.Key) {
		return true, nil
	}
	if u.deleted[k.Position] == nil {
		u.deleted[k.Position] = map[string]bool{}
		for c, err := range u.e.view.reader.LoggedDeletes(u.e.bounds, span.DeleteLog.Slot, Change{Position: k.Position}) {
			if err != nil {
				return false, err
			}
			if c.Position != k.Position {
				break
			}
			u.deleted[k.Position][string(c.Key)] = true
		}
	}
	return u.deleted[k.Position][string(k.Key)], nil
}
