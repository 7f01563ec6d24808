package placement

import (
	"cmp"
	"strings"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
)

// Two kinds of range cost far more to hand over than others. One that a hot tag fills has no time to spare for catching up after
// the pause. One that runs a stream's receiver, or a keeper, restarts it. So such a range anchors its leader, which is
// relieved of its other ranges instead. Only sickness, a stop or a failure moves an anchor. See journal/8301.

// An anchor is the range that a node keeps leading.
type anchor struct {
	id   cell.RangeID
	load int
	hot  bool // See hasHotTag.
	rank cost // The least is kept, if a node has several such ranges.
}

// hotHeadroom is how many times its load a hot tag's leader keeps free for it, when that node could be handed another range.
const hotHeadroom = 2

// busyReceiverShare is the part of Policy.SplitLoad from which a receiver needs much of its machine's network.
const busyReceiverShare = 10

// runsStreams reports whether a receiver or a keeper is at work on a range's leader.
func (r *Range) runsStreams() bool { return r.Bounds.Table == fleet.StreamTable && r.peakLoad() > 0 }

// hasHotTag reports whether one tag has so much of a range's load that its leader should have no other work. No split could
// relieve that leader if the tag became still more popular.
func (r *round) hasHotTag(rng *Range, set *copyset) bool {
	return rng.isOneTag() && rng.RecentLoad > r.policy.SplitLoad/leastCapacityShare && rng.RecentLoad > r.loadLimit(set)/2
}

func (r *Range) isOneTag() bool { return r.LoadMiddle == 0 && !r.estimatedAsMany }

// isTooHotToMove reports whether a range should be left out of the moves and splits that only even out the nodes. Every shard
// of an inventory is one tag, and those can be relieved only by moving them.
func (r *round) isTooHotToMove(rng *Range) bool {
	return r.isLedByLoad(rng) && rng.holdsUserData() && rng.isOneTag() && rng.RecentLoad > r.policy.SplitLoad/2 &&
		!r.extents[rng.Bounds.Table].sharded
}

// noteAnchors finds those of a copyset.
func (r *round) noteAnchors(set *copyset) {
	for _, rng := range set.ranges {
		hot, leader := r.hasHotTag(rng, set), r.leaderToBe(rng)
		if !hot && !rng.runsStreams() {
			continue
		}
		a := anchor{id: rng.ID, load: rng.RecentLoad, hot: hot, rank: cost{oneIf(!hot), oneIf(rng.runsStreams()), -rng.RecentLoad}}
		if old, ok := r.anchors[leader]; !ok || a.rank.isLess(old.rank) {
			r.anchors[leader] = a
		}
	}
}

// isAnchored reports whether a range stays with its leader whatever the load.
func (r *round) isAnchored(rng *Range) bool { return r.anchors[rng.Leader].id == rng.ID }

// hotLoad returns the load of the hot tag that a node leads, or zero.
func (r *round) hotLoad(id cell.NodeID) int { return oneIf(r.anchors[id].hot) * r.anchors[id].load }

// leaderToBe returns a range's leader once any hand-over that has been ordered is done.
func (r *round) leaderToBe(rng *Range) cell.NodeID {
	return cmp.Or(r.handovers[rng.ID].to, rng.Leader)
}

// machineOf returns the host in a node's address. That also tells which nodes share a machine though they were started apart.
func (r *round) machineOf(id cell.NodeID) string {
	addr := r.node(id).Addr
	if port := strings.LastIndexByte(addr, ':'); port >= 0 {
		return addr[:port]
	}
	return addr
}

// spreadReceivers hands over a busy receiver whose machine has at least two more of them, and of hot tags, than a voter's.
func (r *round) spreadReceivers(sets []*copyset, loads map[cell.NodeID]int) {
	isBusyReceiver := func(rng *Range) bool {
		return rng.runsStreams() && rng.peakLoad() > r.policy.SplitLoad/busyReceiverShare
	}
	heavy := map[string]int{}
	for _, set := range sets {
		for _, rng := range set.ranges {
			heavy[r.machineOf(r.leaderToBe(rng))] += oneIf(isBusyReceiver(rng) || r.isTooHotToMove(rng))
		}
	}
	for _, set := range sets {
		for _, rng := range set.ranges {
			if _, recent := r.shifted[rng.ID]; recent || !isBusyReceiver(rng) || !r.isAtRest(set) {
				continue
			}
			from := r.machineOf(rng.Leader)
			var choice best[cell.NodeID]
			for _, id := range set.voters {
				if there := heavy[r.machineOf(id)]; there+2 <= heavy[from] && r.couldTake(id, rng) && r.hotLoad(id) == 0 {
					choice.offer(id, cost{there, loads[id]})
				}
			}
			if choice.found {
				heavy[from]--
				heavy[r.machineOf(choice.value)]++
				r.shift(rng, choice.value, loads)
			}
		}
	}
}
