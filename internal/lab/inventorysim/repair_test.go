package inventorysim

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// list is an inventory.Lister. It takes its time over each row, so what it yields is no snapshot.
func (d driver) list(table inventory.Table) iter.Seq2[kv.Item, error] {
	return func(yield func(kv.Item, error) bool) {
		for _, s := range d.w.spans {
			if !strings.HasPrefix(s.name, table.Name("shop")) {
				continue
			}
			for _, key := range slices.Sorted(maps.Keys(s.primary)) {
				d.task.Sleep(d.w.upTo(3 * ms))
				if row, found := s.primary[key]; found && !yield(kv.Item{Found: true, Key: []byte(key), Value: row.Value, Version: row.Version}, nil) {
					return
				}
			}
		}
	}
}

func TestAnAuditDuringSalesAndFailoversFindsNothing(t *testing.T) {
	seen := tally{}
	for seed := range uint64(30) {
		w := newWorld(seed, inventory.Layout{Cells: twoCells.Cells, ShardsPerCell: 1, Keep: 500 * ms})
		s := &sale{world: w, seen: seen, acceptLoss: seed%2 == 0}
		w.run(func(t *actor.Task) {
			s.stockAndSell(t)
			for w.now < saleLength {
				s.audit(w.newHandle(), w.call(t, t))
			}
		})
		if w.scheduler.Close(); w.failure != "" {
			t.Fatalf("seed %d, %s", seed, w.failure)
		}
	}
	if seen["audit of a moving item"] == 0 {
		t.Error("no item moved during an audit")
	}
}

func (s *sale) stockAndSell(t *actor.Task) *actor.Task {
	s.checker.items = []string{"cap", "mug"}
	for _, item := range s.checker.items {
		s.addStock(s.newHandle(), s.call(t, t), item, pick[int64](s.world, 3, 80))
	}
	return t.Go(s.sell)
}

func (s *sale) audit(inv *inventory.Inventory, d driver) {
	report, err := inv.Audit(d, d.list)
	if len(report.Imbalances) > 0 || inventory.CodeOf(err) == inventory.Damaged {
		s.failf("an audit found %+v, %v", report, err)
	}
	if report.Unchecked > 0 {
		s.seen["audit of a moving item"]++
	}
}

// Each span goes back to a moment of its own, which is far worse than the cut of any backup. Repairs are then interrupted.
func TestARepairBalancesSpansFromDifferentMoments(t *testing.T) {
	seen := tally{}
	for seed := range uint64(40) {
		w := newWorld(seed, inventory.Layout{Cells: twoCells.Cells, ShardsPerCell: 1, Keep: 500 * ms})
		s := &sale{world: w, seen: seen}
		w.run(func(t *actor.Task) {
			s.tear(t)
			story{s, w.newHandle(), t}.repairAndSellOut()
		})
		if w.scheduler.Close(); w.failure != "" {
			t.Fatalf("seed %d, %s", seed, w.failure)
		}
	}
	for _, event := range []string{"unbalanced", "oversold", "left closed"} {
		if seen[event] == 0 {
			t.Errorf("no seed had: %s", event)
		}
	}
}

func (s *sale) tear(t *actor.Task) {
	busy, saved := s.stockAndSell(t), map[*span]rows{}
	for _, sp := range s.spans {
		s.after(s.upTo(8*time.Second), func() { saved[sp] = maps.Clone(sp.primary) })
	}
	t.Sleep(9 * time.Second)
	busy.Stop()
	t.Sleep(longestDelay)
	s.checker.items, s.checker.carts = nil, nil
	for _, sp := range s.spans {
		sp.move()
		sp.standby = saved[sp]
		sp.failOver(0)
		sp.addStandby()
	}
}

func (st story) repairAndSellOut() {
	d := st.driver()
	st.requireCode(inventory.ShardClosed, errorIn(st.inv.Repair(d, d.list, false)))
	st.faultRate = 0.02
	interrupted := st.task.Go(func(t *actor.Task) {
		d := st.call(t, t)
		st.newHandle().Repair(d, d.list, true)
	})
	st.task.Sleep(st.upTo(time.Second))
	interrupted.Stop()
	st.faultRate = 0
	if err := st.inv.AcceptLoss(st.driver(), east, uint64(st.shard(east).role.LossEpoch)); err != nil {
		st.require(strings.Contains(err.Error(), "--repair"), "a shard is closed with %v", err)
		st.seen["left closed"]++
	}

	d = st.driver()
	report, err := st.inv.Repair(d, d.list, true)
	st.requireCode("", err)
	for _, found := range report.Imbalances {
		st.seen["unbalanced"]++
		st.seen["oversold"] += int(found.Oversold)
	}
	st.task.Sleep(time.Minute)
	for _, shard := range st.layout.Shards() {
		st.requireCode("", st.inv.ExpireHolds(st.driver(), shard))
	}

	// The checker now learns of the carts from their rows, and tests the balance in its own way.
	st.checker.items = []string{"cap", "mug"}
	for _, id := range st.storedIDs() {
		found, err := st.inv.Cart(st.driver(), id)
		st.require(err == nil && found.State != inventory.Held, "cart %v is %v: %v", id, found.State, err)
		c := st.checker.addCart(id, found.Lines)
		c.asked, c.mayExist, c.cancelSent, c.untracked = append(c.asked, found.Lines), 1, true, true
	}
	st.checker.check()
	st.stock("mug", 1)
	left, err := st.inv.Stock(st.driver(), "mug")
	st.requireCode("", err)
	st.requireCode("", st.buy(west, mugs(left.Available)))
	st.requireCode(inventory.SoldOut, st.buy(east, mugs(1)))
	d = st.driver()
	report, err = st.inv.Audit(d, d.list)
	st.require(err == nil && report.Items == 2 && len(report.Imbalances)+len(report.Closed) == 0, "after a repair: %+v, %v", report, err)
}

func (st story) storedIDs() (ids []inventory.CartID) {
	var names []string
	for key := range st.span(inventory.Archive, "").primary {
		names = append(names, strings.NewReplacer("{", "", "}", "").Replace(key))
	}
	for _, shard := range st.layout.Shards() {
		for key := range st.shard(shard).primary {
			if _, name, isCart := strings.Cut(key, "/cart/"); isCart {
				names = append(names, shard.Cell+"/"+name)
			}
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		id, err := inventory.ParseCartID(name)
		must(err)
		ids = append(ids, id)
	}
	return ids
}

func TestAnAuditFindsEachKindOfImbalance(t *testing.T) {
	for key, reason := range map[string]string{
		"{mug}/free": "were stocked", "{mug}/granted/east/0": "were stocked", "{east/0}/item/mug/free": "its counters say", "the cart": "have 0 units",
	} {
		tell(t, twoCells, func(st story) {
			st.stock("cap", 100)
			st.stock("mug", 100)
			st.requireCode("", st.buy(east, mugs(2)))
			for _, s := range st.spans {
				delete(s.primary, strings.Replace(key, "the cart", st.checker.carts[0].keyInShard, 1))
				s.move()
			}
			d := st.driver()
			report, err := st.inv.Audit(d, d.list)
			st.require(err == nil && len(report.Imbalances) == 1 && strings.Contains(report.Imbalances[0].Reason, reason), "without %s: %+v, %v", key, report, err)
		})
	}
}

// A shard sells as soon as its home has the repair's last write, which a failover can still drop.
func TestAFailoverAtTheEndOfARepairLosesNoOrder(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 100)
		shard, open := st.shard(east), "{east/0}/open"
		repair := st.task.Go(func(t *actor.Task) {
			d := st.call(t, t)
			st.newHandle().Repair(d, d.list, false)
		})
		st.task.Until(time.Minute, func() bool { return shard.primary.number(open) != 0 })
		st.task.Until(time.Minute, func() bool { return shard.primary.number(open) == 0 })
		st.stalled[shard] = time.Hour
		c := st.newCart(east, mugs(2))
		st.require(st.place(st.inv, st.driver(), c, c.lines, false), "the cart was refused")
		repair.Stop()
		shard.failOver(0)
		shard.addStandby()
		clear(st.stalled)

		d := st.driver()
		st.requireCode(inventory.ShardClosed, errorIn(st.inv.Repair(d, d.list, false)))
		st.reopen(st.inv, st.driver(), east, false)
		found, err := st.inv.Cart(st.driver(), c.id)
		st.require(err == nil && found.State == inventory.Placed && !found.ShardClosed, "read %+v, %v", found, err)
	})
}

func TestARepairThatWasOvertakenMakesNoUnits(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 100)
		slow := st.driver()
		slow.deadline += time.Minute
		_, err := st.newHandle().Repair(slow, func(table inventory.Table) iter.Seq2[kv.Item, error] {
			if table == inventory.Archive { // It has read the shards.
				d := st.driver()
				st.requireCode("", errorIn(st.inv.Repair(d, d.list, false)))
				st.requireCode("", st.buy(east, mugs(100)))
			}
			return slow.list(table)
		}, false)
		st.requireCode(inventory.Unknown, err)
		st.requireCode(inventory.SoldOut, st.buy(west, mugs(1)))
	})
}

// A readerDriver's token may only read.
type readerDriver struct{ driver }

func (d readerDriver) Each(n int, f func(inventory.Driver, int)) {
	d.driver.Each(n, func(branch inventory.Driver, i int) { f(readerDriver{branch.(driver)}, i) })
}

func (d readerDriver) Exec(table inventory.Table, cmd kv.Command) kv.Result {
	if cmd.Writes() {
		return kv.Result{Code: kv.Forbidden}
	}
	return d.driver.Exec(table, cmd)
}

func TestARepairByAReaderIsRefused(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 10)
		alone := twoCells
		alone.NoStandby = true // With standbys, the repair's probe of those is refused first.
		inv := inventory.New(func() inventory.Layout { return alone })
		st.requireCode(inventory.Rejected, errorIn(inv.Repair(readerDriver{st.driver()}, st.driver().list, false)))
	})
}
