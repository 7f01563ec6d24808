package drill

import (
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/jobhistory"
	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload/canary"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	startTargetMs = 1000.0

	// A second fault does most harm just before a lease can be granted again.
	nearRegrant = job.LeaseWait - job.CheckInEvery - 200*time.Millisecond
)

// With five domains, the cell can lose one of them and a scheduler besides.
var taskFailover = Drill{
	Name: "task-failover", Summary: "Fail the machines under jobs, and their scheduler; every task must run again",
	Defaults: Options{Nodes: 5, Batch: 5, Domains: 5, Replicas: 5}, hurried: true, jobs: true, containers: true,
	Scenes: []Scene{
		{Name: "submit", play: timeSubmissions},
		{Name: "slow", play: pauseUnderTasks},
		{Name: "sick", play: sickenUnderTasks},
		{Name: "rolling", play: rollPausesPastALostMachine},
		{Name: "domain", needs: hasFiveDomains, play: loseADomainAndTheNextScheduler},
		{Name: "bad-replacement", needs: hasFiveDomains, play: spoilTheReplacements},
		{Name: "full", play: fillTheCell},
		{Name: "scheduler", play: killSchedulers},
		{Name: "no-majority", play: strandTheTasks},
	},
}

func hasFiveDomains(o Options) bool { return o.Domains >= 5 && o.Batch >= o.Domains }

// timeSubmissions sends a brief job for each 100 checkout writes, and 20 a second at most.
func timeSubmissions(s *stage) {
	defer s.note("no fault", nil)()
	began, every := time.Now(), max(time.Second/20, s.perHundredWrites())
	var jobs []*jobload.Job
	for due := began; due.Sub(began) < s.Duration; due = due.Add(every) {
		s.hold(time.Until(due))
		jobs = append(jobs, s.jobs.Submit(jobload.Brief()))
	}
	s.complete(jobs...)
	var waits []time.Duration
	for _, j := range jobs {
		if d, started := j.StartedAfter(); started {
			waits = append(waits, d)
		}
	}
	s.measureIn("jobs submitted", float64(len(jobs)), nil)
	s.measureIn("of those, refused", float64(len(jobs)-len(waits)), new(0.0))
	if slices.Sort(waits); len(waits) > 0 {
		s.measureIn("ms from submission to a running process, p50", millis(waits[len(waits)/2]), nil)
		s.measureIn("ms from submission to a running process, p99", millis(p99(waits)), new(startTargetMs))
	}
}

// pauseUnderTasks pauses a whole machine, an agent and the scheduler, all at once and
// at any point between two renewals.
func pauseUnderTasks(s *stage) {
	defer s.expectCalm(s.workers()...)()
	busy, scheduler := s.busy(), s.schedulerOf(s.cells()[0])
	s.holdUpTo(job.CheckInEvery)
	s.pauseMachines(busy[0])
	s.pause(busy[len(busy)-1], scheduler)
	s.hold(slowFor)
	s.liftAll()
	s.hold(job.LeaseWait - slowFor + job.CheckInEvery)
}

// sickenUnderTasks starves the scheduler's node until the scheduler has moved, and a node that runs tasks too.
func sickenUnderTasks(s *stage) {
	defer s.expectCalm(s.workers()...)()
	s.slow(starvation.what, starvation.usual, s.busy()[0])
	newVictim(s, s.schedulerOf(s.cells()[0]), starvation).sicken()
	s.hold(job.LeaseWait + job.CheckInEvery)
}

// rollPausesPastALostMachine destroys one machine, with its tasks' half-finished
// output. Pauses go round the others until those tasks run again.
func rollPausesPastALostMachine(s *stage) {
	dead := s.busy()[0]
	others, lost := shuffled(s.dice, without(s.nodes(), dead)), s.aboutToLose(dead)
	defer s.expectCalm(others...)()
	s.killMachines(dead)
	s.wipe(dead)
	for i, began := 0, time.Now(); time.Since(began) < max(s.Duration, job.LeaseWait); i++ {
		s.pauseMachines(others[i%len(others)])
		s.hold(slowFor)
		s.resume(others[i%len(others)])
		s.hold(job.CheckInEvery)
	}
	s.expectReruns(lost)
}

func loseADomainAndTheNextScheduler(s *stage) {
	name := s.cells()[0]
	dark := s.domainOf(s.schedulerOf(name))
	lost := s.aboutToLose(append(dark, s.busy()[0])...)
	s.cutOff(dark...)
	s.killMachines(nodesUnder(lost.tasks)...)
	s.hold(nearRegrant)
	s.kill(s.cellLeaderAmong(without(s.nodesOf(name), s.awaiting(healing)...)...))
	s.expectReruns(lost)
}

// spoilTheReplacements leaves one node of four that can take a lost task. One has
// a full disk, and the others go silent just before they could be chosen.
func spoilTheReplacements(s *stage) {
	s.complete(s.standing)
	s.standing = s.employ(jobload.Standing("lonely", 1))
	dead := s.busy()[0]
	idle, lost := shuffled(s.dice, without(s.workers(), dead)), s.aboutToLose(dead)
	s.killMachines(dead)
	s.breakDisk("fill the disk of", fault.Disk{Full: true}, idle[1])
	s.hold(nearRegrant)
	s.cutOff(idle[2:]...)
	s.expectReruns(lost)
}

// fillTheCell queues a job that needs a whole node, and behind it the tasks of a
// lost machine. Then one slot is freed.
func fillTheCell(s *stage) {
	s.employ(jobload.Standing("filler", (slots-1)*len(s.workers())))
	plan := jobload.Standing("oversized", 1)
	plan.CPU = slots * job.Core
	oversized, dead := s.submit(plan), s.busy()[0]
	s.killMachines(dead)
	s.expectQueued(oversized, s.standing)

	before, freed := s.tasksOn(without(s.workers(), dead)...), s.jobs.Now()
	s.note("finish one task on", []string{before[0].Node})()
	s.jobs.Tell(before[0], canary.Finish)
	s.until(func() string {
		fresh := slices.ContainsFunc(s.tasksOn(before[0].Node), func(p jobhistory.Process) bool { return p.Began > freed })
		return unless(fresh, fmt.Sprint("the free slot to be taken by ", s.standing))
	})
	s.measureIn("seconds from a free slot until a task ran in it", (s.jobs.Now() - freed).Seconds(), new(rerunTarget.Seconds()))
}

// expectQueued demands that the status of each job shows a task that waits, and why.
func (s *stage) expectQueued(jobs ...*jobload.Job) {
	for _, j := range jobs {
		s.until(func() string {
			waits := slices.ContainsFunc(j.Status().Tasks, func(t adminapi.TaskStatus) bool { return t.State == adminapi.Queued && t.Reason != "" })
			return unless(waits, "a task that is queued, with a reason, in "+j.String())
		})
	}
}

// killSchedulers strikes between acceptance and start. No successor ever hears from
// one of the agents.
func killSchedulers(s *stage) {
	silent := s.busy()[0]
	lost := s.aboutToLose(silent)
	s.kill(silent)
	var jobs []*jobload.Job
	for range 3 {
		scheduler := s.schedulerOf(s.cells()[0])
		for range 4 {
			jobs = append(jobs, s.jobs.Submit(jobload.Brief()))
			s.holdUpTo(10 * time.Millisecond)
		}
		s.kill(scheduler)
		s.expectNewJob()
		s.restart(scheduler)
		s.awaitState(adminapi.Live, scheduler)
		s.expectServing()
	}
	s.complete(jobs...)
	s.awaitReruns(lost.tasks...)
}

// strandTheTasks leaves every domain alone. No job may be accepted, and no lease
// renewed, so every task must stop.
func strandTheTasks(s *stage) {
	lost := s.aboutToLose(s.workers()...)
	for _, domain := range s.domains() {
		s.cut("cut off", fault.Cut{Nodes: domain})
	}
	end := s.jobs.Begin(jobhistory.Period{Kind: jobhistory.NoMajority})
	defer end()
	for range 5 {
		s.jobs.Submit(jobload.Brief())
	}
	s.expectStopped(s.workers()...)
	end()
	s.heal()
	healed := s.jobs.Now()
	s.measureIn("seconds from healing until the last task ran again", (s.awaitReruns(lost.tasks...) - healed).Seconds(), new(rerunTarget.Seconds()))
}
