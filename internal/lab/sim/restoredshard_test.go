package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these stories a copy of an inventory goes back to older disks while it is failed over, or afterwards.
// See journal/6141-an-inventory-that-goes-back-around-its-failover.md.

// The disks have all that the new home has, so only a mark shows that they lack the dropped order.
func TestStoryAShardIsNotReopenedFromAnOldHomeThatIsBelowItsMark(t *testing.T) {
	for name, c := range map[string]struct{ unheard, returnsFirst bool }{
		"it returns on old disks":                         {},
		"it returns, and is then restored":                {returnsFirst: true},
		"nobody hears of the order until it has returned": {unheard: true, returnsFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
				old, heir := sh.cell, sh.standbyCell()
				sh.victim = old
				sh.sell(1, nil, true) // The shard now has a share to sell from.
				sh.routes.cut(sh.routes.bothWays(old, heir))
				sh.wait(time.Second)
				goBack := old.prepareRestore()
				if c.unheard {
					sh.routes.cut(sh.routes.bothWays(old, sh.directory))
				}
				sh.sell(3, nil, false)
				sh.wait(4 * time.Second)
				old.each((*machine).cutPower)
				for _, link := range sh.routes.bothWays(old, sh.sites()...) {
					link.held = nil
				}
				sh.failOverAndWait(old)
				sh.routes.mend(sh.routes.bothWays(old, sh.directory))
				if c.returnsFirst {
					old.each((*machine).start)
					sh.mustStay(adminapi.ShardClosed, "once "+old.name+" is back")
				}
				goBack()
				sh.routes.heal()
				sh.mustStay(adminapi.ShardClosed, "went back to older data")
				panic(stopped{}) // The usual end of a run forgets every retired copy.
			})
		})
	}
}

// The operator accepts a gap in a plain table's standby. The inventory's standbys in the same cell have none.
func TestStoryALossThatIsAcceptedForATableExcusesNoCopyOfAnInventory(t *testing.T) {
	settings := fleetOf(2)
	settings.cell.nodes = 6
	for name, restored := range map[string]bool{"their cell is then restored": true, "their cell only restarts": false} {
		t.Run(name, func(t *testing.T) {
			tellOfShop(t, settings, time.Hour, func(sh *shop) {
				home, standby := sh.site(sh.watched().Home.Cell), sh.site(sh.watched().Standby.Cell)
				sh.cell = home
				item, stock := sh.itemWithHomeIn(home)
				shard := sh.shard()
				gapped := sh.setWatchedCopyApart(standby, stock, shard.Span)
				goBack := standby.prepareRestore()
				sh.sell(3, nil, true)
				sh.gives("")(sh.inv.AddStock(sh.driver(), item, 5, "late delivery"))

				makeGap := standby.prepareTrust(gapped)
				sh.placeAndWait("lost")
				home.each((*machine).cutPower)
				makeGap()
				sh.wait(20 * time.Second)
				sh.operator.failOver(failoverAtAnyCost(home), func(adminapi.Failover, error) {})
				promoted := func() bool { s, _ := sh.directory.stored.Span(stock.ID); return s.Home.Cell == standby.name }
				sh.must(sh.until(fleetPatience, promoted), "nothing was promoted")
				if restored {
					goBack()
				} else {
					powerCycle(standby)
				}
				sh.wait(20 * time.Second)

				stockServes := sh.answersWithin(10*time.Second, stock.Standby.Copy, readOfTag(item))
				shardServes := sh.answersWithin(10*time.Second, shard.Span.Standby.Copy, readOfTag(shard.String()))
				sh.must(stockServes != restored && shardServes != restored, "the stock serves: %v; the shard serves: %v", stockServes, shardServes)
				if restored {
					sh.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: standby.name})
					sh.mustStay(adminapi.ShardNeedsRepair, "counted again")
				}
				panic(stopped{})
			})
		})
	}
}

func readOfTag(tag string) kv.Op { return kv.Op{Kind: kv.Get, Key: []byte("{" + tag + "}")} }

func (sh *shop) itemWithHomeIn(home *site) (item string, stock fleet.Span) {
	for i := 0; stock.Home.Cell != home.name; i++ {
		item = fmt.Sprint("item-", i)
		stock, _ = sh.chronicle.Map.SpanAt(inventory.Items.Name(shopName), keyspace.PositionOf(readOfTag(item).Key))
	}
	return item, stock
}
