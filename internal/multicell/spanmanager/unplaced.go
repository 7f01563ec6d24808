package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// The map has no place for the copies of a cell that was forgotten, nor for an incoming copy that was given up. Any of them
// may have writes that are nowhere else, because its home may have been lost or restored. So each is kept until its home is
// open, and has answered for it; see proof.go. Without that proof, or if the span is given up first, the copy becomes a stray.
// See journal/bugs/5740-a-forgotten-cell-returned-too-early.md and journal/6031-a-copy-is-freed-only-on-proof.md.

// unplacedBy returns the records of the copies that are kept in that way once a map is stored. Those of followers are Unproven.
func (e *Manager) unplacedBy(m *fleet.Map) []fleet.Span {
	unplaced := slices.Clone(e.record.Value.Unplaced)
	before, _ := e.fleet.Cell(e.config.Name)
	now, _ := m.Cell(e.config.Name)
	forgotten := now.Forgotten != before.Forgotten
	for _, old := range e.spans {
		if !forgotten && (old.Incoming == nil || old.Incoming.Cell != e.config.Name) {
			continue
		}
		for _, s := range m.Spans {
			for _, part := range s.Unplaced(old, e.config.Name) {
				part.Unproven = slices.ContainsFunc(old.Followers(), func(f fleet.Follower) bool { return f.Copy == part.Home })
				if forgotten || part.Home == old.Incoming.Copy {
					unplaced = append(unplaced, part)
				}
			}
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

// keepReviewingUnplaced retires the unplaced copies, so that they serve nobody, and settles those whose homes have answered.
func (e *Manager) keepReviewingUnplaced(t *actor.Task) {
	for {
		t.Until(actor.Forever, func() bool { return len(e.record.Value.Unplaced) > 0 })
		unplaced := e.record.Value.Unplaced
		retiring := t.Go(func(t *actor.Task) { actor.Each(t, e.partsOf(unplaced...), e.retireUnplaced) })
		t.Until(fleet.RenewEvery, retiring.Ended)
		var settled, strays []fleet.Span
		actor.Each(t, unplaced, func(t *actor.Task, old fleet.Span) {
			switch found := e.judge(t, old); found {
			case overtook, mayHaveMore:
				old.Unproven, old.Overtook = true, found == overtook
				settled, strays = append(settled, old), append(strays, old)
			case spare:
				settled = append(settled, old)
			}
		})
		retiring.Stop()
		if len(settled) == 0 {
			t.Sleep(fleet.RenewEvery / 2)
		} else if e.settleUnplaced(t, settled, strays) != nil {
			return // The span manager is deposed.
		}
	}
}

func (e *Manager) retireUnplaced(t *actor.Task, p unplacedPart) {
	a := eval.Assign{Bounds: p.bounds, Role: eval.Role{Epoch: p.span.Epoch, Revision: p.span.Revision, Mode: eval.Retired}}
	e.assignAll(t, a, &joinBarrier{span: p.span})
}

func (e *Manager) settleUnplaced(t *actor.Task, settled, strays []fleet.Span) error {
	defer e.learning.Enter(t)()
	next := e.record.Value
	next.Strays = slices.Concat(next.Strays, strays)
	next.Unplaced = slices.DeleteFunc(slices.Clone(next.Unplaced), func(old fleet.Span) bool {
		return slices.ContainsFunc(settled, func(s fleet.Span) bool { return s.Bounds(s.Home) == old.Bounds(old.Home) })
	})
	return e.store(t, next)
}
