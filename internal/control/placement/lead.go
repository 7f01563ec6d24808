package placement

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// A handover that has failed is remembered, so that the range is left alone for
// SteadyAfter: each try may hold up its requests.
type handover struct {
	to      cell.NodeID // Zero once it has failed.
	ordered time.Time
}

func (r *round) followHandover(rng *Range) {
	if rng.Age < r.policy.SteadyAfter/2 && !r.calm(rng) {
		r.shaken[rng.Leader] = true
	}
	h, ok := r.handovers[rng.ID]
	if !ok {
		return
	}
	if h.to != 0 && h.to == rng.Leader {
		delete(r.handovers, rng.ID)
		return
	}
	age := r.now.Sub(h.ordered)
	if age > 3*r.policy.ReportInterval || !r.node(h.to).mayLead() || !rng.Settled() {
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
	if _, recent := r.handovers[rng.ID]; !r.node(rng.Leader).mayLead() {
		to = r.successor(rng, anyNode)
	} else if !recent && rng.ID != cell.GroupRange && !r.shaken[rng.Leader] && !r.isLedByLoad(rng) {
		to = r.evenLeader(rng, func(n *Node) bool { return n.Health == Steady })
	}
	if to != 0 {
		r.handOver(rng, to)
	}
}

func (r *round) handOver(rng *Range, to cell.NodeID) {
	r.handovers[rng.ID] = handover{to: to, ordered: r.now}
	r.countHandover(rng, to)
}

// relay relieves a table's busiest leader when no single hand-over can, because
// its peers lead only one range fewer. This is the last touch to a calm table.
func (r *round) relay(table []Range) {
	for i := range table {
		if _, recent := r.handovers[table[i].ID]; recent || r.busy(&table[i]) || !r.calm(&table[i]) {
			return
		}
	}
	for _, h := range r.chain(table) {
		r.handOver(h.rng, h.to)
	}
}

type hop struct {
	rng *Range
	to  cell.NodeID
}

// chain returns the fewest hand-overs that together take one leadership from a
// node that has the most, and give one to a node that has at least two fewer.
func (b *board) chain(table []Range) (hops []hop) {
	leads, most := map[cell.NodeID][]*Range{}, 0
	for i := range table {
		leader := table[i].Leader
		leads[leader] = append(leads[leader], &table[i])
		most = max(most, len(leads[leader]))
	}
	var queue []cell.NodeID
	reachedBy := map[cell.NodeID]*Range{}
	for _, n := range b.Nodes {
		if len(leads[n.ID]) == most {
			queue, reachedBy[n.ID] = append(queue, n.ID), nil
		}
	}
	for ; len(queue) > 0 && len(leads[queue[0]])+2 > most; queue = queue[1:] {
		for _, rng := range leads[queue[0]] {
			for _, replica := range rng.Replicas {
				if _, reached := reachedBy[replica.ID.Node()]; !reached && b.node(replica.ID.Node()).mayLead() {
					queue, reachedBy[replica.ID.Node()] = append(queue, replica.ID.Node()), rng
				}
			}
		}
	}
	if len(queue) == 0 {
		return nil
	}
	for id := queue[0]; reachedBy[id] != nil; id = reachedBy[id].Leader {
		hops = append(hops, hop{reachedBy[id], id})
	}
	return hops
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
		if replica.Role == cell.Voter && n.mayLead() && test(n) && !slices.Contains(rng.Lagging, n.ID) {
			choice.offer(n.ID, cost{-int(n.Health), b.leaders[holding{n.ID, rng.table()}]})
		}
	}
	return choice.value
}
