// Package liaison is one node's part in the work between cells.
//
// It runs whichever agents belong where the node leads, and passes calls to
// them. It keeps the node briefed with the fleet's map and the cell's leases.
// And it serves reads from the cell's standbys. Like a host, it is a state
// machine behind a shell, and runs the same in the seeded simulation.
package liaison

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/agent"
	"github.com/cellstone/cellstone/internal/cell"
	"github.com/cellstone/cellstone/internal/directory"
	"github.com/cellstone/cellstone/internal/envoy"
	"github.com/cellstone/cellstone/internal/eval"
	"github.com/cellstone/cellstone/internal/fleet"
	"github.com/cellstone/cellstone/internal/keyspace"
	"github.com/cellstone/cellstone/internal/kv"
	"github.com/cellstone/cellstone/internal/permit"
	"github.com/cellstone/cellstone/internal/stream"
)

// A Node is what a Liaison needs of its own node, beyond an agent.World.
type Node interface {
	envoy.Cell

	// Boots returns this run of the node, and the present runs of its cell's nodes.
	Boots() (self cell.Boot, all []cell.Boot)

	// SetMap gives a newer map than the last.
	SetMap(*fleet.Map)

	// SetLeases gives the cell's leases, on the clock that Run is given.
	SetLeases(fleet.Leases)
}

// Config is what a Liaison is made from.
type Config struct {
	Cell, Region, CellID string

	World  agent.World
	Node   Node
	Rand   *rand.Rand
	Logger *slog.Logger

	StreamInterval time.Duration
	Pace           directory.Pace
}

// A chief is the agent of a cell group's leader: an envoy, or the directory.
type chief interface {
	agent.Agent
	Methods() agent.Methods
}

// A Liaison is not safe for concurrent use. Call Run after any other method.
type Liaison struct {
	config    Config
	scheduler *agent.Scheduler
	root      *agent.Task

	led     []keyspace.Bounds
	changed bool
	chief   *agent.Post[chief] // Nil unless the node leads the cell group.
	desk    *stream.Desk
	permits *permit.Keeper

	serial  uint64
	fleet   *fleet.Map
	leases  fleet.Leases
	hurried bool
	waiting []func() // For the next brief to begin and end.
}

// New returns a Liaison that leads nothing.
func New(config Config) *Liaison {
	l := &Liaison{config: config, scheduler: agent.NewScheduler(config.World)}
	l.root = l.scheduler.Go(l.keepPosts)
	l.permits = permit.NewKeeper(l.root)
	l.desk = stream.NewDesk(l.root, stream.Config{
		Cell: config.Cell, Interval: config.StreamInterval, Rand: config.Rand, Logger: config.Logger,
		Leads: func(p keyspace.Position) bool { return l.leads(fleet.StreamTable, p) },
	})
	if config.Cell != fleet.DirectoryCell {
		l.root.Go(l.keepBriefed)
	}
	return l
}

// Run does all that can be done, and returns when to call it again at the latest.
func (l *Liaison) Run(now eval.Time) time.Duration { return l.scheduler.Run(now.Mono, now.Wall) }

// Close ends every agent.
func (l *Liaison) Close() { l.scheduler.Close() }

// Lead says which ranges the node leads.
func (l *Liaison) Lead(led []keyspace.Bounds) { l.led, l.changed = led, true }

func (l *Liaison) leads(table keyspace.TableID, p keyspace.Position) bool {
	return slices.ContainsFunc(l.led, func(b keyspace.Bounds) bool { return b.Contains(table, p) })
}

func (l *Liaison) keepPosts(t *agent.Task) {
	for {
		t.Until(10*time.Second, func() bool { return l.changed })
		l.changed = false
		switch leads := l.leads(cell.GroupTable, 0); {
		case leads && l.chief == nil:
			l.chief = agent.Keep(t, l.config.Logger.With("agent", "chief"), l.openChief)
		case !leads && l.chief != nil:
			l.chief.Stop()
			l.chief = nil
		}
		l.desk.Review()
	}
}

func (l *Liaison) openChief(t *agent.Task) (chief, error) {
	c := l.config
	if c.Cell != fleet.DirectoryCell {
		return envoy.Open(t, envoy.Config{Name: c.Cell, Region: c.Region, CellID: c.CellID, Cell: c.Node, Rand: c.Rand, Logger: c.Logger, Stored: l.learn})
	}
	boot, _ := c.Node.Boots()
	boots := func() []cell.Boot { _, all := c.Node.Boots(); return all }
	return directory.Open(t, directory.Config{Rand: c.Rand, Logger: c.Logger, Boot: boot, Boots: boots, Stored: c.Node.SetMap, Pace: c.Pace})
}

// Permit calls done, during some Run, with the node's permit for a task's writes.
func (l *Liaison) Permit(holder permit.Holder, done func(*permit.Permit)) {
	l.root.Go(func(t *agent.Task) { done(l.permits.Get(t, holder)) })
}

// Handles reports whether a command is for Serve, and not for a range.
func Handles(cmd *kv.Command) bool { return cmd.Remote && !cmd.Vouched || cmd.Ops[0].Kind == kv.Call }

// Serve runs a valid command that it Handles, and calls reply during some Run.
func (l *Liaison) Serve(cmd kv.Command, reply func(kv.Result)) {
	l.root.Go(func(t *agent.Task) {
		if cmd.Remote {
			reply(l.readRemote(t, cmd))
		} else {
			reply(l.call(t, &cmd))
		}
	})
}

func (l *Liaison) call(t *agent.Task, cmd *kv.Command) (result kv.Result) {
	switch {
	case !l.leads(cmd.Table, cmd.Position()):
		return kv.Result{Code: kv.Moved}
	case cmd.Table == fleet.StreamTable:
		return l.desk.Methods().Serve(t, cmd)
	case cmd.Table != cell.GroupTable || l.chief == nil:
		return kv.Result{Code: kv.Moved}
	}
	switch began, returned := l.chief.Visit(t, func(t *agent.Task, c chief) { result = c.Methods().Serve(t, cmd) }); {
	case !began:
		return kv.Result{Code: kv.NoQuorum}
	case !returned:
		return kv.Result{Code: kv.Interrupted}
	}
	return result
}
