package placement

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// noteShortages keeps the time since which each node has been short of space.
func (p *Planner) noteShortages(now time.Time, v View) {
	since := map[cell.NodeID]time.Time{}
	for i := range v.Nodes {
		if n := &v.Nodes[i]; n.DiskFull || len(n.NoRoomFor) > 0 {
			since[n.ID] = now
			if earlier, ok := p.shortSince[n.ID]; ok {
				since[n.ID] = earlier
			}
		}
	}
	p.shortSince = since
}

// relieve moves replicas off the nodes that have no space for them. Balancing cannot, because such a range is not calm.
//
// A move starts at once if its range refuses writes, or if it evens the table out. Any other waits for DeadAfter, in which the
// node may free some space.
func (r *round) relieve(table []Range) {
	if len(r.shortSince) == 0 || !r.mayBalance() {
		return
	}
	for _, behindOnly := range []bool{true, false} { // A replica that cannot catch up leaves its range short of a copy.
		for i := range table {
			rng := &table[i]
			for _, id := range rng.voters() {
				n := r.node(id)
				cramped := n.DiskFull || n.declined(rng)
				if cramped && (!behindOnly || slices.Contains(rng.Lagging, id)) && r.canRelieve(rng, n) {
					r.moveOff(rng, n)
				}
			}
		}
	}
}

// canRelieve reports whether a range could begin to leave a node now, with nothing but space wrong with the rest of it.
func (r *round) canRelieve(rng *Range, leaving *Node) bool {
	unwell := func(id cell.NodeID) bool {
		n := r.node(id)
		return !n.Health.Live() || !n.DiskFull && (n.Resting || slices.Contains(rng.Lagging, id))
	}
	return r.running < (r.budget+1)/2 && rng.Settled() && !r.busy(rng) && r.canChange(rng) && r.free(r.node(rng.Leader)) &&
		!slices.ContainsFunc(without(rng.voters(), leaving.ID), unwell)
}

func (r *round) moveOff(rng *Range, leaving *Node) {
	takesWrites := rng.HasQuorum(func(id cell.NodeID) bool { return !r.node(id).DiskFull })
	urgent := !takesWrites || r.now.Sub(r.shortSince[leaving.ID]) >= r.policy.DeadAfter
	receives := func(n *Node) bool {
		roomy := n.fits(rng, r.copying[n.ID]+2) // With no room to spare, it would be the next to need relief.
		return r.receivesUnhurried(n) && roomy && (urgent || r.evensOut(rng, leaving.ID, n.ID))
	}
	voters := rng.voters()
	if to := r.complete(rng.table(), without(voters, leaving.ID), len(voters), receives); to != nil {
		r.startMove(rng, to)
	}
}
