package placement

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// Choosing a move reads the whole table, so a plan starts only a few.
const movesPerPlan = 4

// balance starts moves that even out a table's replicas, and reports whether it needs no more.
func (r *round) balance(table []Range) (even bool) {
	for limit := r.balanceLimit(); r.mayBalance() && r.running < limit; {
		rng, to := r.evenReplicas(table, r.movable, r.receivesUnhurried)
		if rng == nil {
			return true
		}
		r.startMove(rng, to)
	}
	return false
}

// mayBalance has moves that can wait yield to any repair that waits.
func (r *round) mayBalance() bool {
	return r.plan.Brake.Level != Stopped && !slices.ContainsFunc(r.plan.Waits, func(w Wait) bool { return w.Reason == Queued })
}

// balanceLimit returns how many moves may be under way once those that can wait have been started. It leaves half the
// budget for repair.
func (r *round) balanceLimit() int { return min((r.budget+1)/2, r.running+movesPerPlan) }

// movable reports whether a range may begin a move that can wait.
func (r *round) movable(rng *Range) bool {
	return r.calm(rng) && !r.busy(rng) && r.free(r.node(rng.Leader)) && !r.isTooHotToMove(rng)
}

// receivesUnhurried reports whether a node is well enough for a replica that could also stay where it is.
func (r *round) receivesUnhurried(n *Node) bool {
	return n.Health == Steady && !n.Sick && r.free(n) && r.hasNoCutLink(n)
}

// evenReplicas finds a range, and new voters for it, that take one replica from
// a node to another that holds clearly less. Each such move lowers the
// sum of the squares of the weights, so balancing ends, and never undoes itself.
func (b *board) evenReplicas(table []Range, movable func(*Range) bool, receives func(*Node) bool) (*Range, []cell.NodeID) {
	id, most := table[0].table(), 0
	for i := range b.Nodes {
		most = max(most, b.replicas[holding{b.Nodes[i].ID, id}])
	}
	for _, n := range b.emptiest(id) {
		if b.replicas[holding{n.ID, id}]+2 <= most && n.available() && receives(n) {
			if rng, to := b.donate(table, n, movable); rng != nil {
				return rng, to
			}
		}
	}
	return nil, nil
}

// emptiest returns the node of each domain that holds least of a table, the
// emptiest first. Suspects keep their place, so a pause changes no choice.
func (b *board) emptiest(table keyspace.TableID) (nodes []*Node) {
	for i := range b.Nodes {
		if n := &b.Nodes[i]; !n.mustBeReplaced() && !n.DiskFull {
			nodes = append(nodes, n)
		}
	}
	slices.SortStableFunc(nodes, func(x, y *Node) int {
		return cmp.Compare(b.replicas[holding{x.ID, table}], b.replicas[holding{y.ID, table}])
	})
	seen := map[string]bool{}
	return slices.DeleteFunc(nodes, func(n *Node) bool {
		again := seen[n.Domain]
		seen[n.Domain] = true
		return again
	})
}

// donate finds the best replica to move to a node: from the fullest node, not a
// leader, and in the company of the receiver's present peers.
func (b *board) donate(table []Range, receiver *Node, movable func(*Range) bool) (*Range, []cell.NodeID) {
	type donation struct {
		rng *Range
		to  []cell.NodeID
	}
	var choice best[donation]
	for i := range table {
		rng := &table[i]
		if _, holds := rng.ReplicaOn(receiver.ID); holds || !b.hasRoom(receiver, rng) {
			continue
		}
		for _, replica := range rng.Replicas {
			donor := replica.ID.Node()
			if !b.evensOut(rng, donor, receiver.ID) || !movable(rng) {
				continue
			}
			staying := without(rng.voters(), donor)
			if b.inDomain(staying, receiver.Domain) < domainLimit(len(rng.Replicas)) && !b.onMachineOf(staying, receiver) {
				gap, leads, strangers := b.gap(rng.table(), donor, receiver.ID), oneIf(donor == rng.Leader), b.strangers(receiver.ID, staying)
				price := cost{-gap, leads, strangers, -b.total[donor]}
				if b.byWidth { // A range that has begun to leave its copyset goes first, so that the new copysets are disjoint too.
					price = cost{-(gap + weightNoise/2) / weightNoise, b.heldBy(rng.table(), staying), strangers, leads}
				}
				choice.offer(donation{rng, append(staying, receiver.ID)}, price)
			}
		}
	}
	return choice.value.rng, choice.value.to
}

// weightNoise is more than the rounding of weights adds up to on one node.
const weightNoise = 64

// heldBy returns how much of a table some nodes hold together.
func (b *board) heldBy(table keyspace.TableID, nodes []cell.NodeID) (sum int) {
	for _, id := range nodes {
		sum += b.replicas[holding{id, table}]
	}
	return sum
}
