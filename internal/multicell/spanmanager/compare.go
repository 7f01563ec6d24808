package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// This file compares a retired copy with the span's present home, for a salvage. See eval/compare.go.

// mayLackTombstones reports whether a retired copy is a home that was restored to when it had no follower, and that a restored
// directory may then have confirmed. Such a home has deleted keys without a trace. A directory that is restored begins an
// era, so there is no such risk if the span left the retired copy in the present one.
// See journal/bugs/2622-a-restored-directory-confirmed-a-restored-home.md. A Streamed retired copy never kept any.
func mayLackTombstones(s fleet.Span, r fleet.RetiredCopy, present fleet.Era) bool {
	restored := r.Stray && (r.Failover != 0 || r.Uncertain)
	beforeItLeft := r.NewHome.Added
	if s.Epoch == r.Epoch+1 {
		beforeItLeft = max(beforeItLeft, s.Handover)
	}
	return r.Streamed || restored && !present.IsFirst() && beforeItLeft.Era() != present
}

func (w retiredPart) comparison() eval.Comparison {
	return eval.Comparison{Retired: w.Epoch, Home: w.homeEpoch}
}

func (w retiredPart) errNotRetired() error {
	return adminapi.Errorf(adminapi.Refused, "not_retired", "the old copy of %s is not ready to be read yet", w.name)
}

func (w retiredPart) errNoHome() error {
	return adminapi.Errorf(adminapi.Refused, fleet.CodeCutoffUnknown,
		"%s has yet to say which keys of table %s it has, so the writes and deletes that it lacks are not known", w.home.Cell, w.name)
}

// askRanges puts a question about some keys to each range of a copy that holds any, and joins the answers.
func askRanges(t *actor.Task, c fleet.Copy, keys []eval.ListedKey, about func([]eval.ListedKey) eval.Control) (found []eval.ListedKey, ok bool) {
	for rest := slices.Clone(keys); len(rest) > 0; {
		var answer eval.KeyList
		cmd := about(rest).Command(keyspace.Bounds{Table: c.Table, First: rest[0].Position}, nil)
		if _, err := eval.ParseAnswer(t.Exec(c.Cell, cmd, actor.Timeout), &answer); err != nil || !answer.Ready {
			return nil, false
		}
		found = append(found, answer.Keys...)
		rest = slices.DeleteFunc(rest, func(k eval.ListedKey) bool { return answer.Bounds.Contains(c.Table, k.Position) })
	}
	return found, true
}

// withoutKept takes out of a retired copy's rows those that its home has had. The map's record of the loss may
// describe other disks than the home has now, so a row goes only if the home agrees. It reports whether the home answered.
func withoutKept(t *actor.Task, w retiredPart, rows []fleet.DroppedWrite) (_ []fleet.DroppedWrite, ok bool) {
	recorded := fleet.Cut{At: w.Cut, BoundaryEntries: w.BoundaryEntries}
	if w.Ahead {
		recorded.At = kv.MaxTimestamp
	}
	// A failover's cut-off, unlike the home's gaps, outlives a move. One of zero does not say which rows are from earlier epochs.
	hasCutOff := w.Overtook && !slices.ContainsFunc(w.BoundaryEntries, func(b fleet.BoundaryEntry) bool { return b.IsUncompared(b.First) })
	if hasCutOff && !w.Doubted {
		return slices.DeleteFunc(rows, func(row fleet.DroppedWrite) bool { return !recorded.Drops(keyspace.PositionOf(row.Key), row.Version) }), true
	}
	var asked []eval.ListedKey
	type write struct { // A key can have several.
		key     string
		version kv.Version
	}
	kept := map[write]bool{}
	for _, row := range rows {
		p := keyspace.PositionOf(row.Key)
		uncompared := slices.ContainsFunc(w.BoundaryEntries, func(b fleet.BoundaryEntry) bool { return b.IsUncompared(p) })
		if uncompared || !recorded.Drops(p, row.Version) {
			asked = append(asked, eval.ListedKey{Position: p, Key: row.Key, Version: row.Version, Doubtful: uncompared})
			kept[write{string(row.Key), row.Version}] = true
		}
	}
	lacking, ok := askRanges(t, w.home, asked, func(keys []eval.ListedKey) eval.Control {
		return eval.Control{FindRows: &eval.FindRows{Comparison: w.comparison(), Rows: keys}}
	})
	if !ok {
		return rows, false
	}
	for _, k := range lacking {
		delete(kept, write{string(k.Key), k.Version})
	}
	return slices.DeleteFunc(rows, func(row fleet.DroppedWrite) bool { return kept[write{string(row.Key), row.Version}] }), true
}

// salvageDeletes lists a page of the keys that the home has, and that a retired copy may have deleted. The page has no
// Next at the end of the span.
func salvageDeletes(t *actor.Task, w retiredPart, cursor fleet.SalvageCursor) (fleet.SalvagePage, error) {
	page := fleet.SalvagePage{Partial: true}
	list := &eval.ListKeys{Comparison: w.comparison(), Bounds: w.bounds, Stray: w.Stray}
	list.Bounds.Table = w.home.Table
	if cursor.Home == w.home.Table { // A place means nothing in another copy.
		list.Place = cursor.Place
	}
	var listed eval.KeyList
	cmd := eval.Control{ListKeys: list}.Command(list.Bounds, nil)
	if _, err := eval.ParseAnswer(t.Exec(w.home.Cell, cmd, actor.Timeout), &listed); err != nil || !listed.Ready {
		if page.Uncertain = true; cursor.AllowUncertain {
			return page, nil
		}
		return page, w.errNoHome()
	}
	absent, ok := askRanges(t, w.Copy, listed.Keys, func(keys []eval.ListedKey) eval.Control {
		return eval.Control{FindKeys: &eval.FindKeys{Keys: keys, AnyVersion: !w.Ahead || w.Stray && !w.Overtook, Backfill: w.Overtook}}
	})
	if !ok {
		return page, w.errNotRetired()
	}
	for _, k := range absent {
		if deleted, certain := w.describeDelete(k); certain {
			page.Writes = append(page.Writes, deleted)
		} else {
			page.MaybeDeleted = append(page.MaybeDeleted, deleted)
		}
	}

	switch {
	case len(listed.Place) > 0:
		page.Next = &fleet.SalvageCursor{Table: w.Table, From: w.bounds.First, Place: listed.Place, Home: w.home.Table}
	case listed.Bounds.Last < w.bounds.Last:
		page.Next = &fleet.SalvageCursor{Table: w.Table, From: listed.Bounds.Last + 1, Home: w.home.Table}
	}
	return page, nil
}

// describeDelete gives the delete of a key that only the home has the earliest version that it could have had. The
// delete is certain only if the retired copy is known to have had the home's version of that key.
func (w retiredPart) describeDelete(k eval.ListedKey) (deleted fleet.DroppedWrite, certain bool) {
	deleted = fleet.DroppedWrite{Table: w.name, Key: k.Key, Deleted: true, Version: k.Version + 1, Epoch: w.Epoch}
	i := slices.IndexFunc(w.BoundaryEntries, func(s fleet.BoundaryEntry) bool { return s.ShowsDelete(k.Position, k.Version) })
	// Until a copy has been checked, its boundary entries do not say which leaders it has seen.
	if i < 0 || !w.Ahead || w.Unchecked != 0 || k.Doubtful {
		if k.Carried { // The version that was deleted is no longer known.
			deleted.Version = min(deleted.Version, w.Cut+1)
		}
		return deleted, false
	}
	deleted.Version = max(deleted.Version, w.BoundaryEntries[i].From)
	return deleted, true
}
