package sim

import (
	"iter"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// loseStandby has a fleet of two lose a cell for good. No repair can then finish.
func (sh *shop) loseStandby() (lost *site) {
	lost = sh.standbyCell()
	sh.wait(3 * time.Second)
	lost.destroy()
	sh.writeOff(lost)
	sh.wait(5 * time.Second)
	return lost
}

func (sh *shop) repairInVain(list inventory.Lister) {
	_, err := sh.inv.Repair(shopDriver{sh, sh.now + 10*time.Minute}, list, true)
	sh.must(err != nil, "a repair finished without a standby that the map still has")
}

func TestStoryALostCellCanBeForgottenWhileARepairWaitsForIt(t *testing.T) {
	tellOfShop(t, fleetOf(2), time.Hour, func(sh *shop) {
		order := sh.sell(3, nil, false)
		var lost *site
		sh.repairInVain(func(table inventory.Table) iter.Seq2[kv.Item, error] {
			if lost == nil { // The shards are closed by now.
				lost = sh.loseStandby()
			}
			return sh.listRows(table)
		})
		sh.insist(directory.MethodForget, adminapi.ForgetRequest{Cell: lost.name, All: true})
		sh.settle()
		sh.gives("")(sh.inv.Repair(sh.driver(), sh.listRows, true))
		sh.mustAllOpen()
		sh.mustBe(inventory.Placed, order)
		sh.mustHaveSold(3)
	})
}

func TestStoryARepairThatMustWaitForALostCellStopsNoSales(t *testing.T) {
	tellOfShop(t, fleetOf(2), time.Hour, func(sh *shop) {
		sh.loseStandby()
		sh.repairInVain(sh.listRows)
		err := sh.inv.CheckOpen(sh.driver(), sh.shard().Shard)
		sh.must(err == nil, "a sound shard was left closed: %v", err)
		panic(stopped{})
	})
}

func TestStoryALostCellCanBeForgottenAfterARepairWasRefused(t *testing.T) {
	tellOfShop(t, fleetOf(2), time.Hour, func(sh *shop) {
		order := sh.sell(3, nil, false)
		lost := sh.loseStandby()
		sh.repairInVain(sh.listRows)
		for _, s := range sh.chronicle.Map.Shards() {
			sh.await("the acceptance of the loss", func() error {
				return sh.inv.AcceptLoss(sh.driver(), s.Shard, uint64(s.Span.LossEpoch))
			})
		}
		sh.insist(directory.MethodForget, adminapi.ForgetRequest{Cell: lost.name, All: true})
		sh.settle()
		sh.gives("")(sh.inv.Repair(sh.driver(), sh.listRows, false))
		sh.mustBe(inventory.Placed, order)
	})
}
