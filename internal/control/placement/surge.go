package placement

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A range's load is measured afresh after each split and hand-over, which takes seconds. A surge needs two of each, so the
// later ones go by the load that was measured before the first.

// surgeMemory outlasts such a measurement.
const surgeMemory = 4 * time.Second

// A measuredLoad is the load of a range, at a time when a leader had too much to do.
type measuredLoad struct {
	bounds keyspace.Bounds
	load   int
	topTag cell.TagShare
	oneTag bool
	at     time.Time
}

// within returns the part of the load that falls in some bounds, and whether one tag has most of that.
func (m measuredLoad) within(bounds keyspace.Bounds) (load int, oneTag bool) {
	if bounds == m.bounds {
		return m.load, m.oneTag
	}
	top := m.load * m.topTag.Percent / 100
	others := int(float64(m.load-top) * widthOf(bounds) / widthOf(m.bounds)) // Tags are hashed, so their load follows width.
	if !bounds.Contains(bounds.Table, m.topTag.Position) {
		top = 0
	}
	return top + others, top > 2*others
}

// surgeAt returns the remembered load of a range, or of the one that it was split from.
func (p *Planner) surgeAt(rng *Range) (measuredLoad, bool) {
	for _, m := range p.surges {
		if m.bounds.Overlaps(rng.Bounds) {
			return m, true
		}
	}
	return measuredLoad{}, false
}

func (r *round) rememberLoads(set *copyset) {
	for _, rng := range set.ranges {
		if _, known := r.surgeAt(rng); !known {
			r.surges = append(r.surges, measuredLoad{rng.Bounds, rng.RecentLoad, rng.TopTag, rng.isOneTag(), r.now})
		}
	}
}

// withEstimatedLoads returns a copyset in which the ranges that are being measured have their share of a remembered load.
func (r *round) withEstimatedLoads(set *copyset) *copyset {
	if len(r.surges) == 0 {
		return set
	}
	ranges := slices.Clone(set.ranges)
	for i, rng := range ranges {
		if rng.HasRecentLoad {
			continue
		}
		if m, known := r.surgeAt(rng); known {
			load, oneTag := m.within(rng.Bounds)
			estimate := *rng
			estimate.RecentLoad, estimate.HasRecentLoad, estimate.estimatedAsMany = load, true, !oneTag
			ranges[i] = &estimate
		}
	}
	return &copyset{voters: set.voters, ranges: ranges}
}

// withRefusals returns a copyset whose ranges share what their leaders refuse, in proportion to what they serve. Retries count
// too, so no more is believed than as much again.
func (r *round) withRefusals(set *copyset, served map[cell.NodeID]int) *copyset {
	ranges := slices.Clone(set.ranges)
	for i, rng := range ranges {
		if n, all := r.node(rng.Leader), served[rng.Leader]; n.Refused > 0 && all > 0 {
			ranges[i] = new(*rng)
			ranges[i].refused = rng.RecentLoad * min(n.Refused, all) / all
		}
	}
	return &copyset{voters: set.voters, ranges: ranges}
}

// offeredLoad is what a range would serve if its leader had room. Leaders are evened out by it, or one that refuses would look idle.
func (r *Range) offeredLoad() int { return r.RecentLoad + r.refused }

// A slow machine, or costly commands, can overload a leader below Policy.SplitLoad. It shows that by a busy event loop, and
// then by refusing clients.
const (
	capacityMemory = time.Hour

	// A node that is full below this part of Policy.SplitLoad has some trouble that more leaders would not cure.
	leastCapacityShare = 20

	// Tags are hashed, so a surge that overloads one copyset is about to overload the others. They then get more leaders at
	// this part of Policy.SplitLoad, and need not each refuse clients first. See journal/4430.
	warnedShare = 4
)

// A nodeCapacity is the most that a node can run.
type nodeCapacity struct {
	load    int
	at      time.Time
	refused bool // Clients, at that load. Otherwise the load is an estimate.
}

// learnCapacity remembers the load at which a node has refused clients, or else that which would fill its event loop.
func (r *round) learnCapacity(id cell.NodeID, load int) {
	switch n, least := r.node(id), r.policy.SplitLoad/leastCapacityShare; {
	case n.Refusing && load > least:
		r.capacities[id] = nodeCapacity{load: load, at: r.now, refused: true}
	case n.LoopCapacity > least && !n.Sick && !r.capacities[id].refused:
		r.capacities[id] = nodeCapacity{load: n.LoopCapacity, at: r.now}
	}
}

// loadLimit returns the most commands a second that one leader of a copyset should run.
func (r *round) loadLimit(set *copyset) int {
	limit := r.policy.SplitLoad
	for id, capacity := range r.capacities {
		if slices.Contains(set.voters, id) {
			limit = min(limit, capacity.load/2)
		} else if capacity.refused {
			limit = min(limit, r.policy.SplitLoad/warnedShare)
		}
	}
	return limit
}
