package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// repairWithoutStandby has a fleet of two lose a cell for good, and begins a repair, which cannot finish.
func (sh *shop) repairWithoutStandby() (lost *site) {
	lost = sh.standbyCell()
	sh.wait(3 * time.Second)
	lost.destroy()
	sh.writeOff(lost)
	sh.wait(5 * time.Second)
	driver := shopDriver{sh, sh.now + 10*time.Minute}
	_, err := sh.inv.Repair(driver, sh.listRows, true)
	sh.must(err != nil, "a repair finished without a standby that the map still has")
	return lost
}

func TestStoryALostCellCanBeForgottenWhileARepairWaitsForIt(t *testing.T) {
	tellOfShop(t, fleetOf(2), time.Hour, func(sh *shop) {
		order := sh.sell(3, nil, false)
		lost := sh.repairWithoutStandby()
		sh.insist(directory.MethodForget, adminapi.ForgetRequest{Cell: lost.name, All: true})
		sh.settle()
		sh.gives("")(sh.inv.Repair(sh.driver(), sh.listRows, true))
		sh.mustAllOpen()
		sh.mustBe(inventory.Placed, order)
		sh.mustHaveSold(3)
	})
}

func TestStoryARepairThatMustWaitForALostCellStopsNoSales(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "repair-1", Symptom: `a sound shard was left closed`}) {
		return
	}
	tellOfShop(t, fleetOf(2), time.Hour, func(sh *shop) {
		sh.repairWithoutStandby()
		err := sh.inv.CheckOpen(sh.driver(), sh.shard().Shard)
		sh.must(err == nil, "a sound shard was left closed: %v", err)
		panic(stopped{})
	})
}
