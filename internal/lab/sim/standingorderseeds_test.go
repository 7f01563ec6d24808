package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these runs an operator gives, replaces and withdraws standing orders, under all the faults of TestFleetSeeds. Odd seeds
// have plain writes. Even seeds have the carts of TestCartSeeds, and half of those have repairs during the sale.

const quickOrderSeeds, enoughOrderSeeds = 3, 100

const (
	orderGiven     Happening = "standing orders given"
	orderWithdrawn Happening = "standing orders withdrawn"
	orderActed     Happening = "failovers by a standing order"
)

func TestStandingOrderSeeds(t *testing.T) {
	leaveToFullRun(t)
	sweep(t, runStandingOrders, seedsToRun(quickOrderSeeds), enoughOrderSeeds, Happenings{orderGiven, orderWithdrawn, orderActed, cartReplayed, cartRepairedInSale})
}

func runStandingOrders(seed uint64, trace io.Writer) Outcome {
	switch seed % 4 {
	case 0:
		return runCartsWith(seed, trace, func(_ *cartSale, f *fate) { giveOrdersDuringTurmoil(f) })
	case 2:
		return runCartsWith(seed, trace, func(s *cartSale, f *fate) {
			repairing := s.start(s.repairOften)
			giveOrdersDuringTurmoil(f)
			s.inTask(func(*actor.Task) { repairing.Stop() })
			s.wait(8 * time.Second) // With the rest of the sale, that outlasts any late write which closes a shard.
		})
	}
	w := newWorld(seed, trace)
	return playFleet(w, randomFleet(w.dice), func(g *globe) {
		g.shoppers.start()
		g.shoppers.callOldHomes()
		giveOrdersDuringTurmoil(tempt(g))
	})
}

// A givenOrder is one that the directory may have taken, and the failovers that name it.
type givenOrder struct {
	adminapi.PolicyRequest
	failovers []fleet.Failover

	// spared has the cells that were not fenced when the order was known to have ended.
	spared []string
}

// standingOrders are all those of one run, by the names of their operators.
type standingOrders struct {
	*fate
	byName map[string]*givenOrder
	taken  []*givenOrder // Those that were acknowledged, and are not known to have ended.
}

func giveOrdersDuringTurmoil(f *fate) {
	o := &standingOrders{fate: f, byName: map[string]*givenOrder{}}
	// An order holds back in most turmoil, so the other faults are often thinned out.
	f.blows = append(f.blows, slices.Repeat([]blow{func(*fate, *site) {}}, pick(f.dice, 1, 4, 12)*len(f.blows))...)
	o.give()
	f.often(15*time.Second, func() { pick(f.dice, o.give, o.give, o.give, o.withdraw)() })
	f.keepSilencing()
	f.every(100*ms, func() bool {
		o.checkFailovers()
		return true
	})
	f.wait(turmoil)
	f.over = true
	f.heal()
	f.insist(directory.MethodPolicy, directory.PolicyRequest{PolicyRequest: adminapi.PolicyRequest{Off: true}})
}

// keepSilencing stops or cuts off one cell after another, for about as long as an order waits, or for much longer.
func (f *fate) keepSilencing() {
	f.within(2*time.Second, 10*time.Second, func() {
		lasts := pick(f.dice, f.between(4*time.Second, 10*time.Second), f.between(10*time.Second, 25*time.Second))
		f.silence(pick(f.dice, f.survivors()...), lasts)
		f.within(lasts, lasts, f.keepSilencing)
	})
}

// silence may also restart another cell, which then cannot ask the silent one whether its disks are old.
func (f *fate) silence(s *site, lasts time.Duration) {
	later := func(heal func()) { f.within(lasts, lasts, heal) }
	if f.chance(0.5) {
		f.troubleUntil(later, s, cellDarkened, cutPowerOf(s))
	} else {
		routes := f.routes.cut(f.routes.bothWays(s, f.sites()...))
		later(func() { f.routes.mend(routes) })
	}
	if other := pick(f.dice, f.survivors()...); f.chance(0.3) {
		f.troubleUntil(func(heal func()) { f.within(0, time.Second, heal) }, other, cellDarkened, cutPowerOf(other))
	}
}

func (o *standingOrders) give() {
	order := &givenOrder{PolicyRequest: adminapi.PolicyRequest{
		After:   pick(o.dice, 5*time.Second, 5*time.Second, 8*time.Second),
		MaxLoss: pick(o.dice, 11*time.Second, 15*time.Second, time.Minute),
		For:     pick(o.dice, 15*time.Second, time.Hour, time.Hour),
	}}
	name := fmt.Sprint("operator-", len(o.byName))
	o.byName[name] = order
	o.replace(directory.PolicyRequest{PolicyRequest: order.PolicyRequest, By: name}, func() {
		o.note(orderGiven, nil)
		o.taken = append(o.taken, order)
	})
}

func (o *standingOrders) withdraw() {
	o.replace(directory.PolicyRequest{PolicyRequest: adminapi.PolicyRequest{Off: true}}, func() { o.note(orderWithdrawn, nil) })
}

// replace sends a request that ends every earlier order.
func (o *standingOrders) replace(req directory.PolicyRequest, acknowledged func()) {
	earlier := o.taken
	o.taken = nil
	call(o.directory, directory.MethodPolicy, req, 3*time.Second, func(_ adminapi.Policy, err error) {
		if o.tracef(nil, "the standing order %+v: %v", req, err); err != nil {
			o.taken = append(o.taken, earlier...)
			return
		}
		o.checkFailovers()
		for _, order := range earlier {
			order.spared = unfencedCells(o.directory.stored)
		}
		acknowledged()
	})
}

func unfencedCells(m *fleet.Map) (names []string) {
	for _, c := range m.Cells {
		if !slices.ContainsFunc(m.Spans, func(s fleet.Span) bool { return s.Home.Cell == c.Name && s.Phase == fleet.Fenced }) {
			names = append(names, c.Name)
		}
	}
	return names
}

func (o *standingOrders) checkFailovers() {
	for _, f := range o.directory.stored.Failovers {
		order := o.byName[f.OrderedBy]
		if order != nil && !slices.ContainsFunc(order.failovers, func(known fleet.Failover) bool { return known.ID == f.ID }) {
			o.checkFailover(order, f)
		}
	}
}

// checkFailover holds a new failover to its order. The chronicle later compares the writes that were lost with the order's limit.
func (o *standingOrders) checkFailover(order *givenOrder, f fleet.Failover) {
	o.note(orderActed, nil)
	o.chronicle.Requested(adminapi.FailoverRequest{Cell: f.Cell, MaxLoss: order.MaxLoss})
	if slices.Contains(order.spared, f.Cell) {
		o.failf("an order that had ended made the failover %+v", f)
	}
	for _, stream := range f.Streams {
		if stream.PossibleLoss == nil || *stream.PossibleLoss > order.MaxLoss {
			o.failf("an order with a limit of %v made the failover %+v, whose loss may be greater", order.MaxLoss, f)
		}
	}
	for _, earlier := range order.failovers {
		// A restored directory may finish one fence a second time.
		if earlier.Cell == f.Cell && o.directory.restores == 0 || o.site(earlier.Cell).region != o.site(f.Cell).region {
			o.failf("one order made the failovers %+v and %+v", earlier, f)
		}
	}
	order.failovers = append(order.failovers, f)
}
