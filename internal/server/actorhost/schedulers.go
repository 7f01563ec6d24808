package actorhost

import (
	"errors"

	"github.com/cellstone/cellstone/internal/jobs/loan"
	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/spanmanager"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// Schedulers run the cell's job scheduler and its lender, and the broker of loans if the cell stands alone. Their work grows
// with the tasks, so no lease may wait for it. The node's Host begins and ends each of their terms, together with the span
// manager's. They are not safe for concurrent use. Call Run after any other method.
type Schedulers struct {
	leaderTasks
	next *schedulerTerm // The term that the Host has asked for, until it begins.

	fleet *fleet.Map // The last that the cell has stored in this run of the node. A saved map may be stale.
	waits []fleet.Wait
}

// NewSchedulers returns Schedulers that lead nothing. On a goroutine of their own, they need their own config.World and
// config.Rand. They do not use config.Node.
func NewSchedulers(config Config) *Schedulers {
	s := &Schedulers{fleet: new(fleet.Map)}
	s.startLeader(config, "scheduler", s.open)
	return s
}

var spanManagerMethods = new(spanmanager.Manager).Methods()

// IsForSchedulers reports whether a command that this package Handles is for Schedulers.Serve, in a cell that runs jobs.
func IsForSchedulers(cellName string, cmd *kv.Command) bool {
	if cellName == fleet.DirectoryCell || IsForReceivers(cmd) {
		return false
	}
	method := actor.MethodOf(cmd)
	return method != methodTime && spanManagerMethods[method] == nil
}

// A schedulerTerm stands for one term of the Schedulers among the Host's agents.
type schedulerTerm struct {
	coldStart bool // See scheduler.Config.

	opened, ended bool        // These belong to the Host's goroutine.
	task          *actor.Task // This belongs to that of the Schedulers.
}

var errSchedulerEnded = errors.New("the scheduler has ended")

// Methods implements servant. The shell passes the term's calls straight to the Schedulers.
func (*schedulerTerm) Methods() actor.Methods { return nil }

// Run implements actor.Agent.
func (term *schedulerTerm) Run(t *actor.Task) error {
	t.Until(actor.Forever, func() bool { return term.ended })
	return errSchedulerEnded
}

// openSchedulers begins a term, which ends with t at the latest. It returns once the term's agents have claimed their records.
func (l *Host) openSchedulers(t *actor.Task, coldStart bool) (*schedulerTerm, error) {
	term := &schedulerTerm{coldStart: coldStart}
	t.Go(func(t *actor.Task) {
		l.tellSchedulers(func(s *Schedulers) { s.next = term })
		defer l.tellSchedulers(func(s *Schedulers) { s.end(term) })
		t.Sleep(actor.Forever)
	})
	t.Until(actor.Forever, func() bool { return term.opened || term.ended })
	if term.ended {
		return nil, errSchedulerEnded
	}
	return term, nil
}

func (l *Host) tellSchedulers(event func(*Schedulers)) {
	if l.config.Jobs != nil {
		l.config.Jobs.PostToSchedulers(event)
	}
}

func (s *Schedulers) end(term *schedulerTerm) {
	if s.next == term {
		s.next = nil
	}
	if term.task != nil {
		term.task.Stop()
	}
}

// open waits for the Host to ask for a term, and opens its agents.
func (s *Schedulers) open(t *actor.Task) (*cellLeader, error) {
	t.Until(actor.Forever, func() bool { return s.next != nil })
	term := s.next
	s.next = nil
	term.task = t
	s.root.Go(func(watcher *actor.Task) {
		watcher.Until(actor.Forever, t.Ended)
		s.config.Jobs.PostToHost(func() { term.ended = true })
	})
	c := newCellLeader()
	if err := s.openAgents(t, c, term.coldStart); err != nil {
		return nil, err
	}
	s.config.Jobs.PostToHost(func() { term.opened = true })
	return c, nil
}

func (s *Schedulers) openAgents(t *actor.Task, c *cellLeader, coldStart bool) error {
	cfg := s.config
	jobs, err := scheduler.Open(t, s.schedulerConfig(coldStart))
	if err = c.add(jobs, err); err == nil {
		err = c.add(loan.OpenLender(t, loan.LenderConfig{Cell: cfg.Cell, Map: cfg.Jobs.Cell.Members, Scheduler: jobs, Rand: cfg.Rand, Logger: cfg.Logger}))
	}
	if err != nil || !cfg.Alone {
		return err
	}
	own := []fleet.Cell{{Name: cfg.Cell, Duty: fleet.Active}}
	return c.add(s.openBroker(t, func() []fleet.Cell { return own }))
}

func (s *Schedulers) schedulerConfig(coldStart bool) scheduler.Config {
	c := s.config
	config := scheduler.Config{
		Name: c.Cell, Region: c.Region, Cell: c.Jobs.Cell, Revocations: c.Jobs.Revocations, Rand: c.Rand, Logger: c.Logger,
		Policy: c.Jobs.Policy, IsValid: c.Jobs.IsValid, ColdStart: coldStart,
	}
	if !c.Alone {
		config.Waits = func() []fleet.Wait { return s.waits }
		config.Fleet = func() *fleet.Map { return s.fleet }
	}
	return config
}
