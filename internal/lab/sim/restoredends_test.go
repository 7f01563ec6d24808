package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// In these, a span has changed its home, and both cells go back to before that. The old home's disks are the later ones.

func TestStoryAnOldHomeListsTheDeleteThatItsRestoredSuccessorLacks(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = standby
		l.placeAndWait("1")
		restoreSuccessor := standby.prepareRestore()
		l.deleteAndWait(watchedOrder + "1")
		restoreOldHome := home.prepareRestore()
		l.drain(home)
		l.wait(2 * time.Second)
		restoreSuccessor()
		l.wait(pick(l.dice, 0, 5*time.Second))
		restoreOldHome()
		l.wait(10 * time.Second)
		l.settle()

		isTheDelete := func(w fleet.DroppedWrite) bool { return string(w.Key) == watchedOrder+"1" && w.Deleted }
		listed := slices.ContainsFunc(l.salvagePages(home), func(page fleet.SalvagePage) bool {
			return slices.ContainsFunc(slices.Concat(page.Writes, page.MaybeDeleted), isTheDelete)
		})
		l.must(listed, "the key is back, and the salvage does not list its delete")
	})
}

// The promoted home has a standby again, but that has gone back too, so their comparison shows no loss.
func TestStoryAnOldHomeListsTheWriteThatItsRestoredSuccessorLacks(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = standby
		restoreSuccessor := standby.prepareRestore()
		l.placeAndWait("1")
		restoreOldHome := home.prepareRestore()
		_, err := l.operator.failOverNow(home, anyLoss)
		l.must(err == nil, "the failover ended in %v", err)
		l.settle()
		restoreOldHome()
		restoreSuccessor()
		l.wait(10 * time.Second)
		l.settle()
		l.must(l.salvageable()[watchedOrder+"1"], "no salvage lists the order")
	})
}
