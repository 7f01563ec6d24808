package placement

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/cell"
)

// A handover is remembered after it has ended, done or not, so that no range
// is handed round more often than once in SteadyAfter.
type handover struct {
	to      cell.NodeID // Zero once it has ended.
	ordered time.Time
}

func (r *round) followHandover(rng *Range) {
	h, ok := r.handovers[rng.ID]
	if !ok {
		return
	}
	age := r.now.Sub(h.ordered)
	if h.to == rng.Leader || age > 3*r.policy.ReportInterval || !r.node(h.to).canLead() || !rng.Settled() {
		h.to = 0
	}
	r.handovers[rng.ID] = h
	if h.to != 0 {
		r.countHandover(rng, h.to)
	} else if age >= r.policy.SteadyAfter {
		delete(r.handovers, rng.ID)
	}
}

// lead takes leadership from a node that is going away, or evens it out.
func (r *round) lead(rng *Range) {
	if r.busy(rng) || !r.canChange(rng) {
		return
	}
	var to cell.NodeID
	if _, recent := r.handovers[rng.ID]; !r.node(rng.Leader).canLead() {
		to = r.successor(rng, anyNode)
	} else if !recent && rng.ID != cell.GroupRange {
		to = r.evenLeader(rng, func(n *Node) bool { return n.Health == Steady })
	}
	if to != 0 {
		r.handovers[rng.ID] = handover{to: to, ordered: r.now}
		r.countHandover(rng, to)
	}
}

// evenLeader returns a voter that leads at least two ranges fewer than the
// range's leader does, or zero.
func (b *board) evenLeader(rng *Range, test func(*Node) bool) cell.NodeID {
	present := b.leaders[holding{rng.Leader, rng.table()}]
	return b.successor(rng, func(n *Node) bool { return test(n) && b.leaders[holding{n.ID, rng.table()}]+2 <= present })
}

// successor returns the best voter to lead next, or zero.
func (b *board) successor(rng *Range, test func(*Node) bool) cell.NodeID {
	var choice best[cell.NodeID]
	for _, replica := range rng.Replicas {
		n := b.node(replica.ID.Node())
		if replica.Role == cell.Voter && n.canLead() && test(n) && !slices.Contains(rng.Lagging, n.ID) {
			choice.offer(n.ID, cost{-int(n.Health), oneIf(n.DiskFull), b.leaders[holding{n.ID, rng.table()}]})
		}
	}
	return choice.value
}
