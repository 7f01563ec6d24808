package placement

import (
	"maps"
	"time"

	"github.com/cellstone/cellstone/internal/control/capacity"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// Machines of one size can differ twofold in speed, because of their neighbors. With equal numbers of commands, a slow one then
// refuses clients while its peers are half idle. So the planner learns what a command costs each node's event loop, and
// evens out the loops' time once any is short of it. See journal/8302.

// These are percentages of a loop's time.
const (
	easyLoop    = 50 // Below this, a leader is relieved only of more than Policy.SplitLoad.
	pressedLoop = 65 // From this, hand-overs go by time.
	fullLoop    = 80 // From this, even an anchor may go to a much faster node.

	// The taker must end up this much less busy than the giver was, so that no error in the estimates moves a range back and forth.
	clearGain = 15
	leastGain = 5 // For the giver.
)

const (
	// followerShare is how many times more a command costs its leader's loop than each replica's.
	followerShare = 6

	// streamedShare is how many times more a command costs its leader's loop than a row that a stream brings.
	streamedShare = 3

	// A speed is an average over about speedMemory, because compactions and neighbors come and go.
	speedMemory = 8 * time.Second
	speedLasts  = time.Minute
)

// A speed is what a node's work has cost its event loop.
type speed struct {
	percentPerCommand float64 // For one command a second.
	held              int     // The load of all its replicas at the time.
	at                time.Time
}

// A loopTime estimates how busy one node's loop is, or would be.
type loopTime struct {
	speed
	offset int // In commands: the cost of its replicas, less the discounts of the ranges that it leads.
}

// percent returns the loop's busy time while it leads some load.
func (l loopTime) percent(led int) int { return l.percentOf(led + l.offset) }

func (l loopTime) percentOf(load int) int { return int(l.percentPerCommand * float64(load)) }

// discount returns by how much a range's load overstates its cost to its leader's loop.
func (r *Range) discount() int {
	return oneIf(r.Streamed) * (r.RecentLoad - r.RecentLoad/streamedShare)
}

// moveDiscount follows a hand-over that has just been ordered.
func (r *round) moveDiscount(rng *Range, to cell.NodeID) {
	for id, change := range map[cell.NodeID]int{rng.Leader: rng.discount(), to: -rng.discount()} {
		if loop, known := r.loops[id]; known {
			loop.offset += change
			r.loops[id] = loop
		}
	}
}

// learnSpeeds sets r.loops for the nodes whose speed is known at about their present load. A light load says nothing of
// speed, because a loop spends its spare time on smaller batches.
func (r *round) learnSpeeds(sets []*copyset, served map[cell.NodeID]int) {
	maps.DeleteFunc(r.speeds, func(_ cell.NodeID, s speed) bool { return r.now.Sub(s.at) >= speedLasts })
	held, discounts, changing := map[cell.NodeID]int{}, map[cell.NodeID]int{}, map[cell.NodeID]bool{}
	for _, set := range sets {
		for _, rng := range set.ranges {
			discounts[r.leaderToBe(rng)] += rng.discount()
		}
		total := set.total((*Range).recentLoad)
		// The loads and the busy times are of windows that begin at different moments.
		young := set.total(func(rng *Range) int { return oneIf(rng.Age < 2*capacity.Window) })
		for _, id := range set.voters {
			held[id] += total
			changing[id] = changing[id] || young > 0
		}
	}
	r.loops = map[cell.NodeID]loopTime{}
	for id, load := range held {
		offset := load/followerShare - discounts[id]
		s, known := r.speeds[id]
		known = known && load <= 2*s.held
		if busy := r.node(id).LoopPercent; busy > 0 && load > r.policy.SplitLoad && !changing[id] {
			latest, weight := float64(busy)/float64(served[id]+offset), 1.0
			if known {
				weight = min(max(r.now.Sub(s.at), 0), capacity.Window).Seconds() / speedMemory.Seconds()
			}
			s, known = speed{s.percentPerCommand + weight*(latest-s.percentPerCommand), load, r.now}, true
			r.speeds[id] = s
		}
		if known {
			r.loops[id] = loopTime{s, offset}
		}
	}
}

// isAtEase reports whether a leader is known to have time to spare.
func (r *round) isAtEase(id cell.NodeID, load int) bool {
	loop, known := r.loops[id]
	return known && load <= r.policy.SplitLoad && loop.percent(load) < easyLoop && !r.node(id).Refusing
}

// wouldGain reports whether a hand-over would clearly even out two nodes, and if their speeds are known, how busy the taker would be.
func (r *round) wouldGain(rng *Range, to cell.NodeID, loads map[cell.NodeID]int) (gains bool, takerPercent int) {
	from, load := rng.Leader, rng.offeredLoad()
	giver, knowsGiver := r.loops[from]
	taker, knowsTaker := r.loops[to]
	giverPercent, headroom := giver.percent(loads[from]), hotHeadroom*max(0, r.hotLoad(to)-r.hotLoad(from))
	if giverPercent >= fullLoop {
		headroom /= 4 // The giver's clients are suffering now.
	}
	takerLoad := loads[to] + headroom
	takerPercent = taker.percent(takerLoad + load - rng.discount())

	// Such a hand-over clearly lowers the sum of the squares of the loads, so none is undone.
	gap := loads[from] - takerLoad
	evensCommands := 2*gap >= 3*load && 5*gap >= loads[from]
	evensTime := takerPercent <= giverPercent-clearGain && giver.percentOf(load-rng.discount()) >= leastGain
	knowsBoth := knowsGiver && knowsTaker
	switch {
	case r.isAnchored(rng):
		isMuchFaster := 3*taker.percentPerCommand <= 2*giver.percentPerCommand
		return knowsBoth && evensTime && isMuchFaster && giverPercent >= fullLoop, takerPercent
	case !knowsBoth:
		return evensCommands, takerPercent
	case giverPercent < pressedLoop:
		return evensCommands && takerPercent < min(giverPercent, easyLoop), takerPercent
	}
	return evensTime, takerPercent
}

// mayShift reports whether a range has stayed for long enough since it was last handed over for load.
func (r *round) mayShift(rng *Range, loads map[cell.NodeID]int) bool {
	at, recent := r.shifted[rng.ID]
	return !recent || r.now.Sub(at) >= speedMemory && r.loops[rng.Leader].percent(loads[rng.Leader]) >= fullLoop
}
