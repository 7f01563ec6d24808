package actorhost

import (
	"fmt"

	"github.com/cellstone/cellstone/internal/jobs/loan"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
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

func newCellLeader() *cellLeader { return &cellLeader{methods: actor.Methods{}} }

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
		if c.methods[name] != nil { // The agents share one address. See journal/bugs/2383-two-methods-had-one-name.md.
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

// leaderTasks are a taskSet that keeps a cellLeader running while the node leads the metadata range.
type leaderTasks struct {
	taskSet
	cellLeader *actor.Post[*cellLeader] // Nil unless the node leads the metadata range.
}

func (l *leaderTasks) startLeader(config Config, name string, open func(*actor.Task) (*cellLeader, error)) {
	l.start(config, func(t *actor.Task) {
		switch leads := l.leads(cell.GroupTable, 0); {
		case leads && l.cellLeader == nil:
			l.cellLeader = actor.Keep(t, config.Logger.With("actor", name), open)
		case !leads && l.cellLeader != nil:
			l.cellLeader.Stop()
			l.cellLeader = nil
		}
	})
}

// Serve runs a valid call to one of the agents. It calls reply during some Run.
func (l *leaderTasks) Serve(cmd kv.Command, reply func(kv.Result)) {
	l.root.Go(func(t *actor.Task) { reply(l.call(t, &cmd)) })
}

func (l *leaderTasks) call(t *actor.Task, cmd *kv.Command) (result kv.Result) {
	switch {
	case !l.leads(cmd.Table, cmd.Position()):
		return kv.Result{Code: kv.Moved}
	case l.cellLeader == nil:
		return kv.Result{Code: kv.Moved}
	}
	switch began, returned := l.cellLeader.Visit(t, func(t *actor.Task, c *cellLeader) { result = c.methods.Serve(t, cmd) }); {
	case !began:
		return kv.Result{Code: kv.NoQuorum}
	case !returned:
		return kv.Result{Code: kv.Interrupted}
	}
	return result
}

func (l *Host) openCellLeader(t *actor.Task) (*cellLeader, error) {
	c := newCellLeader()
	c.methods[methodTime] = actor.Typed(l.timeChecker.testify)
	if l.config.Cell == fleet.DirectoryCell {
		return c, l.staffDirectory(t, c)
	}
	coldStart := false
	if !l.config.Alone {
		spanManager, err := l.openSpanManager(t)
		if err = c.add(spanManager, err); err != nil {
			return nil, err
		}
		coldStart = !spanManager.Warm() // The range stays cold until the span manager runs.
	}
	if l.config.Jobs == nil {
		return c, nil
	}
	return c, c.add(l.openSchedulers(t, coldStart))
}

func (l *Host) staffDirectory(t *actor.Task, c *cellLeader) error {
	d, err := l.openDirectory(t)
	if err = c.add(d, err); err != nil || l.config.Jobs == nil {
		return err
	}
	return c.add(l.openBroker(t, func() []fleet.Cell { return d.Map().Cells }))
}

func (l *leaderTasks) openBroker(t *actor.Task, cells func() []fleet.Cell) (*loan.Broker, error) {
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
		Stored: stored, Pace: c.Pace, Headroom: c.Headroom, Jobs: c.Jobs != nil,
	})
}

func (l *Host) openSpanManager(t *actor.Task) (*spanmanager.Manager, error) {
	c := l.config
	stored := func(serial uint64, m *fleet.Map) { l.learn(serial, l.fleet.Next(m)) }
	return spanmanager.Open(t, spanmanager.Config{Name: c.Cell, Region: c.Region, CellID: c.CellID, Cell: c.Node, Rand: c.Rand, Logger: c.Logger, Stored: stored})
}
