package sim

import (
	"testing"
	"time"
)

// Each fault has every third seed.
const (
	quickRecoverySeeds  = 9
	enoughRecoverySeeds = 36
)

func TestRecoverySeeds(t *testing.T) {
	leaveToFullRun(t)
	sweep(t, RunRecovery, seedsToRun(quickRecoverySeeds), enoughRecoverySeeds, recoveryHappenings)
}

func TestStoryATrustedDirectoryGivesNoOldHomeItsLeaseBack(t *testing.T) {
	settings := plainFleet()
	settings.directory = 9
	tellOfFleet(t, settings, func(sc *scene) { sc.trustAfterFailover(sc.home) })
}

// One machine of a cell that is cut off is frozen with its clocks, and wakes after the cell has been failed over. Its own
// wall clock or its peers can tell that the lease has run out, so it must not acknowledge anything.
func TestStoryAMachineThatWasSuspendedDoesNotServeAfterAFailover(t *testing.T) {
	victims := map[string]func(*scene) *machine{
		"a range's leader": func(sc *scene) *machine {
			return sc.home.leaderOf(sc.home.rangeAt(sc.span().Home.Table, sc.list.Position))
		},
		"the span manager": func(sc *scene) *machine { return sc.home.cellLeader() },
	}
	for name, victim := range victims {
		for clocks, wallToo := range map[string]bool{"its monotonic clock": false, "both its clocks": true} {
			t.Run(name+" with "+clocks, func(t *testing.T) {
				tellOfFleet(t, plainFleet(), func(sc *scene) {
					old := sc.span().Home
					frozen := victim(sc)
					frozen.freezeClocks(wallToo)
					sc.isolate(sc.home)
					sc.failOver(sc.home, anyLoss)
					sc.serve(sc.write()) // The new home has answered.
					sc.wait(10 * time.Second)
					frozen.resume()
					for range 2 {
						sc.mustNotServe(old)
					}
				})
			})
		}
	}
}
