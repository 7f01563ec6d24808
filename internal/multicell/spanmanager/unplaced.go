package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// The map has no place for the copies of a cell that was forgotten. If the cell returns, any of them may be its span's last,
// because the home may have been lost since. So each is kept until its home is seen to serve. If the span is given up first,
// the copy becomes a stray. See journal/5740-a-forgotten-cell-returned-too-early.md.

// unplacedBy returns the records of the copies that are kept in that way once a map is stored.
func (e *Manager) unplacedBy(m *fleet.Map) []fleet.Span {
	unplaced := slices.Clone(e.record.Value.Unplaced)
	before, _ := e.fleet.Cell(e.config.Name)
	if now, _ := m.Cell(e.config.Name); now.Forgotten == before.Forgotten {
		return unplaced
	}
	for _, s := range fleet.OfUsers(m.Spans) {
		for _, old := range e.spans {
			unplaced = append(unplaced, s.Unplaced(old, e.config.Name)...)
		}
	}
	return unplaced
}

// lastCopies returns a record of each copy in this cell that a new map has no place for, and whose span it has given up.
func (e *Manager) lastCopies(m *fleet.Map) (strays []fleet.Span) {
	for _, s := range m.Spans {
		if s.Emptied == 0 {
			continue
		}
		for _, old := range slices.Concat(e.spans, e.record.Value.Unplaced) {
			if s.Emptied > old.Epoch {
				strays = append(strays, s.Unplaced(old, e.config.Name)...)
			}
		}
	}
	return strays
}

// An unplacedPart is one span's part of an unplaced copy.
type unplacedPart struct {
	span   fleet.Span
	copy   fleet.Copy
	bounds keyspace.Bounds
}

// partsOf leaves out the parts that have been given a place after all, and those of dropped tables.
func (e *Manager) partsOf(unplaced ...fleet.Span) (parts []unplacedPart) {
	for _, old := range unplaced {
		if e.fleet.HasDropped(old.Table, old.Incarnation) {
			continue
		}
		for _, s := range e.fleet.Spans {
			s, _ = s.SetAside(e.record.Value.Strays)
			for _, part := range s.Unplaced(old, e.config.Name) {
				parts = append(parts, unplacedPart{s, part.Home, part.Bounds(part.Home)})
			}
		}
	}
	return parts
}

func (e *Manager) unplacedHoldings() (holdings []fleet.Holding) {
	for _, p := range e.partsOf(e.record.Value.Unplaced...) {
		table, _ := e.fleet.Table(p.span.Table)
		holdings = append(holdings, fleet.Holding{Bounds: p.bounds, Name: table.Name, Replicas: table.Replicas})
	}
	return holdings
}

// keepReviewingUnplaced retires the unplaced copies, so that they serve nobody, and frees those whose homes serve.
func (e *Manager) keepReviewingUnplaced(t *actor.Task) {
	for {
		t.Until(actor.Forever, func() bool { return len(e.record.Value.Unplaced) > 0 })
		unplaced := e.record.Value.Unplaced
		retiring := t.Go(func(t *actor.Task) { actor.Each(t, e.partsOf(unplaced...), e.retireUnplaced) })
		t.Sleep(fleet.RenewEvery)
		var spare []fleet.Span
		actor.Each(t, unplaced, func(t *actor.Task, old fleet.Span) {
			if !slices.ContainsFunc(e.partsOf(old), func(p unplacedPart) bool { return !homeServes(t, p.span) }) {
				spare = append(spare, old)
			}
		})
		retiring.Stop()
		if len(spare) > 0 && e.freeUnplaced(t, spare) != nil {
			return // The span manager is deposed.
		}
	}
}

func (e *Manager) retireUnplaced(t *actor.Task, p unplacedPart) {
	a := eval.Assign{Bounds: p.bounds, Role: eval.Role{Epoch: p.span.Epoch, Revision: p.span.Revision, Mode: eval.Retired}}
	e.assignAll(t, a, &joinBarrier{span: p.span})
}

// homeServes reports whether every range of a span's home is open.
func homeServes(t *actor.Task, s fleet.Span) bool {
	ask := eval.Control{FindRows: &eval.FindRows{Comparison: eval.Comparison{Home: s.Epoch}}}
	for rest := s.Bounds(s.Home); ; {
		var answer eval.KeyList
		if _, err := eval.ParseAnswer(t.Exec(s.Home.Cell, ask.Command(rest, nil), actor.Timeout), &answer); err != nil || !answer.Ready || answer.Closed {
			return false
		}
		if answer.Bounds.Last >= rest.Last {
			return true
		}
		rest.First = answer.Bounds.Last + 1
	}
}

func (e *Manager) freeUnplaced(t *actor.Task, spare []fleet.Span) error {
	defer e.learning.Enter(t)()
	next := e.record.Value
	next.Unplaced = slices.DeleteFunc(slices.Clone(next.Unplaced), func(old fleet.Span) bool {
		return slices.ContainsFunc(spare, func(s fleet.Span) bool { return s.Bounds(s.Home) == old.Bounds(old.Home) })
	})
	return e.store(t, next)
}
