package localfleet

import (
	"context"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// Add starts count more nodes in a pool of the first cell. See AddTo.
func (f *Fleet) Add(count int, pool, domain string) ([]Node, error) {
	return f.AddTo("", count, pool, domain)
}

// AddTo starts count more nodes in a pool of a cell, and returns without waiting
// for them to join. With no domain they are spread over the cell's first domains.
func (f *Fleet) AddTo(name string, count int, pool, domain string) ([]Node, error) {
	if pool != cell.PoolCheckout && pool != cell.PoolBatch {
		return nil, invalid("the pool is %s or %s, not %q", cell.PoolCheckout, cell.PoolBatch, pool)
	}
	return f.extend(func(s *state) error {
		i := slices.IndexFunc(s.Nodes, func(n Node) bool { return !n.InDirectory() && (name == "" || n.Cell == name) })
		if i < 0 {
			return invalid("%q is no cell of this fleet, which has %s", name, strings.Join(Cells(s.Nodes), ", "))
		}
		if room := maxNodes - len(s.Nodes); count < 1 || count > room {
			return invalid("1 to %d nodes can be added, not %d", room, count)
		}
		s.grow(Node{Cell: s.Nodes[i].Cell, Region: s.Nodes[i].Region, Pool: pool, Domain: domain}, count)
		return nil
	})
}

// AddCell starts and founds one more cell of the fleet's shape, in the region
// given or else the next in turn. It does not wait for spans to move there.
func (f *Fleet) AddCell(ctx context.Context, region string, progress func(string)) ([]Node, error) {
	if region != "" && !slices.Contains(regions, region) {
		return nil, invalid("the regions are %s, and not %q", strings.Join(regions, ", "), region)
	}
	added, err := f.extend(func(s *state) error {
		switch {
		case !s.Shape.hasDirectory():
			return invalid("this fleet's cell stands alone; start one with --directory or with more --cells")
		case len(s.Nodes)+s.Shape.Nodes+s.Shape.Batch > maxNodes:
			return invalid("a local fleet has at most %d nodes", maxNodes)
		}
		s.growCell(region)
		return nil
	})
	if err != nil {
		return nil, err
	}
	ctx, stop := untilDeath(ctx, added)
	defer stop()
	startup, err := f.startup(added, progress)
	if err != nil {
		return nil, err
	}
	return added, startup.Form(ctx, startup.Cells...)
}

// extend starts the nodes that grow appends.
func (f *Fleet) extend(grow func(*state) error) (added []Node, err error) {
	err = f.update(func(s *state) error {
		before := *s
		if err := grow(s); err != nil {
			return err
		}
		for i := range s.Nodes {
			f.place(&s.Nodes[i])
		}
		if err := f.assignPorts(s); err != nil {
			*s = before
			return err
		}
		if err := f.relink(s); err != nil {
			return err
		}
		added, err = f.start(s, s.Nodes[len(before.Nodes):])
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
		return killMachines(nodes)
	})
}
