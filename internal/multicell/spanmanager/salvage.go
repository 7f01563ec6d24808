package spanmanager

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A retiredPart is one span's part of a retired copy in this cell.
type retiredPart struct {
	fleet.RetiredCopy
	name   string
	bounds keyspace.Bounds

	home      fleet.Copy // The span's present one.
	homeEpoch fleet.Epoch

	followed string // For an old standby, the cell that was its home.

	unrecordedDeletes bool // See mayLackTombstones.
}

// newHomeMayLackEarlierEpochs reports whether a failover promoted a copy that may lack writes from before the retired copy was
// the home. Such a copy has a gap, or has gone back to before its backfill.
// See journal/bugs/2522-a-salvage-missed-the-writes-of-an-earlier-epoch.md.
func (w retiredPart) newHomeMayLackEarlierEpochs() bool {
	return w.Failover != 0 && w.Epoch > 1 && w.Left() == fleet.LeftGap
}

// retiredPartsFrom returns, in order, those that end at or after a cursor.
func (e *Manager) retiredPartsFrom(cursor fleet.SalvageCursor) (retiredParts []retiredPart) {
	for _, s := range e.spans {
		for _, r := range s.RetiredCopies {
			if s.Outgoing(r) {
				continue
			}
			if d := e.duties[s.ID]; r.Unchecked != 0 && d.isFor(s) {
				ahead, checked := d.report.Ahead[r.Table]
				if checked && !ahead && !r.Certain {
					continue
				}
				if ahead {
					r = r.Checked(d.report.Unseen[r.Table])
				}
			}
			r.Doubted = s.Doubts(r)
			followed, _ := s.FormerHome(r)
			for _, part := range e.keptOf(s, r.Copy) {
				if r.Cell == e.config.Name && cmp.Or(cmp.Compare(r.Table, cursor.Table), cmp.Compare(part.Last, cursor.From)) >= 0 {
					retiredParts = append(retiredParts, retiredPart{r, s.Table, part, s.Home, s.Epoch, followed.Cell, mayLackTombstones(s, r, e.fleet.Era)})
				}
			}
		}
	}
	slices.SortStableFunc(retiredParts, func(a, b retiredPart) int { return cmp.Compare(a.Table, b.Table) })
	return retiredParts
}

// compare serves fleet.MethodCompare.
func (e *Manager) compare(t *actor.Task, spans []fleet.Span) (none struct{}, failure error) {
	actor.Each(t, spans, func(t *actor.Task, s fleet.Span) {
		for _, f := range s.Followers() {
			if f.Cell != e.config.Name {
				continue
			}
			if err := stream.Compare(t, s, f); err != nil && failure == nil {
				failure = err
			}
		}
	})
	return none, failure
}

// salvage lists a page of the writes that failovers dropped from this cell.
func (e *Manager) salvage(t *actor.Task, cursor fleet.SalvageCursor) (page fleet.SalvagePage, err error) {
	retiredParts := e.retiredPartsFrom(cursor)
	if len(retiredParts) == 0 {
		return page, nil
	}
	for _, w := range retiredParts {
		if w.Provisional && !cursor.AllowUncertain {
			return page, adminapi.Errorf(adminapi.Refused, fleet.CodeUnchecked,
				"%s has yet to say how much of table %s it sent to its old standby in %s, so what that copy alone has is not known yet",
				w.followed, w.name, w.Cell).
				Advise("Try again once %[1]s is up, and the table has a standby. "+
					"If %[1]s is gone for good, fail it over if you have not, and run `cellstone cell forget %[1]s --accept-loss`. "+
					"--allow-uncertain lists now all that %[1]s may have lost.", w.followed)
		}
		if w.Unchecked != 0 && !cursor.AllowUncertain {
			return page, w.errNotRetired()
		}
		// Without its cut-off, a retired copy would list all that was written in its epoch.
		if !w.CutKnown && !cursor.AllowUncertain {
			return page, adminapi.Errorf(adminapi.Refused, fleet.CodeCutoffUnknown,
				"%s has yet to say which writes of table %s it has, so what was dropped is not known yet", w.NewHome.Cell, w.name)
		}
	}
	w := retiredParts[0]
	if w.Table == cursor.Table {
		w.bounds.First = max(w.bounds.First, cursor.From)
	}
	if w.Table == cursor.Table && cursor.Home != 0 {
		if page, err = salvageDeletes(t, w, cursor); err == nil && fleet.IsSystem(w.Table) {
			page, err = e.sweptJobs(t, w, page, cursor.AllowUncertain)
		}
		if page.Next == nil && len(retiredParts) > 1 {
			page.Next = &fleet.SalvageCursor{Table: retiredParts[1].Table, From: retiredParts[1].bounds.First}
		}
		return page, err
	}
	if w.Unchecked != 0 {
		w.RetiredCopy = w.Checked(0) // It may turn out to be ahead.
	}
	answer, _, uncertain, err := e.readRetired(t, w, cursor.Place, 0)
	if err != nil {
		return page, err
	}
	compares := w.CutKnown && !w.Whole && !(w.Table == cursor.Table && cursor.NoHome)
	if (w.Ahead || w.Doubted) && compares {
		if answer.Writes, compares = withoutKept(t, w, answer.Writes); !compares && !cursor.AllowUncertain {
			return page, w.errNoHome()
		}
	}
	page = fleet.SalvagePage{Writes: answer.Writes, Partial: answer.Partial, LacksRemoved: answer.LacksRemoved, Uncertain: uncertain}
	for i := range page.Writes {
		page.Writes[i].Table, page.Writes[i].Epoch = w.name, w.Epoch
	}
	lacks := w.unrecordedDeletes || answer.LacksDeletes || w.Table == cursor.Table && cursor.LacksDeletes
	if fleet.IsSystem(w.Table) {
		var keptUpTo kv.Timestamp
		if w.Left() == fleet.LeftWhole && !uncertain {
			keptUpTo = w.Cut
		}
		jobs, compared, err := lostJobs(t, w, answer.Writes, keptUpTo, compares)
		if err == nil && compares && !compared && !cursor.AllowUncertain {
			err = w.errNoHome()
		}
		if err != nil {
			return fleet.SalvagePage{}, err
		}
		mayBeSwept := keptUpTo == 0
		page = fleet.SalvagePage{Jobs: jobs, Uncertain: len(jobs) > 0 && (mayBeSwept || !compared)}
		compares, lacks = compared, mayBeSwept // A whole failover has kept every stop.
	}
	switch {
	case len(answer.Place) > 0:
		page.Next = &fleet.SalvageCursor{Table: w.Table, From: w.bounds.First, Place: answer.Place, LacksDeletes: lacks, NoHome: !compares}
	case answer.Bounds.Last < w.bounds.Last:
		page.Next = &fleet.SalvageCursor{Table: w.Table, From: answer.Bounds.Last + 1, LacksDeletes: lacks, NoHome: !compares}
	case lacks && compares:
		page.Next = &fleet.SalvageCursor{Table: w.Table, From: retiredParts[0].bounds.First, Home: w.home.Table, LacksDeletes: lacks}
	case len(retiredParts) > 1:
		page.Next = &fleet.SalvageCursor{Table: retiredParts[1].Table, From: retiredParts[1].bounds.First}
	}
	return page, nil
}

// readRetired reads a page from the first range of a retired part. It reports whether that may list writes that were kept.
// With a pageSize, the writes are packed; see eval.Salvage.
func (e *Manager) readRetired(t *actor.Task, w retiredPart, place []byte, pageSize int) (answer eval.Salvaged, packed []byte, uncertain bool, _ error) {
	req := eval.Salvage{Bounds: w.bounds, Cut: w.Cut, BoundaryEntries: w.BoundaryEntries, Place: place, NewHome: w.NewHome.Table, StreamedTo: w.StreamedTo}
	req.Stray, req.Ahead, req.Whole = w.Stray, w.Ahead, w.Whole || w.Doubted || w.newHomeMayLackEarlierEpochs()
	req.Marks, req.PageSize = marksWithin(e.marks.all, w.bounds), pageSize
	cmd := eval.Control{Salvage: &req}.Command(w.bounds, nil)
	packed, err := eval.ParseAnswer(t.Exec(e.config.Name, cmd, actor.Timeout), &answer)
	if err != nil || !answer.Retired {
		return answer, nil, false, w.errNotRetired()
	}
	return answer, packed, !w.CutKnown || w.Uncertain || w.Ahead || req.Whole || answer.Uncertain, nil
}
