package drill

import (
	"context"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/lab/workload/jobload"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var cellJobs = Drill{
	Name: "cell-jobs", Summary: "Drain, cut off and destroy the cells that accepted jobs; none may be dropped",
	Defaults: cellsWithJobs(Options{}), hurried: true, jobs: true, containers: true,
	Scenes: []Scene{
		{Name: "submit", play: timeSubmissions},
		{Name: "directory-down", play: func(s *stage) {
			defer s.expectCalm(s.workers()...)()
			s.kill(s.nodesOf(directory)...)
			s.hold(pastEveryLease + job.LeaseWait)
			s.expectNewJob()
		}},
		{Name: "drain", play: func(s *stage) {
			home := s.standing.Home()
			s.drainCell(home)
			s.expectNewJob()
			s.awaitRunning(s.standing, len(s.workers()))
			s.failBack(home)
		}},
		{Name: "hand-off", play: killBothEndsOfAHandOff},
		{Name: "cut-off", play: cutOffAHomeOfJobs},
		{Name: "healthy", play: func(s *stage) {
			home := s.standing.Home()
			s.failOver(home)
			s.expectNewJob()
			s.complete(s.standing)
			s.bringBack(home)
		}},
		{Name: "chaos", play: mixFaultsUnderJobs},
		{Name: "destroy", play: destroyAHomeOfJobs},
	},
}

// killBothEndsOfAHandOff kills two of the cells while jobs are being shared among
// all. Whichever accepted a job, one of them gives some of it, or takes some.
func killBothEndsOfAHandOff(s *stage) {
	plan := jobload.Standing("shared", s.Cells)
	plan.CPU = job.Core / 10
	jobs := []*jobload.Job{s.jobs.Submit(plan), s.submit(plan), s.jobs.Submit(plan)}
	s.holdUpTo(4 * s.Link.Delay)
	nodes := s.nodesOf(jobs[1].Home(), pick(s.dice, s.cellsBut(jobs[1].Home())))
	s.kill(nodes...)
	s.hold(s.Duration)
	s.restart(nodes...)
	s.awaitRunning(jobs[1], plan.Count)
}

// cutOffAHomeOfJobs waits for the cell to stop its own tasks before it is failed
// over. The other cells' tasks must not notice.
func cutOffAHomeOfJobs(s *stage) {
	s.spreadWork()
	home := s.standing.Home()
	lost, calm := s.aboutToLose(s.workers(home)...), s.expectCalm(s.workers(s.cellsBut(home)...)...)
	defer calm()
	s.isolate(home)
	s.expectStopped(s.workers(home)...)
	s.failOverTasks(home, lost)
	calm()
	s.bringBack(home)
}

// destroyAHomeOfJobs first cuts it from its standbys, so that a job which it then
// accepted would die with it.
func destroyAHomeOfJobs(s *stage) {
	s.spreadWork()
	home := s.standing.Home()
	region := s.regionOf(home)
	s.sever(home, s.cellsBut(home)...)
	for range 10 * s.Cells {
		s.jobs.Submit(jobload.Brief())
	}
	s.hold(s.Duration)
	lost := s.aboutToLose(s.workers(home)...)
	s.destroy(home)
	s.failOverTasks(home, lost)
	s.heal()
	s.addCell(region)
}

// failOverTasks has two figures, because no task moves until an operator asks.
func (s *stage) failOverTasks(home string, lost loss) {
	asked := s.jobs.Now()
	s.failOver(home)
	last := s.awaitReruns(lost.tasks...)
	s.measureIn("seconds from the failover command until the last task ran again", (last - asked).Seconds(), new(rerunTarget.Seconds()))
	s.measureIn("seconds from the fault until the last task ran again", (last - lost.at).Seconds(), nil)
}

// mixFaultsUnderJobs is cell-chaos, while short loans and jobs keep tasks on the move.
func mixFaultsUnderJobs(s *stage) {
	s.submit(jobload.Shop(s.Cells*s.Nodes+s.Cells, shopMemory))
	ctx, cancel := context.WithCancel(s.ctx)
	var stirring sync.WaitGroup
	defer stirring.Wait()
	defer cancel()
	listeners := s.listenersOf(s.fleetNodes(s.cells()...))
	stirring.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			s.stir(ctx, listeners[i%len(listeners)])
		}
	})
	mixCellFaults(s)
}

// stir runs one job and one loan for a few seconds. Either may well be refused.
func (s *stage) stir(ctx context.Context, node adminapi.Client) {
	const lasts = 6 * time.Second
	ctx, cancel := context.WithTimeout(ctx, lasts)
	defer cancel()
	j := s.jobs.Submit(jobload.Standing("passing", s.Cells))
	_, _ = node.CreateLoan(ctx, adminapi.LoanRequest{
		Name: "for-" + j.Name, From: cell.PoolBatch, To: cell.PoolCheckout, Nodes: s.Cells - 1,
		For: adminapi.MillisOf(lasts / 2), Grace: adminapi.MillisOf(time.Second),
	})
	<-ctx.Done()
	_ = jobload.Complete(ctx, j) // The end of the scene waits for it.
}
