package drill

import (
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/jobhistory"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file sets the stage for a drill with jobs. Brief jobs arrive throughout. Each
// scene begins with a standing job that has a task for each batch node, and ends
// only when that job has finished.

const (
	// Each node has room for two standing tasks, and some brief ones beside them.
	slots      = 2
	nodeCPU    = slots*job.Core + job.Core/2
	nodeMemory = job.Bytes(64 << 30)
	shopMemory = nodeMemory * 2 / 3 // So that a node has room for one.

	taskWritesEvery = 250 * time.Millisecond
	rerunTarget     = 30 * time.Second
)

var jobFlags = []string{"--task-cpu=" + nodeCPU.String(), fmt.Sprintf("--task-memory=%d", nodeMemory)}

// cellsWithJobs is manyCells with batch nodes.
func cellsWithJobs(o Options) Options {
	return manyCells(o.or(Options{Batch: 2}))
}

func (s *stage) startJobs() {
	cfg := jobload.Config{Binary: s.Binary, Listeners: s.openListeners, Table: s.table, WriteEvery: taskWritesEvery}
	cfg.Image = s.publishImage()
	homes := map[string]bool{}
	for _, r := range s.ranges() {
		if !homes[r.Cell] {
			key := s.newKeyIn(r)
			homes[r.Cell], cfg.Tags = true, append(cfg.Tags, key[1:len(key)-1])
		}
	}
	ctx, cancel := s.patiently()
	defer cancel()
	_, err := s.ballast.table.Put(ctx, jobload.StockKey, []byte("1000000000"))
	s.must(err)
	s.jobs, err = jobload.Start(cfg)
	s.must(err)
}

// perHundredWrites returns the time in which the checkout load makes 100 writes.
func (s *stage) perHundredWrites() time.Duration {
	return time.Duration(100 / s.Rate * float64(time.Second))
}

// openListeners returns the nodes that run, on whichever side of a cut.
func (s *stage) openListeners() []adminapi.Client {
	nodes, _ := s.fleet.Nodes() // With none, no call is answered.
	return s.listenersOf(slices.DeleteFunc(nodes, func(n localfleet.Node) bool { return n.InDirectory() || n.Process.State() != localfleet.Running }))
}

// until waits for a function to return nothing, and otherwise ends the drill.
func (s *stage) until(waitsFor func() string) {
	ctx, cancel := s.patiently()
	defer cancel()
	s.must(jobload.Await(ctx, waitsFor))
}

// submit returns a job that has been accepted.
func (s *stage) submit(plan jobload.Plan) *jobload.Job {
	ctx, cancel := s.patiently()
	defer cancel()
	j, err := s.jobs.Run(ctx, plan)
	s.must(err)
	return j
}

// employ returns a job once all of its tasks run.
func (s *stage) employ(plan jobload.Plan) *jobload.Job {
	j := s.submit(plan)
	s.awaitRunning(j, plan.Count)
	return j
}

// awaitRunning gives the tasks time for their first writes too.
func (s *stage) awaitRunning(j *jobload.Job, count int) {
	s.until(func() string { return unless(len(j.Running()) >= count, fmt.Sprintf("%d tasks of %v", count, j)) })
	s.hold(2 * taskWritesEvery)
}

func (s *stage) complete(jobs ...*jobload.Job) {
	ctx, cancel := s.patiently()
	defer cancel()
	s.must(jobload.Complete(ctx, jobs...))
}

func (s *stage) beginWork() {
	plan := jobload.Standing("standing", len(s.workers()))
	plan.Stubborn, plan.PreferImage = true, true
	s.standing = s.employ(plan)
}

// spreadWork begins the work anew until every cell has some. A job passes over a cell
// that is slow to answer.
func (s *stage) spreadWork() {
	s.until(func() string {
		running := s.standing.Running()
		idle := slices.DeleteFunc(s.cells(), func(name string) bool { return len(among(s.workers(name), nodesUnder(running))) > 0 })
		if len(idle) == 0 {
			return ""
		}
		s.complete(s.standing)
		s.beginWork()
		return fmt.Sprint("a job that has tasks in ", idle)
	})
}

func (s *stage) endWork() {
	s.complete(s.jobs.Jobs(func(j *jobload.Job) bool { return !j.Brief() })...)
	s.standing, s.loan = nil, nil
}

// excuseFailover covers the scene, since several may have been asked for at once.
func (s *stage) excuseFailover(began time.Duration) {
	if s.failedOver {
		s.jobs.Note(jobhistory.Period{Kind: jobhistory.FailingOver, Start: began})
	}
}

// workers returns the nodes of the batch pool, in some targets or in all the fleet.
func (s *stage) workers(targets ...string) []string {
	return localfleet.Names(slices.DeleteFunc(s.fleetNodes(targets...), func(n localfleet.Node) bool { return n.Pool != cell.PoolBatch }))
}

// busy returns, in a random order, those workers that have a task of the standing job.
func (s *stage) busy(targets ...string) []string {
	var nodes []string
	for _, p := range s.standing.Running() {
		nodes = append(nodes, p.Node)
	}
	if nodes = among(s.workers(targets...), nodes); len(nodes) == 0 {
		s.must(fmt.Errorf("%v has no task in %v", s.standing, targets))
	}
	return shuffled(s.dice, nodes)
}

// schedulerOf returns the node that runs a cell's scheduler.
func (s *stage) schedulerOf(name string) string { return s.cellLeaderAmong(s.nodesOf(name)...) }

func (s *stage) finishJobs() {
	s.say("waiting for every job to end")
	ctx, cancel := s.patiently()
	defer cancel()
	s.jobRecord = s.jobs.Finish(ctx)
	s.jobRecord.Periods = append(s.jobRecord.Periods, s.starvedPeriods()...)
}

// judgeJobs adds what the tasks saw to a report.
func (s *stage) judgeJobs(r *Report) {
	verdict := s.jobRecord.Check()
	r.Jobs, r.jobRecord, r.Findings = &verdict.Counts, s.jobRecord, append(r.Findings, verdict.Findings...)
	r.NoContainers = s.noContainers
	if verdict.Counts.Zombies > 0 {
		r.Figures = append(r.Figures, Figure{Name: "ms that a zombie outlived its machine's thaw, at most", Value: millis(verdict.Counts.Overlap)})
	}
}
