package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// A Plan is all the work that should be under way.
type Plan struct {
	Orders   []cell.Order // At most one for each range, in the view's order.
	Waits    []Wait
	Brake    Brake
	NeedsIDs bool // A split waits for Grant.

	CrampedSplits []CrampedSplit
	Experience    Experience // That it went by.
}

// A CrampedSplit is a split that a span needs, and that waits until some nodes have room to copy the range's backlog.
type CrampedSplit struct {
	Range cell.RangeID
	Nodes []cell.NodeID
	Bytes uint64
}

// A Wait is a replica that should be replaced, and is not being replaced yet.
type Wait struct {
	Range  cell.RangeID
	Node   cell.NodeID
	Reason Reason
}

// A Reason says what a replacement waits for.
type Reason string

// The reasons are also the codes of problems in a cell's status.
const (
	NoSpareDomain Reason = "no_spare_domain"
	Queued        Reason = "move_queued"
	Held          Reason = "repair_held"
)

// A Planner remembers the work that it has ordered, so that it counts against
// the budget before any status report shows it. That memory is only a convenience: a
// new Planner works out what to do with whatever it finds half done.
type Planner struct {
	policy     Policy
	moves      map[cell.RangeID]move
	splits     map[cell.RangeID]cell.Order
	handovers  map[cell.RangeID]handover
	shifted    map[cell.RangeID]time.Time // See shiftMemory.
	cutLinks   map[Link]time.Time         // When a move was last called off because of each.
	shortSince map[cell.NodeID]time.Time  // See noteShortages.
	spareIDs   []cell.RangeID

	surges      []measuredLoad               // See surge.go.
	lastLeaders map[cell.RangeID]cell.NodeID // See losses.go.
	Experience
}

// Experience is what a Planner has learned of its nodes. The zero value is none.
type Experience struct {
	capacities map[cell.NodeID]nodeCapacity
	losses     map[cell.NodeID][]time.Time // When each lost leaderships that it was not asked for.
}

func (e Experience) clone() Experience {
	c := Experience{capacities: map[cell.NodeID]nodeCapacity{}, losses: map[cell.NodeID][]time.Time{}}
	maps.Copy(c.capacities, e.capacities)
	for id, times := range e.losses {
		c.losses[id] = slices.Clone(times)
	}
	return c
}

// NewPlanner returns a Planner that has ordered nothing.
func NewPlanner(p Policy) *Planner {
	return &Planner{
		policy:    p.WithDefaults(),
		moves:     map[cell.RangeID]move{},
		splits:    map[cell.RangeID]cell.Order{},
		handovers: map[cell.RangeID]handover{},
		shifted:   map[cell.RangeID]time.Time{},
		cutLinks:  map[Link]time.Time{},

		lastLeaders: map[cell.RangeID]cell.NodeID{},
		Experience:  Experience{}.clone(),
	}
}

// Grant gives the planner range IDs for splits. Nobody else may ever use them.
func (p *Planner) Grant(first, last cell.RangeID) {
	for id := first; id <= last; id++ {
		p.spareIDs = append(p.spareIDs, id)
	}
}

// A round is the making of one plan.
type round struct {
	*Planner
	*board
	now     time.Time
	plan    Plan
	budget  int // Moves that may be under way.
	running int

	// The nodes that have just taken over a range after a failure. They keep what
	// they lead for now, while clients work off the backlog of one stall.
	shaken map[cell.NodeID]bool

	anchors map[cell.NodeID]anchor

	sharedBytes   sharing     // See isCrowded.
	shareLimit    uint64      // The most that two nodes should share.
	copysetCounts map[int]int // How many disjoint copysets of each size the nodes make. See fewestRanges.
}

// Plan decides what should be under way. The most urgent work chooses first.
func (p *Planner) Plan(now time.Time, v View) Plan {
	r := &round{Planner: p, board: newBoard(v, p.policy), now: now, shaken: map[cell.NodeID]bool{}, copysetCounts: map[int]int{}}
	p.forget(now, v)
	p.noteShortages(now, v)
	p.noteLosses(now, r.board)
	r.setBudget()
	for i := range v.Ranges {
		r.followMove(&v.Ranges[i])
		r.followSplit(&v.Ranges[i])
		r.followHandover(&v.Ranges[i])
	}
	r.replace()
	r.resizeGroups()
	r.colocateJobs()
	r.resizeTables()
	for _, table := range r.tables {
		if !table[0].holdsJobs() {
			r.relieve(table)
		}
	}
	for _, table := range r.tables {
		if !r.split(table) && !table[0].holdsJobs() && r.balance(table) {
			r.scatter(table)
		}
	}
	for i := range v.Ranges {
		r.lead(&v.Ranges[i])
	}
	if p.policy.followsLoad() {
		r.leadByLoad()
	} else {
		for _, table := range r.tables {
			r.relay(table)
		}
	}
	for i := range v.Ranges {
		if order, ok := r.order(&v.Ranges[i]); ok {
			r.plan.Orders = append(r.plan.Orders, order)
		}
	}
	r.plan.Experience = p.clone()
	return r.plan
}

// forget drops the work on ranges that the cell has given up, and the cut links that may have been mended.
func (p *Planner) forget(now time.Time, v View) {
	present := make(map[cell.RangeID]bool, len(v.Ranges))
	for i := range v.Ranges {
		present[v.Ranges[i].ID] = true
	}
	maps.DeleteFunc(p.moves, func(id cell.RangeID, _ move) bool { return !present[id] })
	maps.DeleteFunc(p.splits, func(id cell.RangeID, _ cell.Order) bool { return !present[id] })
	maps.DeleteFunc(p.handovers, func(id cell.RangeID, _ handover) bool { return !present[id] })
	maps.DeleteFunc(p.lastLeaders, func(id cell.RangeID, _ cell.NodeID) bool { return !present[id] })
	maps.DeleteFunc(p.shifted, func(_ cell.RangeID, at time.Time) bool { return now.Sub(at) >= shiftMemory })
	p.surges = slices.DeleteFunc(p.surges, func(m measuredLoad) bool { return now.Sub(m.at) >= surgeMemory })
	maps.DeleteFunc(p.capacities, func(_ cell.NodeID, c nodeCapacity) bool { return now.Sub(c.at) >= capacityMemory })
	maps.DeleteFunc(p.cutLinks, func(_ Link, at time.Time) bool { return now.Sub(at) >= cutLinkMemory*p.policy.DeadAfter })
}

func (r *round) order(rng *Range) (cell.Order, bool) {
	order := cell.Order{Range: rng.ID, Generation: rng.Generation}
	if m, ok := r.moves[rng.ID]; ok {
		order.Voters, order.Repair = m.to, m.repair
	} else if split, ok := r.splits[rng.ID]; ok {
		order = split
	} else if h := r.handovers[rng.ID]; h.to != 0 {
		order.Lead = h.to
	} else {
		return order, false
	}
	return order, true
}

// busy reports whether a range has an order already.
func (r *round) busy(rng *Range) bool {
	_, ok := r.order(rng)
	return ok
}

// Even reports whether nothing is left to order, nor will be once the nodes
// that are recovering have become steady. The experience is that of the latest plan.
func Even(v View, p Policy, learned Experience) bool {
	if awaitsLoads(v, p.WithDefaults()) {
		return false
	}
	v.Nodes, v.Ranges = slices.Clone(v.Nodes), slices.Clone(v.Ranges)
	for i := range v.Nodes {
		if v.Nodes[i].Health.Live() {
			v.Nodes[i].Health = Steady
		}
	}
	for i := range v.Ranges {
		v.Ranges[i].Lagging, v.Ranges[i].Age = nil, p.WithDefaults().SteadyAfter
	}
	planner := NewPlanner(p)
	planner.Experience = learned.clone()
	plan := planner.Plan(time.Time{}, v)
	return len(plan.Orders) == 0 && len(plan.Waits) == 0 && !plan.NeedsIDs
}

// Receiving reports whether a move that has been ordered would add a replica to a node.
func (p *Planner) Receiving(node cell.NodeID) bool {
	for _, m := range p.moves {
		if slices.Contains(m.to, node) {
			return true
		}
	}
	return false
}
