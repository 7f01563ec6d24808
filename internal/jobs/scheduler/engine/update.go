package engine

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// maxStages bounds the templates of a service whose updates keep being interrupted.
	maxStages = 8

	// An update is rolled back once one task of the new version has had so many failed starts in a row.
	maxFailedStarts = 3
)

// keepsCount reports whether a file leaves in force the count that a scaling has set.
func (j Job) keepsCount(file job.Spec) bool { return j.FileCount != nil && *j.FileCount == file.Count }

// update changes a service. A new template reaches only the first few tasks, and
// the rest as Roll finds those well.
func (p *part) update(req adminapi.SubmitRequest) error {
	j, spec := p.Job, req.Spec
	if spec.Pool != j.Spec.Pool || spec.Region != j.Spec.Region {
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeJobExists, "a running service cannot change its pool or its region").
			Advise("Run it under another name, and then stop %s.", spec.Name)
	}
	if j.Spec.Count == 0 {
		j.Updated, j.Older = 0, nil // There is no task to keep in service, so no old version is started again.
	} else if spec.Digest() != p.versions[0].digest {
		j.beginUpdate(spec.Update.Parallel)
	}
	if len(j.Older) > maxStages {
		return adminapi.Errorf(adminapi.Refused, "too_many_updates", "%s is running %d versions already", spec.Name, maxStages)
	}
	if j.keepsCount(spec) {
		spec.Count = j.Spec.Count
	} else {
		j.FileCount = nil
	}
	j.Spec, j.RequestID, j.Change, j.RolledBack = spec, req.RequestID, adminapi.JobUpdated, ""
	p.revise(j)
	return nil
}

// beginUpdate makes the present template an older one, which all but the first few tasks go on running.
func (j *Job) beginUpdate(first int) {
	last := Stage{Template: j.Spec.Template, Below: job.MaxCount}
	if len(j.Older) > 0 {
		last.Below = j.Updated
	}
	j.Older = slices.Concat([]Stage{last}, j.Older)
	j.roll(first)
}

// roll has the tasks below an index run the newest template.
func (j *Job) roll(below int) {
	j.Updated = below
	j.Older = slices.DeleteFunc(slices.Clone(j.Older), func(s Stage) bool { return s.Below <= below && s.Below < job.MaxCount })
}

// Updating returns the services whose rolling updates have not finished. None may go on while no task can start.
func (d *Shard) Updating() []string {
	if d.Waiting() {
		return nil
	}
	return slices.Sorted(maps.Keys(d.updating))
}

// Roll takes an update as far as it may go, given the status of its tasks in order,
// from the first. It returns false if it needs to see more of them.
func (d *Shard) Roll(name string, tasks []adminapi.TaskStatus) (enough bool) {
	p := d.parts[name]
	if p == nil || len(p.Older) == 0 {
		return true
	}
	if bad, found := p.failedStart(tasks); found && p.rollBack(bad) {
		return true
	}
	j, unsettled := p.Job, 0
	for _, t := range tasks[:min(len(tasks), j.Spec.Count)] {
		if unsettled += oneIf(!p.settled(t)); unsettled > j.Spec.Update.Parallel {
			p.rollTo(t.Index)
			return true
		}
	}
	switch {
	case len(tasks) < j.Spec.Count:
		return false
	case unsettled > 0:
		p.rollTo(j.Spec.Count)
	default:
		j.Updated, j.Older = 0, nil
		p.revise(j)
	}
	return true
}

func (p *part) rollTo(below int) {
	if j := p.Job; below > j.Updated {
		j.roll(below)
		p.revise(j)
	}
}

func (p *part) settled(t adminapi.TaskStatus) bool {
	return t.Version == p.versions[0].digest && t.Healthy && job.Duration(t.HealthyFor.Duration()) >= p.Spec.Update.Settle
}

// failedStart returns a task that shows the newest version to be bad, if there is one.
func (p *part) failedStart(tasks []adminapi.TaskStatus) (adminapi.TaskStatus, bool) {
	for _, t := range tasks {
		if t.Index < p.Updated && t.Version == p.versions[0].digest && t.FailedStarts >= maxFailedStarts && !p.settled(t) {
			return t, true
		}
	}
	return adminapi.TaskStatus{}, false
}

// rollBack begins an update to the last template that all the tasks have run, unless the job is going back to that already.
func (p *part) rollBack(bad adminapi.TaskStatus) (begun bool) {
	j, spec := p.Job, p.Spec
	spec.Template = j.Older[len(j.Older)-1].Template
	if spec.Digest() == p.versions[0].digest {
		return false
	}
	j.beginUpdate(spec.Update.Parallel)
	j.Spec = spec
	j.RolledBack = fmt.Sprintf("the last update was rolled back, because task %d failed %d times before it had been healthy for %v: %s",
		bad.Index, bad.FailedStarts, spec.Update.Settle, bad.LastFailure)
	p.revise(j)
	return true
}
