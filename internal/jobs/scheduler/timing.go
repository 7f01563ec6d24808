package scheduler

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

const timeEvery = time.Second

// A heldJob is one that is due, and its shard.
type heldJob struct {
	engine.Due
	file *file
}

// keepTime starts jobs when they are due. See engine/timing.go.
func (s *Scheduler) keepTime(t *actor.Task) {
	for {
		t.Sleep(timeEvery)
		var waiting []heldJob
		for _, f := range s.files() {
			s.board(t)
			for _, due := range f.KeepTime() {
				if j := (heldJob{due, f}); len(due.After) == 0 || due.Pending {
					s.startHeld(j)
				} else {
					waiting = append(waiting, j)
				}
			}
		}
		watches := s.watchesByHome(waiting)
		for _, home := range slices.Sorted(maps.Keys(watches)) {
			s.once(t, chore{"watch", home}, func(t *actor.Task) { s.watch(t, watches[home]) })
		}
		s.once(t, chore{kind: "cycles"}, func(t *actor.Task) { s.breakCycles(t, waiting) })
	}
}

// startHeld accepts a run that is pending, and lets a job's tasks start if nothing else is in their way. It is called again until they can.
func (s *Scheduler) startHeld(j heldJob) {
	s.once(s.root, chore{"start", j.Name}, func(t *actor.Task) {
		f := j.file
		// While the standby is down the run stays pending, so that only the latest time is run when it is back.
		if j.Pending && !(s.sealRun(t, j, "pending") && f.Accept(j.Due)) || len(j.After) > 0 {
			return
		}
		// Once the standby has the run, no failover can accept it again.
		if !j.Scheduled.IsZero() && !s.sealRun(t, j, fmt.Sprint(j.Serial)) {
			return
		}
		cells := s.cellsToSpreadOver(t, j.Name)
		if s.board(t); !f.lost && f.Start(j.Due) {
			f.Deal(j.Name, cells, s.shardRoutes)
		}
	})
}

// sealRun reports whether the standby has all that came before the first try of a step.
func (s *Scheduler) sealRun(t *actor.Task, j heldJob, step string) bool {
	f, key := j.file, "run "+j.Name // No job has such a name.
	if !s.shardRoutes.awaitsStandby(f.ID) && s.await(t, f, f.sealFor(key, step, false, t.Now())) {
		delete(f.pendingSeals, key)
		return true
	}
	if s.board(t); !f.lost {
		f.Explain(j.Due, "it waits until the standby of "+s.config.Name+" has the record of this run")
	}
	return false
}
