package multiraft

import (
	"cmp"
	"math"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/replication/celltime"
	"github.com/cellstone/cellstone/internal/replication/liveness"
	"github.com/cellstone/cellstone/internal/replication/sickness"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A nodeState is what a node has only one of, however its ranges are divided among event loops: its time, its peers,
// its fitness to lead, and what the fleet has granted to its cell. Its methods reach no replica.
type nodeState struct {
	config Config

	clock     *celltime.Clock
	now       eval.Time        // Its Wall is the cell time.
	reading   celltime.Reading // The machine's own clocks when the turn began. Nothing may be dated by its Wall.
	resumedAt time.Duration    // When the event loop last ran again after a longPause.
	skipped   time.Duration    // How far the lease clock is ahead of the monotonic one.
	missed    time.Duration    // The sum of freezes.
	freezes   actor.Freezes

	peers  *liveness.Monitor
	outbox outbox
	trusts map[cell.NodeID]uint64 // See TrustOf.

	fitness  fitness
	detector sickness.Detector

	leases  fleet.Leases // Their ends are on the monotonic clock.
	adopted []keyspace.Bounds
	waits   []fleet.Wait
}

func newNodeState(config Config, now celltime.Reading) nodeState {
	n := nodeState{
		config: config, peers: liveness.NewMonitor(config.Self, config.Silence), outbox: outbox{shell: config.Shell},
		trusts: map[cell.NodeID]uint64{}, fitness: fitness{room: SnapshotRoom{Usual: math.MaxUint64, Needed: math.MaxUint64}},
	}
	n.clock = celltime.New(celltime.Config{
		Published: cmp.Or(config.CellTime, new(celltime.Published)), Nonce: config.Rand.Uint64(),
		RoundTrip: time.Duration(n.peers.Distance()), Lifetime: n.peers.Linger(), InFleet: config.InFleet,
	})
	n.setTime(now)
	return n
}

// advance moves time on, for a turn that was due at wake.
func (n *nodeState) advance(now celltime.Reading, wake time.Duration) {
	late := max(0, now.Mono-max(wake, n.now.Mono))
	n.peers.Advance(now.Mono, late)
	n.detector.NoteLateIteration(late)
	if late >= longPause {
		n.resumedAt = now.Mono
	}
	n.setTime(now)
	n.outbox.now = now.Mono
}
