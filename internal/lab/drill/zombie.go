package drill

import (
	"syscall"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/jobhistory"
	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload/canary"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var zombieTask = Drill{
	Name: "zombie-task", Summary: "Keep a task alive past its lease; it must be killed in time, or its writes refused",
	Defaults: cellsWithJobs(Options{}), hurried: true, jobs: true, containers: true,
	Scenes: []Scene{
		{Name: "agents", play: func(s *stage) {
			nodes := s.oneBusyInEachCell()
			lost := s.aboutToLose(nodes...)
			s.kill(nodes[0])
			s.pause(nodes[1])
			s.hitKeepers("pause", nodes[1], syscall.SIGSTOP)
			s.cutOff(nodes[2:]...)
			s.expectReruns(lost)
		}},
		{Name: "agent-restarts", play: restartAgents},
		{Name: "late-renewal", play: deliverARenewalLate},
		{Name: "quick-regrant", play: regrantAtOnce},
		{Name: "frozen", play: func(s *stage) {
			nodes := s.oneBusyInEachCell()
			lost := s.aboutToLose(nodes...)
			s.freeze(nodes...)
			s.expectReruns(lost)
			s.hold(2 * taskWritesEvery)
			s.resume(nodes...)
		}},
		{Name: "unsupervised", play: func(s *stage) {
			nodes := s.oneBusyInEachCell()
			lost := s.aboutToLose(nodes...)
			s.freezeAllButTasks(nodes...)
			s.expectReruns(lost)
			s.hold(s.Duration)
		}},
	},
}

func (s *stage) oneBusyInEachCell() (nodes []string) {
	s.spreadWork()
	for _, name := range shuffled(s.dice, s.cells()) {
		nodes = append(nodes, s.busy(name)[0])
	}
	return nodes
}

// restartAgents does so among orders to start tasks, which their scheduler repeats.
// Those may be lost and run again, but each agent is back in time to keep what ran.
func restartAgents(s *stage) {
	nodes, began := s.workers(), time.Now()
	defer s.jobs.Begin(jobhistory.Period{Kind: jobhistory.Calm, Nodes: nodes, Job: s.standing.Name})()
	for range 3 {
		for range nodes {
			s.jobs.Submit(jobload.Brief())
		}
		s.holdUpTo(10 * s.Link.Delay)
		s.kill(nodes...)
		s.restart(nodes...)
		s.awaitState(adminapi.Live, nodes...)
		s.hold(3 * job.CheckInEvery)
	}
	s.hold(job.LeaseWait - time.Since(began))
}

// deliverARenewalLate holds an answer up for most of a lease. If the node counted from
// its arrival, its tasks would outlive the wait of a scheduler that hears no more.
func deliverARenewalLate(s *stage) {
	node := s.busy()[0]
	lost, began := s.aboutToLose(node), time.Now()
	s.cut("keep from "+node+" the words of", fault.Cut{Nodes: without(s.nodes(), node), From: []string{node}, OneWay: true})
	s.hold(job.CheckInEvery + job.CheckInEvery/5)
	s.pause(node)
	s.heal()
	s.cut("mute", fault.Cut{Nodes: []string{node}, OneWay: true})
	s.hold(job.LeaseTerm - 2*job.CheckInEvery - time.Since(began))
	s.resume(node)
	s.expectReruns(lost)
}

// regrantAtOnce ends tasks in ways that need no lease to run out: one fails, and
// one loses its supervisor. Their children and their credentials must not last.
func regrantAtOnce(s *stage) {
	plan := jobload.Standing("failing", 1)
	plan.Retries = 1
	failing := s.employ(plan).Running()[0]
	node := without(s.busy(), failing.Node)[0]
	lost := s.aboutToLose(node)
	s.hitKeepers("kill", node, syscall.SIGKILL)
	s.note("fail a task on", []string{failing.Node})()
	s.jobs.Tell(failing, canary.Fail)
	s.expectReruns(loss{append(lost.tasks, failing), lost.at})
}
