package engine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// maxStages bounds the templates of a service whose updates keep being interrupted.
	maxStages = 8

	// maxEarly keeps a job's record small. Beyond it, tasks are replaced in order.
	maxEarly = 2048
)

// update changes a service. A new template reaches its tasks through Roll.
func (p *part) update(req adminapi.SubmitRequest) error {
	j, spec := p.Job, req.Spec
	if spec.Pool != j.Spec.Pool || spec.Region != j.Spec.Region {
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeJobExists, "a running service cannot change its pool or its region").
			Advise("Run it under another name, and then stop %s.", spec.Name)
	}
	if spec.Preemptible != j.Spec.Preemptible {
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeJobExists, "a running service cannot change whether it is preemptible").
			Advise("Run it under another name, and then stop %s.", spec.Name)
	}
	if j.keepsCount(spec) {
		spec.Count = j.Spec.Count
	} else {
		j.FileCount = nil
	}
	if j.Spec.Count == 0 {
		j.endUpdate() // There is no task to keep in service, so no old version is started again.
	} else if spec.Digest() != p.versions[0].digest {
		j.beginUpdate(spec)
	}
	if len(j.Older) > maxStages {
		return adminapi.Errorf(adminapi.Refused, "too_many_updates", "%s is running %d versions already", spec.Name, maxStages)
	}
	j.Spec, j.RequestID, j.Change, j.RolledBack = spec, req.RequestID, adminapi.JobUpdated, ""
	p.revise(j)
	return nil
}

// keepsCount reports whether a file leaves in force the count that a scaling has set.
func (j Job) keepsCount(file job.Spec) bool { return j.FileCount != nil && *j.FileCount == file.Count }

// beginUpdate gives the job a new spec. Its tasks go on with the templates that they have, until Roll reaches them.
func (j *Job) beginUpdate(spec job.Spec) {
	last := j.newest()
	if len(j.Older) == 0 {
		last.Below = job.MaxCount
	}
	j.Spec, j.Updated, j.Early, j.Stranded, j.Older = spec, 0, nil, 0, slices.Concat([]Stage{last}, j.Older)
	j.roll(oneIf(spec.Update.Parallel >= spec.Count)*spec.Count, nil) // If all may be down at once, their health does not matter.
}

func (j *Job) endUpdate() { j.Updated, j.Early, j.Stranded, j.Older = 0, nil, 0, nil }

// newest returns the stage of Spec's template, during an update.
func (j *Job) newest() Stage {
	return Stage{Template: j.Spec.Template, Below: j.Updated, Early: j.Early}
}

func (s Stage) has(index int) bool {
	_, early := slices.BinarySearch(s.Early, index)
	return index < s.Below || early
}

// roll has the tasks below an index, and some others, run the newest template. It drops the stages that no task runs.
func (j *Job) roll(below int, early []int) {
	j.Updated, j.Early = below, slices.Sorted(slices.Values(slices.Concat(j.Early, early)))
	for len(j.Early) > 0 && j.Early[0] <= j.Updated {
		j.Updated, j.Early = max(j.Updated, j.Early[0]+1), j.Early[1:]
	}
	var older []Stage
	for _, s := range j.Older {
		s.Early = slices.DeleteFunc(slices.Clone(s.Early), j.newest().has)
		if s.Below > j.Updated || s.Below == job.MaxCount || len(s.Early) > 0 {
			older = append(older, s)
		}
	}
	j.Older = older
}

// Updating returns the services whose rolling updates have not finished. None may go on while no task can start.
func (d *Shard) Updating() []string {
	if d.Waiting() {
		return nil
	}
	return slices.Sorted(maps.Keys(d.updating))
}

// Roll takes an update as far as it may go, given the status of its tasks in order, from the first. It returns false if it
// needs to see more of them. Tasks that are down are replaced first, and a healthy one only while fewer than
// Update.Parallel are out of service. Those that wait for the room which the update frees do not count.
func (d *Shard) Roll(name string, tasks []adminapi.TaskStatus) (enough bool) {
	p := d.parts[name]
	if p == nil || len(p.Older) == 0 {
		return true
	}
	j := p.Job
	tasks = tasks[:min(len(tasks), j.Spec.Count)]
	replacing, down := p.outOfService(tasks)
	if p.rollBackIfFailing(replacing) {
		return true
	}
	// A task that the update has stopped itself must count even if it finds no room, or the update could stop them all.
	allowed := j.Spec.Update.Parallel - len(replacing) + min(j.Stranded, countWithNoRoom(replacing))
	switch {
	case allowed <= 0:
		return true
	case len(tasks) < j.Spec.Count:
		return false
	case !slices.ContainsFunc(tasks, p.unsettled):
		j.endUpdate()
		p.revise(j)
		return true
	}
	if len(j.Early) >= maxEarly {
		down = nil
	}
	j.roll(p.nextTurn(tasks, down, allowed-len(down)), p.firstToReplace(down, min(allowed, maxEarly)))
	if p.shrinks() {
		j.Stranded += countWithNoRoom(slices.DeleteFunc(down, func(t adminapi.TaskStatus) bool { return !j.newest().has(t.Index) }))
	}
	if j.Updated > p.Updated || len(j.Early) > len(p.Early) {
		p.revise(j)
	}
	return true
}

func countWithNoRoom(tasks []adminapi.TaskStatus) (count int) {
	for _, t := range tasks {
		count += oneIf(t.NoRoom)
	}
	return count
}

// shrinks reports whether an update frees room, and each new task fits where the old one ran.
func (p *part) shrinks() bool {
	needs := p.versions[0].needs
	return slices.ContainsFunc(p.versions, func(v version) bool { return v.needs != needs }) &&
		!slices.ContainsFunc(p.versions, func(v version) bool { return !covers(v.needs, needs) })
}

// outOfService returns the tasks that an update has reached and that have yet to settle, and the others that are down.
func (p *part) outOfService(tasks []adminapi.TaskStatus) (replacing, down []adminapi.TaskStatus) {
	newest := p.newest()
	for _, t := range tasks {
		if reached := newest.has(t.Index); reached && p.unsettled(t) {
			replacing = append(replacing, t)
		} else if !reached && p.isDown(t) {
			down = append(down, t)
		}
	}
	return replacing, down
}

func (p *part) isDown(t adminapi.TaskStatus) bool {
	if t.State == adminapi.Queued && t.Runs == 0 {
		return false // It has never served, and may fit only once the others have been replaced.
	}
	betweenCrashes := t.Failures > 0 && !p.healthyForLong(t)
	aboutToStop := t.Version != p.versionFor(t.Index).digest
	return !t.Healthy || betweenCrashes || aboutToStop
}

// firstToReplace picks some of the tasks that are down, the least healthy first. One whose state is unknown may be serving.
func (p *part) firstToReplace(down []adminapi.TaskStatus, limit int) (indices []int) {
	byHealth := func(a, b adminapi.TaskStatus) int { return cmp.Compare(a.HealthyFor, b.HealthyFor) }
	for _, t := range slices.SortedStableFunc(slices.Values(down), byHealth) {
		if len(indices) < limit && t.State != adminapi.StateUnknown && p.versionFor(t.Index).digest != p.versions[0].digest {
			indices = append(indices, t.Index)
		}
	}
	return indices
}

// nextTurn returns how far an update gets in order, if it may take so many more tasks out of service.
func (p *part) nextTurn(tasks, down []adminapi.TaskStatus, allowed int) (below int) {
	below = p.Updated
	for ; below < len(tasks) && allowed > 0; below++ {
		_, counted := slices.BinarySearchFunc(down, below, func(t adminapi.TaskStatus, index int) int { return t.Index - index })
		allowed -= oneIf(!counted && p.unsettled(tasks[below]))
	}
	return below
}

func (p *part) healthyForLong(t adminapi.TaskStatus) bool {
	return t.Healthy && job.Duration(t.HealthyFor.Duration()) >= p.Spec.Update.Settle
}

func (p *part) unsettled(t adminapi.TaskStatus) bool {
	return t.Version != p.versions[0].digest || !p.healthyForLong(t)
}

// awaitedByUpdate returns the task that holds an update up, if it is among some.
func (p *part) awaitedByUpdate(tasks []adminapi.TaskStatus) (t adminapi.TaskStatus, found bool) {
	if len(p.Older) == 0 {
		return t, false
	}
	replacing, down := p.outOfService(tasks)
	tasks = slices.Concat(replacing, down, tasks)
	if i := slices.IndexFunc(tasks, p.unsettled); i >= 0 {
		return tasks[i], true
	}
	return t, false
}
