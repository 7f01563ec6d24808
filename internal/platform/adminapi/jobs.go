package adminapi

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// The methods about jobs.
var (
	MethodSubmitJob   = Declare[SubmitRequest, Acceptance]("submit-job", NeedJobs).Begins("job run")
	MethodJobStatus   = Declare[JobRequest, JobStatus]("job-status", NeedJobs) // A spec may hold secrets.
	MethodJobs        = Declare[JobsRequest, JobList]("jobs", NeedLook)
	MethodStopJob     = Declare[JobRequest, None]("stop-job", NeedJobs).Begins("job stop")
	MethodScaleJob    = Declare[ScaleRequest, None]("scale-job", NeedJobs).Begins("job scale")
	MethodPromoteJob  = Declare[JobRequest, None]("promote-job", NeedJobs).Begins("job promote")
	MethodRollBackJob = Declare[JobRequest, None]("rollback-job", NeedJobs).Begins("job rollback")
	MethodLookup      = Declare[LookupRequest, Lookup]("lookup", NeedKnown) // The one method that a task's own token may call.
)

// The codes of a job's home that cannot take a call just now.
var (
	CodeNoScheduler = Passing("no_scheduler") // It does not answer.
	CodeUnprotected = Passing("unprotected")  // The job's span waits for a standby.
)

// The codes of other refusals about jobs.
const (
	CodeUnknownJob = "unknown_job"
	CodeJobExists  = "job_exists"  // Another job has the name, and has not ended.
	CodeNeverFits  = "never_fits"  // No node of the fleet is large enough.
	CodePoolClosed = "pool_closed" // No pool that a preemptible job may use is open to it.

	CodePriorityTooHigh = "priority_too_high" // For the job's team.
)

// A JobState is that of a job, or of one task.
type JobState string

// A task is Queued until its process has started, and a job while none has.
const (
	Queued    JobState = "queued"
	Running   JobState = "running"
	Succeeded JobState = "succeeded"
	Failed    JobState = "failed"
	Stopped   JobState = "stopped"

	// StateUnknown is for a task whose cell does not answer, and for a job that has such tasks and none known to be running.
	StateUnknown JobState = "unknown"

	// These are only for a JobRun that never began: because the last had not ended, or because the job's home was down.
	Skipped JobState = "skipped"
	Missed  JobState = "missed"
)

// Ended reports whether nothing more will run.
func (s JobState) Ended() bool { return s == Succeeded || s == Failed || s == Stopped }

// SubmitRequest asks for a job to be run, or a service to be updated.
//
// The same Spec again changes nothing, even once the job has succeeded or failed,
// unless Again is set. It does start a job that was stopped. A RequestID that the job was last
// changed with, or was recently submitted with, changes nothing in any case, and gets the first answer.
type SubmitRequest struct {
	Spec      job.Spec `json:"spec"`
	RequestID string   `json:"request_id,omitempty"`
	Again     bool     `json:"again,omitempty"`
}

// Acceptance says that a job will not be dropped.
type Acceptance struct {
	Name    string `json:"name"`
	Change  string `json:"change"` // Created, updated or unchanged.
	Home    string `json:"home"`
	Standby string `json:"standby,omitempty"` // It has the job too. Empty if the fleet has no cell to spare.

	ScaledTo *int `json:"scaled_to,omitempty"` // The count that a scaling has set, if that holds in place of the file's.
}

// What a submission changed.
const (
	JobCreated   = "created"
	JobUpdated   = "updated"
	JobUnchanged = "unchanged"

	JobRolledBack = "rolled_back" // Only in a JobVersion.
)

// An UpdatePhase is how far a service's update has got. It is empty if none is under way.
type UpdatePhase string

// An update without canaries is Rolling from the start.
const (
	Canary  UpdatePhase = "canary" // Its canaries have yet to be healthy.
	Paused  UpdatePhase = "paused" // They are, and it waits to be promoted.
	Rolling UpdatePhase = "rolling"
)

// A JobRun is one time of a job's schedule.
type JobRun struct {
	Scheduled time.Time `json:"scheduled"`
	State     JobState  `json:"state"`
}

// Ran is false of a time that was skipped or missed.
func (r JobRun) Ran() bool { return r.State != Skipped && r.State != Missed }

// A JobVersion is a template that a job has had.
type JobVersion struct {
	Number    int       `json:"number"`
	Version   string    `json:"version"` // Its digest, as in a TaskStatus.
	Time      time.Time `json:"time"`
	Submitter string    `json:"submitter,omitempty"`
	Change    string    `json:"change"` // Created, updated or rolled back.
}

// SubmitJob returns once the job is accepted.
func (c Client) SubmitJob(ctx context.Context, req SubmitRequest) (Acceptance, error) {
	return MethodSubmitJob.Call(ctx, c, req)
}

// JobSummary is a job without its tasks.
type JobSummary struct {
	Name      string     `json:"name"`
	Kind      job.Kind   `json:"kind"`
	Pool      string     `json:"pool"`
	Priority  int        `json:"priority"`
	State     JobState   `json:"state"`
	Count     int        `json:"count"` // With the extra tasks of an update.
	Counts    TaskCounts `json:"counts"`
	Home      string     `json:"home"`
	Submitted time.Time  `json:"submitted"`
	Ended     time.Time  `json:"ended,omitzero"`

	Team        string `json:"team,omitempty"`
	Preemptible bool   `json:"preemptible,omitempty"`

	// A job with a schedule is described by its latest run.
	NextRun time.Time `json:"next_run,omitzero"`

	// No lease of this job is below FirstEpoch, and every lease of an earlier job
	// of the same name is.
	FirstEpoch job.LeaseEpoch `json:"first_epoch"`
}

// TaskCounts counts a job's tasks by their state. The healthy are also running.
type TaskCounts struct {
	Queued    int `json:"queued"`
	Running   int `json:"running"`
	Healthy   int `json:"healthy"`
	Succeeded int `json:"succeeded"`
	Failed    int `json:"failed"`
	Stopped   int `json:"stopped"`
	Unknown   int `json:"unknown"`

	Preemptions int `json:"preemptions,omitempty"` // How often those that are not unknown have given way.
}

// Add counts some more tasks.
func (c *TaskCounts) Add(more TaskCounts) {
	c.Queued += more.Queued
	c.Running += more.Running
	c.Healthy += more.Healthy
	c.Succeeded += more.Succeeded
	c.Failed += more.Failed
	c.Stopped += more.Stopped
	c.Unknown += more.Unknown
	c.Preemptions += more.Preemptions
}

// JobStatus describes a job, and a page of its tasks.
type JobStatus struct {
	JobSummary
	Reason   string   `json:"reason,omitempty"` // What it waits for, or why it ended.
	Spec     job.Spec `json:"spec"`
	Version  string   `json:"version"`            // The digest of Spec's template.
	Updating bool     `json:"updating,omitempty"` // A rolling update has not finished.

	RolledBack   string `json:"rolled_back,omitempty"`    // Why the last update was, if its tasks kept failing.
	RolledBackBy string `json:"rolled_back_by,omitempty"` // Who asked for that, otherwise.

	Phase    UpdatePhase  `json:"phase,omitempty"`
	Versions []JobVersion `json:"versions"` // The last few, the oldest first.
	Runs     []JobRun     `json:"runs"`     // Likewise.

	// FirstRunEpoch is the FirstEpoch of a schedule's first run, once there is a later one.
	FirstRunEpoch job.LeaseEpoch `json:"first_run_epoch,omitempty"`

	Submitter string          `json:"submitter,omitempty"` // The name of the token that submitted Spec.
	Tables    job.TableAccess `json:"tables"`              // What the tasks that run Spec may read and write.

	// ByAdmin is set if Spec uses secrets, and an admin submitted it.
	ByAdmin bool `json:"by_admin,omitempty"`

	// Restricted is set if the caller lacks some of the rights in Tables. See RestrictTo.
	Restricted bool `json:"restricted,omitempty"`

	// Silent names cells that hold some of the tasks and did not answer. The state of those tasks is unknown.
	Silent []string `json:"silent,omitempty"`

	// Nodes have each had a lease for the job. It is empty if they are too many.
	Nodes []string `json:"nodes,omitempty"`

	Tasks []TaskStatus `json:"tasks"`
	Next  int          `json:"next,omitempty"` // The From of the next page, if there is one.
}

// OutputEpoch returns the lowest lease epoch whose output is the job's. That of a schedule includes its earlier runs.
func (s *JobStatus) OutputEpoch() job.LeaseEpoch { return cmp.Or(s.FirstRunEpoch, s.FirstEpoch) }

// CheckTeam refuses a caller whose token is for other teams' jobs.
func (s *JobStatus) CheckTeam(callers job.Scope) error {
	return Forbid(job.Scope{Teams: callers.Teams}.Check(&s.Spec))
}

// Forbid turns what is wrong with a caller's rights, if anything, into a refusal.
func Forbid(why error) error {
	if why == nil {
		return nil
	}
	return Errorf(Refused, wire.RejectForbidden, "%v", why)
}

// RestrictTo removes the parts of the spec that may hold secrets, and the reasons that quote them, unless a caller with
// these rights could do all that the job's tasks can.
func (s *JobStatus) RestrictTo(callers job.TableAccess) {
	if callers.Covers(s.Tables) {
		return
	}
	s.Restricted = true
	t := s.Spec.Template // Only these fields are kept, so that a new one is hidden until somebody decides otherwise.
	s.Spec.Template = job.Template{
		ImageLogin: t.ImageLogin, Secrets: t.Secrets, CPU: t.CPU, Memory: t.Memory, Ports: t.Ports, Health: t.Health, Tables: t.Tables, Delegation: t.Delegation,
	}
	s.Reason = withoutQuotes(s.Reason)
	s.RolledBack = withoutQuotes(s.RolledBack)
	s.Tasks = slices.Clone(s.Tasks)
	for i := range s.Tasks {
		s.Tasks[i].Reason = withoutQuotes(s.Tasks[i].Reason)
		s.Tasks[i].LastFailure = withoutQuotes(s.Tasks[i].LastFailure)
	}
}

// quoting matches the end of a reason that names a job's program or one of its files. Package runner writes those, and
// its TestNoReasonShowsWhatARestrictedCallerMayNotSee keeps the two in step.
var quoting = regexp.MustCompile(`(?s)(cannot fetch|cannot run|fetching) .*`)

func withoutQuotes(reason string) string {
	return quoting.ReplaceAllString(reason, "$1 [details hidden from this token]")
}

// TaskStatus describes one task. Node and LeaseEpoch are those of its last lease,
// but a queued task has no Node until it has a new one. If the state is unknown, only Index, Cell and Reason are current.
type TaskStatus struct {
	Index      int            `json:"index"`
	State      JobState       `json:"state"`
	Cell       string         `json:"cell"`
	Node       string         `json:"node"`
	LeaseEpoch job.LeaseEpoch `json:"lease_epoch"`
	Reason     string         `json:"reason,omitempty"`
	NoRoom     bool           `json:"no_room,omitempty"` // It is queued, and waits for nothing but a node.
	Added      bool           `json:"added,omitempty"`   // It is queued, and has not run since its service was scaled down.

	Runs     int    `json:"runs"`     // Leases granted.
	Failures int    `json:"failures"` // Runs that cost a retry.
	ExitCode *int   `json:"exit_code,omitempty"`
	Version  string `json:"version,omitempty"`

	Preemptions int `json:"preemptions,omitempty"` // Runs that gave way to more urgent work.

	PID        int               `json:"pid,omitempty"`
	Healthy    bool              `json:"healthy,omitempty"`
	HealthyFor Millis            `json:"healthy_for_ms,omitempty"`
	Load       job.CPU           `json:"load,omitempty"`  // The CPU that it has used lately, if its service scales by that.
	Addrs      map[string]string `json:"addrs,omitempty"` // By the name of the port.

	// FailedStarts counts the runs of Version in a row that failed before they had settled. LastFailure says why one did.
	FailedStarts int    `json:"failed_starts,omitempty"`
	LastFailure  string `json:"last_failure,omitempty"`
}

// JobRequest names a job.
type JobRequest struct {
	Name string `json:"name"`
	From int    `json:"from,omitempty"` // For a status: the first task.
}

// JobPage describes a job and the tasks from an index on, a thousand at most.
func (c Client) JobPage(ctx context.Context, req JobRequest) (JobStatus, error) {
	return MethodJobStatus.Call(ctx, c, req)
}

// JobStatus describes a job and all its tasks.
func (c Client) JobStatus(ctx context.Context, name string) (JobStatus, error) {
	status, err := c.JobPage(ctx, JobRequest{Name: name})
	for err == nil && status.Next != 0 {
		var page JobStatus
		page, err = c.JobPage(ctx, JobRequest{Name: name, From: status.Next})
		status.Tasks, status.Next = append(status.Tasks, page.Tasks...), page.Next
	}
	return status, err
}

// JobsRequest asks for the jobs whose names sort after After.
type JobsRequest struct {
	After string `json:"after,omitempty"`
}

// A JobList is in order of name.
type JobList struct {
	Jobs   []JobSummary `json:"jobs"`
	Silent []string     `json:"silent,omitempty"` // Cells that did not answer, whose jobs may be missing.
	Next   string       `json:"next,omitempty"`   // The After of the next page, if there is one.
}

// Jobs lists every job.
func (c Client) Jobs(ctx context.Context) (all JobList, err error) {
	for req := (JobsRequest{}); ; {
		page, err := MethodJobs.Call(ctx, c, req)
		if err != nil {
			return all, err
		}
		all.Jobs, all.Silent = append(all.Jobs, page.Jobs...), page.Silent
		if req.After = page.Next; page.Next == "" {
			return all, nil
		}
	}
}

// StopJob returns once the stop is on record. The tasks then get notice.
func (c Client) StopJob(ctx context.Context, name string) error {
	return MethodStopJob.Do(ctx, c, JobRequest{Name: name})
}

// ScaleRequest sets the number of a service's tasks.
type ScaleRequest struct {
	Name  string `json:"name"`
	Count int    `json:"count" request:"required"`
}

// ScaleJob returns once the new count is on record.
func (c Client) ScaleJob(ctx context.Context, req ScaleRequest) error {
	return MethodScaleJob.Do(ctx, c, req)
}

// LookupRequest asks where a job's healthy tasks listen.
type LookupRequest struct {
	Name string `json:"name"`
	Port string `json:"port,omitempty"` // By default, the job's first.
}

// Lookup lists a job's healthy tasks, in order.
type Lookup struct {
	Endpoints []Endpoint `json:"endpoints"`
	Silent    []string   `json:"silent,omitempty"` // Cells that did not answer.
}

// An Endpoint is one healthy task.
type Endpoint struct {
	Task int    `json:"task"`
	Cell string `json:"cell"`
	Node string `json:"node"`
	Addr string `json:"addr"`
}

// Lookup asks every cell, so it needs neither the directory nor the job's home.
func (c Client) Lookup(ctx context.Context, req LookupRequest) (Lookup, error) {
	return MethodLookup.Call(ctx, c, req)
}

// MethodFetchImage has the node that answers fetch an image before any task needs it.
var MethodFetchImage = Declare[ImageRequest, None]("fetch-image", NeedAdmin)

// An ImageRequest names a job's image.
type ImageRequest struct {
	Job   string `json:"job"`
	Image string `json:"image"`
	Login string `json:"login,omitempty"` // The name of a secret.

	By job.Delegation `json:"by"` // Whoever submitted the job chose the registry, so the login must be granted to them.
}

// ImageOf returns the request for a job's image.
func ImageOf(spec job.Spec) ImageRequest {
	return ImageRequest{Job: spec.Name, Image: spec.Image, Login: spec.ImageLogin, By: spec.Delegation}
}
