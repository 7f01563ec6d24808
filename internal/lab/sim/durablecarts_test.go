package sim

import (
	"io"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	cartInFeed          Happening = "orders that a feed showed"
	cartKeeperOverruled Happening = "sales that ended as a keeper was overruled"
)

// These are the runs of TestCartSeeds with a durable inventory. Whatever any answer or the feed has shown of a finished cart must last.
func TestDurableCartSeeds(t *testing.T) {
	leaveToFullRun(t)
	sweep(t, runDurableCarts, seedsToRun(quickCartSeeds), enoughCartSeeds, Happenings{cartFetched, cartInDoubt, cartShardClosed, cartInFeed})
}

func runDurableCarts(seed uint64, trace io.Writer) Outcome {
	return runSale(seed, trace, true, func(s *cartSale, _ *fate) { s.wait(turmoil) })
}

func (s *cartSale) makeShardsDurable(t *actor.Task) {
	c := s.newCaller(t, s.cells[0])
	for _, shard := range s.layout().Shards() {
		err := c.inv.SetDurable(c.driver(t, patience), shard, true)
		s.must(err == nil, "shard %v did not become durable: %v", shard, err)
	}
	s.durableCells = s.layout().Cells
}

// endOnceAKeeperIsOverruled ends the run if an operator fails the inventory over without a keeper's log. That may drop writes
// that waited, so no promise holds until a repair. TestHastyOperatorSeeds goes on from there.
func (s *cartSale) endOnceAKeeperIsOverruled() {
	for _, span := range s.chronicle.Map.Spans {
		_, _, ofInventory := inventory.SplitTableName(span.Table)
		s.hadKeeper[span.Home] = s.hadKeeper[span.Home] || len(span.WithoutCandidate().Keepers()) > 0
		for _, r := range span.RetiredCopies {
			if ofInventory && r.Uncertain && s.hadKeeper[r.Copy] {
				s.must(s.chronicle.MayLoseAnything(r.Cell), "P30: nobody has accepted an unknown loss, and a failover has left %s", describeSpan(span))
				s.note(cartKeeperOverruled, nil)
				panic(stopped{})
			}
		}
	}
	s.after(50*ms, s.endOnceAKeeperIsOverruled)
}

// isDurable reports whether a shard had its setting before the faults, or has it now. A later cell's may be failed over first.
func (s *cartSale) isDurable(shard fleet.PlacedShard) bool {
	if !s.durable || slices.Contains(s.durableCells, shard.Cell) {
		return s.durable
	}
	_, found := s.rows(shard.Span, shard.Span.Home)[string(inventory.DurableKey([]byte("{"+shard.Shard.String()+"}/")))]
	return found
}

// customerIn returns a customer whose keys are in a shard.
func (s *cartSale) customerIn(shard inventory.Shard) string {
	for n := 0; ; n++ {
		if own, _ := s.layout().ShardOfCustomer(shard.Cell, strconv.Itoa(n)); own == shard {
			return strconv.Itoa(n)
		}
	}
}

// countOrder returns the operation by which a durable sale counts a cart's order in a customer's key, or with -1 its cancel.
func (s *cartSale) countOrder(cart *soldCart, by int64) []inventory.KeyOp {
	if !s.durable {
		return nil
	}
	shard, _ := s.layout().ShardOf(cart.id)
	return []inventory.KeyOp{{Customer: s.customerIn(shard), Op: kv.Op{Kind: kv.Add, Key: []byte("orders"), By: by, TTL: 24 * time.Hour}}}
}

func (c *cartCaller) checkOrderCounts(t *actor.Task, orders map[inventory.Shard]int) {
	for _, shard := range c.layout().Shards() {
		row, err := c.inv.Key(c.driver(t, patience), shard.Cell, c.customerIn(shard), []byte("orders"))
		if counted, _ := strconv.Atoi(string(row.Value)); err != nil || counted != orders[shard] {
			c.failf("P25: shard %v has %d orders, and the key that counts them has %q: %v", shard, orders[shard], row.Value, err)
		}
	}
}

// followFeed reads the inventory's feed from now on, as a warehouse would.
func (c *cartCaller) followFeed(t *actor.Task) {
	var follow func(t *actor.Task, part changefeed.Part)
	follow = func(t *actor.Task, part changefeed.Part) {
		for ; ; t.Sleep(c.between(0, 300*ms)) {
			result := c.send(t, inventory.Carts, kv.Command{Ops: []kv.Op{part.Request(changefeed.MaxPageSize)}, Timeout: time.Second})
			if result.Code != kv.OK {
				continue
			}
			page, err := part.Advance(&result)
			if err != nil || len(page.Parts) == 0 {
				return
			}
			for _, change := range page.Changes {
				if id, record, changed, _ := inventory.CartOfChange(change.Key, change.Value); changed {
					if c.observe(c.carts[id.Random], 0, record); record.State == inventory.Placed {
						c.note(cartInFeed, nil)
					}
				}
			}
			part = page.Parts[0]
			for _, other := range page.Parts[1:] {
				t.Go(func(t *actor.Task) { follow(t, other) })
			}
		}
	}
	follow(t, changefeed.Start(kv.Segment{Last: math.MaxUint64}, false)[0])
}

func (sh *shop) setDurable(durable bool) {
	sh.insist(directory.MethodAlterTable, adminapi.TableChange{Name: inventory.Carts.Name(shopName), Durable: &durable})
	sh.wait(5 * time.Second)
}

func TestStoryADurableShardOpensWithoutItsOldCell(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		placed := []inventory.CartID{sh.sell(1, nil, false)}
		sh.setDurable(true)
		canceled, held, dropped := sh.sell(4, nil, false), sh.newID(), sh.newID()
		placed = append(placed, sh.sell(2, nil, false))
		sh.gives("")(sh.inv.Cancel(sh.driver(), canceled, false))
		old := sh.failOverAfter(func() {
			sh.gives("")(sh.inv.Hold(sh.driver(), held, mugs(5), time.Hour))
			hasty := shopDriver{sh, sh.now + time.Second}
			sh.gives(inventory.Unknown)(sh.inv.Place(hasty, dropped, mugs(7), nil, false))
			sh.gives(inventory.Unavailable)(sh.inv.Cart(shopDriver{sh, sh.now + time.Second}, dropped))
			sh.mustBe(inventory.Placed, placed...)
		})
		sh.mustOpenByItself()
		sh.mustBe(inventory.Placed, placed...)
		sh.mustBe(inventory.Canceled, canceled)
		sh.gives("")(sh.inv.Place(sh.driver(), held, mugs(5), nil, false))
		sh.mustHaveSold(8)

		old.each((*machine).start) // A replay would now sell the dropped units twice.
		sh.wait(15 * time.Second)
		sh.gives(inventory.CartNotFound)(sh.inv.Cart(sh.driver(), dropped))
	})
}

func TestStoryAShardThatIsNoLongerDurableWaitsForItsDroppedCarts(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		sh.setDurable(true)
		sh.setDurable(false)
		var dropped inventory.CartID
		old := sh.failOverAfter(func() { dropped = sh.sell(3, nil, false) })
		sh.mustStay(adminapi.ShardClosed, "once "+old.name+" is back")
		old.each((*machine).start)
		sh.mustOpenByItself()
		sh.mustBe(inventory.Placed, dropped)
	})
}

func TestStoryAnInventoryIsDurableByDefaultOnlyWhereOrdersOutlastARegion(t *testing.T) {
	for name, c := range map[string]struct {
		cells   int
		durable bool
	}{"three regions": {3, true}, "two regions": {2, false}} {
		t.Run(name, func(t *testing.T) {
			tellOfShop(t, fleetOf(c.cells), time.Hour, func(sh *shop) {
				for _, name := range []string{shopName, "new", "new"} {
					sh.insist(directory.MethodCreateInventory, adminapi.InventorySpec{Name: name, ChooseWait: true})
					sh.settle()
					layout, _ := sh.chronicle.Map.InventoryLayout(name)
					sh.must(layout.Durable == (c.durable && name != shopName), "inventory %s is %+v", name, layout)
				}
			})
		})
	}
}

func TestStoryADurableShardWithAKeeperSellsWithoutItsStandby(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		sh.setDurable(true)
		span := sh.shard().Span
		home, standby := sh.site(span.Home.Cell), sh.site(span.Standby.Cell)
		sh.routes.cut(sh.routes.bothWays(home, standby))
		sh.wait(10 * time.Second)
		began := sh.now
		kept := sh.sell(3, nil, false)
		sh.mustBe(inventory.Placed, kept)
		sh.must(sh.now-began < time.Second, "the order and its read took %v", sh.now-began)

		// Another cell needs the shard's units, and they leave it by way of the keeper.
		sh.cell = sh.site(span.Keeper.Cell)
		sh.gives("")(sh.inv.Cancel(sh.driver(), sh.sell(shopStock-3, nil, false), false))

		sh.cell = home
		sh.failOverAfter(func() {})
		sh.mustOpenByItself()
		sh.mustBe(inventory.Placed, kept)
		sh.mustHaveSold(3)
		home.each((*machine).start)
	})
}

// The standby still has the old setting when it is promoted.
func TestStoryAShardIsMadePlainWhileItsOnlyStandbyIsOutOfReach(t *testing.T) {
	for name, again := range map[string]bool{"it stays plain": false, "it is made durable again": true} {
		t.Run(name, func(t *testing.T) {
			settings := plainFleet()
			settings.cells = 2
			tellOfShop(t, settings, time.Hour, func(sh *shop) {
				sh.setDurable(true)
				sh.gives("")(sh.inv.Cancel(sh.driver(), sh.sell(10, nil, false), false)) // The shard has units now.
				var dropped inventory.CartID
				old := sh.failOverAfter(func() {
					sh.setDurable(false)
					dropped = sh.sell(3, nil, false)
					if again {
						sh.setDurable(true)
					}
				})
				sh.mustStay(adminapi.ShardClosed, "once "+old.name+" is back")
				old.each((*machine).start)
				sh.mustOpenByItself()
				sh.mustBe(inventory.Placed, dropped)
			})
		})
	}
}
