package engine

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A service with a job.Scale grows at once and shrinks slowly. See journal/6603-scaling-by-load.md.
const (
	// Tasks that use this much of their CPU are held back by it, so their load says only that more are needed.
	saturated job.Percent = 90

	surgeFactor = 4 // How much their service grows then.

	// A service does not grow for a smaller difference.
	tolerance job.Percent = 10

	// It shrinks to the most that it has needed within calmPeriod, by a quarter at most in each shrinkEvery.
	calmPeriod  = 2 * time.Minute
	shrinkEvery = 30 * time.Second
)

// A scaler is what the present leader has seen of a service's load.
type scaler struct {
	needs    []need // Within calmPeriod, and the last one before.
	shrunkAt time.Duration
}

type need struct {
	at    time.Duration
	tasks int
}

// Autoscaling returns the services whose counts follow their loads.
func (d *Shard) Autoscaling() []string { return d.namesOf(d.scaling, (*part).autoscales) }

// autoscales is false after a rollback, under protocol 14, to a version that states no CPU, of which the target would be a share.
func (p *part) autoscales() bool {
	return p.Spec.Scale != nil && p.Spec.CPU > 0 && p.Outcome == "" && p.isHead()
}

// CountForLoad takes the status of all of a service's tasks, and returns how many it should have, if that is another number.
func (d *Shard) CountForLoad(name string, tasks []adminapi.TaskStatus) (count int, differs bool) {
	p := d.parts[name]
	if p == nil || !p.autoscales() || len(tasks) < p.Spec.Count {
		return 0, false
	}
	if p.scaler == nil {
		p.scaler = &scaler{shrunkAt: never}
	}
	count = p.Spec.Scale.Clamp(p.scaler.decide(d.board.now, p.Spec.Count, p.tasksNeeded(tasks)))
	return count, count != p.Spec.Count
}

// tasksNeeded goes by the tasks that have settled, so those that are queued or starting do not make it ask for more. While
// there are any such, or an update is under way, it asks for no fewer than there are. A task that has never had room is no such reason.
func (p *part) tasksNeeded(tasks []adminapi.TaskStatus) (needed int) {
	var load job.CPU
	var unplaced []int
	measured := 0
	for _, t := range tasks {
		if t.Load > 0 && p.healthyForLong(t) {
			load, measured = load+t.Load, measured+1
		} else if neverHadRoom(t) {
			unplaced = append(unplaced, t.Index)
		}
	}
	each := p.Spec.CPU * job.CPU(p.Spec.Scale.CPU)
	needed = int((100*load + each - 1) / each)
	if 100*load >= p.Spec.CPU*job.CPU(measured)*job.CPU(saturated) {
		needed = max(needed, surgeFactor*measured)
	}
	if measured+len(unplaced) < len(tasks) || len(p.Older) > 0 || needed > measured || measured == 0 {
		return max(needed, p.Spec.Count)
	}
	for _, index := range unplaced { // The last tasks are the ones to go, so enough of the first must be serving.
		needed += oneIf(index < needed)
	}
	return needed
}

func (s *scaler) decide(now time.Duration, count, needed int) int {
	s.needs = append(s.needs, need{now, needed})
	for len(s.needs) > 1 && now-s.needs[1].at >= calmPeriod {
		s.needs = s.needs[1:]
	}
	if 100*needed > count*int(100+tolerance) {
		return needed
	}
	peak := slices.MaxFunc(s.needs, func(a, b need) int { return a.tasks - b.tasks }).tasks
	if peak >= count || now-s.needs[0].at < calmPeriod || now-s.shrunkAt < shrinkEvery {
		return count
	}
	s.shrunkAt = now
	return max(peak, count-(count+3)/4)
}
