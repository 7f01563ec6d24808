package scheduler

import (
	"time"

	"github.com/cellstone/cellstone/internal/platform/actor"
)

const autoscaleEvery = 2 * time.Second

// keepAutoscaling has services follow their loads. Nobody is told of a new count, so none waits for the standby.
func (s *Scheduler) keepAutoscaling(t *actor.Task) {
	for {
		t.Sleep(autoscaleEvery)
		for _, f := range s.files() {
			for _, name := range f.Autoscaling() {
				s.once(t, chore{"scale", name}, func(t *actor.Task) { s.autoscale(t, f, name) })
			}
		}
	}
}

func (s *Scheduler) autoscale(t *actor.Task, f *file, name string) {
	count, differs := f.CountForLoad(name, s.allTasks(t, f, name))
	if !differs || f.lost {
		return
	}
	before, _ := f.Spec(name)
	began, _ := f.Precondition(name)
	cells := s.cellsToSpreadOver(t, name)
	if s.board(t); f.lost || f.CheckPrecondition(name, &began, true) != nil || count > before.Count && f.checkSpace() != nil {
		return
	}
	if err := f.Scale(name, count); err != nil {
		s.config.Logger.Warn("cannot scale a service for its load", "job", name, "count", count, "error", err)
		return
	}
	f.Deal(name, cells, s.shardRoutes)
	s.config.Logger.Info("scaled a service for its load", "job", name, "from", before.Count, "to", count)
}
