package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// A machine that stalls now and then loses its leaderships each time, to an election or to sickness. It then looks idle, and
// would be handed them again within seconds. So a node that keeps losing them is left as a follower, for as long as its peers
// can do without it. See journal/8301.

// lossMemory is in multiples of Policy.SteadyAfter: two minutes, by default.
const lossMemory = 12

// noteLosses must come before the orders that have been carried out are forgotten.
func (p *Planner) noteLosses(now time.Time, b *board) {
	for id, times := range p.losses {
		p.losses[id] = slices.DeleteFunc(times, func(at time.Time) bool { return now.Sub(at) >= lossMemory*p.policy.SteadyAfter })
	}
	maps.DeleteFunc(p.losses, func(_ cell.NodeID, times []time.Time) bool { return len(times) == 0 })
	for i := range b.Ranges {
		rng := &b.Ranges[i]
		former := p.lastLeaders[rng.ID]
		if rng.Leader == 0 || rng.Leader == former {
			continue
		}
		p.lastLeaders[rng.ID] = rng.Leader
		_, handedOver := p.handovers[rng.ID]
		_, moved := p.moves[rng.ID]
		if former == 0 || (handedOver || moved) && !b.node(former).Sick {
			continue
		}
		// The reports of one stall may be some seconds apart.
		if times := p.losses[former]; len(times) == 0 || now.Sub(times[len(times)-1]) > 3*p.policy.ReportInterval {
			p.losses[former] = append(times, now)
		}
	}
}

// isLessReliable reports whether a node has lately lost its leaderships more than once, and more often than another.
func (p *Planner) isLessReliable(id, than cell.NodeID) bool {
	return len(p.losses[id]) > max(1, len(p.losses[than]))
}

// isStrained reports whether a node's clients are being refused, or soon will be.
func (n *Node) isStrained() bool { return n.Refusing || n.LoopCapacity > 0 }
