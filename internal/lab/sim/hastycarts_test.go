package sim

import (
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

// In a third of a hasty operator's runs, the fleet also sells carts, and in half of those durably. Each acknowledged order and cancel has a receipt, so it
// must be served or listed like any write. Beyond that, no open shard may lack one unless an operator has accepted a loss
// there, since its units would be sold twice. And the books must balance: by themselves, or after a repair if data was lost.

const (
	lostOrderAccepted Happening = "order missing after its loss was accepted"
	booksBalanced     Happening = "books balanced"
	booksRepaired     Happening = "imbalance found by a repair"
)

type hastySale struct {
	*cartSale
	operator *hastyOperator
	selling  *actor.Task
	promises []cartPromise

	acceptedAt map[inventory.Shard]time.Duration // When a command that accepts a loss there last ended.
	mayRaise   bool                              // A repair may have raised an item's stock to match its carts.

	keeperOverruled bool
}

// A cartPromise is an acknowledged order or cancel.
type cartPromise struct {
	*receipt
	cart   *soldCart
	state  inventory.State
	waited bool
}

func (o *hastyOperator) sellCarts() hastyPart {
	if !o.chance(0.25) && o.seed%10 != 0 { // Those seeds begin with a failover that drops orders.
		return hastyPart{}
	}
	return o.openShop(adminapi.InventorySpec{Shards: 1, WaitRemote: o.chance(0.5)}).part()
}

func (o *hastyOperator) openShop(spec adminapi.InventorySpec) *hastySale {
	spec.Name, spec.Keep = shopName, adminapi.MillisOf(time.Hour)
	o.insist(directory.MethodCreateInventory, spec)
	o.settle()
	s := &hastySale{
		cartSale: &cartSale{globe: o.globe, scheduler: o.scheduler, lossAccepted: map[inventory.Shard]bool{}},
		operator: o, acceptedAt: map[inventory.Shard]time.Duration{},
	}
	if s.layout().Restored {
		s.await("the end of the restore", func() error { return s.repairFrom(s.cells[0], false, patience) })
	}
	s.inTask(s.stockItems)
	if s.durable = s.layout().Durable; s.durable {
		s.inTask(s.makeShardsDurable)
	}
	learned := o.learned
	o.learned = func(span fleet.Span) {
		s.noticeOverruledKeeper(span)
		learned(span)
	}
	s.selling = s.start(s.sell)
	return s
}

func (s *hastySale) part() hastyPart {
	return hastyPart{steps: []func(*site){s.acceptLoss, s.tryRepair}, recover: s.openShards, check: s.check}
}

// require is must for a task, which cannot unwind the script.
func (s *hastySale) require(holds bool, format string, args ...any) {
	if !holds {
		s.failf(format, args...)
	}
}

// lostNothing reports whether every copy has so far kept all that it had stored, and every failover has read the inventory's logs.
func (s *hastySale) lostNothing() bool {
	return len(s.operator.wentBack) == 0 && !s.operator.gaveUp && !s.keeperOverruled
}

// noticeOverruledKeeper looks for a failover that went without one of the inventory's logs. That takes an operator's word.
func (s *hastySale) noticeOverruledKeeper(span fleet.Span) {
	_, _, ofInventory := inventory.SplitTableName(span.Table)
	for _, r := range span.RetiredCopies {
		unread := slices.ContainsFunc(span.RetiredLogs, func(log fleet.RetiredLog) bool { return log.Epoch == r.Epoch })
		if ofInventory && r.Failover != 0 && r.Uncertain && unread && s.operator.tookRisk {
			s.keeperOverruled = true
		}
	}
}

func (s *hastySale) sell(t *actor.Task) {
	for callers := map[*site]*cartCaller{}; !s.operator.quiet; t.Sleep(s.between(0, 600*ms)) {
		in := pick(s.dice, s.cells...)
		if callers[in] == nil {
			callers[in] = s.newCaller(t, in)
		}
		t.Go(func(t *actor.Task) { s.serve(callers[in], callers[in].driver(t, 2*time.Second)) })
	}
	t.Sleep(actor.Forever)
}

// serve makes one call.
func (s *hastySale) serve(c *cartCaller, d inventory.Driver) {
	var err error
	switch n := s.IntN(10); {
	case n < 3 && len(s.promises) > 0:
		s.mustBeKept(c, d, s.promises[max(0, len(s.promises)-1-s.IntN(40))])
	case n == 3 && len(s.promises) > 0:
		cart := pick(s.dice, s.promises...).cart
		if _, err = c.inv.Cancel(d, cart.id, false); err == nil {
			s.promise(cart, inventory.Canceled, false)
		}
	case n == 4:
		cart := c.newCart(d)
		_, err = c.inv.Hold(d, cart.id, cart.lines, time.Second)
	default:
		cart, waits := c.newCart(d), s.chance(0.3)
		if _, err = c.inv.Place(d, cart.id, cart.lines, nil, waits); err == nil {
			s.promise(cart, inventory.Placed, waits)
		}
	}
	if err != nil && s.lostNothing() {
		s.checkFailure(err)
	}
}

func (s *hastySale) promise(cart *soldCart, state inventory.State, waited bool) {
	shard, _ := s.layout().ShardOf(cart.id)
	_, name, _ := strings.Cut(cart.id.String(), "/")
	r := &receipt{table: inventory.Carts.Name(shopName), key: fmt.Sprintf("{%v}/cart/%s", shard, name), position: shard.Position(), acked: s.now}
	waited = waited || slices.Contains(s.durableCells, shard.Cell)
	r.shows = func(value []byte) bool {
		record, err := inventory.DecodeRecord(value)
		s.must(err == nil, "cart %v cannot be read: %v", cart.id, err)
		return record.State >= state
	}
	span := s.operator.spanFor(r)
	r.home, r.epoch = span.Home, uint64(span.Epoch)
	s.operator.all, s.promises = append(s.operator.all, r), append(s.promises, cartPromise{r, cart, state, waited})
}

// mustBeKept fails if an open shard lacks an order or a cancel that some copy had, and that no operator has given up.
func (s *hastySale) mustBeKept(c *cartCaller, d inventory.Driver, p cartPromise) {
	found, err := c.inv.Cart(d, p.cart.id)
	isOpen := inventory.CodeOf(err) == inventory.CartNotFound || err == nil && !found.ShardClosed
	if !isOpen || found.State >= p.state || p.excused {
		return
	}
	shard, _ := s.layout().ShardOf(p.cart.id)
	s.require(s.acceptedAt[shard] > p.acked, "a shard has opened by itself, and cart %v is not %v: %v", p.cart.id, p.state, p.receipt)
	s.require(!p.waited || !s.lostNothing(), "an order that waited for the standby was given up: %v", p.receipt)
	s.note(lostOrderAccepted, nil)
}

// accepting runs a command that may accept the loss of some shards' orders.
func (s *hastySale) accepting(shards []inventory.Shard, command func()) {
	for _, shard := range shards {
		s.acceptedAt[shard] = actor.Forever
	}
	command()
	for _, shard := range shards {
		s.acceptedAt[shard] = s.now
	}
}

// acceptLoss is `inventory reopen --accept-loss`. The operator leaves alone a shard that may be on old disks.
func (s *hastySale) acceptLoss(in *site) {
	for _, shard := range s.chronicle.Map.Shards() {
		if shard.Cell != in.name || s.operator.wentBack[s.site(shard.Span.Home.Cell)] || !s.isClosed(shard.Shard) {
			continue
		}
		s.accepting([]inventory.Shard{shard.Shard}, func() {
			to, answered := shardkeeper.Address(shard), false
			cmd := actor.CallCommand(to, shardkeeper.MethodAcceptLoss, shardkeeper.RequestFor(shard))
			newRangeClient(s.site(to.Cell), nil).Exec(to.Cell, cmd, shardkeeper.AcceptLossTimeout, func(kv.Result) { answered = true })
			s.until(time.Minute, func() bool { return answered })
			s.operator.step("accept the loss of shard %v", shard.Shard)
		})
	}
}

func (s *hastySale) tryRepair(in *site) {
	_ = s.repairFrom(in, s.chance(0.5) && slices.ContainsFunc(s.layout().Shards(), s.isClosed), 10*time.Second)
}

// isClosed keeps the operator from accepting a loss that no shard has reported, which would excuse one that opened unasked.
func (s *hastySale) isClosed(shard inventory.Shard) (closed bool) {
	s.inTask(func(t *actor.Task) {
		own := slices.IndexFunc(s.cells, func(in *site) bool { return in.name == shard.Cell }) // A restored shard may have no cell.
		c := s.newCaller(t, s.cells[max(0, own)])
		closed = inventory.CodeOf(c.inv.CheckOpen(c.driver(t, time.Second), shard)) == inventory.ShardClosed
	})
	return closed
}

// repairFrom is `inventory check --repair`, which must find nothing wrong while no data has been lost.
func (s *hastySale) repairFrom(in *site, acceptsLoss bool, timeout time.Duration) (err error) {
	var shards []inventory.Shard
	if acceptsLoss {
		shards = s.layout().Shards()
	}
	s.accepting(shards, func() {
		s.inTask(func(t *actor.Task) {
			c := s.newCaller(t, in)
			var report inventory.Report
			report, err = c.inv.Repair(c.driver(t, timeout), func(table inventory.Table) iter.Seq2[kv.Item, error] { return c.scanRows(t, table) }, acceptsLoss)
			s.operator.step("repair from %s, accepting a loss (%v): %+v, %v", in.name, acceptsLoss, report, err)
			for _, found := range report.Imbalances {
				s.require(found.Reason == "" || !s.lostNothing(), "P24: no data was lost, and a repair found %+v", found)
				s.mayRaise = s.mayRaise || found.Oversold > 0
				s.note(booksRepaired, nil)
			}
			s.mayRaise = s.mayRaise || err != nil && !s.lostNothing()
		})
	})
	return err
}

// openShards gives each shard the time to open by itself, checks those that have, and repairs the rest.
func (s *hastySale) openShards() {
	s.inTask(func(*actor.Task) { s.selling.Stop() })
	s.wait(10 * time.Second)
	s.checkPromises()
	for i := range s.chronicle.Map.Shards() {
		status := s.askKeeperOf(func() fleet.PlacedShard { return s.chronicle.Map.Shards()[i] }, shardkeeper.MethodStatus)
		if status.State != adminapi.ShardOpen || s.isUncounted() {
			s.must(!s.isUncounted() || !s.lostNothing() || s.operator.tookRisk, "P24: no risk was taken, and items wait for a repair")
			s.operator.step("the %v", status)
			s.await("a repair", func() error { return s.repairFrom(s.cells[0], true, patience) })
			s.note(cartRepaired, nil)
			s.wait(3 * time.Second) // The holds of closed shards expire.
		}
	}
}

func (s *hastySale) checkPromises() {
	s.inTask(func(t *actor.Task) {
		c := s.newCaller(t, s.cells[0])
		actor.Each(t, s.promises, func(t *actor.Task, p cartPromise) { s.mustBeKept(c, c.driver(t, 5*time.Second), p) })
	})
}

func (s *hastySale) check() {
	s.checkPromises()
	s.inTask(func(t *actor.Task) {
		c := s.newCaller(t, s.cells[0])
		for _, delivery := range s.deliveries { // One may have been lost with the only copy of its item.
			duplicate, err := c.inv.AddStock(c.driver(t, patience), delivery.Item, delivery.Quantity, delivery.id)
			s.require(duplicate || !s.lostNothing(), "P24: the repeat of %s was no duplicate: %v", delivery.id, err)
		}
	})
	if err := s.audit(); err != nil {
		s.must(!s.lostNothing(), "P24: no data was lost, and %v", err)
		s.await("a repair", func() error { return s.repairFrom(s.cells[0], false, patience) })
		s.await("the audit after a repair", s.audit)
	}
	s.note(booksBalanced, nil)
}

// audit fails unless the inventory's own check passes, and each item's free units are those that no cart has.
func (s *hastySale) audit() (failure error) {
	s.inTask(func(t *actor.Task) {
		c := s.newCaller(t, s.cells[0])
		report, err := c.inv.Audit(c.driver(t, patience), s.listRows)
		if err != nil || report.Items != len(s.items) || len(report.Imbalances)+len(report.Closed)+report.Unchecked > 0 {
			failure = fmt.Errorf("an audit gives %+v, %v", report, err)
			return
		}
		left := map[string]int64{}
		for _, delivery := range s.deliveries {
			left[delivery.Item] += delivery.Quantity
		}
		actor.Each(t, s.carts, func(t *actor.Task, cart *soldCart) {
			found, err := c.inv.Cart(c.driver(t, patience), cart.id)
			s.require(err == nil || inventory.CodeOf(err) == inventory.CartNotFound, "cart %v cannot be read: %v", cart.id, err)
			for _, line := range found.Units() {
				left[line.Item] -= line.Quantity
			}
		})
		for _, item := range s.items {
			stock, err := c.inv.Stock(c.driver(t, patience), item)
			right := stock.Available == left[item] || s.mayRaise && stock.Available > left[item]
			s.require(err == nil && stock.Exact && right, "P24: the books balance, %d of %s should be left, and a count gives %+v, %v", left[item], item, stock, err)
		}
	})
	return failure
}
