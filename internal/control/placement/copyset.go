package placement

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
)

// Most of the cost of a write is its share of a round of messages and syncs, and each leader runs rounds of its own. So
// the ranges of a copyset have one leader, until that has more than loadLimit to do. See journal/3350.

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
		r.countLeaders(led, r.leadersOf(sets[i]), 1)
		for _, rng := range sets[i].ranges {
			served[r.leaderToBe(rng)] += rng.RecentLoad
		}
	}
	r.learnSpeeds(sets, served)
	for i := range sets {
		sets[i] = r.withRefusals(sets[i], served)
		r.noteAnchors(sets[i])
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

// total adds up a measure of all the ranges.
func (s *copyset) total(measure func(*Range) int) (sum int) {
	for _, rng := range s.ranges {
		sum += measure(rng)
	}
	return sum
}

func (r *Range) recentLoad() int { return r.RecentLoad }

// isAtRest reports whether every range of a copyset has a leader, and no order that is under way or has just failed.
func (r *round) isAtRest(set *copyset) bool {
	return !slices.ContainsFunc(set.ranges, func(rng *Range) bool {
		_, recent := r.handovers[rng.ID]
		return recent || r.busy(rng) || !r.canChange(rng) || r.shaken[rng.Leader]
	})
}
