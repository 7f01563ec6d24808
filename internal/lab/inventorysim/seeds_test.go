package inventorysim

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/seedrange"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

var onlySeed = flag.Uint64("seed", 0, "play only this seed, and trace it")

func TestSeeds(t *testing.T) {
	playSeeds(t, mistake{}, []string{
		"place ok", "place duplicate", "place duplicate from the archive", "place sold_out", "place unavailable", "place unknown",
		"place shard_closed", "place cart_ended", "hold ok", "cancel ok", "cancel of a sealed order", "exact count", "removal ok",
		"removal sold_out", "replayed", "replayed a later page", "loss accepted", "order given up", "process died",
		"return ok", "return duplicate", "return unknown", "return of an archived order", "update ok", "update version_changed", "cancel order_final",
	})
}

// playSeeds fails unless each of some events happens in some seed.
func playSeeds(t *testing.T, kind mistake, events []string) {
	if *onlySeed != 0 {
		if failure := playSeed(*onlySeed, kind, tally{}, t.Logf); failure != "" {
			t.Fatal(failure)
		}
		return
	}
	count := uint64(100)
	if os.Getenv("CELLSTONE_SOAK") != "" {
		count = 10_000
	}
	seen := tally{}
	for seed := range seedrange.Of(t, 1, count) {
		if failure := playSeed(seed, kind, seen, nil); failure != "" {
			t.Fatalf("seed %d, %s", seed, failure)
		}
	}
	t.Log(seen)
	for _, event := range events {
		if seen[event] == 0 {
			t.Errorf("no seed had: %s", event)
		}
	}
}

func TestASeedReplays(t *testing.T) {
	var traces [2]strings.Builder
	for i := range traces {
		playSeed(3, mistake{}, tally{}, func(format string, args ...any) { fmt.Fprintf(&traces[i], format, args...) })
	}
	if traces[0].Len() == 0 || traces[0].String() != traces[1].String() {
		t.Error("two runs of one seed differ")
	}
}

// A tally counts what has happened, to show that the seeds reach it.
type tally map[string]int

// A sale is one seed's run.
type sale struct {
	*world
	seen       tally
	acceptLoss bool
	durable    bool           // An operator turns that on and off. See durable_test.go.
	requests   []stockRequest // Those that were acknowledged.
}

type stockRequest struct {
	item string
	by   int64
	id   string
}

const saleLength = 20 * time.Second

// playSeed returns the first check that failed, or "".
func playSeed(seed uint64, m mistake, seen tally, logf func(string, ...any)) string {
	if m.durable {
		return playSeedWith(seed, m, seen, logf, (*sale).sellDurably)
	}
	return playSeedWith(seed, m, seen, logf, (*sale).sellAndRest)
}

func playSeedWith(seed uint64, m mistake, seen tally, logf func(string, ...any), play func(*sale, *actor.Task)) string {
	w := newWorld(seed, inventory.Layout{})
	defer w.scheduler.Close()
	w.layout = inventory.Layout{Cells: []string{"east", "west"}, ShardsPerCell: pick(w, 1, 1, 2), Keep: pick(w, 500*ms, 3*time.Second)}
	w.layout.WholeReplays = seed%4 != 0
	w.checker.items = []string{"cap", "mug"}[:pick(w, 1, 2, 2)]
	w.mistake, w.logf, w.pageSize = m, logf, []int{2, 5, 1000}[seed%3]
	s := &sale{world: w, seen: seen, acceptLoss: w.chance(0.4)}
	w.run(func(t *actor.Task) {
		for _, item := range w.checker.items {
			s.addStock(w.newHandle(), w.call(t, t), item, pick[int64](w, 3, 10, 30, 80))
		}
		w.faultRate = pick(w, 0, 0.005, 0.02, 0.05)
		play(s, t)
		s.checkEnd(t)
	})
	return w.failure
}

// sellAndRest returns once the sale is over, and its last delayed command has arrived.
func (s *sale) sellAndRest(t *actor.Task) {
	busy := t.Go(s.sell)
	t.Sleep(saleLength)
	busy.Stop()
	s.faultRate = 0
	t.Sleep(longestDelay + longestAbsence)
}

// sell runs processes, kills them, and disturbs the spans.
func (s *sale) sell(t *actor.Task) {
	processes := []*actor.Task{t.Go(s.process), t.Go(s.process), t.Go(s.process)}
	for pace := pick(s.world, time.Second, 3*time.Second, 8*time.Second); ; t.Sleep(s.upTo(pace)) {
		target := pick(s.world, s.spans...)
		switch s.dice.IntN(6) {
		case 0:
			i := s.dice.IntN(len(processes))
			processes[i].Stop()
			processes[i] = t.Go(s.process)
			s.seen["process died"]++
		case 1:
			s.silent[target] = s.now + s.upTo(2*time.Second)
		case 2:
			s.stalled[target] = s.now + s.upTo(time.Second)
			s.tracef("%s moves", target.name)
			target.move()
		default:
			t.Go(func(t *actor.Task) { s.failOver(t, target) })
		}
	}
}

const longestAbsence = 2 * time.Second

// failOver lets a standby fall behind, and promotes it. That often happens again while a shard is being reopened.
func (s *sale) failOver(t *actor.Task, target *span) {
	for again := true; again; again = s.chance(0.5) {
		t.Until(time.Second, func() bool { return target.standby != nil })
		lag := s.upTo(pick(s.world, 300*ms, 1500*ms))
		s.stalled[target] = s.now + lag
		if t.Sleep(lag); target.standby == nil {
			return
		}
		s.tracef("%s fails over, and drops %d entries", target.name, len(target.backlog))
		target.failOver(s.now + s.upTo(pick(s.world, ms, longestAbsence)))
		target.failedOverIn = s.layout.Generation
		target.retired[len(target.retired)-1].unproved = s.durable && s.chance(0.2)
		s.checker.check()
		s.after(s.upTo(300*ms), target.addStandby)
	}
}

// process is one program with a handle of its own. It has shoppers, and also does the work of the inventory's actor.
func (s *sale) process(process *actor.Task) {
	inv := s.newHandle()
	if s.durable {
		inv = s.newStaleHandle(process)
	}
	every := func(pause time.Duration, work func(d driver)) {
		process.Go(func(t *actor.Task) {
			for {
				t.Sleep(s.upTo(2 * pause))
				work(s.call(process, t))
			}
		})
	}
	for range 2 {
		every(300*ms, func(d driver) { s.shop(inv, d) })
	}
	every(500*ms, func(d driver) { s.revise(inv, d) })
	every(2*time.Second, func(d driver) {
		s.addStock(inv, d, pick(s.world, s.checker.items...), pick[int64](s.world, 1, 2, 5, 5, -1, -4))
	})
	every(time.Second, func(d driver) { s.countStock(inv, d, pick(s.world, s.checker.items...)) })
	every(500*ms, func(d driver) { s.expect("expiry", inv.ExpireHolds(d, pick(s.world, s.layout.Shards()...))) })
	every(500*ms, func(d driver) { s.expect("archiving", inv.ArchiveCarts(d, pick(s.world, s.layout.Shards()...))) })
	every(200*ms, func(d driver) { s.reopen(inv, d, pick(s.world, s.layout.Shards()...), s.acceptLoss && s.chance(0.4)) })
	if s.durable {
		every(300*ms, func(d driver) {
			s.expect("setting", inv.SetDurable(d, pick(s.world, s.layout.Shards()...), s.chance(0.2)))
		})
	}
	process.Sleep(actor.Forever)
}

// expect counts an outcome, and fails on one that no fault can explain.
func (s *sale) expect(what string, err error) {
	s.tracef("%s: %v", what, err)
	switch code := inventory.CodeOf(err); code {
	case inventory.Damaged, inventory.Rejected, inventory.Overflow, inventory.UnknownCell, inventory.UnknownItem, inventory.RequestIDReused:
		if code != inventory.Damaged || s.checker.losses == 0 {
			s.failf("%s failed with %v", what, err)
		}
	case "":
		if err != nil {
			s.failf("%s failed with no code: %v", what, err)
		}
		s.seen[what+" ok"]++
	default:
		s.seen[what+" "+string(code)]++
	}
}

func (s *sale) randomLines() (lines []inventory.Line) {
	for len(lines) == 0 {
		for _, item := range s.checker.items {
			if s.chance(0.6) {
				lines = append(lines, inventory.Line{Item: item, Quantity: pick[int64](s.world, 1, 1, 2, 3)})
			}
		}
	}
	return lines
}

// shop makes one call, for a new cart, a recent one, or one of any age.
func (s *sale) shop(inv *inventory.Inventory, d driver) {
	all := s.checker.carts
	var c *cart
	switch {
	case len(all) == 0 || s.chance(0.45):
		c = s.checker.newCart(pick(s.world, s.layout.Cells...), s.randomLines())
		if s.durable && s.chance(0.5) {
			c.customer = s.customerIn(c.shard)
		}
	case s.chance(0.6):
		c = pick(s.world, all[max(0, len(all)-4):]...)
	default:
		c = pick(s.world, all...)
	}
	d.audit = s.auditCall(c)
	switch s.dice.IntN(10) {
	case 0, 1, 2:
		lines := pick(s.world, c.lines, s.randomLines())
		s.write("hold", c, lines, func() (inventory.Cart, error) { return d.audit.end(inv.Hold(d, c.id, lines, s.upTo(2*time.Second))) })
	case 3:
		c.cancelSent = true
		waited, sealed := c.waited, c.record.Sealed
		answer, ok := s.write("cancel", c, nil, func() (inventory.Cart, error) {
			return d.audit.end(inv.Cancel(d, c.id, false, c.countOrder(-1)...))
		})
		c.refunded = c.refunded || ok && waited
		if ok && sealed && !answer.Duplicate {
			s.seen["cancel of a sealed order"]++
		}
	case 4:
		s.read(inv, d, c)
	default:
		s.place(inv, d, c, pick(s.world, c.lines, c.lines, nil), s.chance(0.3))
	}
}

func (s *sale) write(what string, c *cart, lines []inventory.Line, call func() (inventory.Cart, error)) (inventory.Cart, bool) {
	began := s.now
	c.asked = append(c.asked, lines)
	c.mayExist++
	answer, err := call()
	s.expect(what, err)
	s.noteShown(c, answer, err)
	if err != nil && inventory.CodeOf(err) != inventory.Unknown && inventory.CodeOf(err) != inventory.CartEnded {
		c.mayExist--
	}
	if e, ok := errors.AsType[*inventory.Error](err); ok && e.Code == inventory.SoldOut {
		if !slices.ContainsFunc(lines, func(line inventory.Line) bool { return line.Item == e.Item && line.Quantity > e.Available }) {
			s.failf("invariant 4: the lines %v were refused with %v", lines, err)
		}
		s.checker.checkCount("sold_out", e.Item, e.Available, began-time.Second)
	}
	return answer, err == nil
}

func (s *sale) place(inv *inventory.Inventory, d driver, c *cart, lines []inventory.Line, waitRemote bool) bool {
	before, lossEpoch := *c, s.shard(c.shard).role.LossEpoch
	answer, ok := s.write("place", c, lines, func() (inventory.Cart, error) {
		return d.audit.end(inv.Place(d, c.id, lines, c.order, waitRemote, c.countOrder(1)...))
	})
	if !ok {
		return false
	}
	if before.acknowledged && !answer.Duplicate && !s.checker.mayBeLost(&before) {
		s.failf("invariant 2: cart %v was placed twice", c.id)
	}
	if answer.Duplicate {
		s.seen["place duplicate"]++
		if _, inShard := s.shard(c.shard).primary[c.keyInShard]; !inShard {
			s.seen["place duplicate from the archive"]++
		}
	}
	c.acknowledged = true
	c.waited = c.waited || waitRemote
	c.lossEpoch = max(c.lossEpoch, lossEpoch)
	s.checker.check()
	return true
}

func (s *sale) read(inv *inventory.Inventory, d driver, c *cart) {
	before := *c
	answer, err := inv.Cart(d, c.id)
	s.expect("read", err)
	s.noteShown(c, answer, err)
	before.cancelSent = c.cancelSent
	missing := inventory.CodeOf(err) == inventory.CartNotFound
	if s.checker.mustBePlaced(&before) && (missing || err == nil && !answer.ShardClosed && answer.State != inventory.Placed) {
		s.failf("invariant 3: order %v was acknowledged, and a read found it %v: %v", c.id, answer.State, err)
	}
}

func (s *sale) addStock(inv *inventory.Inventory, d driver, item string, by int64) {
	began, request := s.now, stockRequest{item, by, fmt.Sprint("request ", s.dice.Uint64())}
	_, err := inv.AddStock(d, item, by, request.id)
	s.expect(map[bool]string{false: "restock", true: "removal"}[by < 0], err)
	if err == nil {
		s.requests = append(s.requests, request)
	} else if e, _ := errors.AsType[*inventory.Error](err); e.Code == inventory.SoldOut {
		s.checker.checkCount("a removal", item, e.Available, began-time.Second)
	}
}

func (s *sale) countStock(inv *inventory.Inventory, d driver, item string) inventory.Stock {
	began := s.now
	stock, err := inv.Stock(d, item)
	if s.expect("count", err); stock.Exact {
		s.seen["exact count"]++
		s.checker.checkCount("an exact count", item, stock.Available, began)
	}
	return stock
}

var errCellAway = errors.New("the old cell is away")

func (s *sale) reopen(inv *inventory.Inventory, d driver, shard inventory.Shard, acceptLoss bool) {
	target := s.shard(shard)
	lossEpoch := target.role.LossEpoch
	if target.primary.number("{"+shard.String()+"}/open") == int64(lossEpoch) {
		return
	}
	if acceptLoss {
		s.checker.accepted[shard] = max(s.checker.accepted[shard], lossEpoch)
		err := inv.AcceptLoss(d, shard, uint64(lossEpoch))
		if s.expect("accepting a loss", err); err == nil {
			s.seen["loss accepted"]++
		}
		return
	}
	if s.durable { // A keeper has the layout and the loss epoch from one map.
		layout := s.layout
		inv = inventory.New(func() inventory.Layout { return layout })
	}
	askedOldCell := false
	err := inv.Reopen(d, shard, uint64(lossEpoch), target.wholeSince, func(d inventory.Driver, settled uint64, place []byte) (page inventory.DroppedPage, _ error) {
		askedOldCell = true
		d.Wait(nil, s.upTo(100*ms))
		old := target.firstRetiredSince(settled)
		switch {
		case s.now < old.backAt && s.mistake.trustsSilence:
			return page, nil
		case s.now < old.backAt:
			return page, errCellAway
		}
		page = old.page(place, s.pageSize)
		s.seen["replayed"] += len(page.Writes)
		if len(place) > 0 {
			s.seen["replayed a later page"]++
		}
		return page, nil
	})
	if !errors.Is(err, errCellAway) {
		if err == nil && !askedOldCell {
			s.seen["reopened with no replay"]++
		}
		s.expect("reopening", err)
	}
}

// checkEnd follows the last fault. With no operator, every shard must open, every unit must be for sale, and the shards
// must then shed all their carts.
func (s *sale) checkEnd(t *actor.Task) {
	inv := s.newHandle()
	call := func() driver { return s.call(t, t) }
	succeed := func(what string, err error) {
		if err != nil {
			s.failf("after the faults, %s failed: %v", what, err)
		}
	}
	for _, shard := range s.layout.Shards() {
		s.reopen(inv, call(), shard, false)
		succeed("expiry", inv.ExpireHolds(call(), shard))
	}
	for _, r := range s.requests {
		if duplicate, err := inv.AddStock(call(), r.item, r.by, r.id); err != nil || !duplicate {
			s.failf("an acknowledged change of stock was lost: %+v: %v", r, err)
		}
	}
	for _, item := range s.checker.items {
		s.buyTheRest(inv, call, item)
	}

	t.Sleep(s.layout.Keep + time.Second)
	for _, shard := range s.layout.Shards() {
		succeed("archiving", inv.ArchiveCarts(call(), shard))
		for _, key := range slices.Sorted(maps.Keys(s.shard(shard).primary)) {
			if strings.Contains(key, "}/cart/") || strings.Contains(key, "}/due/") {
				s.failf("after the faults, a shard still has %s", key)
			}
		}
	}
	for _, c := range s.checker.carts {
		if c.acknowledged {
			s.read(inv, call(), c)
		}
		if c.acknowledged && !c.cancelSent && c.record.State != inventory.Placed {
			s.seen["order given up"]++
		}
	}
}

func (s *sale) buyTheRest(inv *inventory.Inventory, call func() driver, item string) {
	stock := s.countStock(inv, call(), item)
	for tries := 0; !stock.Exact && tries < 3; tries++ { // A top-up may be running.
		stock = s.countStock(inv, call(), item)
	}
	if !stock.Exact {
		s.failf("after the faults, the count of %s is %+v", item, stock)
	}
	buy := func(n int64) bool {
		c := s.checker.newCart(pick(s.world, s.layout.Cells...), []inventory.Line{{Item: item, Quantity: n}})
		return s.place(inv, call(), c, c.lines, false)
	}
	if stock.Available > 0 && !buy(stock.Available) {
		s.failf("after the faults, the last %d of %s cannot be bought", stock.Available, item)
	}
	if soldOut := s.seen["place sold_out"]; buy(1) || s.seen["place sold_out"] == soldOut {
		s.failf("after the last unit, %s is not sold out", item)
	}
}
