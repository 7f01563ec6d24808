package engine

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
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

	// Awaits has, for a job with no schedule, the Run of each Prerequisite when it was submitted.
	Awaits map[string]kv.Timestamp `json:"awaits,omitempty"`

	// These are for a job with a schedule. Next is zero once the job has been stopped.
	Scheduled kv.Timestamp `json:"scheduled,omitempty"` // Of this run.
	Next      kv.Timestamp `json:"next,omitempty"`

	// Pending says that this run has not been accepted, so that no cell has started it. The next time takes its place.
	Pending bool `json:"pending,omitempty"`

	// Continues is the Serial of the first run since the schedule was last stopped, if this is a later one.
	Continues job.LeaseEpoch `json:"continues,omitempty"`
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
		t = d.parts[spec.Name].timingFrom(*spec.Schedule, after(*spec.Schedule, last))
	}
	return t
}

// timingFrom is for a run that takes the place of a part, which may be nil.
func (p *part) timingFrom(schedule job.Schedule, at kv.Timestamp) Timing {
	t := Timing{Held: true, Scheduled: at, Next: after(schedule, at), Pending: release.IsActive(release.Protocol15)}
	if p != nil && p.Next != 0 && release.IsActive(release.Protocol15) {
		if t.Continues = p.Continues; p.Ended != 0 {
			t.Continues = cmp.Or(p.Continues, p.Serial)
		}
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
	Pending   bool      // See Timing.

	since  kv.Timestamp
	awaits map[string]kv.Timestamp
}

// Since returns the time whose run of another job this one waits for. See Shard.Prerequisite.
func (due Due) Since(other string) kv.Timestamp {
	if run, noted := due.awaits[other]; noted {
		return run
	}
	return due.since
}

// NoteAwaited tells a job that has just been created what it found of those that it waits for.
func (d *Shard) NoteAwaited(name string, found map[string]Prerequisite) {
	p := d.parts[name]
	if !p.Held || p.Outcome != "" || p.Spec.Schedule != nil || p.Awaits != nil || !release.IsActive(release.Protocol15) {
		return
	}
	j := p.Job
	j.Awaits = map[string]kv.Timestamp{}
	for other, r := range found {
		j.Awaits[other] = r.Run
	}
	p.revise(j)
}

// KeepTime accepts the runs that are due, and fails the jobs that are past their time limits. It returns those that are held.
func (d *Shard) KeepTime() (due []Due) {
	for _, name := range d.namesOf(d.timed, (*part).isTimed) {
		p, wall := d.parts[name], d.board.wall
		p.enforceTimeLimit()
		if p.Next != 0 && wall >= p.Next {
			p.catchUp()
		}
		if p.Held && p.Outcome == "" && wall >= p.Scheduled && !(p.Pending && wall >= p.Next) {
			due = append(due, Due{name, p.Serial, timeOf(p.Scheduled), p.unmet(), p.Pending, cmp.Or(p.Scheduled, p.Submitted), p.Awaits})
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
	underWay := p.Ended == 0 && !p.Pending
	if underWay {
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
	case !underWay:
		p.setRuns(append(runs, pastRun{p.Scheduled, cmp.Or(p.Outcome, adminapi.Missed)}))
		p.succeedRun(Job{
			Spec: p.Spec, Head: p.Head, Serial: p.shard.epochAfter(p.shard.header.Last), Revision: 1, RequestID: p.RequestID, Change: p.Change,
			Submitted: wall, Reused: true, Timing: p.timingFrom(schedule, j.Next),
		})
		return
	case schedule.Overlap != job.Wait:
		runs, j.Next = append(runs, pastRun{j.Next, adminapi.Skipped}), following
	case j.Next == p.Next:
		return
	}
	p.noteRuns(j, runs)
}

// succeedRun has another run of a schedule, which may have been changed, take the place of this one.
func (p *part) succeedRun(j Job) {
	before, history := p.Job, p.historyOf(p.Job)
	p.revise(j)
	p.History = history
	p.noteVersion(before, adminapi.JobUpdated)
}

func (p *part) noteRuns(j Job, runs []pastRun) {
	p.setRuns(runs)
	p.revise(j)
}

// setRuns keeps the last that ran, however many times were passed over meanwhile, since jobs may wait for its outcome.
func (p *part) setRuns(runs []pastRun) {
	slices.SortStableFunc(runs, func(a, b pastRun) int { return cmp.Compare(a.Scheduled, b.Scheduled) })
	first := max(0, len(runs)-maxRuns)
	for i, r := range slices.Backward(runs) {
		if r.State != adminapi.Skipped && r.State != adminapi.Missed {
			runs[first] = runs[min(i, first)]
			break
		}
	}
	p.Runs = runs[first:]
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

// Accept makes a pending run one that no later time replaces, and reports whether it still was due.
func (d *Shard) Accept(due Due) bool {
	p := d.heldPart(due)
	if p != nil {
		j := p.Job
		j.Pending = false
		p.revise(j)
	}
	return p != nil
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

// NoteMet says that a job which one waits for has succeeded. It reports whether all have.
func (d *Shard) NoteMet(due Due, other string) (all bool) {
	p := d.heldPart(due)
	if p != nil && !slices.Contains(p.Met, other) {
		j := p.Job
		j.Met = append(slices.Clone(j.Met), other)
		p.revise(j)
	}
	return p != nil && len(p.unmet()) == 0
}

func (p *part) unmet() []string {
	return slices.DeleteFunc(slices.Clone(p.Spec.After), func(other string) bool { return slices.Contains(p.Met, other) })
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
