package placement

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
)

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
		after := loads[id] + total - own
		hasRoom := after <= r.loadLimit(set) && r.hotLoad(id) == 0 && r.loops[id].percent(after) < easyLoop
		if r.node(id).mayLead() && isReliable && (own == total || hasRoom) {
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
