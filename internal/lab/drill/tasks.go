package drill

import (
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/jobhistory"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload"
)

// This file has what a scene can demand of tasks. It goes by their own reports.

func nodesUnder(tasks []jobhistory.Process) (nodes []string) {
	for _, p := range tasks {
		nodes = append(without(nodes, p.Node), p.Node)
	}
	return nodes
}

// tasksOn returns the probes that run on some nodes and would not end by themselves.
func (s *stage) tasksOn(nodes ...string) (tasks []jobhistory.Process) {
	for _, j := range s.jobs.Jobs(func(j *jobload.Job) bool { return !j.Brief() }) {
		tasks = append(tasks, slices.DeleteFunc(j.Running(), func(p jobhistory.Process) bool { return !slices.Contains(nodes, p.Node) })...)
	}
	return tasks
}

// A loss is the tasks that a fault is about to end.
type loss struct {
	tasks []jobhistory.Process
	at    time.Duration
}

func (s *stage) aboutToLose(nodes ...string) loss { return loss{s.tasksOn(nodes...), s.jobs.Now()} }

// newHomeOf returns the first probe to have taken over from another, if one has.
func (s *stage) newHomeOf(old jobhistory.Process) (jobhistory.Process, bool) {
	newHomes := s.jobs.Processes(func(p jobhistory.Process) bool { return p.Job == old.Job && p.Task == old.Task && p.Epoch > old.Epoch })
	if len(newHomes) == 0 {
		return jobhistory.Process{}, false
	}
	return newHomes[0], true
}

// awaitReruns returns when the last of some tasks began to run again.
func (s *stage) awaitReruns(tasks ...jobhistory.Process) (last time.Duration) {
	for _, old := range tasks {
		s.until(func() string {
			newHome, began := s.newHomeOf(old)
			last = max(last, newHome.Began)
			return unless(began, fmt.Sprintf("a rerun of %v, of %v", &old, s.jobs.Jobs(func(j *jobload.Job) bool { return j.Name == old.Job })))
		})
	}
	return last
}

// expectReruns demands that lost tasks run again, with no fault lifted first.
func (s *stage) expectReruns(l loss) {
	s.measureIn("seconds from the fault until its last task ran again", (s.awaitReruns(l.tasks...) - l.at).Seconds(), new(rerunTarget.Seconds()))
}

// expectStopped demands that no process is left on some nodes.
func (s *stage) expectStopped(nodes ...string) {
	s.until(func() string {
		left := s.jobs.Processes(func(p jobhistory.Process) bool { return p.Gone == 0 && slices.Contains(nodes, p.Node) })
		if len(left) == 0 {
			return ""
		}
		return "the end of " + left[0].String()
	})
}

// expectCalm says that from now on, nothing should cost some nodes a task.
func (s *stage) expectCalm(nodes ...string) (end func()) {
	return s.jobs.Begin(jobhistory.Period{Kind: jobhistory.Calm, Nodes: nodes})
}

// expectNewJob demands that a job is accepted and runs to its end.
func (s *stage) expectNewJob() { s.complete(s.submit(jobload.Brief())) }
