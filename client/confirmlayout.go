package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// Any node describes an inventory, however long it has been cut off. That is enough to sell. An answer that rests on there being
// no other cell needs the word of nodes that are serving, under a lease. The directory will not do, since it may be down.

// stragglerPatience is how much longer the other homes are given once one has answered. A shard does not begin while its home
// is cut off, so one that has no part in the fleet any more must not hold up a call.
const stragglerPatience = time.Second

// confirmLayout returns once the layout has every cell that the leaders of some serving shards know of.
func (d *inventoryDriver) confirmLayout() error {
	s := d.state
	if len(s.described.Load().Regions) == 0 { // The cell stands alone, and gains no others.
		return nil
	}
	ctx, cancel := context.WithCancel(d.ctx)
	defer cancel()
	asking := &inventoryDriver{state: s, ctx: ctx, deadline: d.deadline}
	cells := s.layout().Cells
	failures := make([]error, len(cells))
	var confirmed atomic.Bool
	asking.Each(len(cells), func(_ inventory.Driver, i int) {
		if failures[i] = asking.askLeaderOf(inventory.Shard{Cell: cells[i]}); failures[i] == nil && !confirmed.Swap(true) {
			time.AfterFunc(stragglerPatience, cancel)
		}
	})
	if !confirmed.Load() {
		return failures[0]
	}
	s.router.mu.Lock()
	defer s.router.mu.Unlock()
	if latest := s.router.table(tableKey{name: s.tables[inventory.Carts].name}).inventory; latest != nil {
		s.described.Store(latest)
	}
	return nil
}

// askLeaderOf has the router learn the layout from a node that has just served a shard, whether that is open or not.
// While that node is silent it reads the shard again, since only a call finds a new leader.
func (d *inventoryDriver) askLeaderOf(shard inventory.Shard) error {
	const patience = 250 * time.Millisecond
	r := d.state.router
	q := r.newInventoryQuery(d.state.tables[inventory.Carts].name)
	at := keyspace.Bounds{First: shard.Position(), Last: shard.Position()}
	answered := false
	for !answered {
		if err := d.awaitService(shard); err != nil {
			return err
		}
		servedAt := time.Now()
		err := r.poll(d.ctx, q.news, func(now time.Time) (done bool, _ error) {
			if answered = len(q.answered) > 0; answered || now.Sub(servedAt) > patience {
				return true, nil
			}
			for home := range r.table(q.lookup.table).targets(homeRequest, at) {
				if home.cell != nil {
					r.ask(home.cell.node(home.LeaderAddr()), q.lookup, now)
				}
			}
			return false, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// awaitService returns once a shard's range has answered a read.
func (d *inventoryDriver) awaitService(shard inventory.Shard) error {
	for {
		err := d.state.protocol.CheckOpen(d, shard)
		failure, failed := errors.AsType[*inventory.Error](err)
		if !failed || failure.Code == inventory.ShardClosed {
			return nil
		}
		if d.refusal.Load() != nil || d.Remaining() <= minWidenInterval {
			return d.explain(err)
		}
		d.Wait(nil, minWidenInterval)
	}
}

func (r *router) newInventoryQuery(table string) *routeQuery {
	q := r.newRouteQuery(table, nil)
	q.lookup.locate.Inventory = true
	q.lookup.locate.Near = new(keyspace.Position)
	return q
}
