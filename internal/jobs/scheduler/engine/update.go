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

// An update is a state machine. Roll makes every move but those that a command names.
//
//	job run --> Canary <--> Paused --job promote--> Rolling --> done
//	job run, with no canary ----------------------> Rolling
//	job rollback, or tasks that keep failing -----> Rolling, to the version before

// A gate is the stored part of an update's phase. It is empty for an update without canaries.
type gate string

const (
	gateCanary   gate = "canary"
	gatePaused   gate = "paused"
	gatePromoted gate = "promoted" // It outlasts the update, so that a promotion is safe to repeat.
)

func (j *Job) phase() adminapi.UpdatePhase {
	switch {
	case len(j.Older) == 0 || j.Outcome != "":
		return ""
	case j.Gate == gateCanary:
		return adminapi.Canary
	case j.Gate == gatePaused:
		return adminapi.Paused
	}
	return adminapi.Rolling
}

func (j *Job) gated() bool { return j.Gate == gateCanary || j.Gate == gatePaused }

// Promote lets an update go on past its canaries.
func (d *Shard) Promote(name string) error {
	p, err := d.runningService(name, "promoted")
	switch {
	case err != nil || p.Gate == gatePromoted:
		return err
	case p.Gate == gateCanary:
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "the canaries of %s have yet to be healthy", name).
			Advise("`cellstone job status %s` says why.", name)
	case p.Gate != gatePaused:
		return adminapi.Errorf(adminapi.Refused, "no_canary", "no update of %s waits at a canary", name).Advise("`cellstone job history %s` shows its updates.", name)
	}
	j := p.Job
	j.Gate = gatePromoted
	p.revise(j)
	return nil
}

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
	if spec.Team == "" && j.Spec.Team != "" { // The file may have had its team from a token.
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeJobExists, "%s is a service of team %s, and this would leave it with none", spec.Name, j.Spec.Team).
			Advise("Give it `team: %s`, or stop it first.", j.Spec.Team)
	}
	if j.keepsCount(spec) {
		spec.Count = spec.Scale.Clamp(j.Spec.Count)
	} else {
		j.FileCount = nil
	}
	if j.Spec.Count == 0 {
		j.endUpdate() // There is no task to keep in service, so no old version is started again.
	} else if digest := spec.Digest(); digest != p.versions[0].digest {
		goesBack := digest == p.versions[len(p.versions)-1].digest // All its tasks have run that.
		j.beginUpdate(spec, spec.Update.Canary > 0 && !goesBack)
	} else {
		j.amend(spec)
	}
	if len(j.Older) > maxStages {
		return tooManyUpdates(spec.Name)
	}
	j.Spec, j.RequestID, j.Change, j.RolledBack, j.RolledBackBy = spec, req.RequestID, adminapi.JobUpdated, "", ""
	before := p.Job
	p.Fallback = p.fallbackFrom(spec)
	p.revise(j)
	p.noteVersion(before, adminapi.JobUpdated)
	return nil
}

func tooManyUpdates(name string) error {
	return adminapi.Errorf(adminapi.Refused, "too_many_updates", "%s is running %d versions already", name, maxStages)
}

// keepsCount reports whether a file leaves in force the count that a scaling, or the load, has set.
func (j Job) keepsCount(file job.Spec) bool {
	return file.Scale != nil || j.FileCount != nil && *j.FileCount == file.Count
}

// amend gives the job a spec with the template that it has already.
func (j *Job) amend(spec job.Spec) {
	if spec.Count != j.Spec.Count {
		j.recount(spec.Count, max(j.Leftover, j.Spec.Count))
	}
	if j.Spec = spec; j.gated() && spec.Update.Canary == 0 {
		j.Gate = ""
	}
}

// beginUpdate gives the job a new spec. Its tasks go on with the templates that they have, until Roll reaches them.
func (j *Job) beginUpdate(spec job.Spec, canaries bool) {
	j.keepSurplus(spec.Count)
	last := j.newest()
	if len(j.Older) == 0 {
		last.Below = job.MaxCount
	}
	j.Spec, j.Updated, j.Early, j.Stranded, j.Older = spec, 0, nil, 0, slices.Concat([]Stage{last}, j.Older)
	if j.Gate = ""; canaries {
		j.Gate = gateCanary
	}
	allAtOnce := spec.Update.Parallel >= spec.Count && spec.Update.Surge == 0 && !canaries // Their health then does not matter.
	j.roll(oneIf(allAtOnce)*spec.Count, nil)
}

func (j *Job) endUpdate() {
	j.Updated, j.Early, j.Stranded, j.Older, j.Surplus = 0, nil, 0, nil, Surplus{}
	if j.gated() {
		j.Gate = ""
	}
}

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
// needs to see more of them.
func (d *Shard) Roll(name string, tasks []adminapi.TaskStatus) (enough bool) {
	p := d.parts[name]
	if p == nil || len(p.Older) == 0 {
		return true
	}
	s := p.survey(tasks)
	p.noteProven(slices.Concat(s.own, s.extra))
	switch {
	case p.rollBackIfFailing(slices.Concat(s.replacing, s.extra)):
		return true
	case s.allowed <= 0 && p.size() == p.Spec.Count && p.Spec.Update.Surge == 0 && !p.gated():
		return true
	case len(tasks) < p.size():
		return false
	}
	j := p.Job
	p.releaseSurplus(&j, s)
	switch {
	case j.gated():
		p.tryCanaries(&j, s)
	case p.allSettled(s.own):
		j.endUpdate()
	case j.Spec.Update.Surge > 0:
		p.surge(&j, s)
	default:
		j.setExtra(0)
		p.replace(&j, s, s.allowed, s.allowed-len(s.down))
	}
	if j.Updated > p.Updated || len(j.Early) > len(p.Early) || len(j.Older) == 0 || !j.Surplus.equal(p.Surplus) || j.Gate != p.Gate {
		p.revise(j)
	}
	return true
}

// allSettled does not wait for the tasks that have never had room, once another has shown that the new version works.
func (p *part) allSettled(own []adminapi.TaskStatus) bool {
	tried := slices.DeleteFunc(slices.Clone(own), neverHadRoom)
	return !slices.ContainsFunc(tried, p.unsettled) && (len(tried) > 0 || len(own) == 0)
}

// neverHadRoom is true of a task that has had none since its service got it.
func neverHadRoom(t adminapi.TaskStatus) bool { return t.NoRoom && (t.Runs == 0 || t.Added) }

// A survey sorts the tasks of a service that is being updated.
type survey struct {
	own, extra, standIns []adminapi.TaskStatus
	replacing, down      []adminapi.TaskStatus // Of own. See outOfService.

	// allowed is how many more may be replaced at once. Those that wait for the room which the update frees do not count.
	allowed int
}

func (p *part) survey(tasks []adminapi.TaskStatus) (s survey) {
	for _, t := range tasks {
		switch {
		case t.Index < p.Spec.Count:
			s.own = append(s.own, t)
		case p.isExtra(t.Index):
			s.extra = append(s.extra, t)
		case p.standsIn(t.Index):
			s.standIns = append(s.standIns, t)
		}
	}
	s.replacing, s.down = p.outOfService(s.own)
	// A task that the update has stopped itself must count even if it finds no room, or the update could stop them all.
	s.allowed = cmp.Or(p.Spec.Update.Surge, p.Spec.Update.Parallel) - len(s.replacing) + min(p.Stranded, countWithNoRoom(s.replacing))
	if len(p.Early) >= maxEarly {
		s.down = nil
	}
	return s
}

// tryCanaries is the step of the phases Canary and Paused. With a surge the canaries are extra tasks, and no other is touched.
func (p *part) tryCanaries(j *Job, s survey) {
	wanted, canaries := min(j.Spec.Update.Canary, j.Spec.Count), s.extra
	if j.setExtra(wanted * oneIf(j.Spec.Update.Surge > 0)); j.Spec.Update.Surge == 0 {
		canaries = slices.DeleteFunc(slices.Clone(s.own), func(t adminapi.TaskStatus) bool { return !p.newest().has(t.Index) })
		allowed := min(s.allowed, wanted-len(canaries))
		p.replace(j, s, allowed, allowed-len(s.down))
	}
	if j.Gate = gateCanary; len(canaries) >= wanted && !slices.ContainsFunc(canaries, p.unsettled) {
		j.Gate = gatePaused
	}
}

// surge is the step of the phase Rolling that stops a healthy task only while an extra one stands in for it.
func (p *part) surge(j *Job, s survey) {
	if slices.ContainsFunc(s.own, func(t adminapi.TaskStatus) bool { return p.versionFor(t.Index).digest != p.versions[0].digest }) {
		j.setExtra(max(j.Extra, min(j.Spec.Update.Surge, j.Spec.Count)))
	}
	ready := len(slices.DeleteFunc(slices.Clone(s.extra), p.unsettled))
	p.replace(j, s, s.allowed, min(s.allowed, ready-len(s.replacing))-len(s.down))
}

// replace gives the new template to so many of the tasks that are down, and to so many others, in order.
func (p *part) replace(j *Job, s survey, down, others int) {
	j.roll(p.nextTurn(s.own, s.down, others), p.firstToReplace(s.down, min(down, maxEarly)))
	if p.shrinks() {
		j.Stranded += countWithNoRoom(slices.DeleteFunc(slices.Clone(s.down), func(t adminapi.TaskStatus) bool { return !j.newest().has(t.Index) }))
	}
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
		if reached := newest.has(t.Index); reached && p.unsettled(t) && !neverHadRoom(t) {
			replacing = append(replacing, t)
		} else if !reached && p.isDown(t) {
			down = append(down, t)
		}
	}
	return replacing, down
}

func (p *part) isDown(t adminapi.TaskStatus) bool {
	if t.State == adminapi.Queued && (t.Runs == 0 || t.Added) {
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
	s := p.survey(tasks)
	tasks = slices.Concat(s.extra, s.replacing, s.down, s.own)
	if i := slices.IndexFunc(tasks, p.unsettled); i >= 0 {
		return tasks[i], true
	}
	return t, false
}
