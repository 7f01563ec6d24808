package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
)

// Reports and their answers take seconds and pass each other, and those that a cut has held arrive after the failover.
func TestStoryLateReportsReviveNoHomeThatWasFailedOver(t *testing.T) {
	for _, delay := range []time.Duration{1200 * ms, 4 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			tellOfFleet(t, plainFleet(), func(sc *scene) {
				old, slow := sc.span().Home, sc.routes.bothWays(sc.home, sc.directory)
				for _, r := range slow {
					r.delay = delay
				}
				sc.routes.unruliness = 0.1
				sc.part(sc.home, sc.standby, sc.third)
				sc.wait(10 * time.Second)
				sc.routes.unruliness = 0
				cut := sc.routes.cut(sc.routes.linking([]*site{sc.directory}, []*site{sc.home}))
				sc.wait(time.Second)
				sc.failOver(sc.home, anyLoss)
				sc.must(sc.serve(sc.write()).Epoch == 2, "the new home does not serve")
				sc.routes.mend(cut)
				sc.mustNotServe(old)
				sc.mustNotServe(old)
				sc.must(sc.span().Home.Cell == sc.standby.name, "the span's home is %s", sc.span().Home.Cell)
				for _, r := range slow {
					r.delay = 0
				}
			})
		})
	}
}

// Only an answer tells a cell that the directory lacks something, and here each comes after the next report has left.
func TestStoryARestoredDirectoryLearnsOfAFailoverThoughItsAnswersAreLate(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		before := sc.directory.backUp()
		sc.isolate(sc.home)
		sc.failOver(sc.home, anyLoss)
		slow := sc.routes.bothWays(sc.directory, sc.cells...)
		for _, r := range slow {
			r.delay = 1200 * ms
		}
		sc.wait(5 * time.Second)
		sc.directory.restore(before)
		sc.directory.calm()
		sc.wait(3 * fleet.LeaseTerm)
		o, err := ask[directory.Overview](sc.directory, directory.MethodOverview, nil)
		sc.must(err == nil, "the overview failed: %v", err)
		s, _ := spanOf(o.Map, sc.list)
		sc.must(s.Epoch == 2, "the directory still has the span in epoch %d", s.Epoch)
		for _, r := range slow {
			r.delay = 0
		}
	})
}

// The standby hears of the drain only if the home sends its map, and each answer that asks for the map is late.
func TestStoryAStandbyLearnsOfADrainThoughItsAnswersAreLate(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.part(sc.standby, sc.directory, sc.third)
		sc.routes.detained = func(p *rangeCall) bool {
			return p.site == sc.standby && p.to != sc.standby && p.cmd.Ops[0].Kind == kv.Call && p.cmd.Table == cell.GroupTable
		}
		slow := sc.routes.bothWays(sc.home, sc.standby)
		for _, r := range slow {
			r.delay = 1200 * ms
		}
		sc.wait(5 * time.Second)
		before, _ := sc.standby.stored.Cell(sc.third.name)
		sc.drain(sc.third)
		sc.wait(2 * fleet.LeaseTerm)
		after, _ := sc.standby.stored.Cell(sc.third.name)
		sc.must(after.Duty != before.Duty, "the standby still has the drained cell as %v", after.Duty)
		sc.routes.detained = nil
		for _, r := range slow {
			r.delay = 0
		}
	})
}
