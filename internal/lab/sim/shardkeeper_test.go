package sim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/shardkeeper"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	shopName  = "shop"
	shopStock = 600
)

// A shop sells mugs from a real inventory, through the shard of one cell.
type shop struct {
	*orderLog
	inv   *inventory.Inventory
	cell  *site
	carts uint64
}

func tellOfShop(t *testing.T, settings fleetSettings, keep time.Duration, story func(*shop)) {
	leaveToFullRun(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+seedsToRun(1); seed++ {
		outcome := playFleet(newWorld(seed, openTrace(t)), settings, func(g *globe) {
			g.insist(directory.MethodCreateInventory, adminapi.InventorySpec{Name: shopName, Keep: adminapi.MillisOf(keep)})
			g.settle()
			sh := &shop{orderLog: newOrderLog(g, nil), cell: pick(g.dice, g.cells...)}
			sh.inv = inventory.New(func() inventory.Layout { layout, _ := g.chronicle.Map.InventoryLayout(shopName); return layout })
			sh.gives("")(sh.inv.AddStock(sh.driver(), "mug", shopStock, "delivery"))
			story(sh)
		})
		if outcome.Failure != nil {
			t.Fatalf("seed %d failed %v\n%s", seed, outcome.Failure, replay(t, seed))
		}
	}
}

// A shopDriver runs the inventory protocol within a story, one command at a time.
type shopDriver struct {
	shop     *shop
	deadline time.Duration
}

func (sh *shop) driver() shopDriver { return shopDriver{sh, sh.now + time.Minute} }

// Exec follows a span that moves or a range that splits, as the client does.
func (d shopDriver) Exec(table inventory.Table, cmd kv.Command) kv.Result {
	for giveUp := d.shop.now + cmd.Timeout; ; d.shop.wait(50 * ms) {
		result := d.attempt(table, cmd)
		if result.Code != kv.NotHome && result.Code != kv.NoLease && result.Code != kv.Moved || d.shop.now >= giveUp {
			return result
		}
	}
}

func (d shopDriver) attempt(table inventory.Table, cmd kv.Command) kv.Result {
	result, answered := kv.Result{Code: kv.Interrupted}, false
	span, _ := d.shop.chronicle.Map.SpanAt(table.Name(shopName), cmd.Position())
	d.shop.send(span.Home, cmd, func(r kv.Result) { result, answered = r, true })
	d.shop.until(cmd.Timeout, func() bool { return answered })
	return result
}

func (d shopDriver) Each(n int, f func(inventory.Driver, int)) {
	for i := range n {
		f(d, i)
	}
}

func (d shopDriver) Go(func(inventory.Driver))                   {}
func (d shopDriver) Wait(_ <-chan struct{}, limit time.Duration) { d.shop.wait(limit) }
func (d shopDriver) Remaining() time.Duration                    { return d.deadline - d.shop.now }
func (d shopDriver) Now() time.Duration                          { return d.shop.now }
func (d shopDriver) Wall() kv.Timestamp {
	return d.shop.directory.those((*machine).up)[0].process.time().Wall
}

func (sh *shop) gives(want inventory.Code) func(any, error) {
	return func(_ any, err error) { sh.must(inventory.CodeOf(err) == want, "got %v, want the code %q", err, want) }
}

func mugs(n int64) []inventory.Line { return []inventory.Line{{Item: "mug", Quantity: n}} }

func (sh *shop) newID() inventory.CartID {
	sh.carts++
	return inventory.CartID{Cell: sh.cell.name, Born: sh.driver().Wall(), Random: sh.carts}
}

func (sh *shop) sell(n int64, order []byte, waitRemote bool) inventory.CartID {
	id := sh.newID()
	sh.gives("")(sh.inv.Place(sh.driver(), id, mugs(n), order, waitRemote))
	return id
}

func (sh *shop) mustBe(state inventory.State, ids ...inventory.CartID) {
	for _, id := range ids {
		cart, err := sh.inv.Cart(sh.driver(), id)
		sh.must(err == nil && cart.State == state, "cart %v is %v, not %v: %v", id, cart.State, state, err)
	}
}

// mustHaveSold sells all the other mugs, and fails if there is one more.
func (sh *shop) mustHaveSold(n int64) {
	sh.gives(inventory.SoldOut)(sh.inv.Place(sh.driver(), sh.newID(), mugs(shopStock-n+1), nil, false))
	sh.sell(shopStock-n, nil, false)
}

func (sh *shop) shard() fleet.PlacedShard {
	all := sh.chronicle.Map.Shards()
	return all[slices.IndexFunc(all, func(s fleet.PlacedShard) bool { return s.Cell == sh.cell.name })]
}

func (sh *shop) askKeeper(method string) adminapi.ShardStatus {
	return sh.askKeeperOf(sh.shard, method)
}

// askKeeperOf looks the shard up for each attempt.
func (g *globe) askKeeperOf(shard func() fleet.PlacedShard, method string) (status adminapi.ShardStatus) {
	g.await(method, func() (err error) {
		to, answered := shardkeeper.Address(shard()), false
		cmd := actor.CallCommand(to, method, shardkeeper.RequestFor(shard()))
		newRangeClient(g.site(to.Cell), nil).Exec(to.Cell, cmd, shardkeeper.AcceptLossTimeout, func(result kv.Result) {
			err, answered = actor.ParseReply(to, result, &status), true
		})
		g.until(time.Minute, func() bool { return answered })
		return err
	})
	return status
}

func (sh *shop) mustOpenByItself() {
	sh.await("the reopening", func() error { return sh.inv.CheckOpen(sh.driver(), sh.shard().Shard) })
}

// mustStay fails unless the shard is still closed after a while, for a reason that has a phrase.
func (sh *shop) mustStay(state adminapi.ShardState, phrase string) {
	sh.wait(15 * time.Second)
	status := sh.askKeeper(shardkeeper.MethodStatus)
	sh.must(status.State == state && strings.Contains(status.Reason, phrase), "the status is %q, %v", status.State, status)
	sh.gives(inventory.ShardClosed)(sh.inv.Place(sh.driver(), sh.newID(), mugs(1), nil, false))
}

func (sh *shop) mustNotForget(s *site) {
	listed := adminapi.ForgetRequest{Cell: s.name}
	for _, r := range sh.shard().Span.RetiredCopies {
		listed.RetiredCopies = append(listed.RetiredCopies, adminapi.NameRetiredCopy(sh.shard().Span, r))
	}
	for _, req := range []adminapi.ForgetRequest{listed, {Cell: s.name, All: true}} {
		_, err := ask[json.RawMessage](sh.directory, directory.MethodForget, req)
		sh.must(refusalCode(err) == adminapi.CodeShardClosed, "%+v gave %v", req, err)
	}
}

// failOverAfter has the shard's home make some writes that its standby and its keeper never get, and then fails it over.
func (sh *shop) failOverAfter(write func()) (old *site) {
	old = sh.site(sh.shard().Span.Home.Cell)
	link := sh.routes.bothWays(old, sh.site(sh.shard().Span.Standby.Cell))
	if keeper := sh.shard().Span.Keeper; keeper != nil {
		link = append(link, sh.routes.bothWays(old, sh.site(keeper.Cell))...)
	}
	sh.routes.cut(link)
	write()
	old.each((*machine).cutPower)
	sh.failOverAndWait(old)
	sh.routes.mend(link)
	return old
}

func TestStoryAShardReopensByItselfWithItsDroppedCarts(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		held := sh.newID()
		sh.gives("")(sh.inv.Hold(sh.driver(), held, mugs(5), time.Hour))
		placed := []inventory.CartID{held, sh.sell(1, nil, true)}
		old := sh.failOverAfter(func() {
			sh.gives("")(sh.inv.Place(sh.driver(), held, nil, nil, false))
			for range 12 { // The salvage takes several pages.
				placed = append(placed, sh.sell(2, bytes.Repeat([]byte("x"), 60<<10), false))
			}
		})
		sh.mustStay(adminapi.ShardClosed, "once "+old.name+" is back")
		sh.gives(inventory.ShardClosed)(sh.inv.Cart(sh.driver(), placed[2]))
		sh.mustNotForget(old)

		old.each((*machine).start)
		sh.mustOpenByItself()
		sh.operator.salvage(old)
		sh.insist(directory.MethodFailback, adminapi.CellRequest{Cell: old.name})
		sh.settle()
		sh.mustBe(inventory.Placed, placed...)
		for key := range sh.rows(sh.shard().Span, sh.shard().Span.Home) {
			sh.must(!strings.Contains(key, "/due/"), "a dropped delete of %s was not replayed", key)
		}
		sh.mustHaveSold(30)
	})
}

// The second failover drops nothing that matters, so the shard does not wait for that cell.
func TestStoryAShardThatIsFailedOverTwiceReopensFromItsFirstHome(t *testing.T) {
	settings := plainFleet()
	settings.cells = 4
	tellOfShop(t, settings, time.Hour, func(sh *shop) {
		var dropped inventory.CartID
		first := sh.failOverAfter(func() { dropped = sh.sell(3, nil, false) })
		sh.must(sh.until(patience, func() bool { return sh.shard().Span.Standby != nil }), "the shard got no new standby")
		second := sh.failOverAfter(func() {})
		sh.mustStay(adminapi.ShardClosed, "once "+first.name+" is back")
		sh.mustNotForget(second)
		first.each((*machine).start)
		sh.mustOpenByItself()
		sh.mustBe(inventory.Placed, dropped)
		second.each((*machine).start)
		sh.wait(20 * time.Second)
		sh.mustHaveSold(3)
	})
}

func TestStoryAnOperatorGivesUpTheCartsOfACellThatNeverReturns(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		kept := sh.sell(1, nil, true)
		var dropped inventory.CartID
		old := sh.failOverAfter(func() { dropped = sh.sell(3, nil, false) })
		status := sh.askKeeper(shardkeeper.MethodAcceptLoss)
		sh.must(status.State == adminapi.ShardOpen && status.LossAccepted, "%v", status)
		sh.mustHaveSold(1)

		old.each((*machine).start) // After all. A replay would now sell the dropped units twice.
		sh.wait(15 * time.Second)
		sh.mustBe(inventory.Placed, kept)
		sh.gives(inventory.CartNotFound)(sh.inv.Cart(sh.driver(), dropped))
	})
}

func TestStoryAShardLosesNothingIfItsOldCellHasJustReturned(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		var dropped inventory.CartID
		oldCopy := sh.shard().Span.Home.Table
		old := sh.failOverAfter(func() { dropped = sh.sell(3, nil, false) })
		sh.routes.detained = func(p *rangeCall) bool { return p.cmd.Table == oldCopy }
		old.each((*machine).start)
		sh.wait(5 * time.Second)
		sh.after(4*time.Second, func() { sh.routes.detained = nil })
		status := sh.askKeeper(shardkeeper.MethodAcceptLoss)
		sh.must(status.State == adminapi.ShardOpen && !status.LossAccepted, "%v", status)
		sh.mustBe(inventory.Placed, dropped)
	})
}

// Rows stand in for the entries that the backlog has lost, and those show no deletes.
func TestStoryAShardIsNotReopenedFromABacklogThatOverflowed(t *testing.T) {
	tellOfShop(t, withShortBacklog(), time.Hour, func(sh *shop) {
		old := sh.failOverAfter(func() {
			for range 8 {
				sh.sell(1, bytes.Repeat([]byte("x"), 20<<10), false)
				sh.wait(500 * ms)
			}
		})
		old.each((*machine).start)
		sh.mustStay(adminapi.ShardClosed, "backlog overflowed")
		sh.mustNotForget(old)
		sh.must(sh.askKeeper(shardkeeper.MethodAcceptLoss).LossAccepted, "the loss was not accepted")
		sh.mustHaveSold(0)
	})
}

// The home has lost sales that no backlog lists, so not even an operator may open the shard.
func TestStoryAnAdoptedShardStaysClosed(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		sh.victim = sh.cell
		goBack := sh.cell.prepareRestore()
		sh.sell(3, nil, true)
		sh.wait(2 * time.Second)
		goBack()
		sh.settle() // It adopts the home.
		sh.mustStay(adminapi.ShardNeedsRepair, "counted again")
		status := sh.askKeeper(shardkeeper.MethodAcceptLoss)
		sh.must(status.State == adminapi.ShardNeedsRepair, "%v", status)
		sh.mustNotForget(sh.site(sh.shard().Span.RetiredCopies[0].Cell))
		panic(stopped{}) // The usual end of a run forgets every retired copy.
	})
}

func TestStoryANewShardOpensInASpanThatWasFailedOver(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		newShard := inventory.Shard{Cell: fmt.Sprint(regions[0], "-2")}
		parent, _ := sh.chronicle.Map.SpanAt(inventory.Carts.Name(shopName), newShard.Position())
		sh.cell = sh.site(parent.Home.Cell)
		old := sh.failOverAfter(func() { sh.sell(3, nil, false) })

		sh.cell = sh.addCell()
		sh.must(sh.until(patience, func() bool {
			return slices.ContainsFunc(sh.chronicle.Map.Shards(), func(s fleet.PlacedShard) bool { return s.Cell == sh.cell.name })
		}), "the new cell got no shard")
		sh.must(sh.shard().Span.LossEpoch != 0, "the scene is not set: the new shard has no loss epoch")
		sh.mustOpenByItself()
		sh.sell(1, nil, false)

		old.each((*machine).start)
		sh.cell = old
		sh.mustOpenByItself()
		sh.mustHaveSold(4)
	})
}

func TestStoryHoldsExpireAndCartsAreArchivedThoughTheShardsLeaderDies(t *testing.T) {
	const keep = 20 * time.Second
	tellOfShop(t, plainFleet(), keep, func(sh *shop) {
		held, lasting := sh.newID(), sh.newID()
		sh.gives("")(sh.inv.Hold(sh.driver(), lasting, mugs(7), time.Hour))
		sh.gives("")(sh.inv.Hold(sh.driver(), held, mugs(5), 3*time.Second))
		placed := sh.sell(1, nil, false)
		leader := sh.cell.leaderOf(sh.cell.rangeAt(sh.shard().Span.Home.Table, sh.shard().Position()))
		leader.kill()
		sh.wait(6 * time.Second)
		sh.mustBe(inventory.Expired, held)

		cartsInShard := func() (count int) {
			for key := range sh.rows(sh.shard().Span, sh.shard().Span.Home) {
				count += strings.Count(key, "/cart/")
			}
			return count
		}
		sh.must(cartsInShard() == 3, "a cart was archived early")
		sh.wait(keep + 3*time.Second)
		sh.must(cartsInShard() == 1, "the shard has %d carts, and should have only the hold", cartsInShard())
		sh.mustBe(inventory.Placed, placed)
		sh.mustBe(inventory.Expired, held)
		sh.mustBe(inventory.Held, lasting)
		sh.mustHaveSold(8)
	})
}

func TestStoryAnInventoryOfOneCellGainsStandbysWithTheSecond(t *testing.T) {
	settings := plainFleet()
	settings.cells = 1
	tellOfShop(t, settings, time.Hour, func(sh *shop) {
		early := sh.sell(400, nil, false) // More than the shard's share.
		sh.gives(inventory.Unavailable)(sh.inv.Place(shopDriver{sh, sh.now + time.Second}, sh.newID(), mugs(1), nil, true))

		sh.addCell()
		sh.must(sh.until(patience, func() bool { return len(sh.chronicle.Map.Cells) == 2 }), "the new cell did not register")
		sh.wait(2 * fleetPace.Settle)
		sh.settle()
		late := sh.sell(150, nil, true)
		old := sh.failOverAfter(func() {})
		sh.mustBe(inventory.Placed, early, late)
		old.each((*machine).start)
		sh.mustOpenByItself()
		hasStandby := func() bool { // Until then the item's home grants nothing.
			home, _ := sh.chronicle.Map.SpanAt(inventory.Items.Name(shopName), keyspace.PositionOf([]byte("{mug}")))
			return home.Standby != nil
		}
		sh.must(sh.until(patience, hasStandby), "the item's home has no standby")
		sh.wait(fleet.RenewEvery) // For its cell to hear of that.
		sh.mustHaveSold(550)
	})
}

func TestStoryCartsFetchUnitsWhileTheStreamsOfOrdersStandStill(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		sh.routes.detained = func(p *rangeCall) bool {
			span, _ := sh.chronicle.Map.SpanAt(plainTable.Name, p.cmd.Position())
			return pullIn(&p.cmd) != nil && p.cmd.Table == span.Home.Table
		}
		sh.placeEverywhere("order")
		sh.wait(5 * time.Second)
		for range 3 { // Together they need far more than the shard's share.
			sh.gives("")(sh.inv.Place(shopDriver{sh, sh.now + time.Second}, sh.newID(), mugs(120), nil, false))
		}
	})
}

func TestStoryCartsFetchUnitsWhileOrdersAreFarBehind(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		items, _ := sh.chronicle.Map.SpanAt(inventory.Items.Name(shopName), keyspace.PositionOf([]byte("{mug}")))
		sc := &scene{globe: sh.globe, home: sh.site(items.Home.Cell), standby: sh.site(items.Standby.Cell)}
		for sc.list == nil || sc.span().Home.Cell != sc.home.name || sc.span().Standby.Cell != sc.standby.name {
			sc.list = sh.chronicle.NewList(plainTable.Name)
		}
		_, stop := sc.saturateBothWays(3, 16<<10)
		defer stop()
		sc.expect("the orders were far behind", func() bool {
			sc.wait(time.Second)
			return sc.serve(sc.read(true)).Lag > 6*time.Second
		})
		sh.cell = sh.cellBesides(sc.home, sc.standby)
		for range 3 { // Each needs more than the shard has left.
			sh.gives("")(sh.inv.Place(shopDriver{sh, sh.now + 3*time.Second}, sh.newID(), mugs(120), nil, false))
		}
	})
}

// No disk has the order, so only an operator may decide that its units are for sale again.
func TestStoryAShardIsNotReopenedFromOldDisks(t *testing.T) {
	for name, restoredFirst := range map[string]bool{"restored before the failover": true, "restored after it": false} {
		t.Run(name, func(t *testing.T) {
			tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
				sh.victim = sh.cell
				goBack := sh.cell.prepareRestore()
				sh.sell(1, nil, true)
				sh.failOverAfter(func() {
					if sh.sell(2, nil, false); restoredFirst {
						goBack()
						sh.wait(5 * time.Second)
					}
				})
				if restoredFirst {
					sh.cell.each((*machine).start)
				} else {
					goBack()
				}
				sh.mustStay(adminapi.ShardClosed, "went back to older data")
				sh.must(sh.askKeeper(shardkeeper.MethodAcceptLoss).LossAccepted, "the loss was not accepted")
				sh.mustHaveSold(1)
				panic(stopped{}) // The usual end of a run checks the salvage against disks that were never put back.
			})
		})
	}
}

// No earlier cell hears of the new one, so the restore leaves no trace of it.
func TestStoryANewCellThatTheFleetForgetsHasStrandedNoUnits(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		first, before := sh.cell, sh.directory.backUp()
		sh.routes.cut(sh.routes.bothWays(sh.directory, sh.cells...))
		earlier := slices.Clone(sh.cells)
		sh.cell = sh.addCell()
		sh.routes.cut(sh.routes.bothWays(sh.cell, earlier...))
		sh.must(sh.until(patience, func() bool { _, known := sh.chronicle.Map.Cell(sh.cell.name); return known }), "the new cell did not register")
		sh.inv.Hold(sh.driver(), sh.newID(), mugs(5), time.Second) // If it is taken, its units must come back.

		sh.cell.destroy()
		sh.directory.restore(before)
		sh.directory.calm()
		sh.routes.heal()
		sh.wait(10 * time.Second)
		sh.cell, sh.inv = first, inventory.New(func() inventory.Layout { layout, _ := sh.remembered().InventoryLayout(shopName); return layout })
		sh.mustHaveSold(0)
	})
}

// The promoted copy is from before the first failover, so that one's carts seem to be all that it lacks.
func TestStoryAShardIsNotReopenedUntilEveryFailoverHasItsCutOff(t *testing.T) {
	settings := plainFleet()
	settings.cells = 2
	tellOfShop(t, settings, time.Hour, func(sh *shop) {
		sh.sell(1, nil, true)
		var goBack func()
		first := sh.failOverAfter(func() { goBack = sh.cell.prepareRestore() })
		first.calm()
		sh.mustOpenByItself()
		sh.must(sh.until(fleetPatience, func() bool { return sh.shard().Span.Standby != nil }), "the shard has no standby")
		sh.wait(3 * time.Second)

		second := sh.site(sh.shard().Span.Home.Cell)
		second.each((*machine).cutPower)
		goBack()
		sh.wait(5 * time.Second)
		sh.routes.detained = func(p *rangeCall) bool {
			return p.to == sh.directory && bytes.Contains(p.cmd.Ops[0].Value, []byte(`"cuts":`))
		}
		sh.failOverAtAnyLoss(second)
		sh.routes.detained = nil
		sh.mustStay(adminapi.ShardNeedsRepair, "--repair")

		sh.heal()
		sh.adoptHomesThatWentBack()
		sh.settle()
		sh.repair()
	})
}
