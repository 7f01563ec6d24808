package jobhistory

import (
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
)

// The ways in which a run can break a promise about jobs.
const (
	TwoInstances    history.Check = "two_instances"    // A task ran, or began, after a newer lease of it had begun.
	LeaseReused     history.Check = "lease_reused"     // Two instances had one epoch.
	UnfencedWrite   history.Check = "unfenced_write"   // The store took a write of a lease after a newer one began.
	NeedlessRestart history.Check = "needless_restart" // A task was ended or run again, with no cause.
	BothPools       history.Check = "both_pools"       // A node worked for two pools at once.
	TaskLingered    history.Check = "task_lingered"    // A process outlived every job.
	JobDropped      history.Check = "job_dropped"      // An accepted job went missing, or never reached its end.
	FalseSuccess    history.Check = "false_success"    // A task or its job was said to have succeeded before it had.
	ReportLost      history.Check = "report_lost"      // A task did succeed, but the observer has no report of that.
	JobRepeated     history.Check = "job_repeated"     // A job that had ended ran again.
	RefusedJobRan   history.Check = "refused_job_ran"  // A job that was refused exists.
)

// A Verdict is what the checks made of a record.
type Verdict struct {
	Passed   bool             `json:"passed"`
	Counts   Counts           `json:"counts"`
	Findings history.Findings `json:"findings"`
}

// Counts say how much a verdict rests on.
type Counts struct {
	Accepted  int `json:"accepted"`
	Refused   int `json:"refused"`
	Repeats   int `json:"repeats"` // Submissions of a job that had been accepted.
	Instances int `json:"instances"`
	Reruns    int `json:"reruns"`
	Writes    int `json:"writes"` // That were accepted.
	Fenced    int `json:"fenced"` // Writes that were sent after a newer lease began, and not accepted.

	// Of the instances and the reruns, so many ran in containers.
	Containers      int `json:"containers"`
	ContainerReruns int `json:"container_reruns"`

	// Zombies ran beside their successors because their machines had been frozen.
	// Overlap is the longest that one outlived the thaw, at most.
	Zombies int           `json:"zombies"`
	Overlap time.Duration `json:"overlap_ns"`
}

func (c Counts) String() string {
	return fmt.Sprintf("%d accepted, %d refused, %d repeats; %d instances (%d in containers), %d reruns (%d), %d zombies; %d writes, %d fenced",
		c.Accepted, c.Refused, c.Repeats, c.Instances, c.Containers, c.Reruns, c.ContainerReruns, c.Zombies, c.Writes, c.Fenced)
}

func (c *Counts) addInstance(p *Process, rerun bool) {
	c.Instances++
	if rerun {
		c.Reruns++
	}
	if p.Container {
		c.Containers++
	}
	if p.Container && rerun {
		c.ContainerReruns++
	}
}

// A checker is one pass over a record.
type checker struct {
	*Record
	Verdict
	byTask map[taskID][]*Process
}

// Check judges a record that was taken until every job should have ended.
func (r *Record) Check() Verdict {
	c := &checker{Record: r, Verdict: Verdict{Findings: history.Findings{}}, byTask: groupBy(r.Processes, (*Process).task)}
	c.checkInstances()
	c.checkWrites()
	c.checkCalm()
	c.checkPools()
	c.checkJobs()
	if c.Counts.Accepted == 0 || c.Counts.Writes == 0 {
		c.Findings.Add(history.NoProgress, "no task did any work: %v", c.Counts)
	}
	c.Passed = len(c.Findings) == 0
	return c.Verdict
}
