package scheduler

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	spreadEvery = 10 * time.Second

	// After a cold start, other cells and their tasks may still be coming back. The tasks that have survived are left alone.
	spreadAfterColdStart = time.Minute
)

// keepSpreading evens out the services that are spread over cells. See engine/spread.go.
func (s *Scheduler) keepSpreading(t *actor.Task) {
	for {
		t.Sleep(spreadEvery)
		recovering := s.config.ColdStart && t.Now()-s.started <= spreadAfterColdStart
		for _, f := range s.files() {
			// A new cell starts cold too. But its shards have come from elsewhere, to ranges that have opened only once.
			if isNewHere := f.Adopted() && f.reopenings <= 1; recovering && !isNewHere {
				continue
			}
			for _, name := range f.Spreading() {
				s.once(t, chore{"spread", name}, func(t *actor.Task) { s.spread(t, f, name, s.allTasks(t, f, name)) })
			}
		}
	}
}

// spread moves a task only to free room.
func (s *Scheduler) spread(t *actor.Task, f *file, name string, tasks []adminapi.TaskStatus) {
	spec, _ := f.Spec(name)
	cells := slices.DeleteFunc(s.cellsIn(spec.Region), func(c string) bool { return s.shardRoutes.Into(c, f.ID) == 0 })
	regionOf := func(name string) string { c, _ := s.shardRoutes.fleet.Cell(name); return c.Region }
	inRegion := map[string]int{}
	for _, task := range tasks {
		inRegion[regionOf(task.Cell)]++
	}
	slices.SortStableFunc(cells, func(a, b string) int { return inRegion[regionOf(a)] - inRegion[regionOf(b)] })
	moving, cells := f.Uneven(name, tasks, cells)
	for _, c := range cells {
		rooms, err := s.askRooms(t, c, []engine.Want{{Demand: engine.DemandOf(spec), Count: 1}}, patience)
		if s.board(t); f.lost || err == nil && hasRoom(rooms) && f.Move(name, moving, c, s.shardRoutes) {
			return
		}
	}
}
