package actorhost

import (
	"fmt"

	"github.com/cellstone/cellstone/internal/jobs/loan"
	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/spanmanager"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A cellLeader is the agents of a metadata range's leader: the directory, or else a span manager,
// a scheduler and a lender. The broker of loans is with the directory, if there is
// one. Their records are in one range, so they begin and end together.
type cellLeader struct {
	agents  []actor.Agent
	methods actor.Methods
}

type servant interface {
	actor.Agent
	Methods() actor.Methods
}

func (c *cellLeader) add(a servant, err error) error {
	if err != nil {
		return err
	}
	c.agents = append(c.agents, a)
	for name, method := range a.Methods() {
		if c.methods[name] != nil { // The agents share one address. See journal/2383-two-methods-had-one-name.md.
			panic(fmt.Sprintf("two agents serve the method %q", name))
		}
		c.methods[name] = method
	}
	return nil
}

// Run returns when any of the agents does.
func (c *cellLeader) Run(t *actor.Task) (err error) {
	ended := false
	for _, a := range c.agents {
		t.Go(func(t *actor.Task) { err, ended = a.Run(t), true })
	}
	t.Until(actor.Forever, func() bool { return ended })
	return err
}

func (l *Host) openCellLeader(t *actor.Task) (_ *cellLeader, err error) {
	c := &cellLeader{methods: actor.Methods{methodTime: actor.Typed(l.timeChecker.testify)}}
	if l.config.Cell == fleet.DirectoryCell {
		return c, l.staffDirectory(t, c)
	}
	var spanManager *spanmanager.Manager // Nil if the cell stands alone.
	if !l.config.Alone {
		spanManager, err = l.openSpanManager(t)
		err = c.add(spanManager, err)
	}
	if err == nil && l.config.Jobs != nil {
		err = l.staffJobs(t, c, spanManager)
	}
	return c, err
}

func (l *Host) staffDirectory(t *actor.Task, c *cellLeader) error {
	d, err := l.openDirectory(t)
	if err = c.add(d, err); err != nil || l.config.Jobs == nil {
		return err
	}
	return c.add(l.openBroker(t, func() []fleet.Cell { return d.Map().Cells }))
}

func (l *Host) staffJobs(t *actor.Task, c *cellLeader, spanManager *spanmanager.Manager) error {
	cfg := l.config
	s, err := l.openScheduler(t, spanManager)
	if err = c.add(s, err); err == nil {
		err = c.add(loan.OpenLender(t, loan.LenderConfig{Cell: cfg.Cell, Map: cfg.Jobs.Cell.Members, Scheduler: s, Rand: cfg.Rand, Logger: cfg.Logger}))
	}
	if err != nil || !cfg.Alone {
		return err
	}
	own := []fleet.Cell{{Name: cfg.Cell, Duty: fleet.Active}}
	return c.add(l.openBroker(t, func() []fleet.Cell { return own }))
}

func (l *Host) openBroker(t *actor.Task, cells func() []fleet.Cell) (*loan.Broker, error) {
	return loan.OpenBroker(t, loan.BrokerConfig{Home: l.config.Cell, Cells: cells, Rand: l.config.Rand, Logger: l.config.Logger})
}

func (l *Host) openDirectory(t *actor.Task) (*directory.Directory, error) {
	c := l.config
	boot, _ := c.Node.Boots()
	boots := func() []cell.Boot { _, all := c.Node.Boots(); return all }
	stored := func(m *fleet.Map) {
		l.timeChecker.setMap(m)
		c.Node.SetMap(m)
	}
	return directory.Open(t, directory.Config{
		Rand: c.Rand, Logger: c.Logger, Origin: c.Origin, Boot: boot, Boots: boots, Voters: c.Node.Voters,
		Stored: stored, Pace: c.Pace, Jobs: c.Jobs != nil,
	})
}

func (l *Host) openSpanManager(t *actor.Task) (*spanmanager.Manager, error) {
	c := l.config
	return spanmanager.Open(t, spanmanager.Config{Name: c.Cell, Region: c.Region, CellID: c.CellID, Cell: c.Node, Rand: c.Rand, Logger: c.Logger, Stored: l.learn})
}

func (l *Host) openScheduler(t *actor.Task, spanManager *spanmanager.Manager) (*scheduler.Scheduler, error) {
	c := l.config
	config := scheduler.Config{Name: c.Cell, Region: c.Region, Cell: c.Jobs.Cell, Revocations: c.Jobs.Revocations, Rand: c.Rand, Logger: c.Logger}
	if !c.Alone {
		config.ColdStart = !spanManager.Warm()
		config.Waits = func() []fleet.Wait { return l.waits }
		none := new(fleet.Map)
		config.Fleet = func() *fleet.Map {
			if l.serial == 0 {
				return none // A saved map may be stale.
			}
			return l.fleet
		}
	}
	return scheduler.Open(t, config)
}
