package engine

import (
	"slices"
	"time"
)

// Small tasks could take each bit of room as it comes free, and keep a large one waiting for ever. So a line that has long
// found no room has a node held open: the lines behind it get nothing there, unless their tasks have run before. The node
// is chosen anew in each pass. It is the one that is nearest to fitting, and so it stays the same while it empties.

const (
	holdOpenAfter = 30 * time.Second

	// One node is held open, and one more for so many in the cell. That bounds the room that lies idle.
	nodesPerHold = 100
)

// A hold is a node that is held open for a line.
type hold struct {
	node    *node
	urgency int
}

// holdOpen is for a line that has just found no room.
func (p *pass) holdOpen(l *line) {
	b := p.board
	if !l.short || b.now-l.shortSince < holdOpenAfter || len(b.holds) > len(b.nodes)/nodesPerHold || p.holdsSought == maxUnmet {
		return
	}
	p.holdsSought++
	var nearest *node
	var top float64
	for _, pool := range l.pools() {
		for _, c := range p.room.openTo(l.in(pool), false) {
			near := min(float64(c.free.CPU)/float64(l.Needs.CPU), float64(c.free.Memory)/float64(l.Needs.Memory))
			if n := c.node; near > top && n.admits(l.Demand) && covers(minus(n.fitness.Capacity, n.services), l.Needs) {
				nearest, top = n, near
			}
		}
	}
	if nearest != nil {
		b.holds = append(b.holds, hold{nearest, l.urgency()})
		p.room.close(nearest)
	}
}

// close moves a node to the end of its pool's candidates, where openTo can leave it out.
func (s *spareRoom) close(n *node) {
	candidates := s.pools[n.pool]
	if i := s.indexOf(n); i >= 0 && !n.heldOpen {
		c := candidates[i]
		s.pools[n.pool] = append(slices.Delete(candidates, i, i+1), c)
		s.closed[n.pool]++
	}
	n.heldOpen = true
}

func (s *spareRoom) indexOf(n *node) int {
	return slices.IndexFunc(s.pools[n.pool], func(c candidate) bool { return c.node == n })
}
