package placement

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// A Brake slows repair when much of the cell is missing. So many nodes rarely
// fail for good at once, and the rest are already carrying their load.
type Brake struct {
	Level            BrakeLevel
	Missing, Storage int // Nodes.
}

// A BrakeLevel says how hard the brake is on.
type BrakeLevel uint8

const (
	Released BrakeLevel = iota
	Slowed              // More than one node and a tenth of them are missing: a quarter of the budget.
	Stopped             // More than half are missing: only what an operator drains is moved.
)

func (r *round) setBudget() {
	brake := &r.plan.Brake
	var firstMissing *Node
	severalMachines := false
	for i := range r.Nodes {
		n := &r.Nodes[i]
		repaired := n.Health == Dead && r.total[n.ID] == 0 // That failure is over, and says nothing about the next.
		if !n.Stores() || repaired {
			continue
		}
		if brake.Storage++; !n.Health.Live() && !n.Resting {
			brake.Missing++
			firstMissing = cmp.Or(firstMissing, n)
			severalMachines = severalMachines || n != firstMissing && !n.SharesMachineWith(&firstMissing.Node)
		}
	}
	switch {
	case severalMachines && brake.Missing*2 > brake.Storage:
		brake.Level = Stopped
	case severalMachines && brake.Missing*10 > brake.Storage:
		brake.Level = Slowed
	}
	r.budget = cmp.Or(r.policy.MovesPerCell, max(4, brake.Storage/8))
	if brake.Level != Released {
		r.budget = (r.budget + 3) / 4
	}
}

// A need is a range with voters on nodes that are dead, failing, or meant to be empty.
type need struct {
	*Range
	leaving []*Node // The dead first.
	margin  int     // Live voters beyond a majority.
}

// replace starts to rebuild and drain replicas, those most at risk first.
func (r *round) replace() {
	var needs []need
	for i := range r.Ranges {
		rng := &r.Ranges[i]
		if _, moving := r.moves[rng.ID]; !moving {
			if n := r.needOf(rng); len(n.leaving) > 0 && r.canChange(rng) {
				needs = append(needs, n)
			}
		}
	}
	slices.SortStableFunc(needs, func(a, b need) int {
		return cmp.Or(cmp.Compare(a.margin, b.margin), cmp.Compare(a.leaving[0].Health, b.leaving[0].Health))
	})
	for _, n := range needs {
		r.meet(n)
	}
}

func (r *round) needOf(rng *Range) need {
	n := need{Range: rng, margin: -(len(rng.Replicas)/2 + 1)}
	for _, replica := range rng.Replicas {
		node := r.node(replica.ID.Node())
		n.margin += oneIf(node.Health.Live())
		if node.mustBeReplaced() {
			n.leaving = append(n.leaving, node)
		}
	}
	slices.SortStableFunc(n.leaving, func(a, b *Node) int { return cmp.Compare(a.Health, b.Health) })
	return n
}

// meet replaces one of a range's leaving voters, or notes why none can be.
func (r *round) meet(n need) {
	if n.holdsJobs() && r.colocate(n.Range) {
		return
	}
	var waits []Wait
	for _, node := range n.leaving {
		reason := r.replaceVoter(n.Range, node)
		if reason == "" {
			return
		}
		waits = append(waits, Wait{Range: n.ID, Node: node.ID, Reason: reason})
	}
	r.plan.Waits = append(r.plan.Waits, waits...)
}

func (r *round) replaceVoter(rng *Range, leaving *Node) Reason {
	voters := rng.voters()
	staying := without(voters, leaving.ID)
	switch {
	case !r.hasSpare(staying, len(voters), rng):
		return NoSpareDomain
	case r.plan.Brake.Level == Stopped && leaving.Stores():
		return Held
	case r.running >= r.budget || !r.free(r.node(rng.Leader)) || r.awaitsMetadata(rng, leaving):
		return Queued
	}
	receives := func(n *Node) bool { return r.free(n) && r.hasRoom(n, rng) && r.reaches(rng, n) }
	to := r.complete(rng.table(), staying, len(voters), receives)
	if to == nil {
		return Queued
	}
	r.startMove(rng, to)
	return ""
}

// hasSpare reports whether any node could join the voters that are staying.
func (b *board) hasSpare(staying []cell.NodeID, size int, rng *Range) bool {
	return slices.ContainsFunc(b.domains, func(nodes []*Node) bool {
		return b.inDomain(staying, nodes[0].Domain) < domainLimit(size) &&
			slices.ContainsFunc(nodes, func(n *Node) bool { return !b.onMachineOf(staying, n) && n.fits(rng, 1) })
	})
}
