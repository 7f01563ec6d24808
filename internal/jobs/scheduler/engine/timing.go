package engine

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Each run of a scheduled job takes the place of the last, under the same name and in the same row. So one write accepts
// a run and uses up its time. A run is held until the standby has that write, and until the jobs that it waits for have
// succeeded. See journal/6604-schedules.md.

// maxRuns keeps a job's row small, because it is written whole.
const maxRuns = 50

// Timing is the part of a Job that says when it runs.
type Timing struct {
	Held    bool         `json:"held,omitempty"`    // None of its tasks may start.
	Started kv.Timestamp `json:"started,omitempty"` // When it was no longer held, if it ever was.

	// Met are the jobs that it waits for and that have succeeded. They may since have been forgotten, or run again.
	Met []string `json:"met,omitempty"`

	// These are for a job with a schedule. Next is zero once the job has been stopped.
	Scheduled kv.Timestamp `json:"scheduled,omitempty"` // Of this run.
	Next      kv.Timestamp `json:"next,omitempty"`
}

// A pastRun is a time of a schedule that is over.
type pastRun struct {
	Scheduled kv.Timestamp      `json:"scheduled"`
	State     adminapi.JobState `json:"state"`
}

func timeOf(t kv.Timestamp) time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.UnixMicro(int64(t)).UTC()
}

// after is for a valid schedule. If this node has lost its zone, the schedule goes on in UTC.
func after(s job.Schedule, last kv.Timestamp) kv.Timestamp {
	table, err := s.Timetable()
	if err != nil {
		table, _ = job.Schedule{Cron: s.Cron}.Timetable()
	}
	return kv.TimestampOf(table.After(timeOf(last)))
}

// firstTiming is for a job that has just been submitted. No time comes twice under a name, whatever the clock says.
func (d *Shard) firstTiming(spec job.Spec) (t Timing) {
	t.Held = spec.Schedule != nil || len(spec.After) > 0
	if spec.Schedule != nil {
		last := d.board.wall
		if p := d.parts[spec.Name]; p != nil && len(p.Runs) > 0 {
			last = max(last, p.Runs[len(p.Runs)-1].Scheduled)
		}
		t.Scheduled = after(*spec.Schedule, last)
		t.Next = after(*spec.Schedule, t.Scheduled)
	}
	return t
}

// betweenRuns reports whether no run of a scheduled job is under way or due.
func (p *part) betweenRuns() bool {
	wall := p.shard.board.wall
	return wall < p.Next && (p.Ended != 0 || p.Held && wall < p.Scheduled)
}

func (p *part) isTimed() bool {
	return p.isHead() && (p.Next != 0 || p.Outcome == "" && (p.Held || p.Spec.TimeLimit != 0))
}

// A Due job is held, though its time has come.
type Due struct {
	Name      string
	Serial    job.LeaseEpoch
	Scheduled time.Time // Zero without a schedule.
	After     []string  // Those that have yet to be seen to succeed.

	Since kv.Timestamp // When it began to wait for those.
}

// KeepTime accepts the runs that are due, and fails the jobs that are past their time limits. It returns those that are held.
func (d *Shard) KeepTime() (due []Due) {
	for _, name := range d.namesOf(d.timed, (*part).isTimed) {
		p, wall := d.parts[name], d.board.wall
		p.enforceTimeLimit()
		if p.Next != 0 && wall >= p.Next {
			p.catchUp()
		}
		if p.Held && p.Outcome == "" && wall >= p.Scheduled {
			unmet := slices.DeleteFunc(slices.Clone(p.Spec.After), func(other string) bool { return slices.Contains(p.Met, other) })
			due = append(due, Due{name, p.Serial, timeOf(p.Scheduled), unmet, cmp.Or(p.Scheduled, p.Submitted)})
		}
	}
	return due
}

func (p *part) enforceTimeLimit() {
	limit := time.Duration(p.Spec.TimeLimit)
	if limit != 0 && p.Outcome == "" && !p.Held && p.shard.board.wall.Sub(cmp.Or(p.Started, p.Submitted)) >= limit {
		j := p.Job
		j.Outcome, j.Reason = adminapi.Failed, fmt.Sprint("it did not end within its time limit of ", limit)
		p.revise(j)
	}
}

// catchUp deals with the times that have come. Only the last of them can still run.
func (p *part) catchUp() {
	j, wall, schedule := p.Job, p.shard.board.wall, *p.Spec.Schedule
	passedOver, runs := adminapi.Missed, slices.Clone(p.Runs)
	if p.Ended == 0 {
		passedOver = adminapi.Skipped
	}
	following := after(schedule, j.Next)
	for count := 0; following <= wall; following = after(schedule, j.Next) {
		if runs, j.Next = append(runs, pastRun{j.Next, passedOver}), following; count == maxRuns {
			p.noteRuns(j, runs) // It goes on in the next round.
			return
		}
		count++
	}
	switch {
	case p.Ended != 0:
		runs = append(runs, pastRun{p.Scheduled, p.Outcome})
		j = Job{
			Spec: p.Spec, Head: p.Head, Serial: p.shard.epochAfter(p.shard.header.Last), Revision: 1, RequestID: p.RequestID, Change: p.Change,
			Submitted: wall, Reused: true, Timing: Timing{Held: true, Scheduled: j.Next, Next: following},
		}
	case schedule.Overlap != job.Wait:
		runs, j.Next = append(runs, pastRun{j.Next, adminapi.Skipped}), following
	case j.Next == p.Next:
		return
	}
	p.noteRuns(j, runs)
}

func (p *part) noteRuns(j Job, runs []pastRun) {
	p.setRuns(runs)
	p.revise(j)
}

func (p *part) setRuns(runs []pastRun) {
	slices.SortStableFunc(runs, func(a, b pastRun) int { return cmp.Compare(a.Scheduled, b.Scheduled) })
	p.Runs = runs[max(0, len(runs)-maxRuns):]
}

// keepLastRun is for a job that another is about to replace.
func (p *part) keepLastRun() {
	if p.Scheduled != 0 && p.Ended >= p.Scheduled {
		p.setRuns(append(slices.Clone(p.Runs), pastRun{p.Scheduled, p.Outcome}))
	}
}

func (d *Shard) heldPart(due Due) *part {
	if p := d.parts[due.Name]; p != nil && p.Serial == due.Serial && p.Held && p.Outcome == "" && d.active() {
		return p
	}
	return nil
}

// Start lets the tasks of a job that is due start, and reports whether it still was.
func (d *Shard) Start(due Due) bool {
	p := d.heldPart(due)
	if p != nil {
		j := p.Job
		j.Held, j.Started = false, d.board.wall
		p.revise(j)
	}
	return p != nil
}

// NoteMet says that some of the jobs which one waits for have succeeded.
func (d *Shard) NoteMet(due Due, met []string) {
	if p := d.heldPart(due); p != nil && len(met) > 0 {
		j := p.Job
		j.Met = slices.Concat(j.Met, met)
		p.revise(j)
	}
}

// Abort fails a job that is due, and can never start.
func (d *Shard) Abort(due Due, why string) {
	if p := d.heldPart(due); p != nil {
		j := p.Job
		j.Outcome, j.Reason = adminapi.Failed, why
		p.revise(j)
	}
}

// Explain says what a job that is due waits for.
func (d *Shard) Explain(due Due, why string) {
	if p := d.heldPart(due); p != nil {
		p.heldFor = why
	}
}

func (p *part) whyHeld() string {
	if p.shard.board.wall < p.Scheduled {
		return "its first run is at " + timeOf(p.Scheduled).Format(time.RFC3339)
	}
	return cmp.Or(p.heldFor, "it is about to start")
}

// templateFor returns what a node needs to start a task. A task can run twice, and can tell so by its scheduled time.
func (p *part) templateFor(index int) *job.Template {
	template := *p.versionFor(index).Template
	if p.Scheduled != 0 {
		env := map[string]string{}
		maps.Copy(env, template.Env)
		env[job.EnvScheduled], template.Env = timeOf(p.Scheduled).Format(time.RFC3339), env
	}
	return &template
}

// nextRun returns the first time that has yet to come.
func (p *part) nextRun() time.Time {
	if p.Next != 0 && p.Held && p.Outcome == "" && p.shard.board.wall < p.Scheduled {
		return timeOf(p.Scheduled)
	}
	return timeOf(p.Next)
}

func (p *part) describeRuns(present adminapi.JobState) []adminapi.JobRun {
	runs := []adminapi.JobRun{}
	for _, r := range p.Runs {
		runs = append(runs, adminapi.JobRun{Scheduled: timeOf(r.Scheduled), State: r.State})
	}
	if p.Scheduled != 0 && p.Scheduled <= cmp.Or(p.Ended, p.shard.board.wall) {
		runs = append(runs, adminapi.JobRun{Scheduled: timeOf(p.Scheduled), State: present})
	}
	slices.SortStableFunc(runs, func(a, b adminapi.JobRun) int { return a.Scheduled.Compare(b.Scheduled) })
	return runs
}

// A Prerequisite is what the head of one job says to another that waits for it.
type Prerequisite struct {
	Outcome adminapi.JobState `json:"outcome,omitempty"` // Of the run that the other waits for, once that has ended.
	NextRun time.Time         `json:"next_run,omitzero"`
	After   []string          `json:"after,omitempty"` // Those that it waits for, or will.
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
	r.NextRun, r.Outcome = p.nextRun(), p.outcomeSince(since)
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
	if since != 0 && p.Scheduled > since && p.Submitted > since {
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
