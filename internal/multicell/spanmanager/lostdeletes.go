package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// salvageDeletes lists a page of the deletes that a home has lost, and that a retired standby had applied. The page has
// no Next at the end of the span. See eval.ListKeys.
func (e *Envoy) salvageDeletes(t *actor.Task, w wreck, cursor fleet.SalvageCursor) (fleet.SalvagePage, error) {
	page := fleet.SalvagePage{Partial: true, Uncertain: true}
	list := &eval.ListKeys{Bounds: w.bounds, Straddles: w.Straddles}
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
		cmd := eval.Control{FindKeys: &eval.FindKeys{Keys: rest}}.Command(at, nil)
		if _, err := eval.ParseAnswer(t.Exec(e.config.Name, cmd, actor.Timeout), &absent); err != nil || !absent.Ready {
			return page, adminapi.Errorf(adminapi.Refused, "not_retired", "the old copy of %s is not ready to be read yet", w.name)
		}
		for _, k := range absent.Keys {
			earliest := max(k.LostFrom, k.Version+1)
			deleted := fleet.DroppedWrite{Table: w.name, Key: k.Key, Deleted: true, Version: earliest, Epoch: w.Epoch}
			showsDelete := func(s fleet.Straddle) bool { return s.ShowsDelete(k.Position, k.Version) }
			// Until a copy has been checked, its straddles do not say which leaders it has seen.
			if w.Unchecked == 0 && slices.ContainsFunc(w.Straddles, showsDelete) {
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
	return page, nil
}
