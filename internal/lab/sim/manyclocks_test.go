package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/multicell/stream"
)

// A standby's lag is stored on the clocks of its own replicas and of the directory's leader, and
// "is unknown only if neither the stream nor the directory now runs on one of those machines, or both machines have been
// rebooted". The directory is not touched here, so a failover must always be able to state its lag.
func TestStoryALossIsStillBoundedInACellOfMoreThanAFewNodes(t *testing.T) {
	settings := plainFleet()
	settings.cell.nodes = 30
	settings.cell.policy.RangesPerNode = 2 // The default of a real node.
	tellOfFleet(t, settings, func(sc *scene) {
		sc.wait(3 * time.Second)
		sc.home.destroy()
		sc.wait(3 * time.Second)
		replicas := sc.standby.replicasOf(sc.streamRange())
		for _, m := range replicas {
			m.cutPower()
		}
		for _, m := range replicas {
			m.start()
		}
		sc.wait(8 * time.Second)
		sc.failOverToColdStandby(sc.home)
	})
}

// streamRange returns the standby's range that holds the watched span's stream.
func (sc *scene) streamRange() *history {
	at := stream.Address(sc.standby.name, sc.span().Standby.Stream)
	return sc.standby.rangeAt(at.Table, at.Position)
}
