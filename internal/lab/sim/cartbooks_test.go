package sim

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/shardkeeper"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file checks the answers of TestCartSeeds against P24 to P27.

// A soldCart is what callers have been told about one id.
type soldCart struct {
	id    inventory.CartID
	lines []inventory.Line
	began time.Duration

	known   inventory.State            // The latest that any answer gave. States only ever rise.
	sent    [inventory.Expired + 1]int // For each state, the calls that asked for it and have not been refused.
	waited  bool                       // It was placed with wait_remote.
	endedAt time.Duration              // When it was first known to have no more units.

	returnSent, returned bool // It has at most one return, of one unit.
}

type stockDelivery struct {
	inventory.Line
	id             string
	acknowledgedAt time.Duration
}

// A sellOut is an answer of sold_out, which must have been true at some moment between two times.
type sellOut struct {
	item        string
	available   int64
	from, until time.Duration
}

func (c *cartCaller) deliver(d inventory.Driver, delivery *stockDelivery) {
	isRepeat := delivery.acknowledgedAt != 0
	duplicate, err := c.inv.AddStock(d, delivery.Item, delivery.Quantity, delivery.id)
	switch {
	case err != nil:
		c.checkFailure(err)
	case isRepeat && !duplicate:
		c.failf("P24: %s was added twice", delivery.id)
	case delivery.acknowledgedAt == 0:
		delivery.acknowledgedAt = c.now
	}
}

func (s *cartSale) checkFailure(err error) {
	switch code := inventory.CodeOf(err); {
	case code == inventory.Damaged:
		s.failf("P24: %v", err)
	case code.Outcome() == kv.Invalid:
		s.failf("a valid call failed with %v", err)
	case code == inventory.ShardClosed:
		s.note(cartShardClosed, nil)
	case code == inventory.Unknown:
		s.note(cartInDoubt, nil)
	}
}

// change makes a call that asks for a state. If its caller dies, it stays in doubt.
func (s *cartSale) change(cart *soldCart, to inventory.State, call func() (inventory.Cart, error)) {
	began, before := s.now, cart.known
	cart.sent[to]++
	answer, err := call()
	s.tracef(nil, "cart %v, asked to be %v: %+v %v", cart.id, to, answer, err)
	if failure, failed := errors.AsType[*inventory.Error](err); failed {
		if s.checkFailure(err); failure.Code != inventory.Unknown && failure.Code != inventory.CartEnded {
			cart.sent[to]--
		}
		if failure.Code == inventory.SoldOut {
			s.note(cartSoldOut, nil)
			s.sellOuts = append(s.sellOuts, sellOut{failure.Item, failure.Available, began - time.Second, s.now})
		}
		return
	}
	if before >= to && !answer.Duplicate {
		s.failf("P25: cart %v was %v, and then a call made it %v", cart.id, before, to)
	}
	if answer.Fetched {
		s.note(cartFetched, nil)
	}
	if wasSealed := answer.Waited && !cart.waited && !s.durable; wasSealed && to == inventory.Canceled && !answer.Duplicate {
		s.note(cartLateCancel, nil)
	}
	s.observe(cart, before, answer.Record)
}

// takeBack returns a unit of a cart that is known to have been an order.
func (c *cartCaller) takeBack(d inventory.Driver, cart *soldCart) {
	if cart.known != inventory.Placed {
		return
	}
	cart.returnSent = true
	wasReturned := cart.returned
	answer, err := c.inv.Return(d, cart.id, inventory.Return{RequestID: "parcel", Lines: []inventory.Line{{Item: cart.lines[0].Item, Quantity: 1}}}, false)
	if err != nil {
		c.checkFailure(err)
		return
	}
	if wasReturned && !answer.Duplicate || len(answer.Returned) != 1 || answer.Returned[0].Quantity != 1 {
		c.failf("P25: a unit of cart %v was returned twice, or not at all: %+v", cart.id, answer)
	}
	cart.returned = true
	c.note(cartReturned, nil)
}

func (c *cartCaller) read(d inventory.Driver, cart *soldCart) { _, _ = c.readCart(d, cart) }

func (c *cartCaller) readCart(d inventory.Driver, cart *soldCart) (inventory.Record, error) {
	before := cart.known
	found, err := c.inv.Cart(d, cart.id)
	switch code := inventory.CodeOf(err); {
	case code == inventory.CartNotFound || err == nil && !found.ShardClosed:
		c.observe(cart, before, found.Record)
		return found.Record, nil
	case code == inventory.ShardClosed && before == inventory.Placed:
		c.note(cartReplayed, nil)
	case err != nil:
		c.checkFailure(err)
	}
	return found.Record, fmt.Errorf("cart %v cannot be read: %+v, %v", cart.id, found, err)
}

// observe checks a cart that an answer gave, against the state that was known when the call began.
func (s *cartSale) observe(cart *soldCart, before inventory.State, found inventory.Record) {
	cause := found.State
	if cause == inventory.Expired {
		cause = inventory.Held
	}
	switch {
	case found.State < before || found.State == inventory.Expired && before > inventory.Held && before != found.State:
		s.failf("P26: cart %v was %v, and is now %v", cart.id, before, found.State)
	case found.State != 0 && cart.sent[cause] == 0:
		s.failf("P25: cart %v is %v, though every such call was refused", cart.id, found.State)
	case found.Units() != nil && !slices.Equal(found.Lines, cart.lines) || found.State == inventory.Placed && string(found.Order) != cart.id.String():
		s.failf("P25: cart %v should have %v, and is %+v", cart.id, cart.lines, found)
	}
	if s.durable && found.State == inventory.Held {
		return // A failover may drop a hold.
	}
	if cart.known = max(cart.known, found.State); cart.known > inventory.Placed && cart.endedAt == 0 {
		cart.endedAt = s.now
	}
}

// recover does what an operator must before every shard can sell again.
func (s *cartSale) recover() {
	s.heal()
	s.until(patience, func() bool { return s.operator.failing == 0 })
	for _, lost := range s.destroyedCells() {
		s.writeOff(lost)
		s.awaitOpenShards() // Until then the cell cannot be forgotten, and a new cell may wait for that.
	}
	s.settle()
	s.awaitOpenShards()
}

// awaitOpenShards accepts a loss only where the documents say that a person must.
func (s *cartSale) awaitOpenShards() {
	inRepair := false
	for i, shard := range s.chronicle.Map.Shards() {
		placed := func() fleet.PlacedShard { return s.chronicle.Map.Shards()[i] }
		s.await("the reopening of "+shard.Name(), func() error {
			status := s.askKeeperOf(placed, shardkeeper.MethodStatus)
			needsNobody := status.State == adminapi.ShardClosed && placed().Span.WholeSince(placed().Inherited) && s.isDurable(placed())
			if status.State == adminapi.ShardClosed && !needsNobody && (strings.Contains(status.Reason, "backlog overflowed") || status.DroppedIn != "" && s.site(status.DroppedIn).destroyed) {
				s.note(cartLossAgreed, nil)
				s.lossAccepted[shard.Shard] = true
				status = s.askKeeperOf(placed, shardkeeper.MethodAcceptLoss)
			}
			if (status.State == adminapi.ShardNeedsRepair || status.State == adminapi.ShardUnconfirmed) && s.lacksProof(placed()) {
				s.inTask(s.repair)
			}
			if status.State == adminapi.ShardInRepair {
				inRepair = true
			} else if status.State != adminapi.ShardOpen {
				return fmt.Errorf("the %v", status)
			}
			return nil
		})
	}
	if s.isUncounted() {
		s.must(slices.ContainsFunc(s.cells, func(c *site) bool { return s.chronicle.MayLoseAnything(c.name) }), "P24: nobody has accepted an unknown loss, and items wait for a repair")
		inRepair = true
	}
	if inRepair {
		s.await("the end of a repair", func() (err error) {
			s.inTask(func(t *actor.Task) { err = s.repairWithoutLoss(t, patience) })
			if err != nil {
				s.forgetIrreplaceableStandbys()
			}
			return err
		})
	}
}

// forgetIrreplaceableStandbys is what the manual says to do if a repair waits for a lost cell, and no other can stand by in its place.
func (s *cartSale) forgetIrreplaceableStandbys() {
	for _, span := range s.chronicle.Map.Spans {
		if span.Standby == nil || !s.site(span.Standby.Cell).destroyed {
			continue
		}
		couldStandBy := func(c fleet.Cell) bool { return c.Name != span.Home.Cell && c.Admitted() && !s.site(c.Name).destroyed }
		if !slices.ContainsFunc(s.chronicle.Map.Cells, couldStandBy) {
			ask[adminapi.Forgotten](s.directory, directory.MethodForget, adminapi.ForgetRequest{Cell: span.Standby.Cell, All: true})
			return
		}
	}
}

// lacksProof reports whether a shard's cold home may have been adopted, and its old standby can never vouch for it. So it is with
// one whose dropped writes are given up after a failover that accepted an unknown loss.
func (s *cartSale) lacksProof(shard fleet.PlacedShard) bool {
	return len(s.destroyedCells()) > 0 || slices.ContainsFunc(shard.Span.RetiredCopies, func(r fleet.RetiredCopy) bool {
		return r.ByAdoption && r.Unchecked == 0 || s.lossAccepted[shard.Shard] && r.Left() == fleet.LeftPrefix && s.chronicle.MayLoseAnything(r.Cell)
	})
}

func (g *globe) isUncounted() bool {
	return slices.ContainsFunc(g.chronicle.Map.Spans, func(s fleet.Span) bool { return s.Uncounted != 0 })
}

// listOpenRows is listRows for a repair. Like a real scan, it first waits for the items and the archive to open.
func (g *globe) listOpenRows(d inventory.Driver) inventory.Lister {
	return func(table inventory.Table) iter.Seq2[kv.Item, error] {
		for table != inventory.Carts && g.isUncounted() && d.Remaining() > 0 {
			d.Wait(nil, 100*ms)
		}
		return g.listRows(table)
	}
}

// repair must find nothing wrong, because no disk of these runs goes back.
func (s *cartSale) repair(t *actor.Task) {
	s.note(cartRepaired, nil)
	c := s.newCaller(t, s.survivors()[0])
	for _, shard := range s.layout().Shards() {
		s.lossAccepted[shard] = s.lossAccepted[shard] || c.inv.CheckOpen(c.driver(t, patience), shard) != nil
	}
	d := c.driver(t, patience)
	if report, _ := c.inv.Repair(d, s.listOpenRows(d), true); len(report.Imbalances) > 0 {
		s.failf("P24: a repair found %+v", report)
	}
}

func (s *cartSale) checkBooks(t *actor.Task) {
	c := s.newCaller(t, s.survivors()[0])
	left, orders := map[string]int64{}, map[inventory.Shard]int{}
	actor.Each(t, s.deliveries, func(t *actor.Task, delivery *stockDelivery) {
		c.deliver(c.driver(t, patience), delivery)
		left[delivery.Item] += delivery.Quantity
	})
	actor.Each(t, s.carts, func(t *actor.Task, cart *soldCart) {
		found := c.finishCart(c.driver(t, patience), cart)
		for _, line := range found.Units() {
			left[line.Item] -= line.Quantity
		}
		if shard, _ := s.layout().ShardOf(cart.id); found.State == inventory.Placed {
			orders[shard]++
		}
	})
	if s.durable {
		c.checkOrderCounts(t, orders)
	}
	for _, item := range s.items {
		if stock, err := c.inv.Stock(c.driver(t, patience), item); err != nil || !stock.Exact || stock.Available != left[item] {
			s.failf("P24: %d of %s should be left, and a count gives %+v, %v", left[item], item, stock, err)
		}
	}
	d := c.driver(t, patience)
	report, err := c.inv.Audit(d, s.listRows)
	if err != nil || report.Items != len(s.items) || len(report.Imbalances)+len(report.Closed)+report.Unchecked > 0 {
		s.failf("P24: an audit gives %+v, %v", report, err)
	}
	for _, answer := range s.sellOuts {
		s.checkSellOut(answer)
	}
}

// finishCart returns a cart as it will stay. It cancels one that an expiry or a late write could change during the count.
func (c *cartCaller) finishCart(d inventory.Driver, cart *soldCart) inventory.Record {
	switch shard, _ := c.layout().ShardOf(cart.id); {
	case slices.Contains(c.durableCells, shard.Cell) || !c.lossAccepted[shard]:
	case cart.waited:
		cart.known, cart.returned = inventory.Placed, false
	default:
		cart.known, cart.returned = 0, false
	}
	found, err := c.readCart(d, cart)
	if err != nil {
		c.failf("%v", err)
	}
	if cart.returned && len(found.Returned) == 0 {
		c.failf("P26: a return of cart %v was acknowledged, and it is %+v", cart.id, found)
	}
	inDoubt := slices.ContainsFunc(cart.sent[found.State+1:], func(calls int) bool { return calls > 0 })
	if found.State == inventory.Held || inDoubt || cart.returnSent && len(found.Returned) == 0 {
		c.cancel(d, cart)
		return inventory.Record{}
	}
	return found
}

func (g *globe) listRows(table inventory.Table) iter.Seq2[kv.Item, error] {
	return func(yield func(kv.Item, error) bool) {
		for _, span := range g.chronicle.Map.Spans {
			if span.Table != table.Name(shopName) {
				continue
			}
			for _, row := range g.dump(span, span.Home) {
				if !kv.IsFeedKey(row.Position, row.Key) && !yield(kv.Item{Found: true, Key: row.Key, Value: row.Row.Value}, nil) {
					return
				}
			}
		}
	}
}

// checkSellOut compares an answer with the fewest units that can have been free during its time.
func (s *cartSale) checkSellOut(answer sellOut) {
	var fewest int64
	for _, delivery := range s.deliveries {
		if delivery.Item == answer.item && delivery.acknowledgedAt < answer.from {
			fewest += delivery.Quantity
		}
	}
	for _, cart := range s.carts {
		mayHaveUnits := cart.sent[inventory.Held]+cart.sent[inventory.Placed] > 0 && cart.began <= answer.until && (cart.endedAt == 0 || cart.endedAt >= answer.from)
		for _, line := range cart.lines {
			if line.Item == answer.item && mayHaveUnits {
				fewest -= line.Quantity
			}
		}
	}
	if answer.available < fewest {
		s.failf("P27: at %v a cart was told that %d of %s were left, and at least %d were", answer.until, answer.available, answer.item, fewest)
	}
}
