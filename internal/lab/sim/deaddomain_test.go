package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
)

func TestStoryACellWithADeadDomainStandsByAfterAFailover(t *testing.T) {
	standByWithADeadDomain(t, func(*scene, *machine) {})
}

func TestStoryAStandbyBesideADeadDomainOutlivesTheLossOfADisk(t *testing.T) {
	standByWithADeadDomain(t, func(sc *scene, voter *machine) {
		sc.wait(2 * time.Second)
		voter.wipe()
		voter.start()
		sc.wait(3 * time.Second)
	})
}

// standByWithADeadDomain calls meanwhile with one of the two live voters of the new standbys, before the third domain returns.
func standByWithADeadDomain(t *testing.T, meanwhile func(sc *scene, voter *machine)) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		sc.shoppers.start()
		lost, short := sc.home, sc.third
		dead := short.those(func(m *machine) bool { return m.pool == cell.PoolCheckout })[0]
		dead.cutPower()
		sc.wait(3 * time.Second)
		sc.isolate(lost)
		sc.writeOff(lost)
		sc.expect("every span had a standby again", func() bool {
			return !slices.ContainsFunc(sc.chronicle.Map.Spans, func(s fleet.Span) bool { return s.Standby == nil || s.Standby.Cell == lost.name })
		})
		sc.acceptJob(service)
		meanwhile(sc, short.those(func(m *machine) bool { return m.pool == cell.PoolCheckout && m != dead })[0])

		dead.start()
		sc.expect("every standby had three voters", func() bool {
			return !slices.ContainsFunc(sc.chronicle.Map.Spans, func(s fleet.Span) bool {
				return s.Standby == nil || s.Standby.Cell == short.name && len(short.rangeAt(s.Standby.Table, s.First).With(cell.Voter)) != 3
			})
		})
	})
}
