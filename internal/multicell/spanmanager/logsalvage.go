package spanmanager

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A retiredLog is one span's part of a fleet.RetiredLog in this cell.
type retiredLog struct {
	fleet.RetiredLog
	span fleet.Span
}

func (l retiredLog) start() *fleet.SalvageCursor {
	return &fleet.SalvageCursor{Table: l.Table, From: l.span.First, InLog: true}
}

// cut returns how far the span is known to have the log's entries. That takes a failover whose new home went without the log,
// and has not gone back since.
func (l retiredLog) cut() (_ kv.Timestamp, known bool) {
	for _, r := range l.span.RetiredCopies {
		if r.Epoch == l.Epoch && r.Failover != 0 && r.CutKnown && r.Left() != fleet.LeftGap && !r.Stray && !l.span.Doubts(r) {
			return r.Cut, true
		}
	}
	return 0, false
}

// asRetiredCopy has each of the log's writes compared with the span's home. A home that the log was ahead of may have had
// another history, so only its having the very row counts.
func (l retiredLog) asRetiredCopy(ahead bool) retiredPart {
	w := retiredPart{RetiredCopy: fleet.RetiredCopy{Epoch: l.Epoch, Cut: kv.MaxTimestamp}, name: l.span.Table, home: l.span.Home, homeEpoch: l.span.Epoch}
	if ahead {
		w.BoundaryEntries = []fleet.BoundaryEntry{{First: l.span.First, Last: l.span.Last, From: 1}}
	}
	return w
}

// retiredLogsFrom returns, in order, those that end at or after a cursor.
func (e *Manager) retiredLogsFrom(cursor fleet.SalvageCursor) (logs []retiredLog) {
	for _, s := range e.logSpans() {
		for _, r := range s.RetiredLogs {
			if r.Cell == e.config.Name && cmp.Or(cmp.Compare(r.Table, cursor.Table), cmp.Compare(s.Last, cursor.From)) >= 0 {
				logs = append(logs, retiredLog{r, s})
			}
		}
	}
	slices.SortStableFunc(logs, func(a, b retiredLog) int { return cmp.Compare(a.Table, b.Table) })
	return logs
}

// salvageAll serves fleet.MethodSalvage. It leaves out the shared tables that have been dropped, since no purge reaches what is retired.
func (e *Manager) salvageAll(t *actor.Task, cursor fleet.SalvageCursor) (fleet.SalvagePage, error) {
	page, err := e.salvagePage(t, cursor)
	dropped := func(w fleet.DroppedWrite) bool { return e.fleet.HasDroppedTableOf(w.Table, w.Key) }
	page.Writes, page.MaybeDeleted = slices.DeleteFunc(page.Writes, dropped), slices.DeleteFunc(page.MaybeDeleted, dropped)
	return page, err
}

// salvagePage lists the retired copies, and then the retired logs.
func (e *Manager) salvagePage(t *actor.Task, cursor fleet.SalvageCursor) (fleet.SalvagePage, error) {
	if cursor.InLog {
		return e.salvageLog(t, cursor)
	}
	page, err := e.salvage(t, cursor)
	if logs := e.retiredLogsFrom(fleet.SalvageCursor{}); page.Next == nil && len(logs) > 0 {
		page.Next = logs[0].start()
	}
	return page, err
}

func (e *Manager) salvageLog(t *actor.Task, cursor fleet.SalvageCursor) (page fleet.SalvagePage, _ error) {
	logs := e.retiredLogsFrom(cursor)
	if len(logs) == 0 {
		return page, nil
	}
	l, allowUncertain := logs[0], cursor.AllowUncertain
	if l.Table != cursor.Table || l.span.First != cursor.From { // The map has changed since the last page.
		cursor = *l.start()
	}
	page, place, err := l.list(t, cursor.Place, allowUncertain)
	if err != nil {
		return page, err
	}
	if cursor.Place = place; place != nil {
		page.Next = &cursor
	} else if len(logs) > 1 {
		page.Next = logs[1].start()
	}
	return page, nil
}

// list returns a page of the log's writes that its span may lack, with no Next. The next place is nil after the last page.
func (l retiredLog) list(t *actor.Task, place []byte, allowUncertain bool) (page fleet.SalvagePage, next []byte, _ error) {
	log, err := stream.EndLog(t, l.Copy, l.span, 0)
	if err != nil {
		return page, nil, err
	}
	cut, exact := l.cut()
	if page.Writes, next, err = log.List(t, l.Copy, l.span, cut, place); err != nil {
		return page, nil, err
	}
	if !exact {
		w, compared := l.asRetiredCopy(log.Ahead), false
		if page.Writes, compared = withoutKept(t, w, page.Writes); !compared && !allowUncertain {
			return page, nil, w.errNoHome()
		}
	}
	for i := range page.Writes {
		page.Writes[i].Table, page.Writes[i].Epoch = l.span.Table, l.Epoch
	}
	page.Uncertain = !exact && len(page.Writes) > 0
	page.Partial = exact && log.Start > cut && log.Through > cut
	return page, next, nil
}
