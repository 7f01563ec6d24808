package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A hand-over interrupts the writes that wait in its range, holds up the range's stream, and restarts any keepers that run on it.
// See journal/7000-a-lost-cell-at-the-peak.md.
const (
	// negligibleShare leaves a leader its smallest ranges, which together have less than this part of its load.
	negligibleShare        = 10
	negligibleBesideHotTag = 100

	// shiftMemory is how long a range that was handed over for load stays. Near a cell's capacity, loads come in bursts, and
	// each measurement would undo the last.
	shiftMemory = 30 * time.Second
)

// couldTake reports whether a voter is well enough to be handed a range for the sake of load.
func (r *round) couldTake(id cell.NodeID, rng *Range) bool {
	n := r.node(id)
	isWell := (n.Health == Steady || n.HalfSteady) && n.mayLead() && !n.Refusing
	isReliable := !r.isLessReliable(id, rng.Leader) || r.node(rng.Leader).isStrained()
	return isWell && isReliable && rng.Settled() && !slices.Contains(rng.Lagging, id)
}

// addLeader relieves the busiest leader of a copyset that can be relieved, and reports whether any has too much to do.
func (r *round) addLeader(set *copyset, loads map[cell.NodeID]int) (overloaded bool) {
	limit := r.loadLimit(set)
	leaders := slices.DeleteFunc(r.leadersOf(set), func(id cell.NodeID) bool {
		return loads[id] <= limit && r.hotLoad(id) == 0 && r.loops[id].percent(loads[id]) < pressedLoop
	})
	if len(leaders) == 0 {
		return false
	}
	if slices.ContainsFunc(set.ranges, func(rng *Range) bool { return !rng.HasRecentLoad }) {
		return true // A range that has just changed looks idle.
	}
	r.rememberLoads(set)
	slices.SortStableFunc(leaders, func(a, b cell.NodeID) int {
		return cmp.Or(cmp.Compare(r.loops[b].percent(loads[b]), r.loops[a].percent(loads[a])), cmp.Compare(loads[b], loads[a]))
	})
	for _, from := range leaders {
		if r.isAtRest(set) && !r.isAtEase(from, loads[from]) {
			r.relieveLeader(set, from, loads)
		}
	}
	return true
}

// relieveLeader splits a range that has most of a copyset's load, and hands over those that would even the load out.
func (r *round) relieveLeader(set *copyset, from cell.NodeID, loads map[cell.NodeID]int) {
	led := slices.DeleteFunc(slices.Clone(set.ranges), func(rng *Range) bool { return rng.Leader != from })
	if !r.mustShedStandbys(set, from, loads[from]) {
		if led = slices.DeleteFunc(led, (*Range).isStandby); len(led) == 0 {
			return
		}
	}
	slices.SortStableFunc(led, func(a, b *Range) int { return cmp.Compare(b.RecentLoad, a.RecentLoad) })
	if busiest, shared := led[0], r.withoutHotTags(set); !r.isRegrouping(busiest) && r.isWorthSplitting(busiest, set, shared) {
		r.orderSplit(busiest, splitPoint(busiest, shared), busiest.Settled()) // A surge cannot wait for a repair.
	}
	negligible := negligibleShare
	if r.hotLoad(from) > 0 {
		negligible = negligibleBesideHotTag
	}
	slices.SortStableFunc(led, func(a, b *Range) int { return cmp.Compare(oneIf(a.isStandby()), oneIf(b.isStandby())) })
	rest := (&copyset{ranges: led}).total((*Range).offeredLoad)
	for _, rng := range led {
		if rest*negligible < loads[from] || rng.isStandby() && !r.mustShedStandbys(set, from, loads[from]) {
			break
		}
		rest -= rng.offeredLoad()
		if rng.offeredLoad() == 0 || r.busy(rng) || !r.mayShift(rng, loads) {
			continue
		}
		var choice best[cell.NodeID]
		for _, id := range without(set.voters, from) {
			if gains, percent := r.wouldGain(rng, id, loads); gains && r.couldTake(id, rng) {
				choice.offer(id, cost{percent, loads[id] + hotHeadroom*r.hotLoad(id)})
			}
		}
		if choice.found {
			r.shift(rng, choice.value, loads)
		}
	}
}

// shift hands a range over for the sake of load.
func (r *round) shift(rng *Range, to cell.NodeID, loads map[cell.NodeID]int) {
	r.handOver(rng, to)
	r.shifted[rng.ID] = r.now
	r.moveDiscount(rng, to)
	loads[rng.Leader] -= rng.offeredLoad()
	loads[to] += rng.offeredLoad()
}

// withoutHotTags returns the part of a copyset that is left to share, once each hot tag with more than a voter's share has a voter.
func (r *round) withoutHotTags(set *copyset) *copyset {
	total, rest := set.total((*Range).recentLoad), &copyset{voters: set.voters}
	for _, rng := range set.ranges {
		if r.isAnchored(rng) && rng.isOneTag() && r.hotLoad(rng.Leader)*len(set.voters) > total {
			rest.voters = without(rest.voters, rng.Leader)
		} else {
			rest.ranges = append(rest.ranges, rng)
		}
	}
	return rest
}

// isWorthSplitting reports whether a range has far more than one voter's share of the shared part of its copyset. A split is never
// undone, so once each voter could lead a range of the table, the load must have lasted.
func (r *round) isWorthSplitting(rng *Range, set, shared *copyset) bool {
	if rng.LargeBacklog > 0 || !slices.Contains(shared.ranges, rng) { // A split would copy a backlog, at the worst time.
		return false
	}
	siblings := set.total(func(other *Range) int { return oneIf(other.Bounds.Table == rng.Bounds.Table) })
	load, limit, voters := rng.RecentLoad, r.loadLimit(set), len(set.voters)
	if siblings >= voters {
		load, limit = min(load, rng.Load), r.policy.SplitLoad
	}
	return load > limit && 5*load*len(shared.voters) > 7*shared.total((*Range).peakLoad) && siblings < maxLoadFactor*voters
}

// splitPoint returns where to split a range so that each voter can lead an equal share of its copyset's load. It is zero,
// and so refused, if one tag has most of the range's load.
func splitPoint(rng *Range, set *copyset) keyspace.Position {
	total := set.total((*Range).recentLoad)
	shares := (rng.RecentLoad*len(set.voters) + total/2) / total
	if rng.LoadMiddle == 0 || rng.TopTag.Percent > 0 || shares <= 2 {
		return rng.LoadMiddle
	}
	return rng.Bounds.First + width(rng)/keyspace.Position(shares) // Tags are hashed, so load follows width.
}
