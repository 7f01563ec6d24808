package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/shardkeeper"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these runs callers in every cell use an inventory, under all the faults of TestFleetSeeds. The callers die too.

const quickCartSeeds, enoughCartSeeds = 6, 200

const (
	cartFetched     Happening = "carts that fetched units"
	cartInDoubt     Happening = "calls on carts with no answer"
	cartSoldOut     Happening = "carts told sold_out"
	cartShardClosed Happening = "carts that found their shard closed"
	cartReplayed    Happening = "acknowledged orders that a failover dropped"
	cartLateCancel  Happening = "archived orders canceled"
	cartReturned    Happening = "orders returned in part"
	cartCallerDied  Happening = "callers that died"
	cartLossAgreed  Happening = "shards whose loss was accepted"
	cartRepaired    Happening = "inventories repaired"
)

func TestCartSeeds(t *testing.T) {
	leaveToFullRun(t)
	sweep(t, runCarts, seedsToRun(quickCartSeeds), enoughCartSeeds, Happenings{
		cartFetched, cartInDoubt, cartSoldOut, cartShardClosed, cartReplayed, cartLateCancel, cartReturned, cartCallerDied, cartLossAgreed, cartRepaired,
	})
}

func runCarts(seed uint64, trace io.Writer) Outcome {
	return runCartsWith(seed, trace, func(s *cartSale, _ *fate) { s.wait(turmoil) })
}

// runCartsWith calls waitOut while the faults go on.
func runCartsWith(seed uint64, trace io.Writer, waitOut func(*cartSale, *fate)) Outcome {
	return runSale(seed, trace, false, waitOut)
}

func runSale(seed uint64, trace io.Writer, durable bool, waitOut func(*cartSale, *fate)) Outcome {
	w := newWorld(seed, trace)
	settings := randomFleet(w.dice)
	settings.tables, settings.cell.nodes = settings.tables[:1], 3
	settings.backlog = pick[uint64](w.dice, 64<<10, 64<<20, 64<<20)
	return playFleet(w, settings, func(g *globe) {
		keep := pick(g.dice, time.Second, 5*time.Second, time.Hour)
		spec := adminapi.InventorySpec{Name: shopName, Shards: pick(g.dice, 1, 1, 2), Keep: adminapi.MillisOf(keep), WaitRemote: durable}
		if durable {
			spec.Feed = adminapi.MillisOf(time.Hour)
		}
		g.insist(directory.MethodCreateInventory, spec)
		g.settle()
		s := &cartSale{globe: g, durable: durable, scheduler: actor.NewScheduler(nil), lossAccepted: map[inventory.Shard]bool{}}
		s.hadKeeper = map[fleet.Copy]bool{}
		defer s.scheduler.Close()
		s.inTask(s.stockItems)
		if durable {
			s.inTask(s.makeShardsDurable)
		}
		s.endOnceAKeeperIsOverruled()
		selling := s.start(s.sell)
		faults := tempt(g)
		faults.blows = append(faults.blows, slices.Repeat([]blow{(*fate).splitBrain}, 1+len(faults.blows)/8)...)
		waitOut(s, faults)
		faults.over = true
		g.heal()
		g.wait(5 * time.Second) // Sales go on while the shards reopen.
		s.inTask(func(*actor.Task) { selling.Stop() })
		s.recover()
		s.inTask(s.checkBooks)
	})
}

// A cartSale is the callers of one run, and what they were told.
type cartSale struct {
	*globe
	scheduler *actor.Scheduler
	wakeAt    time.Duration
	durable   bool
	wandering float64 // Added to the share of carts that begin in any cell's shard.

	durableCells []string            // Their shards were durable before the faults.
	hadKeeper    map[fleet.Copy]bool // By home.

	items        []string
	carts        []*soldCart
	deliveries   []*stockDelivery
	sellOuts     []sellOut
	lossAccepted map[inventory.Shard]bool
}

// runTasks lets the callers go on, now and whenever one's sleep ends.
func (s *cartSale) runTasks() {
	if wake := s.scheduler.Run(s.now, kv.TimestampOf(epoch.Add(s.now))); wake < s.now+time.Hour && (wake < s.wakeAt || s.wakeAt <= s.now) {
		s.wakeAt = wake
		s.after(wake-s.now, s.runTasks)
	}
}

func (s *cartSale) start(f func(*actor.Task)) *actor.Task {
	s.after(0, s.runTasks)
	return s.scheduler.Go(f)
}

func (s *cartSale) inTask(f func(*actor.Task)) {
	s.must(s.until(fleetPatience, s.start(f).Ended), "the inventory did not answer for %v", fleetPatience)
}

// A cartCaller is one process. It knows only what its cell knows of the fleet, and is on that cell's side of every cut.
type cartCaller struct {
	*cartSale
	site    *site
	process *actor.Task
	client  *rangeClient
	inv     *inventory.Inventory
}

func (s *cartSale) newCaller(process *actor.Task, in *site) *cartCaller {
	unaware := s.durable && s.chance(0.3) // Its layout is from before the inventory became durable.
	return &cartCaller{s, in, process, newRangeClient(in, nil), inventory.New(func() inventory.Layout {
		layout := s.layout()
		layout.Durable = layout.Durable && !unaware
		return layout
	})}
}

func (s *cartSale) layout() inventory.Layout {
	layout, _ := s.chronicle.Map.InventoryLayout(shopName)
	return layout
}

func (c *cartCaller) driver(t *actor.Task, timeout time.Duration) inventory.Driver {
	return shardkeeper.TaskDriver{Task: t, Deadline: t.Now() + timeout, Send: c.send, Background: func(f func(inventory.Driver)) {
		c.process.Go(func(t *actor.Task) { f(c.driver(t, 5*time.Second)) })
	}}
}

// send repeats a command that was refused for load, as the client does.
func (c *cartCaller) send(t *actor.Task, table inventory.Table, cmd kv.Command) kv.Result {
	const longestPause = 200 * ms
	for deadline := c.now + cmd.Timeout; ; cmd.Timeout = deadline - c.now {
		if result := c.sendOnce(t, table, cmd); result.Code != kv.Overloaded || deadline-c.now <= longestPause {
			return result
		}
		t.Sleep(c.between(ms, longestPause))
	}
}

func (c *cartCaller) sendOnce(t *actor.Task, table inventory.Table, cmd kv.Command) kv.Result {
	span, known := c.site.stored.SpanAt(table.Name(shopName), cmd.Position())
	if !known {
		return kv.Result{Code: kv.NoQuorum}
	}
	cmd.Table = span.Home.Table
	return actor.Await(t, func(done func(kv.Result)) {
		c.client.Exec(span.Home.Cell, cmd, cmd.Timeout, func(result kv.Result) {
			done(result)
			c.runTasks()
		})
	})
}

func (s *cartSale) stockItems(t *actor.Task) {
	c := s.newCaller(t, s.cells[0])
	for i, units := range []int64{3, 20, 50, 200, 400, 3000} {
		s.items = append(s.items, fmt.Sprint("item-", i, "-", s.IntN(1000)))
		c.deliver(c.driver(t, patience), s.newDelivery(s.items[i], units))
	}
}

func (s *cartSale) newDelivery(item string, units int64) *stockDelivery {
	s.deliveries = append(s.deliveries, &stockDelivery{Line: inventory.Line{Item: item, Quantity: units}, id: fmt.Sprint("delivery-", len(s.deliveries))})
	return s.deliveries[len(s.deliveries)-1]
}

// sell keeps a process running in each cell, and kills one now and then.
func (s *cartSale) sell(t *actor.Task) {
	for processes := map[*site]*actor.Task{}; ; t.Sleep(s.between(0, 2*time.Second)) {
		victim := pick(s.dice, s.cells...)
		for _, in := range s.cells {
			if processes[in] != nil && (in == victim || in.destroyed) {
				s.note(cartCallerDied, nil)
				processes[in].Stop()
				delete(processes, in)
			}
			if processes[in] == nil && !in.destroyed {
				processes[in] = t.Go(func(t *actor.Task) { s.newCaller(t, in).run() })
			}
		}
	}
}

func (c *cartCaller) run() {
	if c.durable {
		c.process.Go(c.followFeed)
	}
	for ; ; c.process.Sleep(c.between(0, 250*ms)) {
		c.process.Go(func(t *actor.Task) {
			d := c.driver(t, pick(c.dice, 300*ms, 2*time.Second, 2*time.Second, 15*time.Second))
			switch n := c.IntN(20); {
			case n == 0:
				c.deliver(d, c.newDelivery(pick(c.dice, c.items...), pick[int64](c.dice, 2, 20, 60)))
			case n == 1:
				c.deliver(d, pick(c.dice, c.deliveries...))
			case n < 9 && len(c.carts) > 0:
				old := pick(c.dice, c.carts[max(0, len(c.carts)-pick(c.dice, 10, 300)):]...)
				pick(c.dice, c.place, c.read, c.cancel, c.takeBack)(d, old)
			default:
				pick(c.dice, c.place, c.place, c.hold)(d, c.newCart(d))
			}
		})
	}
}

func (c *cartCaller) newCart(d inventory.Driver) *soldCart {
	cells := c.layout().Cells
	id := inventory.CartID{Cell: c.site.name, Born: d.Wall(), Random: uint64(len(c.carts))}
	if c.chance(0.1+c.wandering) || !slices.Contains(cells, id.Cell) {
		id.Cell = pick(c.dice, cells...)
	}
	cart := &soldCart{id: id, began: c.now}
	for len(cart.lines) == 0 {
		for _, item := range c.items {
			if c.chance(0.25) {
				cart.lines = append(cart.lines, inventory.Line{Item: item, Quantity: 1 + c.Int64N(3)})
			}
		}
	}
	c.carts = append(c.carts, cart)
	return cart
}

func (c *cartCaller) hold(d inventory.Driver, cart *soldCart) {
	c.change(cart, inventory.Held, func() (inventory.Cart, error) {
		return c.inv.Hold(d, cart.id, cart.lines, pick(c.dice, 500*ms, 5*time.Second, time.Hour))
	})
}

func (c *cartCaller) place(d inventory.Driver, cart *soldCart) {
	c.change(cart, inventory.Placed, func() (inventory.Cart, error) {
		waits := c.chance(0.2)
		answer, err := c.inv.Place(d, cart.id, cart.lines, []byte(cart.id.String()), waits, c.countOrder(cart, 1)...)
		cart.waited = cart.waited || (waits || c.durable) && err == nil
		return answer, err
	})
}

func (c *cartCaller) cancel(d inventory.Driver, cart *soldCart) {
	c.change(cart, inventory.Canceled, func() (inventory.Cart, error) { return c.inv.Cancel(d, cart.id, false, c.countOrder(cart, -1)...) })
}
