package sim

import (
	"math"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/lab/check/feedcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// addSleeper opens a cursor that is not used until the story has ended.
func (f *feedRun) addSleeper(scansFirst bool) {
	c := f.addConsumer(kv.Segment{Last: math.MaxUint64}, scansFirst, time.Second)
	c.asleep = true
	f.awaitBeginning(c)
}

// A new cell gets its spans by backfills, and the drain then frees every copy that had seen the first changes happen.
func TestStoryAnOldCursorOutlivesANewCellAndADrain(t *testing.T) {
	leaveToFullRun(t)
	settings := plainFleet()
	settings.cells = 2
	tellSeedsOfFleet(t, *firstSeed, seedsToRun(1), settings, func(sc *scene) {
		f := sc.followFeed()
		f.addSleeper(false)
		sc.wait(2 * time.Second)
		f.addSleeper(true)
		sc.addCell()
		sc.expectMore(spanMoved)
		sc.settle()
		sc.drain(sc.home)
		f.finish(sc.settle)
		sc.must(sc.tally[feedDropped] == 0 && sc.tally[feedForked] > 0, "moves dropped changes, or no range split: %v", sc.tally)
	})
}

func TestStoryAConsumerBesideACutOffHomeIsToldWhatTheFailoverDropped(t *testing.T) {
	leaveToFullRun(t)
	tellSeedsOfFleet(t, *firstSeed, seedsToRun(1), plainFleet(), func(sc *scene) {
		f := sc.followFeed()
		f.awaitBeginning(f.addConsumer(kv.Segment{Last: math.MaxUint64}, true, 50*ms)).send = sc.connectToFeedFrom(sc.home)
		f.addSleeper(false)
		sc.wait(time.Second)
		sc.isolate(sc.home)
		sc.failOver(sc.home, time.Minute)
		sc.wait(time.Second)
		sc.heal()
		f.finish(sc.settle)
		sc.must(sc.tally[feedDropped] > 0, "no delivered change was dropped")
	})
}

func (s *site) sendToDefaultTable(cmd kv.Command, done func(kv.Result)) {
	table, _ := s.latest.Table(cell.DefaultTable)
	cmd.Table = table.ID
	ended := false
	end := func(result kv.Result) {
		if !ended {
			ended = true
			s.after(0, func() { done(result) })
		}
	}
	s.after(time.Second, func() { end(kv.Result{Code: kv.Interrupted}) })
	if h := s.rangeAt(table.ID, cmd.Position()); h != nil && s.leaderOf(h).up() {
		s.leaderOf(h).process.submit(cmd, cmd.Position(), func() caller { return func(result *kv.Result) { end(*result) } })
	}
}

func TestStoryAFeedGoesOnThroughSplitsAndElections(t *testing.T) {
	settings := threeNodes()
	settings.policy.RangesPerNode, settings.policy.SplitSize = 0, 1<<30
	tellSeeds(t, *firstSeed, seedsToRun(2), settings, func(st *stage) {
		st.operate(func(core *controller.Core, now time.Time) (*cell.Delta, error) {
			return core.AlterTable(now, adminapi.TableChange{Name: cell.DefaultTable, Feed: new(adminapi.MillisOf(time.Hour))})
		})
		st.wait(3 * time.Second)
		f := newFeedRun(st.world, func() feedConnection { return st.sendToDefaultTable }, func(feedcheck.Event) bool { return false })
		f.addSleeper(false)
		for round := range 2 {
			for m := newMeddler(st.site); len(st.ranges.all) <= 6+5*round; st.wait(300 * ms) {
				st.unguided = true
				h := pick(st.dice, st.ranges.all[1:]...)
				m.split(h, h.Bounds.Middle())
			}
			f.addSleeper(round == 0)
			victim := st.leader()
			victim.cutPower()
			st.wait(time.Second)
			victim.start()
			st.unguided = false
			st.wait(3 * time.Second)
		}
		f.finish(func() {})
	})
}
