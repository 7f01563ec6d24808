// Package actorhost is one node's part in the work of agents: jobs, and all
// that goes on between cells.
//
// It runs whichever agents belong where the node leads, and passes calls to
// them. It keeps the node briefed with the fleet's map and the cell's leases.
// It checks in with the cell's scheduler, and serves reads from the cell's
// standbys. Like a host, it is a state
// machine behind a shell, and runs the same in the seeded simulation.
package actorhost

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/jobs/nodeagent"
	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/spanmanager"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/replication/celltime"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A Node is what a Host needs of its own node, beyond an actor.World.
type Node interface {
	spanmanager.Cell

	// Boots returns this run of the node, and the present runs of its cell's nodes.
	Boots() (self cell.Boot, all []cell.Boot)

	// Voters describes each voter of the metadata range, this node too. See directory.Config.Voters.
	Voters(done func([]directory.Voter))

	// StreamRanges returns the ranges of fleet.StreamTable that have a replica on the node.
	StreamRanges() []keyspace.Bounds

	// SaveMap gives each map that the cell has stored. The node writes it to its disk in the
	// background, to be the SavedMap of its next run.
	SaveMap(*fleet.Map)

	// SetWaits says why the cell's homes are closed. It is called after each node sync while any is, and once more.
	SetWaits([]fleet.Wait)

	// JudgeTime passes on the times of other cells. See celltime.Clock.Judge.
	JudgeTime([]celltime.Testimony)

	LeaseHolder
}

// Config is what a Host is made from.
type Config struct {
	Cell, Region, CellID string
	Alone                bool // The cell has no directory.

	// Origin is the machine's clock, when the one that Run is given stood at zero.
	Origin fleet.Reading

	// Skipped returns how far the lease clock is ahead of the one that Run is given. See package celltime.
	Skipped func() time.Duration

	// Missed returns how much time that clock has missed, as far as the cell time shows.
	Missed func() time.Duration

	// HasCellTime reports whether the time of day that Run is given no longer rests on this machine's wall clock.
	HasCellTime func() bool

	// CellTime says how far that time can be trusted.
	CellTime *celltime.Published

	// SavedMap is the last map that an earlier run of the node saved, or nil. It may be of any
	// age, and it is used only until the span manager answers.
	SavedMap *fleet.Map

	World  actor.World
	Node   Node
	Jobs   *Jobs // Nil in a fleet that runs none.
	Rand   *rand.Rand
	Logger *slog.Logger

	StreamInterval time.Duration
	StreamMemory   int // See stream.Config.Memory.
	Pace           directory.Pace
}

// Jobs is what a node needs in order to schedule and to run tasks.
type Jobs struct {
	Node   string // Its name.
	NodeID cell.NodeID
	Token  fence.Issuer
	Runner job.Runner
	Cell   scheduler.Cell

	Revocations func(job string) int // See scheduler.Config.
}

// A Host is not safe for concurrent use. Call Run after any other method.
type Host struct {
	config    Config
	scheduler *actor.Scheduler
	root      *actor.Task

	led         []keyspace.Bounds
	changed     bool
	cellLeader  *actor.Post[*cellLeader] // Nil unless the node leads the metadata range.
	receiverSet *stream.ReceiverSet
	nodeAgent   *nodeagent.Agent // Nil if the node runs no tasks.
	permits     *fence.Keeper
	timeChecker *timeChecker

	serial  uint64     // Zero until the span manager has given a map.
	fleet   *fleet.Map // The map of that serial, or else the saved one.
	leases  *leaseKeeper
	hurried bool
	waiting []func() // For the next node sync to begin and end.

	coldRanges []keyspace.Bounds // For the next node sync.
	stamp      fleet.Stamp       // Of the last node sync.
	waits      []fleet.Wait      // From the last.
}

// New returns a Host that leads nothing.
func New(config Config) *Host {
	l := &Host{config: config, scheduler: actor.NewScheduler(config.World), fleet: config.SavedMap}
	l.leases = newLeaseKeeper(config.Cell, config.CellID, config.Node, config.Logger)
	l.root = l.scheduler.Go(l.keepPosts)
	l.permits = fence.NewKeeper(l.root)
	l.receiverSet = stream.NewReceiverSet(l.root, stream.Config{
		Cell: config.Cell, Interval: config.StreamInterval, Origin: config.Origin, Rand: config.Rand, Logger: config.Logger,
		Memory:   config.StreamMemory,
		SavedMap: config.SavedMap,
		Leads:    func(p keyspace.Position) bool { return l.leads(fleet.StreamTable, p) },
	})
	if config.SavedMap != nil {
		l.leases.setCellMap(config.SavedMap)
	}
	l.timeChecker = &timeChecker{cell: config.Cell, clock: config.CellTime, judge: config.Node.JudgeTime}
	l.timeChecker.setMap(config.SavedMap)
	if !config.Alone {
		l.root.Go(l.timeChecker.run)
	}
	if l.briefed() {
		l.root.Go(l.keepBriefed)
		l.root.Go(l.leases.run)
	}
	if jobs := config.Jobs; jobs != nil && config.Cell != fleet.DirectoryCell {
		l.nodeAgent = nodeagent.New(nodeagent.Config{Cell: config.Cell, Node: jobs.Node, NodeID: jobs.NodeID, Token: jobs.Token, Runner: jobs.Runner})
		l.root.Go(l.nodeAgent.Run)
	}
	return l
}

// Run does all that can be done, and returns when to call it again at the latest.
func (l *Host) Run(now eval.Time) time.Duration {
	l.scheduler.SetSkipped(l.config.Skipped())
	l.scheduler.SetMissed(l.config.Missed(), now.Mono)
	return l.scheduler.Run(now.Mono, now.Wall)
}

// Close ends every agent.
func (l *Host) Close() { l.scheduler.Close() }

// Lead says which ranges the node leads.
func (l *Host) Lead(led []keyspace.Bounds) { l.led, l.changed = led, true }

func (l *Host) leads(table keyspace.TableID, p keyspace.Position) bool {
	return slices.ContainsFunc(l.led, func(b keyspace.Bounds) bool { return b.Contains(table, p) })
}

func (l *Host) keepPosts(t *actor.Task) {
	for {
		t.Until(10*time.Second, func() bool { return l.changed })
		l.changed = false
		switch leads := l.leads(cell.GroupTable, 0); {
		case leads && l.cellLeader == nil:
			l.cellLeader = actor.Keep(t, l.config.Logger.With("actor", "cell leader"), l.openCellLeader)
		case !leads && l.cellLeader != nil:
			l.cellLeader.Stop()
			l.cellLeader = nil
		}
		l.receiverSet.Review()
	}
}

// CheckIn has the node tell its scheduler the news, and ask for any.
func (l *Host) CheckIn() {
	if l.nodeAgent != nil {
		l.nodeAgent.Hurry()
	}
}

// Permit calls done, during some Run, with the node's permit for a task's writes.
func (l *Host) Permit(holder fence.Holder, done func(*fence.Permit)) {
	l.root.Go(func(t *actor.Task) { done(l.permits.Get(t, holder)) })
}

// Handles reports whether a command is for Serve, and not for a range.
func Handles(cmd *kv.Command) bool { return cmd.Remote && !cmd.Vouched || cmd.Ops[0].Kind == kv.Call }

// Serve runs a valid command that it Handles, and calls reply during some Run.
func (l *Host) Serve(cmd kv.Command, reply func(kv.Result)) {
	l.root.Go(func(t *actor.Task) {
		if cmd.Remote && l.config.Alone {
			reply(kv.Result{Code: kv.NoStandby})
		} else if cmd.Remote {
			reply(l.readRemote(t, cmd))
		} else {
			reply(l.call(t, &cmd))
		}
	})
}

func (l *Host) call(t *actor.Task, cmd *kv.Command) (result kv.Result) {
	switch {
	case !l.leads(cmd.Table, cmd.Position()):
		return kv.Result{Code: kv.Moved}
	case cmd.Table == fleet.StreamTable:
		return l.receiverSet.Methods().Serve(t, cmd)
	case cmd.Table != cell.GroupTable || l.cellLeader == nil:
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
