package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// These are the fault schedules of P4 to P8, P15 and P20 in docs/promises/README.md.

func TestStoryARetryGetsItsFirstAnswerAfterAMoveAndAPromotion(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		p := sc.write()
		p.cmd.WaitRemote, p.write.WaitRemote = true, true
		first := sc.serve(p)
		p.cmd.WaitRemote = false
		again := func(epoch uint64) {
			sc.serve(sc.write())
			answer := sc.serve(p)
			sc.must(answer.Duplicate && answer.Epoch == epoch && answer.Items[0].Version == first.Items[0].Version, "the retry got %+v", answer)
		}
		sc.drain(sc.home)
		sc.settle()
		again(2)
		sc.failOver(sc.site(sc.span().Home.Cell), anyLoss)
		again(3)
	})
}

func TestStoryVersionsRiseThoughTheNewHomesClocksAreBehind(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.standby.misleadOperator(-45*time.Second, 4*time.Second)
		before := sc.serve(sc.write())
		sc.failOver(sc.home, anyLoss)
		after := sc.serve(sc.write())
		sc.must(after.Epoch == 2 && after.Items[0].Version > before.Items[0].Version, "%+v came after %+v", after, before)
	})
}

func TestStoryAStalledRangeHoldsUpItsWholeStream(t *testing.T) {
	settings := plainFleet()
	settings.cells = 2
	tellOfFleet(t, settings, func(sc *scene) {
		for range 6 {
			h := sc.home.rangeAt(sc.span().Home.Table, sc.list.Position)
			newMeddler(sc.home).split(h, h.Bounds.Middle())
			sc.wait(300 * ms)
			leader := sc.home.leaderOf(h)
			leader.stepClock(pick(sc.dice, -2*time.Second, 2*time.Second))
			leader.sickness = sickness{share: 1, delay: 800 * ms}
			sc.wait(2 * time.Second)
			leader.mend()
		}
		sc.must(sc.tally[rangeSplit] > 0, "no range split")
	})
}

func TestStoryAStandbyThatFallsTooFarBehindIsSeededAgain(t *testing.T) {
	tellOfFleet(t, withShortBacklog(), func(sc *scene) {
		old := *sc.span().Standby
		cut := sc.part(sc.home, sc.standby)
		sc.wait(30 * time.Second) // The directory renews the leases, and the backlog's bound is checked.
		sc.serve(sc.write())
		sc.routes.mend(cut)
		sc.expect("the standby was replaced", func() bool { return *sc.span().Standby != old })
		sc.must(sc.tally[streamBroken] > 0, "no stream broke")
	})
}

func TestStoryLagGrowsOnADeadLinkWhateverTheClocksSay(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.part(sc.home, sc.standby)
		cutAt := sc.now
		mustBeDead := func() {
			dead := sc.now - cutAt
			sc.must(sc.serve(sc.read(true)).Lag >= dead && sc.serve(sc.write()).Lag >= dead, "a lag was below %v", dead)
		}
		for _, skew := range []time.Duration{0, -30 * time.Second, 30 * time.Second} {
			sc.standby.setTimeBack(-skew)
			sc.home.setTimeBack(skew)
			sc.wait(2 * time.Second)
			mustBeDead()
			if skew != 0 { // A cell's time does not follow such a step ahead by itself.
				sc.standby.misleadOperator(skew, 2*time.Second)
				sc.home.misleadOperator(-skew, 2*time.Second)
				mustBeDead()
			}
		}
		sc.standby.setTimeBack(time.Minute)
		powerCycle(sc.standby)
		sc.wait(5 * time.Second)
		report, err := ask[fleet.Report](sc.standby, fleet.MethodPoll, nil)
		sc.must(err == nil && slices.ContainsFunc(report.Streams, func(r fleet.StreamReport) bool {
			return r.Home == sc.home.name && r.Lag == kv.LagUnknown
		}), "it reported %+v: %v", report.Streams, err)
		sc.must(sc.serve(sc.read(true)).Lag == kv.LagUnknown, "a standby that has just started knew its lag")
		choosy := sc.read(true)
		choosy.cmd.MaxLag = time.Hour
		sc.must(sc.answerTo(choosy).Code == kv.Lagging, "an unknown lag passed for less than an hour")
	})
}

func TestStoryAHomeThatIsCutOffStopsBeforeItsNewHomeStarts(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		old := sc.span()
		sc.part(sc.home, sc.cells...)
		sc.wait(5 * time.Second)
		_, err := sc.operator.failOverNow(sc.home, 10*time.Second)
		sc.must(err != nil && sc.tally[failoverRefused] == 1 && sc.span().Revision == old.Revision, "a failover beyond --max-loss gave %v", err)

		sc.isolate(sc.home)
		dropped := sc.write()
		sc.serve(dropped)
		sc.failOver(sc.home, 20*time.Second)
		sc.must(len(sc.serve(sc.read(false)).Items) == 0, "the new home has a write that cannot have reached it")
		sc.mustNotServe(old.Home)
		sc.must(!sc.serve(dropped).Duplicate, "a dropped write was taken for done")
		sc.must(sc.failOver(sc.home, 0).Repeat && sc.span().Epoch == 2, "a repeated failover promoted again")
	})
}

func TestStoryFailoversRaceAndTheDirectoryLosesItsLeader(t *testing.T) {
	for _, halfway := range []time.Duration{0, 4 * time.Second, fleet.LeaseWait + 100*ms} {
		t.Run(halfway.String(), func(t *testing.T) {
			tellOfFleet(t, plainFleet(), func(sc *scene) {
				sc.isolate(sc.home)
				sc.beginFailover(sc.home)
				sc.beginFailover(sc.home)
				sc.expectPhase(fleet.Fenced)
				sc.wait(halfway)
				sc.directory.cellLeader().cutPower()
				sc.wait(time.Second)
				sc.failOver(sc.home, anyLoss)
				sc.must(sc.serve(sc.write()).Epoch == 2, "three requests made other than one epoch")
			})
		})
	}
}

func TestStoryAnOldHomeRestartsWithTheDirectoryDownAndLaterFailsBack(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		old, cut := sc.span().Home, sc.isolate(sc.home)
		sc.failOver(sc.home, anyLoss)
		sc.directory.each((*machine).kill)
		powerCycle(sc.home)
		sc.mustNotServe(old)
		sc.routes.mend(cut)
		sc.mustNotServe(old)
		sc.directory.calm()
		sc.failBack(sc.home)
		sc.expect("the span came back", func() bool { return sc.span().Home.Cell == sc.home.name })
	})
}

func TestStoryAStandbyKeepsWhatItReportedThroughAPowerCut(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		p := sc.write()
		p.cmd.WaitRemote, p.write.WaitRemote = true, true
		sc.serve(p)
		sc.home.destroy()
		powerCycle(sc.standby)
		sc.wait(2 * time.Second)
		sc.failOverToColdStandby(sc.home)
		sc.must(len(sc.serve(sc.read(false)).Items) > 0, "the write is gone")
	})
}

func TestStoryAStandbyIsPromotedWhileItsReplacementIsSeeded(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.routes.between(sc.home, sc.third).rate = 2 << 10
		sc.drain(sc.standby)
		sc.expect("a seed began", func() bool { return sc.span().Incoming != nil })
		sc.wait(time.Second)
		cut := sc.part(sc.home, sc.standby, sc.directory)
		sc.failOver(sc.home, anyLoss)
		sc.must(sc.span().Home.Cell == sc.standby.name && sc.tally[fencedWhileBackfilling] > 0, "the seed ended too soon")
		sc.routes.between(sc.home, sc.third).rate = 0 // The old home ships its tail.
		sc.wait(3 * time.Second)
		sc.routes.mend(cut)
	})
}

// saturate leaves the home's links too narrow until its standby is far behind.
func (sc *scene) saturate() {
	for _, r := range sc.routes.linking([]*site{sc.home}, sc.cells) {
		r.rate = 4 << 10
	}
	sc.expect("the lag passed half a minute", func() bool {
		sc.wait(2 * time.Second)
		return sc.serve(sc.read(true)).Lag > 30*time.Second
	})
	sc.serve(sc.write())
}

func heavyFleet() fleetSettings {
	s := plainFleet()
	s.padding = 1000
	return s
}

func TestStoryALongBacklogIsAnnouncedBeforeItIsLost(t *testing.T) {
	tellOfFleet(t, heavyFleet(), func(sc *scene) {
		sc.saturate()
		sc.home.destroy()
		_, err := sc.operator.failOverNow(sc.home, 30*time.Second)
		sc.must(err != nil && sc.tally[failoverRefused] == 1, "a failover beyond --max-loss gave %v", err)
		sc.failOver(sc.home, 2*time.Minute)
	})
}

func TestStoryALongBacklogDrains(t *testing.T) {
	tellOfFleet(t, heavyFleet(), func(sc *scene) {
		standby := *sc.span().Standby
		sc.saturate()
		sc.routes.heal()
		sc.expect("the backlog drained", func() bool {
			sc.wait(time.Second)
			return sc.serve(sc.read(true)).Lag < time.Second
		})
		sc.must(*sc.span().Standby == standby, "the standby was replaced")
	})
}

func TestStoryALagLimitStopsWritersOnADeadLink(t *testing.T) {
	settings := plainFleet()
	settings.tables = append(settings.tables, limitedTable)
	tellOfFleet(t, settings, func(sc *scene) {
		sc.part(sc.home, sc.cells...)
		sc.wait(5 * time.Second)
		powerCycle(sc.home)
		sc.wait(5 * time.Second)
		sc.expectMore(writerTooFarAhead)
	})
}

func TestStoryCellsServeWithoutTheDirectory(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.directory.each((*machine).cutPower)
		sc.wait(3 * fleet.LeaseTerm)
		sc.serveEverywhere()
		for _, s := range []*site{sc.home, sc.standby, sc.third} {
			powerCycle(s)
			sc.serveEverywhere()
		}

		// Two cells cannot tell this from a restore of both, to before a failover that the third never heard of.
		powerCycle(sc.home)
		powerCycle(sc.standby)
		sc.wait(3 * fleet.LeaseTerm)
		sc.mustNotServe(sc.span().Home)
		sc.directory.each((*machine).start)
		sc.serve(sc.write())
		sc.serveEverywhere()
	})
}

func TestStoryCellsServeWithoutTheirStandbys(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.standby.each((*machine).cutPower)
		sc.directory.cellLeader().cutPower()
		for range 3 * 4 {
			sc.wait(fleet.LeaseTerm / 4)
			sc.serve(sc.write())
		}
	})
}

func TestStoryADirectoryFromBeforeAPromotionRenewsNothing(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		old, before := sc.span().Home, sc.directory.backUp()
		sc.part(sc.home, sc.cells...)
		cut := sc.part(sc.home, sc.directory)
		sc.failOver(sc.home, anyLoss)
		sc.serve(sc.write())

		sc.part(sc.directory, sc.standby, sc.third)
		sc.directory.restore(before)
		sc.directory.calm()
		sc.routes.mend(cut)
		sc.wait(5 * time.Second)
		sc.mustNotServe(old)
	})
}

func TestStoryAMoveSurvivesAKillAtEachStep(t *testing.T) {
	steps := []struct {
		name    string
		reached func(fleet.Span) bool
	}{
		{"backfilling", func(s fleet.Span) bool { return s.Incoming != nil }},
		{"frozen", func(s fleet.Span) bool { return s.Phase == fleet.Frozen }},
		{"handed over", func(s fleet.Span) bool { return s.Epoch > 1 }},
	}
	for _, step := range steps {
		for victim, name := range []string{"source", "target", "directory"} {
			t.Run(fmt.Sprint(name, " when ", step.name), func(t *testing.T) {
				tellOfFleet(t, plainFleet(), func(sc *scene) {
					target, moving := sc.addCell(), fleet.Span{}
					var source *site
					sc.learned = func(s fleet.Span) {
						if source == nil && s.Incoming != nil && s.Incoming.Cell == target.name {
							source, moving = sc.site(s.Home.Cell), s
						}
					}
					sc.expect("a span was "+step.name, func() bool {
						return slices.ContainsFunc(sc.chronicle.Map.Spans, func(s fleet.Span) bool { return s.ID == moving.ID && step.reached(s) })
					})
					[]*site{source, target, sc.directory}[victim].each((*machine).cutPower)
					sc.wait(4 * time.Second)
				})
			})
		}
	}
}

// Status, acknowledgments and writes that wait go by the new copy from the moment that the
// directory has chosen it. Its cell may not hear of that for any length of time.
func TestStoryAReplacedCopyServesNoReadsThoughItsCellHasNotHeard(t *testing.T) {
	tellOfFleet(t, withShortBacklog(), func(sc *scene) {
		old := *sc.span().Standby
		cut := sc.part(sc.home, sc.standby)
		sc.wait(30 * time.Second)
		sc.routes.mend(cut)
		sc.routes.between(sc.directory, sc.standby).delay = 400 * ms // The home hears first.
		sc.expect("the standby was replaced", func() bool { return *sc.span().Standby != old })
		cut = sc.isolate(sc.standby)
		sc.standby.each(func(m *machine) {
			sc.read(true).present(old.Copy, m, func(result kv.Result) {
				if result.Code == kv.OK {
					sc.failf("%v served from the copy that was replaced", m)
				}
			})
		})
		sc.wait(4 * time.Second)
		sc.routes.mend(cut)
		// The backlog holds less than a backfill's time of padded writes, so any number of backfills could fail.
		padding := sc.settings.padding
		sc.settings.padding = 0
		sc.wait(4 * time.Second)
		sc.serve(sc.read(true))
		sc.settings.padding = padding
		sc.wait(2 * time.Second)
		sc.serve(sc.read(true))
	})
}
