package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/message"
)

// Each of these once failed. The journal, from 140 on, says how.

func TestStoryANewLeaderDoesNotTrustItsRangesTimeForLag(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.home.misleadOperator(30*time.Second, 4*time.Second)
		sc.home.each(func(m *machine) { m.stepClock(0) })
		sc.part(sc.home, sc.standby)
		sc.serve(sc.write())
		sc.home.each((*machine).kill)
		sc.wait(10 * time.Second) // The range's Time, which is ahead, stands still.
		sc.home.calm()
		sc.mustNotServe(sc.span().Home)
		sc.letCompare(sc.home, sc.standby)
		sc.serve(sc.write())
	})
}

func TestStoryACopyThatIsLostAsItBecomesTheStandbyIsReplaced(t *testing.T) {
	tellOfFleet(t, withShortBacklog(), func(sc *scene) {
		sc.drain(sc.standby)
		sc.expect("a seed began", func() bool { return sc.span().Incoming != nil })
		incoming := *sc.span().Incoming

		// The copy's cell can say that it is ready, and cannot hear the outcome.
		news := sc.routes.between(sc.directory, sc.third)
		sc.expect("the copy's cell knew", func() bool { return sc.third.rangeAt(incoming.Table, sc.list.Position) != nil })
		cut := sc.hideReplacement()
		sc.expect("the directory had made it the standby", func() bool { return len(news.held) > 0 && sc.decided().Standby.Copy == incoming.Copy })
		sc.must(sc.span().Incoming != nil, "a cell has heard the outcome")

		stream := sc.routes.between(sc.home, sc.third)
		stream.rate = 1
		for range 40 {
			sc.serve(sc.write())
		}
		stream.rate = 0
		sc.wait(3 * time.Second)
		sc.routes.mend(cut)
	})
}

// hideReplacement stops the directory's news once the watched span's home knows that its incoming copy is nominated.
// That is the least that any cell must know for the copy to become the standby.
func (sc *scene) hideReplacement() []*route {
	sc.expect("the home knew of the nomination", func() bool {
		s, _ := spanOf(sc.home.stored, sc.list)
		return s.Incoming != nil && s.Incoming.Candidacy == fleet.Nominee
	})
	return sc.routes.cut(sc.routes.linking([]*site{sc.directory}, sc.cells))
}

// decided returns the watched span as the directory has it.
func (sc *scene) decided() fleet.Span {
	s, _ := spanOf(sc.directory.cellLeader().process.actorLoop.fleet, sc.list)
	return s
}

// forgetEpoch has a new epoch reach only the third cell, which is then cut off
// while the directory is restored from before it.
func (sc *scene) forgetEpoch(before backup) (old fleet.Copy) {
	old = sc.span().Home
	cut := sc.routes.cut(sc.routes.linking([]*site{sc.directory, sc.third}, []*site{sc.home, sc.standby}))
	sc.expect("the third cell knew of a new epoch", func() bool { return sc.span().Epoch == 2 })
	sc.isolate(sc.third)
	sc.directory.restore(before)
	sc.routes.drop(cut)
	sc.directory.calm()
	sc.routes.mend(cut)
	sc.wait(12 * time.Second)
	return old
}

func TestStoryARestoredDirectoryDoesNotUndoAMoveThatOnlyABystanderKnowsOf(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		before := sc.directory.backUp()
		sc.drain(sc.home)
		sc.expect("the directory had moved the span", func() bool { return sc.decided().Epoch == 2 })
		sc.routes.between(sc.home, sc.standby).delay = time.Second // Too far behind to be moved anew.
		sc.mustNotServe(sc.forgetEpoch(before))
	})
}

func TestStoryARestoredDirectoryDoesNotUndoAPromotionThatOnlyABystanderKnowsOf(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		before := sc.directory.backUp()
		sc.beginFailover(sc.home)
		sc.expect("the directory had promoted the span", func() bool { return sc.decided().Epoch == 2 })
		sc.mustNotServe(sc.forgetEpoch(before))
	})
}

// The directory's cell has no span manager, so a story can give its controller holdings.
func TestStoryAReplicaThatSleptThroughASplitIsDeletedWithItsSide(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		s, whole := sc.directory, keyspace.Whole(fleet.FirstCopy)
		left, right := whole.SplitAt(1000)
		hold := func(serial uint64, parts ...keyspace.Bounds) {
			var holdings []fleet.Holding
			for _, part := range parts {
				holdings = append(holdings, fleet.Holding{Bounds: part, Name: "copy", Replicas: 3})
			}
			s.cellLeader().process.actorLoop.Hold(serial, holdings, func(error) {})
			sc.wait(3 * time.Second)
		}
		hold(1, whole)
		sleeper, parent := s.besides(s.cellLeader())[0], s.rangeAt(whole.Table, 0)
		sleeper.kill()
		hold(2, left, right)
		hold(3, right)
		sleeper.start()
		sc.expect("the sleeper had only the right side", func() bool {
			held := sleeper.replicas()
			return held[parent.ID].Range.ID == 0 && held[s.rangeAt(whole.Table, right.First).ID].Leader != 0
		})
	})
}

func TestStoryACellThatCannotPlaceACopyDoesNotHoldUpWritesForEver(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.third.machines[2].kill()
		sc.wait(4 * time.Second)
		sc.drain(sc.standby)
		sc.expect("a seed began", func() bool { return sc.span().Incoming != nil })
		sc.expect("it was given up", func() bool { return sc.span().Incoming == nil })
		p := sc.write()
		p.cmd.WaitRemote = true
		sc.serve(p)
	})
}

func TestStoryAFounderThatLosesItsLogDoesNotLeadAlone(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		founder := sc.directory.machines[0]
		founder.cutPower()
		founder.drive.log = newDrive(sc.dice, nil).log
		founder.forget(bitFlipped)
		sc.directory.network.isolate(founder)
		founder.start()
		sc.wait(3 * time.Second)
	})
}

func TestStoryAFailoverOfEverythingDoesNotJoinAPartialOne(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.isolate(sc.home)
		sc.third.each((*machine).cutPower)
		req := adminapi.FailoverRequest{Cell: sc.home.name, MaxLoss: anyLoss, Partial: true, OthersStopped: true}
		sc.operator.failOver(req, func(adminapi.Failover, error) {})
		sc.expectPhase(fleet.Fenced)
		req.Partial = false
		f, err := sc.operator.awaitFailover(req)
		sc.must(err != nil, "it succeeded, and left %d spans behind", len(f.LeftBehind))
		sc.must(refusalCode(err) == adminapi.CodeFailoverInProgress, "it was refused for another reason: %v", err)
	})
}

func TestStoryADrainDoesNotStrandABrokenStreamHalfReplaced(t *testing.T) {
	settings := withShortBacklog()
	settings.tables = append(settings.tables, adminapi.TableSpec{Name: "second", Replicas: 3}, adminapi.TableSpec{Name: "third", Replicas: 3})
	tellOfFleet(t, settings, func(sc *scene) {
		stream := sc.routes.between(sc.home, sc.standby)
		cut := sc.routes.cut([]*route{stream})
		for range 60 {
			sc.serve(sc.write())
		}
		sc.routes.mend(cut)
		sc.expect("the stream was being replaced", func() bool { return sc.span().Incoming != nil })

		// One copy is given up, and would now go elsewhere, if the others left it room.
		stream.rate = 1 << 10
		sc.drain(sc.standby)
		sc.wait(time.Second)
		for range 200 {
			sc.serve(sc.write())
		}
		stream.rate = 0
		sc.expectMore(seedGivenUp)
	})
}

func TestStoryALossThatWasFoundForNoSpanBoundsNone(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		req, stated := adminapi.FailoverRequest{Cell: sc.home.name, MaxLoss: anyLoss, Partial: true}, adminapi.Failover{}
		sc.isolate(sc.home)
		sc.operator.failOver(req, func(adminapi.Failover, error) {})
		sc.expectPhase(fleet.Fenced)

		// The restarted directory can promote nothing, and its next leader can.
		cut := sc.isolate(sc.directory)
		powerCycle(sc.directory)
		sc.wait(6 * time.Second)
		sc.routes.mend(cut)
		sc.wait(2 * time.Second)
		sc.directory.cellLeader().kill()
		sc.wait(3 * time.Second)
		sc.operator.failOver(req, func(f adminapi.Failover, _ error) { stated = f })
		sc.expect("the failover was done", func() bool { return stated.Spans > 0 })
		sc.must(stated.Loss != nil && *stated.Loss > 0, "it stated no loss, and nobody had accepted an unknown one")
	})
}

// A span moves, its new standby never gets a copy, and the directory is restored from before the move. A failover
// must then state an unknown loss, and a cut-off that is no later than the start of the span's epoch.
//
// A cut-off is stated for a whole stream, so it is the earliest among the stream's spans. Both cases check it to the
// microsecond. In the first, the stream also carries an older span, which stops at the standby's watermark. In the
// second the stream is new, so the start of the epoch alone decides. See journal/561.
func TestStoryARestoredDirectoryStillKnowsWhenAnEpochBegan(t *testing.T) {
	t.Run("in a stream with an older span", func(t *testing.T) {
		tellOfFleet(t, plainFleet(), func(sc *scene) {
			before := sc.directory.backUp()
			sc.drain(sc.home)
			sc.expect("the span had moved", func() bool { return sc.span().Epoch == 2 })
			sc.starveStandbysAndRestore(sc.standby, before)
			sc.expectExactCutOff(sc.standby)
		})
	})
	t.Run("in a new stream", func(t *testing.T) {
		tellOfFleet(t, plainFleet(), func(sc *scene) {
			sc.drain(sc.home)
			sc.settle()
			before := sc.directory.backUp()
			sc.failBack(sc.home)
			sc.expect("the span had moved back", func() bool { return sc.span().Home.Cell == sc.home.name })
			sc.starveStandbysAndRestore(sc.home, before)
			began := sc.span().Began
			cutOff := sc.expectExactCutOff(sc.home)
			sc.must(cutOff == began, "the epoch began at %d, and the cut-off was %d", began, cutOff)
		})
	})
}

// starveStandbysAndRestore keeps a new home's standbys from ever getting a copy, and gives the directory old disks.
func (sc *scene) starveStandbysAndRestore(home *site, disks backup) {
	for _, r := range sc.routes.linking([]*site{home}, sc.cells) {
		r.rate = 1
	}
	sc.wait(300 * ms)
	sc.directory.restore(disks)
	sc.directory.calm()
	sc.wait(5 * time.Second)
}

// expectExactCutOff fails over the home of the watched span, and returns the cut-off of that span's stream. It works
// out what that must be from the map and from remote reads, without asking the directory.
func (sc *scene) expectExactCutOff(home *site) kv.Timestamp {
	watched := sc.span()
	sc.must(watched.Began > 0, "the map does not say when the epoch began")
	want := watched.Began
	for _, s := range sc.chronicle.Map.Spans {
		if s.ID != watched.ID && !s.System() && s.Standby != nil && s.Standby.Stream == watched.Standby.Stream {
			want = min(want, sc.copiedUpTo(s))
		}
	}
	f := sc.failOverBlindly(home)
	i := slices.IndexFunc(f.Streams, func(s adminapi.StreamStatus) bool { return s.Standby == watched.Standby.Cell })
	stated := f.Streams[i]
	exact := stated.Loss == nil && kv.TimestampOf(stated.CutOff) == want
	sc.must(exact, "want an unknown loss and the cut-off %d, but the failover stated %+v", want, stated)
	return want
}

// copiedUpTo returns the watermark of a span's standby, or the start of its epoch if the standby serves no reads.
func (sc *scene) copiedUpTo(s fleet.Span) kv.Timestamp {
	list := sc.chronicle.NewList(s.Table)
	for !list.In(s) {
		list = sc.chronicle.NewList(s.Table)
	}
	answer := sc.answerTo(sc.shoppers.newShopper(nil).read(list, true))
	if answer.Code != kv.OK {
		return s.Began
	}
	return answer.Clock
}

func TestStoryACopyThatIsGivenUpIsNotReportedAsUpToDate(t *testing.T) {
	settings := plainFleet()
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		settings.tables = append(settings.tables, adminapi.TableSpec{Name: "t" + name, Replicas: 3}) // They keep the stream going.
	}
	tellOfFleet(t, settings, func(sc *scene) {
		old := sc.span().Standby.Copy
		sc.drain(sc.standby)
		sc.expect("a seed began", func() bool { return sc.span().Incoming != nil })

		// A segment waits for the old copy, whose range takes nothing more.
		stuck := sc.standby.rangeAt(old.Table, sc.list.Position)
		sc.standby.ranges.all = slices.DeleteFunc(sc.standby.ranges.all, func(h *history) bool { return h == stuck })
		sc.standby.each(func(m *machine) { m.sickness = sickness{share: 1, delay: 60 * ms} })
		for range 200 {
			sc.operator.command(directory.MethodOverview, nil)
			sc.serve(sc.write())
			sc.wait(20 * ms)
		}
	})
}

// On separate machines, one dead link hid both from a home that a third cell still reached.
func TestStoryAHomeReachesTheDirectoryByWayOfANeighbor(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.part(sc.home, sc.standby, sc.directory)
		for range 8 * fleet.LeaseTerm / time.Second {
			sc.wait(time.Second / 4)
			answer := sc.answerTo(sc.write())
			sc.must(answer.Code == kv.OK, "the home answered %v", answer.Code)
		}
	})
}

func TestStoryADrainedCellStandsByWhenNoOtherIsLeft(t *testing.T) {
	settings := plainFleet()
	settings.tables = append(settings.tables, limitedTable)
	tellOfFleet(t, settings, func(sc *scene) {
		sc.drain(sc.third)
		sc.settle()
		sc.standby.destroy()
	})
}

func TestStoryAStreamThatHasEndedLeavesNoRows(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		rows := func(s *site) int {
			return len(sc.rows(fleet.Span{Last: math.MaxUint64}, fleet.Copy{Cell: s.name, Table: fleet.StreamTable}))
		}
		sc.must(rows(sc.standby) > 0, "a stream has no rows")
		sc.failOver(sc.home, anyLoss)
		sc.drain(sc.standby)
		sc.settle()
		sc.expect("the drained cell had no rows of streams", func() bool {
			sc.wait(time.Second)
			return rows(sc.standby) == 0
		})
	})
}

func TestStoryANodeThatHasErasedARangeDoesNotSpeakForIt(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		s, whole := sc.directory, keyspace.Whole(fleet.FirstCopy)
		s.cellLeader().process.actorLoop.Hold(1, []fleet.Holding{{Bounds: whole, Name: "copy", Replicas: 3}}, func(error) {})
		sc.wait(3 * time.Second)
		eraser, id := s.cellLeader(), s.rangeAt(whole.Table, 0).ID
		sleeper, forgetter := s.besides(eraser)[0], s.besides(eraser)[1]
		old := forgetter.drive.image()
		sleeper.kill()
		eraser.process.actorLoop.Hold(2, nil, func(error) {})
		sc.expect("the range was erased", func() bool { return eraser.replicas()[id].Range.ID == 0 })

		// The other two can question the eraser, and do not hear that the range is given up.
		forgetter.restore(old)
		sc.wait(5 * time.Second) // The controller resigns.
		for _, m := range s.besides(eraser) {
			s.network.link(eraser, m).loses = func(m message.Message) bool { return m.Notice == nil }
			m.start()
		}
		led := sc.until(5*time.Second, func() bool { return sleeper.replicas()[id].Leader != 0 })
		sc.must(sleeper.replicas()[id].Range.ID == id, "the sleeper heard that the range was given up")
		sc.must(!led, "the range has a leader, though its last term is forgotten")
		for _, m := range s.besides(eraser) {
			s.network.link(eraser, m).loses = nil
		}
	})
}

// TestFleetJobSeeds found this with seed 763338501114.
func TestStoryAFailoverIsNotAnsweredByOneThatWasCalledOffBeforeARestore(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.beginFailover(sc.home)
		sc.expect("the directory had fenced the span", func() bool { return sc.decided().Phase == fleet.Fenced })
		cut := sc.isolate(sc.standby)
		sc.expectPhase(fleet.Fenced)
		during := sc.directory.backUp()
		sc.expectPhase(fleet.Serving) // The standby did not answer, so the failover was called off.
		sc.routes.mend(cut)
		sc.wait(3 * time.Second)

		// The old disks still have the failover, but the cells know that the span is no longer fenced.
		sc.directory.restore(during)
		sc.directory.calm()
		sc.wait(4 * time.Second)

		f := sc.failOver(sc.home, anyLoss)
		sc.must(len(f.LeftBehind) == 0 && sc.decided().Epoch == 2, "the failover succeeded, but left behind %d spans", len(f.LeftBehind))
	})
}
