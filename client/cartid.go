package client

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// newCartID makes an id that belongs to one of a cell's usable shards, or to a customer's there. With no cell it chooses one.
func (s *inventoryState) newCartID(d *inventoryDriver, cell string, customer *string) (_ inventory.CartID, err error) {
	if s.router.closed.Load() {
		return inventory.CartID{}, reasonClosed.as(ErrRefused)
	}
	var usable []inventory.Shard
	if cell == "" {
		usable, err = s.cells.choose(d.ctx, d.deadline)
	} else {
		usable, err = s.layout().ShardsOf(cell)
	}
	if err == nil && customer != nil {
		own := inventory.Shard{}
		own, err = s.layout().ShardOfCustomer(usable[0].Cell, *customer)
		usable = []inventory.Shard{own}
	}
	if err != nil {
		return inventory.CartID{}, err
	}
	d.meetHomeOf(usable[0])
	born := s.router.dateIn(func() *cellState { return s.homeOfShard(usable[0]) })
	random := rand.Uint64
	if customer != nil {
		random = func() uint64 {
			return inventory.CartID{Cell: usable[0].Cell, Born: born, Random: rand.Uint64()}.For(*customer).Random
		}
	}
	return s.protocol.NewCartID(usable, born, random)
}

// rankCells returns a function that lists the inventory's cells, best first: those of the configured addresses, then the rest of the
// first one's region, then the others. Each client has its own order within the last two, so a dead cell's callers spread out.
func (s *inventoryState) rankCells() func() []string {
	seed := maphash.MakeSeed()
	return func() []string {
		described, configured := s.described.Load(), s.router.configuredCells()
		rank := func(cell string) int {
			if i := slices.Index(configured, cell); i >= 0 {
				return i
			}
			if len(configured) > 0 && described.Regions[cell] == described.Regions[configured[0]] {
				return len(configured)
			}
			return len(configured) + 1
		}
		return slices.SortedFunc(slices.Values(described.Cells), func(a, b string) int {
			return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(maphash.String(seed, a), maphash.String(seed, b)))
		})
	}
}

// configuredCells returns the cells of Config.Addrs, in order, as far as they are known.
func (r *router) configuredCells() (names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, addr := range r.addrs {
		if c := r.nodes.cellAt(addr); c != nil && !slices.Contains(names, c.name) {
			names = append(names, c.name)
		}
	}
	return names
}

// probeCell returns those of a cell's shards that answer, are open, and are in that cell. If there is none it says why.
func (s *inventoryState) probeCell(cell string) (usable []inventory.Shard, why *Error) {
	d := s.backgroundDriver(probeTimeout)
	failures := make([]*Error, s.layout().ShardsPerCell)
	d.Each(len(failures), func(_ inventory.Driver, n int) { failures[n] = s.probeShard(d, inventory.Shard{Cell: cell, Number: n}) })
	for n, failure := range failures {
		if failure == nil {
			usable = append(usable, inventory.Shard{Cell: cell, Number: n})
		}
	}
	if len(usable) == 0 {
		return nil, failures[0]
	}
	return usable, nil
}

func (s *inventoryState) probeShard(d *inventoryDriver, shard inventory.Shard) *Error {
	// A shard that refuses for load keeps its callers. Otherwise one cell's overload would spread to the others.
	if e, failed := errors.AsType[*inventory.Error](s.protocol.CheckOpen(d, shard)); failed && e.Cause != kv.Overloaded {
		return d.explain(e)
	}
	if home := s.homeOfShard(shard); home != nil && home.name != shard.Cell {
		return reason{code: string(inventory.Unavailable), message: fmt.Sprintf("shard %v has moved to %s", shard, home.name)}.as(ErrRefused)
	}
	return nil
}
