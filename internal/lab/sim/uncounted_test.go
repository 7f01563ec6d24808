package sim

import (
	"errors"
	"iter"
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
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these stories one half of a transfer of units is lost, though it had waited. See journal/8502-what-a-failover-left.md.

func (sh *shop) spanOfMugs() fleet.Span {
	s, _ := sh.chronicle.Map.SpanAt(inventory.Items.Name(shopName), keyspace.PositionOf([]byte("{mug}")))
	return s
}

func (sh *shop) repair() inventory.Report {
	d := sh.driver()
	report, err := sh.inv.Repair(d, sh.listOpenRows(d), true)
	sh.must(err == nil, "the repair failed: %v", err)
	return report
}

// loseWithOldKeeper has a span's keeper alone confirm some writes, and then fails the home over with that keeper on older disks.
func (sh *shop) loseWithOldKeeper(span fleet.Span, write func()) (old *site) {
	old, sh.victim = sh.site(span.Home.Cell), sh.site(span.Keeper.Cell)
	goBack := sh.victim.prepareRestore()
	sh.wait(5 * time.Second)
	link := sh.routes.cut(sh.routes.bothWays(old, sh.site(span.Standby.Cell)))
	write()
	old.each((*machine).cutPower)
	goBack()
	sh.routes.mend(link)
	sh.wait(10 * time.Second)
	sh.failOverAtAnyLoss(old)
	return old
}

func (sh *shop) mustSellNoMug() {
	sh.wait(5 * time.Second)
	for _, in := range sh.cells {
		id := sh.newID()
		id.Cell = in.name
		cart, err := sh.inv.Place(shopDriver{sh, sh.now + 3*time.Second}, id, mugs(1), nil, false)
		sh.must(err != nil, "P26: every mug was sold, and there is another order: %+v", cart)
	}
}

func TestStoryAnItemsHomeThatMayHaveLostAGrantGivesOutNoUnitUntilARepair(t *testing.T) {
	tellOfShop(t, fleetOf(4), time.Hour, func(sh *shop) { // One cell has no part in the loss, so its shard stays open.
		items := sh.spanOfMugs()
		sh.cell = sh.site(items.Standby.Cell)
		old := sh.loseWithOldKeeper(items, func() { sh.sell(shopStock, nil, false) })
		old.each((*machine).start)
		sh.wait(20 * time.Second)
		sh.adoptHomesThatWentBack()
		sh.mustSellNoMug()
		advises := func(w fleet.Wait) bool {
			return w.Code == fleet.CodeUncounted && strings.Contains(w.Message, "--repair")
		}
		sh.must(slices.ContainsFunc(sh.waitsOf(sh.cell), advises), "no repair is asked for: %+v", sh.waitsOf(sh.cell))

		sh.settle()
		report := sh.repair()
		sh.must(len(report.Imbalances) == 1 && report.Imbalances[0].Oversold == 0, "the repair found %+v", report)
		sh.gives(inventory.SoldOut)(sh.inv.Place(sh.driver(), sh.newID(), mugs(1), nil, false))
	})
}

// That repair may have read the items already.
func TestStoryItemsDoNotOpenForARepairThatBeganBeforeTheirLoss(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		sh.must(sh.inv.CloseForRestore(sh.driver(), nil) == nil, "the shards did not close")
		old := sh.loseWithOldKeeper(sh.spanOfMugs(), func() { sh.gives("")(sh.inv.AddStock(sh.driver(), "mug", 1, "lost")) })
		old.each((*machine).start)
		sh.wait(20 * time.Second)
		sh.adoptHomesThatWentBack()
		sh.settle()
		sh.must(sh.spanOfMugs().Uncounted != 0, "the items are open")
		sh.repair()
		sh.mustHaveSold(0)
	})
}

func TestStoryAShardThatMayHaveLostAReturnOpensOnlyByARepair(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		sh.cell = sh.cellBesides(sh.site(sh.spanOfMugs().Home.Cell))
		own, span := sh.cell, sh.shard().Span
		sh.gives("")(sh.inv.Cancel(sh.driver(), sh.sell(shopStock, nil, false), false)) // The shard has every mug.
		sh.wait(2 * time.Second)
		sh.loseWithOldKeeper(span, func() {
			sh.cell = sh.site(span.Standby.Cell)
			sh.sell(shopStock, nil, false)
		})
		sh.cell = own
		status := sh.askKeeper(shardkeeper.MethodAcceptLoss)
		sh.must(status.State == adminapi.ShardNeedsRepair, "%v", status)
		sh.mustSellNoMug()
		panic(stopped{}) // The usual end of a run needs the old cell, whose replay would open the shard.
	})
}

func TestStoryAnArchiveThatMayHaveLostACancelFreesNoUnitTwice(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Second, func(sh *shop) {
		sh.cell = sh.site(sh.spanOfMugs().Home.Cell) // It has no part in the loss.
		var id inventory.CartID
		spanOfOrder := func() fleet.Span {
			tag := "{" + id.String()[:len(id.Cell)+10] + "}" // Its cell, and most of its date.
			s, _ := sh.chronicle.Map.SpanAt(inventory.Archive.Name(shopName), keyspace.PositionOf([]byte(tag)))
			return s
		}
		for id = sh.newID(); spanOfOrder().Home.Cell == sh.cell.name; id = sh.newID() {
			sh.wait(100 * ms)
		}
		sh.gives("")(sh.inv.Place(sh.driver(), id, mugs(shopStock), nil, false))
		sh.wait(time.Minute)
		sh.victim = sh.site(spanOfOrder().Home.Cell)
		goBack := sh.victim.prepareRestore()
		sh.gives("")(sh.inv.Cancel(sh.driver(), id, false))
		sh.wait(time.Minute)
		sh.sell(shopStock, nil, false)
		goBack()
		sh.wait(20 * time.Second)
		sh.adoptHomesThatWentBack()
		sh.wait(5 * time.Second)
		_, _ = sh.inv.Cancel(shopDriver{sh, sh.now + 3*time.Second}, id, false)
		sh.mustSellNoMug()

		sh.settle()
		sh.repair()
		sh.mustBe(inventory.Placed, id)
		panic(stopped{}) // The usual end of a run allows no stock to have been raised.
	})
}

func TestStoryANewCellSellsNothingUntilAnInterruptedRecountHasFinished(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		items := sh.spanOfMugs()
		sh.cell = sh.site(items.Standby.Cell)
		old := sh.loseWithOldKeeper(items, func() { sh.sell(shopStock, nil, false) })
		old.each((*machine).start)
		sh.wait(20 * time.Second)
		sh.adoptHomesThatWentBack()
		sh.settle()
		dies := func(inventory.Table) iter.Seq2[kv.Item, error] {
			return func(yield func(kv.Item, error) bool) { yield(kv.Item{}, errors.New("interrupted")) }
		}
		_, err := sh.inv.Repair(sh.driver(), dies, true)
		sh.wait(5 * time.Second)
		sh.must(err != nil && sh.spanOfMugs().Uncounted == 0, "the scene is not set: %v", err)
		added := sh.addCell()
		sh.wait(time.Minute)
		sh.mustSellNoMug()

		sh.repair()
		hasShard := func(s fleet.PlacedShard) bool { return s.Cell == added.name }
		sh.must(sh.until(time.Minute, func() bool { return slices.ContainsFunc(sh.chronicle.Map.Shards(), hasShard) }), "the new cell has no shard")
		sh.mustSellNoMug()
	})
}

func TestStoryItemsCloseOnceTheirOldStandbyShowsThatAnOperatorsWordWasFalse(t *testing.T) {
	for name, restored := range map[string]bool{"the word was false": true, "it was true": false} {
		t.Run(name, func(t *testing.T) {
			tellOfShop(t, fleetOf(2), time.Hour, func(sh *shop) {
				home, standby := sh.site(sh.spanOfMugs().Home.Cell), sh.site(sh.spanOfMugs().Standby.Cell)
				sh.cell, sh.victim = standby, home
				goBack := home.prepareRestore()
				sh.wait(3 * time.Second)
				sh.routes.cut(sh.routes.bothWays(home, sh.directory)) // No mark shows the grant.
				sh.sell(shopStock, nil, false)
				sh.routes.cut(sh.routes.bothWays(home, standby))
				if restored {
					goBack()
				} else {
					powerCycle(home)
				}
				sh.routes.heal()
				sh.routes.cut(sh.routes.bothWays(home, standby))
				sh.routes.cut(sh.routes.bothWays(sh.directory, standby))
				sh.wait(5 * time.Second)
				sh.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name, NotRestored: true, OthersStopped: true})
				sh.routes.heal()
				sh.wait(40 * time.Second)
				sh.must((sh.spanOfMugs().Uncounted != 0) == restored, "the span of mugs is %+v", sh.spanOfMugs())
				panic(stopped{})
			})
		})
	}
}

func TestStoryANewCellsShardReopensByItselfThoughItsHomeDiesAsItBegins(t *testing.T) {
	tellOfShop(t, fleetOf(3), time.Hour, func(sh *shop) {
		sh.setDurable(true)
		before := len(sh.chronicle.Map.Shards())
		added := sh.addCell()
		sh.must(sh.until(fleetPatience, func() bool { return len(sh.chronicle.Map.Shards()) > before }), "the new cell has no shard")
		shards := sh.chronicle.Map.Shards()
		shard := shards[slices.IndexFunc(shards, func(s fleet.PlacedShard) bool { return s.Cell == added.name })]
		home := sh.site(shard.Span.Home.Cell)
		home.each((*machine).cutPower)
		sh.failOverAtAnyLoss(home)
		sh.await("the reopening", func() error { return sh.inv.CheckOpen(sh.driver(), shard.Shard) })
		panic(stopped{})
	})
}
