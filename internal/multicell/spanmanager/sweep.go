package spanmanager

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// sweepAfter gives the cell's nodes time to hear that a stream has ended. One that
// has not could start its receiver again, which would leave an empty head.
const sweepAfter = 5 * time.Second

// endedBy returns the streams whose rows will be left over once a map is stored.
func (e *Manager) endedBy(m *fleet.Map) []fleet.StreamID {
	ended, live := slices.Concat(e.record.Value.Ended, stream.Into(e.fleet, e.config.Name)), stream.Into(m, e.config.Name)
	return slices.DeleteFunc(ended, func(id fleet.StreamID) bool { return slices.Contains(live, id) })
}

// keepSweeping deletes the rows of streams that have ended.
func (e *Manager) keepSweeping(t *actor.Task) {
	for {
		t.Until(actor.Forever, func() bool { return len(e.record.Value.Ended) > 0 })
		ended := e.record.Value.Ended
		t.Sleep(sweepAfter)
		for _, id := range ended {
			if e.finishedWith(id) && stream.Dismiss(t, e.config.Name, id, e.serial) == nil {
				e.forget(t, id)
			}
		}
	}
}

// finishedWith reports whether no range still has to leave a stream, and no
// retired copy has yet to learn where it was cut.
func (e *Manager) finishedWith(id fleet.StreamID) bool {
	uncut := func(r fleet.RetiredCopy) bool { return r.NewHome.Stream == id && !r.CutKnown || r.Unchecked == id }
	return slices.Contains(e.record.Value.Ended, id) && !slices.ContainsFunc(e.spans, func(s fleet.Span) bool {
		d := e.duties[s.ID]
		return !d.isFor(s) || !d.report.Enacted || slices.ContainsFunc(s.RetiredCopies, uncut)
	})
}

func (e *Manager) forget(t *actor.Task, id fleet.StreamID) {
	defer e.learning.Enter(t)()
	next := e.record.Value
	next.Ended = slices.DeleteFunc(slices.Clone(next.Ended), func(other fleet.StreamID) bool { return other == id })
	e.record.Save(t, next) // If it fails, the span manager is deposed, and the next sweeps again.
}
