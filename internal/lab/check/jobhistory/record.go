// Package jobhistory records what tasks say of themselves and what their owner was
// told, and checks that record against the promises about jobs.
//
// It never takes a scheduler's word. What a job's status says is a claim, to be
// held against the tasks' own reports. Every time comes from the observer's clock,
// and is a bound that no delay can make false: so a slow machine can hide a broken
// promise for a moment, but cannot make one up.
package jobhistory

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload/canary"
)

// A Record is all that was seen of the jobs of one run.
type Record struct {
	Jobs      []*Job
	Processes []*Process // In the order in which they began.
	Writes    []Write
	Periods   []*Period
	Receipts  []canary.Receipt
}

// A Job is what its owner asked for, and was told.
type Job struct {
	Name    string `json:"name"`
	Pool    string `json:"pool"`
	Tasks   int    `json:"tasks"`
	Service bool   `json:"service,omitempty"`

	Preemptible bool `json:"preemptible,omitempty"` // It may then run in any pool.

	Submissions []Submission  `json:"submissions"` // All of them are the same request.
	Looks       []Look        `json:"looks"`       // Only those that differed from the one before.
	Stopped     time.Duration `json:"stopped_ns,omitempty"`

	Successes []Success `json:"successes,omitempty"` // At most one for each lease.
}

// A Success is the first status that said that one task had succeeded under one lease.
type Success struct {
	Task     int           `json:"task"`
	Epoch    uint64        `json:"epoch"`
	Node     string        `json:"node"`
	Returned time.Duration `json:"returned_ns"`
}

// NoteSuccess adds a success, unless the job has one of the same lease already.
func (j *Job) NoteSuccess(s Success) {
	sameLease := func(old Success) bool { return old.Task == s.Task && old.Epoch == s.Epoch }
	if !slices.ContainsFunc(j.Successes, sameLease) {
		j.Successes = append(j.Successes, s)
	}
}

// A Submission is one attempt to have a job accepted.
type Submission struct {
	Sent     time.Duration   `json:"sent_ns"`
	Returned time.Duration   `json:"returned_ns"`
	Outcome  history.Outcome `json:"outcome"`
	Error    string          `json:"error,omitempty"`
}

// A Look is an answer to the question of how a job is.
type Look struct {
	Sent     time.Duration `json:"sent_ns"`
	Returned time.Duration `json:"returned_ns"`
	State    State         `json:"state"`
}

// A State is a job's, as status gives it.
type State string

// These are the states that the checks tell apart.
const (
	Missing   State = "missing" // There is no such job.
	Succeeded State = "succeeded"
	Failed    State = "failed"
	Stopped   State = "stopped"
)

// A Process is a probe, or its child. It existed at or before Began, and at or
// after Alive. By Gone it had exited.
type Process struct {
	canary.Identity
	Began time.Duration `json:"began_ns"`
	Alive time.Duration `json:"alive_ns"`
	Gone  time.Duration `json:"gone_ns,omitempty"`

	// Finished is when the observer got the probe's report of completion, or zero. A probe exits with code 0 only
	// after the observer has answered that report, so no true status can show its success earlier.
	Finished time.Duration `json:"finished_ns,omitempty"`

	Noticed    bool `json:"noticed,omitempty"`
	MadeToFail bool `json:"made_to_fail,omitempty"`
}

func (p *Process) done() bool { return p.Finished != 0 }

// A Write was made with a lease's credential, by its task or by the observer.
type Write struct {
	Job   string `json:"job"`
	Task  int    `json:"task"`
	Epoch uint64 `json:"epoch"`
	By    string `json:"by"`
	canary.Write
}

// A Period is a time in which the drill knows something of some nodes.
type Period struct {
	Kind  Kind          `json:"kind"`
	Nodes []string      `json:"nodes,omitempty"`
	Pool  string        `json:"pool,omitempty"`
	Job   string        `json:"job,omitempty"` // If a calm is for only one.
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
}

// A Kind says what is known in a Period.
type Kind string

// Frozen, FailingOver and Starved excuse something. The others rule something out.
const (
	Frozen      Kind = "frozen"       // Whatever could kill the nodes' tasks is paused.
	FailingOver Kind = "failing_over" // The news that a job has ended may be lost.
	Starved     Kind = "starved"      // The machine was too short of CPU to run the drill itself, so leases may run out.
	Calm        Kind = "calm"         // Nothing happens to the nodes that should cost them a task.
	NoMajority  Kind = "no_majority"  // No range has one.
	InPool      Kind = "in_pool"      // The fleet says that, at some moment of it, the nodes work for Pool.
)

type taskID struct {
	job   string
	index int
}

func (p *Process) task() taskID { return taskID{p.Job, p.Task} }

func (p *Process) String() string {
	what := "task"
	if p.Child {
		what = "a child of task"
	}
	return fmt.Sprintf("%s %s/%d with epoch %d on %s (seen %.3f-%.3f s)", what, p.Job, p.Task, p.Epoch, p.Node, p.Began.Seconds(), p.Alive.Seconds())
}

func (w Write) String() string {
	return fmt.Sprintf("a write to %s in %s with epoch %d, by %s after %.3f s", w.Key, cmp.Or(w.Cell, "some cell"), w.Epoch, w.By, w.SentAfter.Seconds())
}

// Accepted returns when the job's owner was first told so.
func (j *Job) Accepted() (at time.Duration, ever bool) {
	for _, s := range j.Submissions {
		if s.Outcome == history.OK && (!ever || s.Returned < at) {
			at, ever = s.Returned, true
		}
	}
	return at, ever
}

// Refused reports whether the job must never exist.
func (j *Job) Refused() bool {
	return len(j.Submissions) > 0 && !slices.ContainsFunc(j.Submissions, func(s Submission) bool { return s.Outcome != history.Refused })
}

// State returns the last that was seen, if any was.
func (j *Job) State() State {
	if len(j.Looks) == 0 {
		return ""
	}
	return j.Looks[len(j.Looks)-1].State
}

// Ended reports whether nothing of a job in this state may run.
func (s State) Ended() bool { return s == Succeeded || s == Failed || s == Stopped }

func (r *Record) periods(kind Kind) (periods []*Period) {
	for _, p := range r.Periods {
		if p.Kind == kind {
			periods = append(periods, p)
		}
	}
	return periods
}

func (p *Period) has(t time.Duration) bool { return p.Start < t && t < p.End }

func (p *Period) covers(node string) bool { return slices.Contains(p.Nodes, node) }

func groupBy[K comparable, V any](items []V, key func(V) K) map[K][]V {
	groups := map[K][]V{}
	for _, item := range items {
		groups[key(item)] = append(groups[key(item)], item)
	}
	return groups
}
