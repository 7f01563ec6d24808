package devfleet

import (
	"slices"

	"github.com/cellstone/cellstone/internal/cell"
)

// Add starts count more nodes in a pool, and returns without waiting for them
// to join. With no domain they are spread over the fleet's first domains.
func (f *Fleet) Add(count int, pool, domain string) (added []Node, err error) {
	if pool != cell.PoolCheckout && pool != cell.PoolBatch {
		return nil, invalid("the pool is %s or %s, not %q", cell.PoolCheckout, cell.PoolBatch, pool)
	}
	err = f.update(func(s *state) error {
		have := len(s.Nodes)
		if count < 1 || count > maxNodes-have {
			return invalid("1 to %d nodes can be added, not %d", maxNodes-have, count)
		}
		s.grow(pool, domain, count)
		for i := have; i < len(s.Nodes); i++ {
			f.place(&s.Nodes[i])
		}
		if err := f.assignPorts(s); err != nil {
			s.Nodes = s.Nodes[:have]
			return err
		}
		if err := f.editRules(s, keepAll); err != nil {
			return err
		}
		added, err = f.start(s, s.Nodes[have:])
		return err
	})
	if err != nil {
		return nil, err
	}
	return added, awaitListening(added)
}

// Retire kills nodes that the cell has removed. Up no longer starts them, and
// their disks are left where they are.
func (f *Fleet) Retire(targets ...string) error {
	return f.updateTargets(targets, func(s *state, nodes []Node) error {
		if len(nodes) == len(s.Nodes) {
			return invalid("a fleet cannot retire all of its nodes")
		}
		s.Retired = append(s.Retired, nodes...)
		s.Nodes = slices.DeleteFunc(s.Nodes, func(n Node) bool { return slices.Contains(nodes, n) })
		return kill(nodes)
	})
}
