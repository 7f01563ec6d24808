package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A joinBarrier goes before a span whose epoch begins with a standby. That standby can
// be promoted at once, so its stream must copy nothing that was written after the
// span's first write until it knows of the span. The standby may be down, or behind
// on the map, so the word is left with the stream's other ranges here at home.
type joinBarrier struct {
	span fleet.Span
	turn actor.Turnstile
	done bool
}

// announce returns once every such range has the cell's epoch sum. It starts again
// with each new map, in which a range that it waits for may be gone.
func (e *Manager) announce(t *actor.Task, h *joinBarrier) {
	defer h.turn.Enter(t)()
	for !h.done {
		serial := e.serial
		round := t.Go(func(t *actor.Task) {
			e.spreadEpochSum(t, h.span)
			h.done = true
		})
		t.Until(actor.Forever, func() bool { return h.done || e.serial != serial })
		round.Stop()
	}
}

func (e *Manager) spreadEpochSum(t *actor.Task, newcomer fleet.Span) {
	epochSum, inStream := e.fleet.EpochSum(), func(f fleet.Follower) bool { return f.Stream == newcomer.Standby.Stream }
	actor.Each(t, e.homes(), func(t *actor.Task, s fleet.Span) {
		if s.ID != newcomer.ID && slices.ContainsFunc(s.Followers(), inStream) {
			e.assignAll(t, eval.Assign{Bounds: s.Bounds(s.Home), EpochSum: epochSum}, nil)
		}
	})
}

// assignAll is assign for every range within a's bounds.
func (e *Manager) assignAll(t *actor.Task, a eval.Assign, h *joinBarrier) *copySummary {
	sum := new(copySummary)
	actor.Each(t, t.Pieces(e.config.Name, a.Bounds), func(t *actor.Task, piece keyspace.Bounds) {
		e.assign(t, a, piece, h, sum)
	})
	return sum
}
