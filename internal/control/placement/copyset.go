package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// Most of the cost of a write is its share of a round of messages and syncs, and each leader runs rounds of its own. So
// the ranges of a copyset have one leader, until that has more than loadLimit to do. See journal/3350.

// A hand-over interrupts the writes that wait in its range, holds up the range's stream, and restarts any keepers that run on it.
// See journal/7000-a-lost-cell-at-the-peak.md.
const (
	// negligibleShare leaves a leader its smallest ranges, which together have less than this part of its load.
	negligibleShare = 10

	// shiftMemory is how long a range that was handed over for load stays. Near a cell's capacity, loads come in bursts, and
	// each measurement would undo the last.
	shiftMemory = 30 * time.Second
)

// A copyset is the ranges that have the same voters.
type copyset struct {
	voters []cell.NodeID
	ranges []*Range
}

// isLedByLoad reports whether a range's leader is chosen by leadByLoad.
func (r *round) isLedByLoad(rng *Range) bool {
	return r.policy.followsLoad() && !rng.sizedLikeMetadata()
}

// peakLoad is the higher of a range's two measures of load.
func (r *Range) peakLoad() int { return max(r.Load, r.RecentLoad) }

// awaitsLoads reports whether a cell is busy enough to overload a leader, and has a range whose load is still being measured.
// That range looks idle, so a hand-over may follow.
func awaitsLoads(v View, p Policy) bool {
	total, measuring := 0, false
	for i := range v.Ranges {
		if rng := &v.Ranges[i]; !rng.sizedLikeMetadata() {
			total += rng.RecentLoad
			measuring = measuring || !rng.HasRecentLoad
		}
	}
	return p.followsLoad() && measuring && total > p.SplitLoad/2
}

// leadByLoad gives each copyset the leaders that its load needs.
func (r *round) leadByLoad() {
	sets := r.copysets()
	led := map[cell.NodeID]int{}   // The copysets in which each node leads.
	loads := map[cell.NodeID]int{} // In all of them, because a node has one event loop.
	r.leadsHotTag = map[cell.NodeID]bool{}
	for i := range sets {
		for _, rng := range sets[i].ranges {
			if r.hasHotTag(rng, sets[i]) {
				r.leadsHotTag[cmp.Or(r.handovers[rng.ID].to, rng.Leader)] = true
			}
		}
		sets[i] = r.withEstimatedLoads(sets[i])
		for _, id := range r.leadersOf(sets[i]) {
			led[id]++
		}
		for _, rng := range sets[i].ranges {
			loads[cmp.Or(r.handovers[rng.ID].to, rng.Leader)] += rng.RecentLoad
		}
	}
	for _, set := range sets {
		if r.isAtRest(set) && !r.addLeader(set, loads) {
			r.gatherLeaders(set, led, loads)
		}
	}
}

// copysets returns the copysets in the order of their first ranges.
func (r *round) copysets() (sets []*copyset) {
	byVoters := map[[fleet.DirectoryVoters]cell.NodeID]*copyset{}
	for i := range r.Ranges {
		rng := &r.Ranges[i]
		if !r.isLedByLoad(rng) {
			continue
		}
		var key [fleet.DirectoryVoters]cell.NodeID
		voters := rng.voters()
		slices.Sort(voters)
		copy(key[:], voters)
		set := byVoters[key]
		if set == nil {
			set = &copyset{voters: voters}
			byVoters[key], sets = set, append(sets, set)
		}
		set.ranges = append(set.ranges, rng)
	}
	return sets
}

// leadersOf returns the nodes that will lead in a copyset once the hand-overs that have been ordered are done.
func (r *round) leadersOf(s *copyset) []cell.NodeID {
	return slices.DeleteFunc(slices.Clone(s.voters), func(id cell.NodeID) bool {
		return !slices.ContainsFunc(s.ranges, func(rng *Range) bool { return cmp.Or(r.handovers[rng.ID].to, rng.Leader) == id })
	})
}

// sum adds up a measure of the ranges that a node leads.
func (s *copyset) sum(leader cell.NodeID, measure func(*Range) int) (sum int) {
	for _, rng := range s.ranges {
		if rng.Leader == leader {
			sum += measure(rng)
		}
	}
	return sum
}

// isAtRest reports whether every range of a copyset has a leader, and no order that is under way or has just failed.
func (r *round) isAtRest(set *copyset) bool {
	return !slices.ContainsFunc(set.ranges, func(rng *Range) bool {
		_, recent := r.handovers[rng.ID]
		return recent || r.busy(rng) || !r.canChange(rng) || r.shaken[rng.Leader]
	})
}

// couldTake reports whether a voter is well enough to be handed a range by a leader that has too much to do. What a node
// refuses is not in its load, so an overloaded one can look idle.
func (b *board) couldTake(id cell.NodeID, rng *Range) bool {
	n := b.node(id)
	return (n.Health == Steady || n.HalfSteady) && n.mayLead() && !n.Refusing && rng.Settled() && !slices.Contains(rng.Lagging, id)
}

// addLeader relieves a copyset's busiest leader, and reports whether that has too much to do. It hands over a range if that
// evens out the load, and otherwise splits one that has most of it.
func (r *round) addLeader(set *copyset, loads map[cell.NodeID]int) (overloaded bool) {
	total := 0
	for _, rng := range set.ranges {
		total += rng.RecentLoad
	}
	from := slices.MaxFunc(set.ranges, func(a, b *Range) int { return cmp.Compare(loads[a.Leader], loads[b.Leader]) }).Leader
	r.learnCapacity(from, loads[from])
	if loads[from] <= r.loadLimit(set) && !r.leadsHotTag[from] {
		return false
	}
	if slices.ContainsFunc(set.ranges, func(rng *Range) bool { return !rng.HasRecentLoad }) {
		return true // A range that has just changed looks idle.
	}
	r.rememberLoads(set)
	led := slices.DeleteFunc(slices.Clone(set.ranges), func(rng *Range) bool { return rng.Leader != from })
	slices.SortStableFunc(led, func(a, b *Range) int { return cmp.Compare(b.RecentLoad, a.RecentLoad) })
	if busiest := led[0]; r.isWorthSplitting(busiest, set) {
		r.orderSplit(busiest, splitPoint(busiest, total, len(set.voters)), busiest.Settled()) // A surge cannot wait for a repair.
	}
	rest := set.sum(from, func(rng *Range) int { return rng.RecentLoad })
	for _, rng := range led {
		if rest*negligibleShare < loads[from] {
			break
		}
		rest -= rng.RecentLoad
		if _, recent := r.shifted[rng.ID]; recent {
			continue
		}
		var choice best[cell.NodeID]
		for _, id := range without(set.voters, from) {
			if r.couldTake(id, rng) {
				choice.offer(id, cost{loads[id]})
			}
		}
		// Each hand-over clearly lowers the sum of the squares of the loads, so none is undone.
		gap := loads[from] - loads[choice.value]
		if choice.found && !r.busy(rng) && rng.RecentLoad > 0 && 2*gap >= 3*rng.RecentLoad && 5*gap >= loads[from] {
			r.handOver(rng, choice.value)
			r.shifted[rng.ID] = r.now
			loads[from] -= rng.RecentLoad
			loads[choice.value] += rng.RecentLoad
		}
	}
	return true
}

// isWorthSplitting reports whether a range has far more than one voter's share of its copyset's load. A split is never
// undone, so once each voter could lead a range of the table, the load must have lasted.
func (r *round) isWorthSplitting(rng *Range, set *copyset) bool {
	if rng.LargeBacklog > 0 { // A split would copy it, at the worst time.
		return false
	}
	total, siblings := 0, 0
	for _, other := range set.ranges {
		total += other.peakLoad()
		siblings += oneIf(other.Bounds.Table == rng.Bounds.Table)
	}
	load, limit, voters := rng.RecentLoad, r.loadLimit(set), len(set.voters)
	if siblings >= voters {
		load, limit = min(load, rng.Load), r.policy.SplitLoad
	}
	return load > limit && 5*load*voters > 7*total && siblings < maxLoadFactor*voters
}

// splitPoint returns where to split a range so that each voter can lead an equal share of its copyset's load. It is zero,
// and so refused, if one tag has most of the range's load.
func splitPoint(rng *Range, total, voters int) keyspace.Position {
	shares := (rng.RecentLoad*voters + total/2) / total
	if rng.LoadMiddle == 0 || shares <= 2 {
		return rng.LoadMiddle
	}
	return rng.Bounds.First + width(rng)/keyspace.Position(shares) // Tags are hashed, so load follows width.
}

// gatherLeaders gives all the ranges of a quiet copyset to one voter. It prefers one that leads in few other copysets, and
// then the one that needs the fewest hand-overs.
//
// That only saves some CPU, and each hand-over restarts the range's streams and keepers. So it waits while a sickness may undo it.
func (r *round) gatherLeaders(set *copyset, led, loads map[cell.NodeID]int) {
	if slices.ContainsFunc(set.voters, func(id cell.NodeID) bool { return r.node(id).MayRelapse }) {
		return
	}
	total := 0
	for _, rng := range set.ranges {
		if rng.Age < r.policy.SteadyAfter || !r.calm(rng) {
			return
		}
		total += rng.peakLoad()
	}
	leaders := r.leadersOf(set)
	if len(leaders) > 1 && total > r.loadLimit(set)/2 {
		return
	}
	var choice best[cell.NodeID]
	for _, id := range set.voters {
		added := total - set.sum(id, (*Range).peakLoad)
		if r.node(id).mayLead() && (added == 0 || loads[id]+added <= r.loadLimit(set) && !r.leadsHotTag[id]) {
			elsewhere := led[id] - oneIf(slices.Contains(leaders, id))
			choice.offer(id, cost{elsewhere, -set.sum(id, func(*Range) int { return 1 }), -set.sum(id, (*Range).peakLoad)})
		}
	}
	if !choice.found {
		return
	}
	for _, id := range leaders {
		led[id]--
	}
	led[choice.value]++
	for _, rng := range set.ranges {
		if rng.Leader != choice.value {
			r.handOver(rng, choice.value)
			loads[choice.value] += rng.RecentLoad
		}
	}
}
