package drill

import (
	"math"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
)

// GraceCutShort is a task that a loan displaced with no notice, or before its time.
const GraceCutShort history.Check = "grace_cut_short"

const (
	lentShare  = 0.225
	loanTarget = time.Minute
)

// The drill's duration is the grace period, and every task uses all of it.
var loan = Drill{
	Name: "loan", Summary: "Lend 22.5% of a fleet that is full of batch work to checkout, and take it back",
	Defaults: cellsWithJobs(Options{Duration: 10 * time.Second}), hurried: true, jobs: true, containers: true,
	Scenes: []Scene{
		{Name: "lend", needs: canLend, play: func(s *stage) {
			l := s.lendNodes()
			l.giveBack()
			l.expectReturned()
		}},
		{Name: "coordinator", needs: canLend, play: interruptALoan},
		{Name: "cut-off", needs: canLend, play: func(s *stage) {
			l := s.prepareLoan()
			l.create(time.Hour)
			s.cutOff(l.anyMember())
			l.expectServing()
			s.heal()
			l.giveBack()
			l.expectReturned()
		}},
		{Name: "dark-rack", needs: canLend, play: func(s *stage) {
			l := s.prepareLoan()
			l.create(time.Hour)
			s.cutOff(s.domainOf(l.expectServing()[0])...)
			l.giveBack()
			l.expectReturned()
		}},
		{Name: "end-date", needs: canLend, play: func(s *stage) {
			l, lasts := s.prepareLoan(), s.Duration+5*time.Second
			l.create(lasts)
			l.recalled = l.lent + lasts
			l.expectReturned()
		}},
	},
}

// lendNodes returns once the lent nodes serve checkout, and checks that their batch tasks had their grace.
func (s *stage) lendNodes() *lending {
	l := s.prepareLoan()
	displaced := s.tasksOn(s.workers()...)
	l.create(time.Hour)
	l.expectGrace(displaced, l.expectServing())
	return l
}

func nodesToLend(o Options) int {
	return int(math.Ceil(lentShare * float64(o.Cells*(o.Nodes+o.Batch))))
}

// canLend leaves a node to spare, for one that fails.
func canLend(o Options) bool { return nodesToLend(o) < o.Cells*o.Batch }

// interruptALoan kills all who run it, in mid grace both ways, and repeats each command.
func interruptALoan(s *stage) {
	l := s.prepareLoan()
	l.create(time.Hour)
	s.killLenders()
	l.create(time.Hour)
	l.expectServing()
	s.settle()
	l.giveBack()
	s.killLenders()
	l.giveBack()
	l.expectReturned()
}

// killLenders kills the directory's leader and every cell's scheduler, and lets them back.
func (s *stage) killLenders() {
	leaders := []string{s.directoryLeader()}
	for _, name := range s.cells() {
		leaders = append(leaders, s.schedulerOf(name))
	}
	s.kill(leaders...)
	s.restart(leaders...)
}
