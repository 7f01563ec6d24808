package engine

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A Prerequisite is what the head of one job says to another that waits for it.
type Prerequisite struct {
	Outcome adminapi.JobState `json:"outcome,omitempty"` // Of the run that the other waits for, once that has ended.
	NextRun time.Time         `json:"next_run,omitzero"`
	After   []string          `json:"after,omitempty"` // Those that it waits for, or will.

	// Run is the time by which to ask about the run of a schedule that a job would begin to wait for now.
	Run kv.Timestamp `json:"run,omitempty"`
}

// Prerequisite describes a job at its head, for one that has waited since some time. Zero stands for now.
func (d *Shard) Prerequisite(name string, since kv.Timestamp) (r Prerequisite, err error) {
	p, err := d.head(name)
	if err != nil {
		return r, err
	}
	if p.Spec.Kind != job.Batch {
		return r, adminapi.Errorf(adminapi.Invalid, "bad_job", "after: %s is a service, which never succeeds", name)
	}
	r.NextRun, r.Outcome, r.Run = p.nextRun(), p.outcomeSince(since), p.Scheduled
	if p.Continues != 0 { // A schedule that has been changed answers by its last run, until the next is due.
		r.Run = min(r.Run, d.board.wall)
	}
	if p.Next != 0 || p.Held && p.Outcome == "" {
		r.After = p.Spec.After
	}
	return r, nil
}

// outcomeSince returns the outcome of the run that a job has waited for since some time, or nothing until that has ended. The next
// run may have taken its place before the job asks again.
func (p *part) outcomeSince(since kv.Timestamp) adminapi.JobState {
	if p.Spec.Schedule != nil && p.Next == 0 && p.Ended != 0 {
		return adminapi.Stopped // Whatever its last run did.
	}
	if since != 0 && p.Scheduled > since && (p.Submitted > since || p.Continues != 0) {
		if run, found := p.runFor(since); found {
			return run.State
		}
	}
	if p.Ended == 0 {
		return ""
	}
	return p.Outcome
}

// runFor returns the past run that was the latest at some time. If that time was missed or came before them all, it is the first after it.
func (p *part) runFor(at kv.Timestamp) (run pastRun, found bool) {
	for _, r := range p.Runs {
		switch {
		case r.State == adminapi.Skipped:
		case r.Scheduled > at && found:
			return run, true
		default:
			run, found = r, r.State != adminapi.Missed
		}
	}
	return run, found
}
