// Package engine decides which node of a cell runs which task, and when a
// lease may be granted again.
//
// A Board holds the cell's nodes and the shards that the cell is home to. Every
// event ends in reconcile, which puts one task where it belongs: in the queue, at
// rest, under notice, or on its way to another cell. Place then filters and ranks
// nodes for the queue, and offers them tasks. An offer becomes a lease only when
// its node checks in, so no time is lost in waiting out a node that was dead already.
//
// This package reads no clock and does no I/O. The caller's side of the deal: give
// the time through At, store each shard's Changes in order, and say when the cell
// and each shard were last confirmed to be the caller's own. No lease outlasts that
// by more than job.LeaseTerm.
package engine

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// TickEvery is how often to call Tick.
const TickEvery = 100 * time.Millisecond

// A Board is one leader's view of a cell's work. It is not safe for concurrent use.
type Board struct {
	cell, region string

	now       time.Duration
	wall      kv.Timestamp
	started   time.Duration // No earlier leader has confirmed itself since.
	confirmed time.Duration // Nor had a later one begun.

	nodes   []*node // In order of name.
	byName  map[string]*node
	domains []string        // By domainID.
	loans   map[string]Loan // By node.

	shards  []*Shard           // Those that have left too, until their tasks are gone.
	parts   map[string][]*part // By the job's name.
	permits *fence.Ledger

	abandoned map[string]time.Duration // By leaseID: when each was last renewed. See forgotten.go.

	policy      job.Policy
	preemptible map[int]int // Counts the preemptible leases and offers, by priority.

	teams                 map[string]*team
	capacity              job.Resources // Of the live nodes, at the last pass.
	waitsForQuota, canBid bool
	unheard               bool // No majority of the cells has heard of the last bid.

	holds     []hold        // Of the last pass.
	revisitAt time.Duration // When a line may begin to preempt.

	queue   queue
	resting []*task // Queued, but not before some time.
	claims  []claim
	stirred bool // Place may have something to do.
	jams    int  // Counts the lines that have become stuck.
	nudges  []string

	adoptions float64 // How many adopted tasks may start now.
	ticked    time.Duration
	swept     time.Duration
}

// New returns the Board of a leader that has just fenced off its predecessors.
// They had not heard the silent nodes for so long.
func New(cell, region string, silent map[string]time.Duration, now time.Duration) *Board {
	b := &Board{
		cell: cell, region: region, now: now, started: now, confirmed: never, ticked: now, swept: now,
		byName: map[string]*node{}, parts: map[string][]*part{}, permits: fence.NewLedger(now), queue: newQueue(),
		abandoned: map[string]time.Duration{}, preemptible: map[int]int{}, teams: map[string]*team{}, revisitAt: forever,
	}
	for _, name := range slices.Sorted(maps.Keys(silent)) {
		b.node(name).heard -= silent[name]
	}
	return b
}

// These are times before and after any other.
const (
	never   = time.Duration(-1 << 60)
	forever = -never
)

// At sets the time for the calls that follow.
func (b *Board) At(now time.Duration, wall kv.Timestamp) *Board {
	b.now, b.wall = now, wall
	return b
}

// Confirm says that no other leader had begun by a moment.
func (b *Board) Confirm(at time.Duration) { b.confirmed = max(b.confirmed, at) }

// Tick does what is due because time has passed.
func (b *Board) Tick() {
	for _, n := range b.nodes {
		b.watch(n)
	}
	b.stirred = b.stirred || b.now >= b.revisitAt
	b.wakeResting()
	b.paceAdoptions()
	b.expireClaims()
	for _, d := range b.shards {
		d.reviewWaits()
	}
	if b.ticked = b.now; b.now-b.swept >= sweepEvery {
		b.swept = b.now
		b.sweep()
		b.forgetIdleTeams()
	}
}

func (b *Board) wakeResting() {
	resting := b.resting
	b.resting = nil
	for _, t := range resting {
		if t.wakeAt > b.now {
			b.resting = append(b.resting, t)
		} else {
			t.resting = false
			t.reconcile()
			t.part.conclude() // It may have been waiting for this task's last run alone.
		}
	}
}

// HasNudges reports whether Nudges would return any.
func (b *Board) HasNudges() bool { return len(b.nudges) > 0 }

// Nudges returns the nodes that should check in now, each once until it has.
func (b *Board) Nudges() (nodes []string) {
	nodes, b.nudges = b.nudges, nil
	return nodes
}

func (b *Board) nudge(n *node) {
	if !n.nudged {
		n.nudged, b.nudges = true, append(b.nudges, n.name)
	}
}

// partsOf returns what the cell holds of the latest job that has a name.
func (b *Board) partsOf(name string) []*part {
	parts := slices.DeleteFunc(slices.Clone(b.parts[name]), func(p *part) bool { return p.shard.left })
	if len(parts) == 0 {
		return nil
	}
	latest := slices.MaxFunc(parts, func(a, b *part) int { return cmp.Compare(a.Serial, b.Serial) }).Serial
	return slices.DeleteFunc(parts, func(p *part) bool { return p.Serial < latest })
}
