package drill

import (
	"math"
	"time"

	"github.com/cellstone/cellstone/internal/lab/workload/jobload"
	cellmodel "github.com/cellstone/cellstone/internal/model/cell"
)

const (
	pausedShare   = 0.03
	festivalPause = 4 * time.Second

	// cellsPerDeath is how many cells there are for each machine that dies in a scene.
	cellsPerDeath = 3
)

// The festival's scenes are one story: the jobs and the loan last from the first to the last.
var festival = Drill{
	Name: "festival", Summary: "Lend nodes to checkout, and lose machines, a domain, a link and a cell before returning them",
	Defaults: cellsWithJobs(Options{Duration: 10 * time.Second, LightRecord: true}), hurried: true, jobs: true, oneStory: true,
	Scenes: []Scene{
		{Name: "lend", needs: canLend, play: (*stage).openLoan},
		{Name: "deaths", target: killTarget, errorFree: true, play: amidDeaths(func(s *stage, cell string) {
			s.killMachines(pick(s.dice, s.storageNodesOf(cell)))
			s.serveThrough()
		})},
		{Name: "pause", target: silenceTarget, errorFree: true, play: amidDeaths(pauseAFewMachines)},
		{Name: "dark-domain", target: silenceTarget, errorFree: true, play: amidDeaths(func(s *stage, cell string) {
			s.cutOff(s.domainOf(s.schedulerOf(cell))...)
			s.serveThrough()
		})},
		{Name: "saturated-link", play: amidDeaths(func(s *stage, cell string) { s.fallBehind(cell, s.floodKeys(cell), s.Duration) })},
		{Name: "lost-cell", play: loseACell},
		{Name: "return", needs: canLend, play: func(s *stage) {
			s.openLoan()
			s.loan.giveBack()
			s.loan.expectReturned()
		}},
	},
}

// openLoan lends nodes to checkout, unless an earlier scene has.
func (s *stage) openLoan() {
	if s.loan == nil {
		s.loan = s.lendNodes()
	}
}

// amidDeaths returns a scene that strikes one cell, just after machines have died in others.
func amidDeaths(strike func(s *stage, cell string)) func(*stage) {
	return func(s *stage) {
		cell := s.anyHome()
		s.killMachinesOutside(cell, s.nodesOf)
		strike(s, cell)
	}
}

// killMachinesOutside kills one of the candidates in each of some cells, one after another.
func (s *stage) killMachinesOutside(spared string, candidates func(cells ...string) []string) {
	cells := shuffled(s.dice, s.cellsBut(spared))[:s.Cells/cellsPerDeath]
	for _, cell := range cells {
		s.killMachines(pick(s.dice, candidates(cell)))
		s.holdUpTo(s.Duration / time.Duration(len(cells)))
	}
}

func loseACell(s *stage) {
	cell, candidates := s.anyHome(), s.nodesOf
	if !hasSpares(s.Options) { // A cell that has lost a domain stands by only with no margin, which the simulation covers.
		candidates = s.workers
	}
	s.killMachinesOutside(cell, candidates)
	s.killMachines(s.nodesOf(cell)...)
	s.expectKeysOf(s.cellsBut(cell)...)
	s.failOver(cell)

	// The loan replaces the nodes that it lost, so there may be no batch node until the cell is back.
	batch, urgent := s.submit(jobload.Brief()), jobload.Brief()
	urgent.Pool = cellmodel.PoolCheckout
	s.complete(s.submit(urgent))
	s.bringBack(cell)
	s.complete(batch)
}

func (s *stage) storageNodesOf(cell string) []string {
	return without(s.nodesOf(cell), s.workers(cell)...)
}

// pauseAFewMachines takes storage nodes of one domain, so that every range keeps a majority. No task may restart.
func pauseAFewMachines(s *stage, cell string) {
	storage := s.storageNodesOf(cell)
	domain := shuffled(s.dice, among(storage, s.domainOf(pick(s.dice, storage))))
	count := int(math.Ceil(pausedShare * float64(len(s.nodesOf(cell)))))
	paused := domain[:min(count, len(domain))]
	defer s.expectCalm(s.nodesOf(cell)...)()
	s.pauseMachines(paused...)
	s.hold(festivalPause)
	s.resume(paused...)
	s.expectServing()
}
