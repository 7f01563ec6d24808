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
	negligibleShare        = 10
	negligibleBesideHotTag = 100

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
	led := leaderCounts{byNode: map[cell.NodeID]int{}, byMachine: map[string]int{}}
	served, loads := map[cell.NodeID]int{}, map[cell.NodeID]int{} // In all copysets, because a node has one event loop.
	r.anchors = map[cell.NodeID]anchor{}
	for i := range sets {
		sets[i] = r.withEstimatedLoads(sets[i])
		r.noteAnchors(sets[i])
		r.countLeaders(led, r.leadersOf(sets[i]), 1)
		for _, rng := range sets[i].ranges {
			served[r.leaderToBe(rng)] += rng.RecentLoad
		}
	}
	for i := range sets {
		sets[i] = r.withRefusals(sets[i], served)
		for _, rng := range sets[i].ranges {
			loads[r.leaderToBe(rng)] += rng.offeredLoad()
		}
	}
	r.spreadReceivers(sets, loads)
	for _, set := range sets {
		if !r.isAtRest(set) {
			continue
		}
		busiest := slices.MaxFunc(set.ranges, func(a, b *Range) int { return cmp.Compare(loads[a.Leader], loads[b.Leader]) }).Leader
		r.learnCapacity(busiest, served[busiest])
		if !r.addLeader(set, loads) {
			r.gatherLeaders(set, led, loads)
		}
	}
}

// leaderCounts says in how many copysets each node leads, and the sum of that for each machine.
type leaderCounts struct {
	byNode    map[cell.NodeID]int
	byMachine map[string]int
}

func (r *round) countLeaders(led leaderCounts, leaders []cell.NodeID, n int) {
	for _, id := range leaders {
		led.byNode[id] += n
		led.byMachine[r.machineOf(id)] += n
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
		return !slices.ContainsFunc(s.ranges, func(rng *Range) bool { return r.leaderToBe(rng) == id })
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
	leaders := slices.DeleteFunc(r.leadersOf(set), func(id cell.NodeID) bool { return loads[id] <= limit && r.hotLoad(id) == 0 })
	if len(leaders) == 0 {
		return false
	}
	if slices.ContainsFunc(set.ranges, func(rng *Range) bool { return !rng.HasRecentLoad }) {
		return true // A range that has just changed looks idle.
	}
	r.rememberLoads(set)
	slices.SortStableFunc(leaders, func(a, b cell.NodeID) int { return cmp.Compare(loads[b], loads[a]) })
	for _, from := range leaders {
		if r.isAtRest(set) {
			r.relieveLeader(set, from, loads)
		}
	}
	return true
}

// relieveLeader splits a range that has most of a copyset's load, and hands over those that would even the load out.
func (r *round) relieveLeader(set *copyset, from cell.NodeID, loads map[cell.NodeID]int) {
	led := slices.DeleteFunc(slices.Clone(set.ranges), func(rng *Range) bool { return rng.Leader != from })
	slices.SortStableFunc(led, func(a, b *Range) int { return cmp.Compare(b.RecentLoad, a.RecentLoad) })
	if busiest, shared := led[0], r.withoutHotTags(set); r.isWorthSplitting(busiest, set, shared) {
		r.orderSplit(busiest, splitPoint(busiest, shared), busiest.Settled()) // A surge cannot wait for a repair.
	}
	negligible := negligibleShare
	if r.hotLoad(from) > 0 {
		negligible = negligibleBesideHotTag
	}
	rest := set.sum(from, (*Range).offeredLoad)
	for _, rng := range led {
		if rest*negligible < loads[from] {
			break
		}
		load := rng.offeredLoad()
		rest -= load
		if _, recent := r.shifted[rng.ID]; recent || r.isAnchored(rng) || r.busy(rng) || load == 0 {
			continue
		}
		var choice best[cell.NodeID]
		for _, id := range without(set.voters, from) {
			if r.couldTake(id, rng) {
				choice.offer(id, cost{loads[id] + hotHeadroom*max(0, r.hotLoad(id)-r.hotLoad(from))})
			}
		}
		// Each hand-over clearly lowers the sum of the squares of the loads, so none is undone.
		if gap := loads[from] - choice.cost[0]; choice.found && 2*gap >= 3*load && 5*gap >= loads[from] {
			r.shift(rng, choice.value, loads)
		}
	}
}

// shift hands a range over for the sake of load.
func (r *round) shift(rng *Range, to cell.NodeID, loads map[cell.NodeID]int) {
	r.handOver(rng, to)
	r.shifted[rng.ID] = r.now
	loads[rng.Leader] -= rng.offeredLoad()
	loads[to] += rng.offeredLoad()
}

// total adds up a measure of all the ranges.
func (s *copyset) total(measure func(*Range) int) (sum int) {
	for _, rng := range s.ranges {
		sum += measure(rng)
	}
	return sum
}

func (r *Range) recentLoad() int { return r.RecentLoad }

// withoutHotTags returns the part of a copyset that is left to share, once each hot tag with more than a voter's share has a voter.
func (r *round) withoutHotTags(set *copyset) *copyset {
	total, rest := set.total((*Range).recentLoad), &copyset{voters: set.voters}
	for _, rng := range set.ranges {
		if r.isAnchored(rng) && r.hotLoad(rng.Leader)*len(set.voters) > total {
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

// gatherLeaders gives the ranges of a quiet copyset to one voter. It prefers one that runs streams, since those stay where they are,
// then one that leads in few other copysets and whose machine does, and then the one that needs the fewest hand-overs.
//
// That only saves some CPU, so it waits while a sickness may undo it.
func (r *round) gatherLeaders(set *copyset, led leaderCounts, loads map[cell.NodeID]int) {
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
	r.countLeaders(led, leaders, -1)
	defer func() { r.countLeaders(led, r.leadersOf(set), 1) }()
	var choice best[cell.NodeID]
	for _, id := range set.voters {
		own := set.sum(id, (*Range).peakLoad)
		isReliable := !slices.ContainsFunc(leaders, func(leader cell.NodeID) bool { return r.isLessReliable(id, leader) })
		if r.node(id).mayLead() && isReliable && (own == total || loads[id]+total-own <= r.loadLimit(set) && r.hotLoad(id) == 0) {
			streams := set.sum(id, func(rng *Range) int { return oneIf(rng.runsStreams()) })
			choice.offer(id, cost{-streams, led.byNode[id], led.byMachine[r.machineOf(id)], -set.sum(id, func(*Range) int { return 1 }), -own})
		}
	}
	for _, rng := range set.ranges {
		if choice.found && rng.Leader != choice.value && !rng.runsStreams() {
			r.handOver(rng, choice.value)
			loads[choice.value] += rng.RecentLoad
		}
	}
}
