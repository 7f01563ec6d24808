// Package actorhost is one node's part in the work of agents: jobs, and all
// that goes on between cells.
//
// It runs whichever agents belong where the node leads, and passes calls to
// them. A Host keeps the node's leases and its copy of the fleet's map, and checks in with
// the cell's scheduler. Receivers run the streams, and serve reads from the cell's standbys.
// Schedulers run its jobs. The three share no memory, so each can have a goroutine. Each is a state
// machine behind a shell, and runs the same in the seeded simulation.
package actorhost

import (
	"log/slog"
	"math/rand/v2"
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
	"github.com/cellstone/cellstone/internal/multicell/mapsync"
	"github.com/cellstone/cellstone/internal/multicell/spanmanager"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/celltime"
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

	// FollowMap gives each such map too, for the node's Receivers.
	FollowMap(serial uint64, m *fleet.Map)

	// SetWaits says why the cell's homes are closed. It is called after each node sync while any is, and once more.
	SetWaits([]fleet.Wait)

	// JudgeTime passes on the times of other cells. See celltime.Clock.Judge.
	JudgeTime(celltime.Round)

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

	// Headroom is for the directory. See directory.Config.
	Headroom func(done func([]adminapi.Forecast))

	World  actor.World
	Node   Node
	Jobs   *Jobs // Nil in a fleet that runs none.
	Rand   *rand.Rand
	Logger *slog.Logger

	StreamInterval   time.Duration
	StreamMemory     int // See stream.Config.Memory.
	BackfillRate     int // See stream.Config.BackfillRate.
	StreamThresholds stream.Thresholds
	Pace             directory.Pace
}

// Jobs is what a node needs in order to schedule and to run tasks.
type Jobs struct {
	Node   string // Its name.
	NodeID cell.NodeID
	Token  fence.Issuer
	Runner job.Runner
	Cell   scheduler.Cell

	Revocations func(job string) int        // See scheduler.Config.
	Policy      func() job.Policy           // Likewise.
	IsValid     func(tokenHash string) bool // Likewise.

	// These have an event run on the goroutine of the node's Schedulers or of its Host, in order, and then a Run. They do not wait.
	PostToSchedulers func(event func(*Schedulers))
	PostToHost       func(event func())

	NoTasks bool // Another node of the same machine runs them. This one can still be a scheduler.
}

// A Host is not safe for concurrent use. Call Run after any other method.
type Host struct {
	leaderTasks

	nodeAgent   *nodeagent.Agent // Nil if the node runs no tasks.
	permits     *fence.Keeper
	timeChecker *timeChecker

	serial      uint64          // Zero until the span manager has given a map.
	fleet       mapsync.Version // The map of that serial, or else the saved one.
	announced   uint64          // The span manager's serial, as of the last node sync.
	awaitingMap []func()        // For the map of that serial to be fetched.

	leases  *leaseKeeper
	hurried bool
	waiting []func() // For the next node sync to begin and end.

	coldRanges []keyspace.Bounds // For the next node sync.
	stamp      fleet.Stamp       // Of the last node sync.
	waits      []fleet.Wait      // From the last.
}

// New returns a Host that leads nothing.
func New(config Config) *Host {
	l := &Host{fleet: mapsync.VersionOf(config.SavedMap)}
	l.leases = newLeaseKeeper(config.Cell, config.CellID, config.Node, config.Logger)
	l.startLeader(config, "cell leader", l.openCellLeader)
	l.permits = fence.NewKeeper(l.root)
	if config.SavedMap != nil {
		l.leases.setCellMap(l.fleet)
	}
	l.timeChecker = &timeChecker{cell: config.Cell, clock: config.CellTime, judge: config.Node.JudgeTime}
	l.timeChecker.setMap(config.SavedMap)
	if !config.Alone {
		l.root.Go(l.timeChecker.run)
	}
	if l.briefed() {
		l.root.Go(l.keepBriefed)
		l.root.Go(l.keepFetching)
		l.root.Go(l.leases.run)
	}
	if jobs := config.Jobs; jobs != nil && !jobs.NoTasks && config.Cell != fleet.DirectoryCell {
		l.nodeAgent = nodeagent.New(nodeagent.Config{Cell: config.Cell, Node: jobs.Node, NodeID: jobs.NodeID, Token: jobs.Token, Runner: jobs.Runner})
		l.root.Go(l.nodeAgent.Run)
	}
	return l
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

// Handles reports whether a command is for the Serve of a Host, of Receivers or of Schedulers, and not for a range.
func Handles(cmd *kv.Command) bool { return cmd.Remote && !cmd.Vouched || cmd.Ops[0].Kind == kv.Call }
