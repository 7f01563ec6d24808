package engine

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/job"
)

// A candidate is what ranking reads of a node. Every placement looks at them all, so
// they lie side by side in memory.
type candidate struct {
	node              *node
	free              job.Resources
	perCPU, perMemory float64 // The share of the node that one unit is.
	domain            domainID
}

// A domainID numbers a domain within one Board.
type domainID int

func newCandidate(n *node) candidate {
	all := n.fitness.Capacity
	return candidate{node: n, free: n.free(), perCPU: 1 / float64(all.CPU), perMemory: 1 / float64(all.Memory), domain: n.domainID}
}

func (c *candidate) take(needs job.Resources, tasks int) { c.free = minus(c.free, times(needs, tasks)) }

// A rank says how well a node suits a task.
type rank struct {
	inDomain, onNode int     // Tasks of the same job.
	spare            float64 // What would be left of its scarcer resource.
}

func (r rank) beats(other rank) bool {
	switch {
	case r.inDomain != other.inDomain:
		return r.inDomain < other.inDomain
	case r.onNode != other.onNode:
		return r.onNode < other.onNode
	}
	return r.spare > other.spare
}

func (p *part) keepsApart() bool {
	return len(p.onNode) > 0 && (p.Spec.Kind == job.Service || slices.Contains(p.Spec.Spread, job.OverDomains))
}

// best picks the node that has the most to spare. The copies of a service, and the
// tasks of a job that asks for it, first keep away from each other.
func best(candidates []candidate, p *part, d Demand) (chosen *candidate) {
	needs := d.Needs
	apart := p.keepsApart()
	var top rank
	for i := range candidates {
		c := &candidates[i]
		if !covers(c.free, needs) || !c.node.admits(d) {
			continue
		}
		r := rank{spare: min(float64(c.free.CPU-needs.CPU)*c.perCPU, float64(c.free.Memory-needs.Memory)*c.perMemory)}
		if apart && int(c.domain) < len(p.inDomain) {
			r.inDomain = p.inDomain[c.domain]
		}
		if r.inDomain > 0 && (chosen == nil || r.beats(top)) { // Only then is it worth looking up.
			r.onNode = p.onNode[c.node]
		}
		if chosen == nil || r.beats(top) {
			chosen, top = c, r
		}
	}
	return chosen
}
