package main

import (
	"maps"
	"slices"
	"sort"
)

// A queue decides which job starts next. It reads no clock: times are seconds since the run began.
//
// Within a class, jobs start in order of priority. But if a job with real clocks waits for cores, later ones that fit go
// ahead of it, since those cores set the length of the run. A job that is larger than the budget runs by itself.
type queue struct {
	budget  budget
	waiting [classes][]*job
	running map[*job]float64 // When each started.
}

func newQueue(b budget) *queue { return &queue{budget: b, running: map[*job]float64{}} }

func (q *queue) add(j *job) {
	line := q.waiting[j.class]
	behind := sort.Search(len(line), func(i int) bool { return line[i].priority < j.priority })
	q.waiting[j.class] = slices.Insert(line, behind, j)
}

func (q *queue) finish(j *job) { delete(q.running, j) }

// remove takes the waiting jobs that meet a condition out of the queue.
func (q *queue) remove(condition func(*job) bool) (removed []*job) {
	for c := range classes {
		q.waiting[c] = slices.DeleteFunc(q.waiting[c], func(j *job) bool {
			if !condition(j) {
				return false
			}
			removed = append(removed, j)
			return true
		})
	}
	return removed
}

// left counts the jobs that have not finished.
func (q *queue) left() int {
	return len(q.running) + len(q.waiting[realTime]) + len(q.waiting[idle]) + len(q.waiting[alone])
}

// start returns a job that may start now, and counts it as running. It returns nil if there is none.
func (q *queue) start(now float64) *job {
	j := q.next()
	if j != nil {
		i := slices.Index(q.waiting[j.class], j)
		q.waiting[j.class] = slices.Delete(q.waiting[j.class], i, i+1)
		q.running[j] = now
	}
	return j
}

// reserved returns what the running jobs have reserved.
func (q *queue) reserved() (cores [classes]float64, memoryMiB int) {
	for j := range q.running {
		cores[j.class] += j.cores
		memoryMiB += j.memoryMiB
	}
	return cores, memoryMiB
}

func (q *queue) next() *job {
	if len(q.running) == 0 {
		for _, line := range q.waiting {
			if len(line) > 0 {
				return line[0]
			}
		}
	}
	cores, reservedMiB := q.reserved()
	freeMiB := q.budget.memoryMiB - reservedMiB
	if cores[alone] > 0 {
		return nil
	}
	forRealTime := cores[realTime]
	if line := q.waiting[realTime]; len(line) > 0 {
		if line[0].memoryMiB > freeMiB {
			return nil
		}
		for _, j := range line {
			if j.memoryMiB <= freeMiB && (cores[realTime] == 0 || cores[realTime]+j.cores <= q.budget.realTime) {
				return j
			}
		}
		if q.budget.cores < leastCoresToOverlap {
			return nil
		}
		forRealTime = max(forRealTime, q.budget.realTime)
	}
	if line := q.waiting[idle]; len(line) > 0 && line[0].memoryMiB <= freeMiB && forRealTime+cores[idle]+line[0].cores <= q.budget.total {
		return line[0]
	}
	return nil
}

// estimate returns the seconds until all is done. It plays a copy of the queue to its end, with the expected costs.
func (q *queue) estimate(now float64) float64 {
	model, left := newQueue(q.budget), map[*job]float64{}
	maps.Copy(model.running, q.running)
	for j, started := range q.running {
		left[j] = max(j.seconds()-(now-started), 0)
	}
	for c := range classes {
		model.waiting[c] = slices.Clone(q.waiting[c])
	}
	for elapsed := 0.0; ; {
		for j := model.start(0); j != nil; j = model.start(0) {
			left[j] = j.seconds()
		}
		if len(left) == 0 {
			return elapsed
		}
		speed := model.speeds()
		var first *job
		for j := range left {
			if first == nil || left[j]/speed[j.class] < left[first]/speed[first.class] {
				first = j
			}
		}
		step := left[first] / speed[first.class]
		elapsed += step
		for j := range left {
			left[j] -= step * speed[j.class]
		}
		delete(left, first)
		model.finish(first)
		for _, j := range first.later {
			model.add(j)
		}
	}
}

// speeds returns the share of their full speed at which the jobs of each class now run.
func (q *queue) speeds() [classes]float64 {
	spare, wanted := q.budget.cores, 0.0
	for j := range q.running {
		if j.class == idle {
			wanted += j.cores
		} else {
			spare -= j.expected.cpu / max(j.seconds(), 0.1)
		}
	}
	return [classes]float64{realTime: 1, idle: min(max(spare, 0.1)/wanted, 1), alone: 1}
}
