package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The old disks know of no keeper. If they answered the standby, its watermark would pass all that only the keeper has.
func TestStoryAHomeThatIsRestoredToBeforeItsKeeperLeavesTheTailAhead(t *testing.T) {
	settings := plainFleet()
	settings.keepers = true
	tellOfFleet(t, settings, func(sc *scene) {
		sc.shoppers.running = false
		sc.holdMarksBack()
		sc.wait(3 * time.Second)
		cut := sc.part(sc.home, sc.standby)
		goBack := sc.home.prepareRestore()
		sc.insist(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, Keeper: new(true)})
		sc.expectKeeper()
		sc.mustCheckOutFor(time.Second, nothing)
		sc.part(sc.home, sc.third, sc.directory)
		goBack()
		sc.routes.drop(cut)
		sc.routes.mend(cut)
		sc.wait(6 * time.Second)
		sc.home.each((*machine).cutPower)
		sc.routes.drop(sc.routes.all)
		sc.routes.heal()
		sc.failOver(sc.home, anyLoss)
		sc.mustHaveTakenTail()
	})
}
