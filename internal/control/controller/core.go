// Package controller looks after a cell from whichever node leads the metadata range:
// it judges the nodes' health, keeps the map, and gives placement's orders.
//
// A Core makes every decision. It is given the time and the nodes' reports, and
// does no I/O. A Runner is the shell that runs one against the metadata range.
// Nothing that a Core holds beyond the map needs to outlive it, and it changes
// the map only by a write that fails if anyone else has, so two controllers at
// once do no harm.
package controller

import (
	"log/slog"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/control/capacity"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/release"
)

// A Core is one controller's mind. Its caller passes on every Report, calls Step at
// least once in each report interval, and writes each delta that a method
// returns before asking for another. It calls Commit if the write succeeded,
// carries on if the write surely failed, and otherwise starts a new Core.
type Core struct {
	policy   placement.Policy
	log      *slog.Logger
	m        *cell.Map
	health   *health
	ranges   *watches
	planner  *placement.Planner
	capacity capacity.Estimate

	reports map[cell.NodeID]*Report // The latest that has a status report.
	holders holders
	plan    placement.Plan
	orders  map[cell.NodeID][]cell.Order
	deltas  map[uint64]*cell.Delta // To the present version, by the version that they start from.
	stamp   cell.Stamp             // Of the version that News was last asked for.

	stage release.Stage // The furthest that any node has reported. Their disks are its record.

	hearings map[cell.NodeID]hearing // Of the nodes in reports.

	floors      idFloors
	kept        map[cell.NodeID]keptWrites
	latestTrust cell.TrustEpoch // Of the map.

	// even says that a plan of a large cell has found nothing left to order, and that nothing has changed since.
	even bool

	// presence remembers the answers of isPresent while a status is being made, and is nil otherwise.
	presence map[cell.NodeID]bool

	examinesAll bool // Tests set it, to check that findTroubled hides no problem.

	// Memory that is used again, since a full cell would otherwise allocate 200 MB a second.
	spareBuffer          []cell.ReplicaStatusReport
	planView, statusView placement.View

	cellTimeOffset time.Duration // See SetCellTime.

	opened     time.Time
	lastJoin   time.Time
	lastChange time.Time // Of the map or the plan.
	lastCommit time.Time
	lastPlan   time.Time
}

// NewCore returns the Core of a controller that has just read the map.
func NewCore(now time.Time, m *cell.Map, policy placement.Policy, log *slog.Logger) *Core {
	policy = policy.WithDefaults()
	return &Core{
		policy:  policy,
		log:     log,
		m:       m,
		health:  newHealth(now, m, policy),
		ranges:  newWatches(m, policy),
		planner: placement.NewPlanner(policy),
		reports: map[cell.NodeID]*Report{},
		holders: holders{},
		deltas:  map[uint64]*cell.Delta{},
		opened:  now, lastJoin: now, lastChange: now,

		hearings: map[cell.NodeID]hearing{},
		kept:     map[cell.NodeID]keptWrites{},

		floors:      drawIDFloors(now, m),
		latestTrust: m.LatestTrustEpoch(),
	}
}

// Map returns the map as last committed.
func (c *Core) Map() *cell.Map { return c.m }

// Step decides what to order, and returns the next change to the map, if any.
func (c *Core) Step(now time.Time) *cell.Delta {
	p := c.beginStep(now)
	p.run()
	return c.finishStep(now, p)
}

func (c *Core) beginStep(now time.Time) *planning {
	c.health.wake(now, c.m)
	c.health.review(now, c.date(now), c.m, c.log)
	return c.beginPlanning(now)
}

func (c *Core) finishStep(now time.Time, p *planning) *cell.Delta {
	c.health.wake(now, c.m)
	if c.health.informed(now) {
		c.capacity.Note(now, c.uses(now))
		if p != nil {
			c.even = p.even
			c.adopt(now, p.view, p.plan)
		}
		c.takeBackLostMoves(now)
		c.noteSplitsThatTheMapMissed()
		c.noteSplitsThatOffersShow(now)
		c.repeatSplits(now)
		c.spareLastCopies(now)
	}
	if d := c.record(now); d != nil {
		return d
	}
	if d := c.nameLostPart(now); d != nil {
		return d
	}
	if d := c.nameGapOfLastCopy(now); d != nil {
		return d
	}
	if c.plan.NeedsIDs && c.knowsOwnTerm() {
		d := c.m.Next()
		d.Rows.Ledger.LastRange = c.lastRangeID() + idsPerGrant
		return d
	}
	return c.firstTable(now)
}

// A split's range ID is committed before it is ordered, or a later controller
// could give it out again. Those that a controller leaves unused are skipped.
const idsPerGrant = 16

// Commit tells the Core that a delta has been written.
func (c *Core) Commit(now time.Time, d *cell.Delta) {
	before, after := c.m.Ledger, d.Rows.Ledger
	if after.LastRange > before.LastRange && len(d.Rows.Tables)+len(d.Rows.Ranges) == 0 {
		c.planner.Grant(after.LastRange-idsPerGrant+1, after.LastRange)
		c.plan.NeedsIDs = false
	}
	if after.LastNode > before.LastNode {
		joined, _ := d.Rows.Node(after.LastNode)
		c.health.welcome(now, joined)
		c.lastJoin = now
	}
	for _, removal := range d.Rows.Removed {
		c.health.forget(removal.Node)
		c.holders.replace(removal.Node, c.reports[removal.Node], nil)
		delete(c.reports, removal.Node)
		delete(c.hearings, removal.Node)
		delete(c.kept, removal.Node)
	}
	c.ranges.commit(d)
	c.m, c.lastChange, c.lastCommit = c.m.Apply(d), now, now
	c.latestTrust = c.m.LatestTrustEpoch()
	if len(d.Rows.Tables)+len(d.Rows.Ranges) > 0 || len(c.m.Ranges) != len(c.ranges.mapped) {
		c.ranges.follow(c.m)
	}
	c.even = false
	clear(c.deltas)
}

func (c *Core) view(now time.Time) (v placement.View) {
	c.fillView(now, &v)
	return v
}

// fillView is view, in the memory of an earlier one.
func (c *Core) fillView(now time.Time, v *placement.View) {
	ranges := slices.Grow(v.Ranges[:0], len(c.m.Ranges))[:len(c.m.Ranges)]
	*v = placement.View{Tables: c.m.Tables, Nodes: make([]placement.Node, len(c.m.Nodes)), Ranges: ranges}
	v.Directory = c.m.Name == fleet.DirectoryCell
	partsInTheWay := c.partsInTheWay(now)
	for i, n := range c.m.Nodes {
		resting := c.m.Ledger.Maintenance.Covers(n, c.date(now))
		node := placement.Node{Node: n, Health: c.health.of(now, n.ID), Resting: resting}
		if r := c.reports[n.ID]; r != nil && node.Health.Live() {
			node.Maintained = resting && !r.Leaving && !r.StatusReport.Unfit
			node.Resting = resting || r.Leaving || r.StatusReport.Unfit
			node.HalfSteady = now.Sub(c.health.pulses[n.ID].faltered) >= c.health.policy.SteadyAfter/2
			node.Refusing = c.health.pulses[n.ID].refusingReports >= 2
			node.LoopCapacity, node.Refused = r.StatusReport.Use.LoopCapacity, r.StatusReport.Use.RefusedPerS
			node.DiskFull = r.StatusReport.DiskFull
			node.Room = r.StatusReport.Use.Room()
			node.NoRoomFor = slices.Concat(r.StatusReport.NoRoomFor, partsInTheWay[n.ID], c.formerVotersInTheWay(&r.StatusReport))
			node.WrongClock = r.StatusReport.WrongClock
			node.Sick, node.MayRelapse = r.StatusReport.Sick != "", c.health.mayRelapse(now, n.ID)
		}
		if p := c.health.pulses[n.ID]; p != nil {
			node.Restarting, node.Failing = p.restarts.looping(), p.restarts.failing(c.policy)
		}
		v.Nodes[i] = node
	}
	for i, w := range c.ranges.mapped {
		v.Ranges[i] = c.ranges.view(now, w, c.m.Ranges[i].Range, c.health)
		v.Ranges[i].Cut = c.cutLinks(now, c.m.Ranges[i].Range)
	}
}

// cutLinks returns the links between a range's live voters and its learners that do not work, in either direction.
func (c *Core) cutLinks(now time.Time, rng cell.Range) (cut []placement.Link) {
	misses := func(node, peer cell.NodeID) bool {
		r := c.reports[node]
		return r != nil && slices.Contains(r.StatusReport.Silent, peer)
	}
	for _, learner := range rng.With(cell.Learner) {
		for _, voter := range rng.Voters() {
			l := placement.Link{Voter: voter.Node(), Receiver: learner.Node()}
			if c.health.of(now, l.Voter).Live() && (misses(l.Voter, l.Receiver) || misses(l.Receiver, l.Voter)) {
				cut = append(cut, l)
			}
		}
	}
	return cut
}

// uses has one for each live node that holds replicas.
func (c *Core) uses(now time.Time) (uses []cell.Use) {
	for _, n := range c.m.Nodes {
		if r := c.reports[n.ID]; r != nil && len(r.StatusReport.Replicas) > 0 && c.health.of(now, n.ID).Live() {
			uses = append(uses, r.StatusReport.Use)
		}
	}
	return uses
}

// failedPerS covers the nodes without replicas too, because they forward calls.
func (c *Core) failedPerS(now time.Time) (failed int) {
	for _, n := range c.m.Nodes {
		if r := c.reports[n.ID]; r != nil && c.health.of(now, n.ID).Live() {
			failed += r.StatusReport.Use.FailedPerS
		}
	}
	return failed
}
