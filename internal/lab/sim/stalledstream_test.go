package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// A stream stands still for any one of its ranges, and for want of space. A keeper's log is of one span, and in another cell.
func TestStoryWaitingWritesGoOnWhileTheirStreamStandsStill(t *testing.T) {
	for name, stall := range map[string]func(*scene){
		"the standby's disks are full": func(sc *scene) {
			sc.standby.each(func(m *machine) { m.setSpace(multiraft.Low) })
		},
		"the standby cannot reach their range": func(sc *scene) {
			home := sc.span().Home
			sc.routes.detained = func(p *rangeCall) bool {
				return p.to.name == home.Cell && p.cmd.Table == home.Table && pullIn(&p.cmd) != nil
			}
		},
		"nobody can reach a range of another span": func(sc *scene) {
			watched, spans := sc.span(), sc.chronicle.Map.Spans
			i := slices.IndexFunc(spans, func(s fleet.Span) bool {
				return s.Home.Table != watched.Home.Table && s.Standby != nil && s.Standby.Stream == watched.Standby.Stream
			})
			sc.must(i >= 0, "the span has its stream to itself")
			sc.routes.detained = func(p *rangeCall) bool { return p.to == sc.home && p.cmd.Table == spans[i].Home.Table }
		},
	} {
		t.Run(name, func(t *testing.T) {
			settings := plainFleet()
			settings.tables = append(settings.tables, adminapi.TableSpec{Name: "other", Replicas: 3})
			tellOfKeepers(t, settings, func(sc *scene) {
				const stalled = 20 * time.Second
				sc.mustCheckOutFor(stalled, func() {
					sc.wait(time.Second)
					stall(sc)
				})
				sc.must(sc.lagOf(sc.span()) > stalled/2, "the stream has not stood still")
				sc.routes.detained = nil
				sc.standby.each(func(m *machine) { m.setSpace(multiraft.Roomy) })
			})
		})
	}
}

// After a failover in a fleet of three, one stream carries all of a cell's spans, and falls behind at the peak.
func TestStoryWaitingWritesNeedNoStreamAfterTheirKeepersCellIsFailedOver(t *testing.T) {
	tellOfKeepers(t, plainFleet(), func(sc *scene) {
		sc.third.each((*machine).cutPower)
		sc.wait(time.Second)
		sc.failOver(sc.third, anyLoss)
		sc.expect("the span had a keeper beside its standby, and no other", func() bool {
			s := sc.span().WithoutCandidate()
			return s.Keeper != nil && s.Keeper.Cell == sc.standby.name && s.OldKeeper == nil
		})
		sc.wait(time.Second)
		home := sc.span().Home
		sc.routes.detained = func(p *rangeCall) bool {
			return p.to.name == home.Cell && p.cmd.Table == home.Table && pullIn(&p.cmd) != nil
		}
		sc.mustCheckOutFor(5*time.Second, nothing)
		sc.routes.detained = nil
	})
}
