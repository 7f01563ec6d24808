package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// mayLackTombstones reports whether a retired copy is a home that was restored to when it had no follower, and that a restored
// directory may then have confirmed. Such a home has deleted keys without a trace. A directory that is restored begins an
// era, so there is no such risk if the span left the retired copy in the present one.
// See journal/2622-a-restored-directory-confirmed-a-restored-home.md. A Streamed retired copy never kept any.
func mayLackTombstones(s fleet.Span, r fleet.RetiredCopy, present fleet.Era) bool {
	restored := r.Stray && (r.Failover != 0 || r.Uncertain)
	beforeItLeft := r.NewHome.Added
	if s.Epoch == r.Epoch+1 {
		beforeItLeft = max(beforeItLeft, s.Handover)
	}
	return r.Streamed || restored && !present.IsFirst() && beforeItLeft.Era() != present
}

// salvageDeletes lists a page of the deletes that a home has lost, and that a retired standby had applied. The page has
// no Next at the end of the span. See eval.ListKeys.
//
// For a copy with unrecordedDeletes, it lists every key that the home has and the copy lacks, as possibly deleted.
func (e *Manager) salvageDeletes(t *actor.Task, w retiredPart, cursor fleet.SalvageCursor) (fleet.SalvagePage, error) {
	page := fleet.SalvagePage{Partial: true, Uncertain: true}
	list := &eval.ListKeys{Bounds: w.bounds, BoundaryEntries: w.BoundaryEntries}
	if w.unrecordedDeletes {
		list.BoundaryEntries = []fleet.BoundaryEntry{{First: w.bounds.First, Last: w.bounds.Last, At: kv.MaxTimestamp}}
	}
	list.Bounds.Table = w.home.Table
	if cursor.Home == w.home.Table { // A place means nothing in another copy.
		list.Place = cursor.Place
	}
	var listed eval.KeyList
	cmd := eval.Control{ListKeys: list}.Command(list.Bounds, nil)
	if _, err := eval.ParseAnswer(t.Exec(w.home.Cell, cmd, actor.Timeout), &listed); err != nil || !listed.Ready {
		if cursor.AllowUncertain {
			return page, nil
		}
		return page, adminapi.Errorf(adminapi.Refused, fleet.CodeCutoffUnknown,
			"%s has yet to say which keys of table %s it has, so the deletes that it lost are not known", w.home.Cell, w.name)
	}

	for rest := listed.Keys; len(rest) > 0; {
		at := w.bounds
		at.First = rest[0].Position
		var absent eval.KeyList
		cmd := eval.Control{FindKeys: &eval.FindKeys{Keys: rest, AnyVersion: w.unrecordedDeletes}}.Command(at, nil)
		if _, err := eval.ParseAnswer(t.Exec(e.config.Name, cmd, actor.Timeout), &absent); err != nil || !absent.Ready {
			return page, adminapi.Errorf(adminapi.Refused, "not_retired", "the old copy of %s is not ready to be read yet", w.name)
		}
		for _, k := range absent.Keys {
			earliest := max(k.LostFrom, k.Version+1)
			deleted := fleet.DroppedWrite{Table: w.name, Key: k.Key, Deleted: true, Version: earliest, Epoch: w.Epoch}
			showsDelete := func(s fleet.BoundaryEntry) bool { return s.ShowsDelete(k.Position, k.Version) }
			// Until a copy has been checked, its boundary entries do not say which leaders it has seen.
			if w.Ahead && w.Unchecked == 0 && slices.ContainsFunc(w.BoundaryEntries, showsDelete) {
				page.Writes = append(page.Writes, deleted)
			} else {
				page.MaybeDeleted = append(page.MaybeDeleted, deleted)
			}
		}
		rest = slices.DeleteFunc(rest, func(k eval.ListedKey) bool { return absent.Bounds.Contains(w.Table, k.Position) })
	}

	switch {
	case len(listed.Place) > 0:
		page.Next = &fleet.SalvageCursor{Table: w.Table, From: w.bounds.First, Place: listed.Place, Home: w.home.Table}
	case listed.Bounds.Last < w.bounds.Last:
		page.Next = &fleet.SalvageCursor{Table: w.Table, From: listed.Bounds.Last + 1, Home: w.home.Table}
	}
	if page.Next != nil {
		page.Next.LacksDeletes = w.unrecordedDeletes
	}
	return page, nil
}
