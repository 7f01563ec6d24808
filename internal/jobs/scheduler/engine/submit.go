package engine

import (
	"bytes"
	"cmp"
	"encoding/json"
	"strings"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// Submit takes a valid job at its head, and says what that changed.
func (d *Shard) Submit(req adminapi.SubmitRequest) (change string, err error) {
	if first, repeated := d.parts[req.Spec.Name].firstAnswer(req); repeated {
		if first.Spec != specHash(req.Spec) {
			return "", adminapi.Errorf(adminapi.Invalid, "request_id_reused", "the request id was first used for a different job named %s", req.Spec.Name)
		}
		return first.Change, nil
	}
	if change, err = d.submit(req); err == nil {
		d.parts[req.Spec.Name].noteAnswer(req, change)
	}
	return change, err
}

func (d *Shard) submit(req adminapi.SubmitRequest) (change string, err error) {
	p, spec := d.parts[req.Spec.Name], req.Spec
	switch {
	case req.Again && spec.Schedule != nil:
		return "", adminapi.Errorf(adminapi.Invalid, "bad_job", "a job with a schedule runs only at its times, and cannot be run again at once").
			Advise("Run it under another name, without the schedule.")
	case d.Has(req):
		return adminapi.JobUnchanged, nil
	case p == nil && len(d.parts) >= maxJobs:
		return "", adminapi.Errorf(adminapi.Refused, "too_many_jobs", "%d jobs are stored beside this one; try again when some have ended", maxJobs)
	}
	if err := d.checkRoom(p, spec); err != nil {
		return "", err
	}
	switch {
	case p == nil:
		d.add(d.newJob(req))
		return adminapi.JobCreated, nil
	case p.Next != 0 && (spec.Schedule == nil || !p.betweenRuns()):
		return "", adminapi.Errorf(adminapi.Refused, adminapi.CodeJobExists, "%s has a schedule, so only a job with one can take its place, and only between two runs", spec.Name).
			Advise("Wait for that, choose another name, or run `cellstone job stop %s`.", spec.Name)
	case p.Ended != 0, p.Next != 0:
		p.keepLastRun()
		j := d.newJob(req)
		if j.Reused = true; p.Next != 0 {
			p.succeedRun(j)
		} else {
			p.follow(j)
		}
		return adminapi.JobCreated, nil
	case p.Outcome != "":
		return "", adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "the last job named %s is still stopping", spec.Name)
	case p.Spec.Kind != job.Service || spec.Kind != job.Service:
		return "", adminapi.Errorf(adminapi.Refused, adminapi.CodeJobExists, "another job named %s has not ended, and only a service can be updated", spec.Name).
			Advise("Wait for it, choose another name, or run `cellstone job stop %s`.", spec.Name)
	}
	return adminapi.JobUpdated, p.update(req)
}

// Has reports whether a submission would change nothing.
func (d *Shard) Has(req adminapi.SubmitRequest) bool {
	p := d.parts[req.Spec.Name]
	if p == nil {
		return false
	}
	spec := req.Spec
	if spec.Kind != job.Service && spec.Schedule == nil {
		// A job that runs once is the same job whoever submits it. A service or a schedule passes to its latest
		// submitter, which is how its submitter's token is replaced.
		spec.Delegation = p.Spec.Delegation
	}
	if _, repeated := p.firstAnswer(req); repeated {
		return true
	}
	if p.Outcome == "" && (p.wasRolledBack() || p.FileCount != nil && !p.keepsCount(spec)) {
		return false // Whatever the file has, it ends those.
	}
	if p.keepsCount(spec) {
		spec.Count = p.Spec.Count
	}
	if spec.Schedule != nil && p.Next == 0 { // It has been stopped, perhaps between two runs.
		return false
	}
	return sameSpec(p.Spec, spec) && p.Outcome != adminapi.Stopped && (p.Outcome == "" || !req.Again)
}

// CheckSubmitter refuses to call a submission unchanged if the job that it repeats can no longer get its secrets. A job
// that runs once cannot pass to another token, as a service or a schedule does.
func (d *Shard) CheckSubmitter(req adminapi.SubmitRequest, isValid func(tokenHash string) bool) error {
	p := d.parts[req.Spec.Name]
	if _, repeated := p.firstAnswer(req); repeated || !d.Has(req) || p.Outcome != "" || !p.Spec.UsesSecrets() || isValid(p.Spec.Delegation.TokenHash) {
		return nil
	}
	return adminapi.Errorf(adminapi.Refused, "submitter_revoked", "%s came from the token %s, which has been revoked or has expired, so its tasks get no secret",
		p.Spec.Name, p.Spec.Delegation.Submitter).Advise("Run `cellstone job stop %s`, and then run it again.", p.Spec.Name)
}

// Outgrows reports whether a spec would update a running service to a version that the nodes which can run the present one
// may not take.
func (d *Shard) Outgrows(spec job.Spec) bool {
	p := d.parts[spec.Name]
	if p == nil || p.Outcome != "" || p.Spec.Kind != job.Service || spec.Kind != job.Service {
		return false
	}
	return !DemandOf(p.Spec).exceeds(DemandOf(spec))
}

// Authorize refuses a caller who wants to update, scale or stop a job, or to reuse its name, and who lacks some of the
// table rights of its tasks. An update or a scaling can start tasks of any version that is still running, with the
// rights of that version. And whoever takes a name gets the callers that look it up.
func (d *Shard) Authorize(name string, callers job.TableAccess) error {
	p := d.parts[name]
	if p == nil {
		return nil
	}
	for _, v := range p.versions {
		if lacking := callers.Lacks(v.Delegation.Tables); len(lacking) > 0 {
			return adminapi.Errorf(adminapi.Refused, wire.RejectForbidden,
				"the tasks of %s have %s, so only a token that has the same may change or stop that job, or reuse its name",
				name, strings.Join(lacking, ", "))
		}
	}
	return nil
}

func sameSpec(a, b job.Spec) bool {
	textA, _ := json.Marshal(a) // Plain data.
	textB, _ := json.Marshal(b)
	return bytes.Equal(textA, textB)
}

func (d *Shard) newJob(req adminapi.SubmitRequest) Job {
	return Job{
		Spec: req.Spec, Head: d.ID, Serial: d.epochAfter(d.header.Last), Revision: 1,
		RequestID: req.RequestID, Change: adminapi.JobCreated, Submitted: d.board.wall, Timing: d.firstTiming(req.Spec),
	}
}

func (d *Shard) head(name string) (*part, error) {
	if p := d.parts[name]; p != nil && p.isHead() {
		return p, nil
	}
	return nil, UnknownJob(name)
}

// UnknownJob returns the error for a name that no job has.
func UnknownJob(name string) error {
	return adminapi.Errorf(adminapi.NotFound, adminapi.CodeUnknownJob, "there is no job named %q", name).Advise("`cellstone job list` shows the jobs.")
}

// Stop ends a job and its schedule, unless they are ending already.
func (d *Shard) Stop(name string) error {
	p, err := d.head(name)
	if err == nil && (p.Outcome == "" || p.Next != 0) {
		j := p.Job
		if j.Next = 0; j.Outcome == "" {
			j.Outcome, j.Reason = adminapi.Stopped, "the job was stopped"
		}
		p.revise(j)
	}
	return err
}

// runningService returns the head of a service that is to be scaled, say.
func (d *Shard) runningService(name, changed string) (*part, error) {
	p, err := d.head(name)
	switch {
	case err != nil:
		return nil, err
	case p.Spec.Kind != job.Service:
		return nil, adminapi.Errorf(adminapi.Invalid, "not_a_service", "%s is a batch job, and only a service can be %s", name, changed)
	case p.Outcome != "":
		return nil, adminapi.Errorf(adminapi.Refused, "job_ended", "%s has been stopped", name).Advise("`cellstone job run` starts it again.")
	}
	return p, nil
}

// Scale sets the number of a service's tasks.
func (d *Shard) Scale(name string, count int) error {
	if count < 0 || count > job.MaxCount {
		return adminapi.Errorf(adminapi.Invalid, "bad_request", "a service has 0 to %d tasks, not %d", job.MaxCount, count)
	}
	p, err := d.runningService(name, "scaled")
	switch {
	case err != nil:
		return err
	case p.Spec.Scale.Clamp(count) != count:
		return adminapi.Errorf(adminapi.Invalid, "bad_request", "%s scales by its load, from %d to %d tasks", name, p.Spec.Scale.Min, p.Spec.Scale.Max).
			Advise("Change `scale` in its file.")
	case p.Spec.Count == count && p.Leftover == 0:
		return nil
	}
	j := p.Job
	j.recount(count, j.Leftover*oneIf(count > j.Spec.Count)) // Growth stops no task.
	j.FileCount = cmp.Or(j.FileCount, new(p.Spec.Count))
	if err := d.checkRoom(p, j.Spec); err != nil {
		return err
	}
	p.revise(j)
	return nil
}

// Spec returns what a job was last submitted as.
func (d *Shard) Spec(name string) (spec job.Spec, ok bool) {
	if p := d.parts[name]; p != nil {
		return p.Spec, true
	}
	return spec, false
}
