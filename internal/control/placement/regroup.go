package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// Balancing moves one replica at a time, so a range passes through copysets of its own. In a busy cell each of those would be
// split for load, and ranges never merge. So a busy cell's new nodes form whole copysets. Each range that is to move is given
// one as its destination, and nothing is split for load until all have arrived. See journal/bugs/8310.

const (
	// regroupPatience is how long new nodes wait for others to complete a copyset, and how long a regrouping may be stuck before
	// balancing takes over. It is in multiples of Policy.SteadyAfter.
	regroupPatience = 3

	// A range is not split to move less than this part of a copyset's share.
	leastPieceShare = 8
)

// A regrouping is one table's growth onto new nodes.
type regrouping struct {
	newcomers    int             // The nodes that held nothing of the table.
	sets         [][]cell.NodeID // The old and the new. Nil until it begins.
	destinations map[cell.RangeID][]cell.NodeID
	activeAt     time.Time
	ended        bool // It is not begun again until other nodes come.
}

// regroup goes on with a table's regrouping, or begins one. It reports whether other ways of evening the table out must wait.
func (r *round) regroup(table []Range) bool {
	id := table[0].table()
	g := r.regroupings[id]
	if g == nil || g.sets == nil {
		if g = r.prepareRegrouping(table); g == nil {
			return false
		}
	}
	patient := r.now.Sub(g.activeAt) < regroupPatience*r.policy.SteadyAfter
	if g.sets == nil {
		return patient
	}
	if !patient || !r.planDestinations(g, table) {
		*g = regrouping{newcomers: g.newcomers, ended: true}
		return false
	}
	for i := range table {
		rng := &table[i]
		if to, ok := g.destinations[rng.ID]; ok && r.movable(rng) && r.mayBalance() && r.running < (r.budget+1)/2 {
			r.stepToward(rng, to)
		}
		if r.busy(rng) && r.handovers[rng.ID].to == 0 {
			g.activeAt = r.now
		}
	}
	return true
}

// isRegrouping reports whether a range's table is on its way to new copysets.
func (r *round) isRegrouping(rng *Range) bool {
	g := r.regroupings[rng.table()]
	return g != nil && g.sets != nil
}

// prepareRegrouping returns nil unless the cell is busy, the table is in disjoint copysets, and some nodes hold none of it.
func (r *round) prepareRegrouping(table []Range) *regrouping {
	id, replicas := table[0].table(), len(table[0].voters())
	piles := r.byDomain(func(n *Node) bool { return n.available() && r.replicas[holding{n.ID, id}] == 0 })
	newcomers := len(slices.Concat(piles...))
	var sets [][]cell.NodeID
	if newcomers > 0 && r.isBusy() {
		sets = r.disjointSets(table)
	}
	if sets == nil {
		delete(r.regroupings, id)
		return nil
	}
	g := r.regroupings[id]
	if g == nil || g.newcomers != newcomers {
		g = &regrouping{newcomers: newcomers, activeAt: r.now}
		r.regroupings[id] = g
	} else if g.ended {
		return nil
	}
	old := len(sets)
	for set := r.draw(piles, replicas); len(set) == replicas; set = r.draw(piles, replicas) {
		sets = append(sets, set)
	}
	waited := r.hasty || r.now.Sub(g.activeAt) >= regroupPatience*r.policy.SteadyAfter
	switch added := len(sets) - old; {
	case added*replicas == newcomers || added > 0 && waited:
		g.sets, g.destinations, g.activeAt = sets, map[cell.RangeID][]cell.NodeID{}, r.now
	case waited:
		return nil
	}
	return g
}

// isBusy reports whether some copyset needs more than one leader.
func (r *round) isBusy() bool {
	if r.busyCell == nil {
		r.busyCell = new(slices.ContainsFunc(r.copysets(), func(set *copyset) bool {
			return set.total((*Range).peakLoad) > r.loadLimit(set)
		}))
	}
	return *r.busyCell
}

// disjointSets returns a table's copysets, or nil if they overlap, differ in size, or are changing.
func (r *round) disjointSets(table []Range) (sets [][]cell.NodeID) {
	setOf := map[cell.NodeID][]cell.NodeID{}
	for i := range table {
		voters := table[i].voters()
		if _, moving := r.moves[table[i].ID]; moving || len(voters) != len(table[0].voters()) {
			return nil
		}
		if sameNodes(setOf[voters[0]], voters) {
			continue
		}
		for _, id := range voters {
			if setOf[id] != nil {
				return nil
			}
			setOf[id] = voters
		}
		sets = append(sets, voters)
	}
	return sets
}

// A group is a copyset with the ranges that it will have.
type group struct {
	voters []cell.NodeID
	ranges []*Range
	weight int
}

// planDestinations gives ranges to the emptiest copysets, or orders a split so that it can. It reports whether there is
// anything left to do. There is not once a repair has taken a range elsewhere.
func (r *round) planDestinations(g *regrouping, table []Range) (unfinished bool) {
	groups, total := make([]*group, len(g.sets)), 0
	for i, set := range g.sets {
		groups[i] = &group{voters: set}
	}
	for i := range table {
		rng := &table[i]
		to, leaving := g.destinations[rng.ID]
		if !leaving {
			to = rng.voters()
		} else if sameNodes(to, rng.voters()) && !r.busy(rng) {
			delete(g.destinations, rng.ID)
		}
		at := slices.IndexFunc(groups, func(s *group) bool { return sameNodes(s.voters, to) })
		if at < 0 {
			return false
		}
		if _, splitting := r.splits[rng.ID]; splitting {
			return true
		}
		if !leaving && !r.isTooHotToMove(rng) {
			groups[at].ranges = append(groups[at].ranges, rng)
		}
		groups[at].weight += r.weight(rng.Bounds)
		total += r.weight(rng.Bounds)
	}
	byWeight := func(a, b *group) int { return cmp.Compare(a.weight, b.weight) }
	for share := total / len(groups); ; {
		from, to := slices.MaxFunc(groups, byWeight), slices.MinFunc(groups, byWeight)
		wanted := min(from.weight-share, share-to.weight)
		rng := r.bestPiece(from, wanted)
		if rng == nil {
			return len(g.destinations) > 0
		}
		weight := r.weight(rng.Bounds)
		if 4*weight > 5*wanted && wanted*leastPieceShare >= share && r.mayCut(rng) {
			r.startSplit(rng, rng.Bounds.First+keyspace.Position(widthOf(rng.Bounds)*float64(wanted)/float64(weight)))
			return true
		}
		if 2*(from.weight-to.weight) < 3*weight { // As in evensOut.
			return len(g.destinations) > 0
		}
		g.destinations[rng.ID] = to.voters
		from.ranges = slices.DeleteFunc(from.ranges, func(other *Range) bool { return other == rng })
		from.weight, to.weight = from.weight-weight, to.weight+weight
	}
}

// bestPiece returns the largest of a copyset's ranges that has little more than the wanted weight, or else its smallest.
func (r *round) bestPiece(from *group, wanted int) *Range {
	var choice best[*Range]
	for _, rng := range from.ranges {
		if weight := r.weight(rng.Bounds); 4*weight <= 5*wanted {
			choice.offer(rng, cost{0, -weight})
		} else {
			choice.offer(rng, cost{1, weight})
		}
	}
	return choice.value
}

func (r *round) mayCut(rng *Range) bool {
	return rng.holdsUserData() && rng.LargeBacklog == 0 && !r.extents[rng.Bounds.Table].sharded
}

// stepToward replaces one of a range's voters by one of its destination's, and its leader last.
func (r *round) stepToward(rng *Range, destination []cell.NodeID) {
	voters := rng.voters()
	var choice best[[]cell.NodeID]
	for _, arriving := range without(destination, voters...) {
		for _, leaving := range without(voters, destination...) {
			if to := append(without(voters, leaving), arriving); r.node(arriving).available() && r.takes(arriving, rng) && r.spread(to) {
				choice.offer(to, cost{oneIf(leaving == rng.Leader)})
			}
		}
	}
	if choice.found {
		r.startMove(rng, choice.value)
	}
}
