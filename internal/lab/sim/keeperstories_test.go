package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/fleetcheck"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these stories the watched span's keeper is in the third cell. Every story ends with the check that no acknowledged write
// that waited is lost.

func tellOfKeepers(t *testing.T, settings fleetSettings, story func(*scene)) {
	tellOfFleet(t, settings, func(sc *scene) {
		sc.insist(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, Keeper: new(true)})
		sc.settle()
		sc.expectKeeper()
		story(sc)
	})
}

// expectKeeper waits until the watched span's home counts on a keeper.
func (sc *scene) expectKeeper() {
	sc.expect("the keeper counted", func() bool { return sc.span().WithoutCandidate().Keeper != nil })
	sc.wait(time.Second)
}

// A checkout is a few callers who make one waiting write after another, all over the watched span.
type checkout struct {
	stopped   bool
	confirmed int
	failures  []kv.Code
	slowest   time.Duration
}

func (sc *scene) startCheckout() *checkout {
	c := new(checkout)
	for range 4 {
		caller := sc.shoppers.newShopper(nil)
		var list *fleetcheck.List
		var next func()
		next = func() {
			if c.stopped {
				return
			}
			if list == nil || list.Writes >= 5 {
				list = sc.listIn(sc.span())
			}
			p, began := caller.write(list, true), sc.now
			p.fleet = sc.chronicle.Map
			p.begin(3*time.Second, func(result kv.Result) {
				if c.slowest = max(c.slowest, sc.now-began); result.Code == kv.OK {
					c.confirmed++
				} else {
					c.failures = append(c.failures, result.Code)
				}
				sc.after(sc.around(5*ms, 1500*ms), next) // Now and then the span comes to rest.
			})
		}
		next()
	}
	return c
}

// mustCheckOutFor is the promise that no waiting write fails, or takes over a second.
func (sc *scene) mustCheckOutFor(d time.Duration, meanwhile func()) {
	c := sc.startCheckout()
	meanwhile()
	sc.wait(d)
	c.stopped = true
	sc.wait(3500 * ms)
	sc.must(c.confirmed > 0 && len(c.failures) == 0 && c.slowest < time.Second, "the waiting writes went %+v", *c)
}

func (sc *scene) waitedWrite() *purchase {
	return sc.shoppers.newShopper(nil).write(sc.listIn(sc.span()), true)
}

func (sc *scene) logReport(k fleet.Keeper) (report fleet.LogReport) {
	sc.runActor(sc.site(k.Cell), func(t *actor.Task) {
		for err := error(nil); report.Log == 0 || err != nil; t.Sleep(50 * ms) {
			report, err = stream.ReportLog(t, k.Copy, sc.span())
		}
	})
	return report
}

// rowsOfLog counts the rows that a log has in its cell, with its head.
func (sc *scene) rowsOfLog(k fleet.Keeper) (count int) {
	s, at := sc.site(k.Cell), stream.LogAddress(k.Copy).Position
	sc.expect("the log's range had a leader", func() bool { return s.leaderOf(s.rangeAt(fleet.StreamTable, at)).up() })
	store := s.leaderOf(s.rangeAt(fleet.StreamTable, at)).process.store
	for row, err := range store.Within(keyspace.Bounds{Table: fleet.StreamTable, First: at, Last: at}, nil) {
		if err == nil && !row.Gap && bytes.HasPrefix(row.Key, fmt.Appendf(nil, "{log-%d}", k.Table)) {
			count++
		}
	}
	return count
}

// leaveTail has the keeper alone confirm some writes.
func (sc *scene) leaveTail(meanwhile func()) {
	sc.part(sc.home, sc.standby)
	sc.mustCheckOutFor(2*time.Second, meanwhile)
}

func (sc *scene) expectCut() fleet.RetiredCopy {
	sc.expect("the cut was known", func() bool { s := sc.span(); return len(s.RetiredCopies) > 0 && !s.AwaitsCut() })
	return sc.span().RetiredCopies[0]
}

func (sc *scene) mustHaveTakenTail() {
	r := sc.expectCut()
	sc.must(sc.span().WholeSince(0) && r.StreamedTo != 0 && r.Cut > r.StreamedTo, "the failover left %+v", r)
	sc.serve(sc.write())
}

// overflowWatchedRange writes three times a short backlog, slowly enough for a keeper that is in reach.
func (sc *scene) overflowWatchedRange() {
	for range 48 {
		sc.offer(kv.Command{Timeout: time.Second, Ops: sc.waitingWrite(0, 2<<10).Ops}, answerTally{})
		sc.wait(100 * ms)
	}
}

func nothing() {}

func TestStoryWaitingWritesGoOnWithoutTheStandbyOrTheKeeper(t *testing.T) {
	faults := map[string]func(*scene, *site){
		"killed":  func(_ *scene, s *site) { s.each((*machine).cutPower) },
		"paused":  func(_ *scene, s *site) { s.each((*machine).pause) },
		"cut off": func(sc *scene, s *site) { sc.isolate(s) },
	}
	for name, strike := range faults {
		for _, victim := range []string{"standby", "keeper"} {
			t.Run(victim+" "+name, func(t *testing.T) {
				tellOfKeepers(t, plainFleet(), func(sc *scene) {
					sc.shoppers.running = sc.chance(0.5)
					sc.mustCheckOutFor(10*time.Second, func() {
						sc.wait(time.Second)
						strike(sc, map[string]*site{"standby": sc.standby, "keeper": sc.third}[victim])
					})
				})
			})
		}
	}
}

func TestStoryAFailoverTakesTheTailOfManyRanges(t *testing.T) {
	settings := plainFleet()
	settings.makeRoomForLargeRequests()
	tellOfKeepers(t, settings, func(sc *scene) {
		keeper := *sc.span().Keeper
		sc.part(sc.home, sc.standby)
		c := sc.startCheckout()
		for range 3 {
			sc.splitHomeRange(sc.span())
		}
		sc.fill(sc.span(), 1, kv.MaxValueSize) // Its batch takes two rows.
		sc.wait(time.Second)
		sc.home.each((*machine).cutPower)
		c.stopped = true
		sc.must(c.confirmed > 0, "the waiting writes went %+v", *c)
		f := sc.failOver(sc.home, anyLoss)
		sc.must(f.Whole, "the failover stated %+v", f)
		sc.mustHaveTakenTail()
		sc.expect("the log was freed", func() bool { sc.wait(time.Second); return sc.rowsOfLog(keeper) == 0 })
	})
}

func TestStoryATailJoinsOnToAStandbyThatHasHadNothingSinceAMove(t *testing.T) {
	settings := plainFleet()
	settings.cells = 4
	tellOfKeepers(t, settings, func(sc *scene) {
		before := sc.span()
		sc.routes.detained = func(p *rangeCall) bool {
			pull := pullIn(&p.cmd)
			return pull != nil && pull.Epoch > before.Epoch && p.to.name == sc.span().Home.Cell && p.cmd.Table == sc.span().Home.Table
		}
		sc.drain(sc.home)
		sc.expect("the span had moved, and had a keeper", func() bool { return sc.span().Epoch > before.Epoch && sc.span().WithoutCandidate().Keeper != nil })
		sc.serve(sc.waitedWrite())
		report := sc.logReport(*sc.span().Keeper)
		sc.must(report.Start == 0 && report.Through != 0, "the keeper reports %+v", report)
	})
}

func TestStoryWaitingWritesWorkAsSoonAsAFailoverHasOpenedTheirSpan(t *testing.T) {
	tellOfKeepers(t, plainFleet(), func(sc *scene) {
		sc.routes.detained = asksForPage
		sc.loseRegionOf(sc.home)
		sc.failOver(sc.home, anyLoss)
		sc.serve(sc.write())
		sc.mustCheckOutFor(5*time.Second, nothing)
		sc.must(sc.span().Standby == nil, "the span has a standby already")
	})
}

func TestStoryAFullKeeperConfirmsNothingUntilTheStandbyHasCaughtUp(t *testing.T) {
	settings := plainFleet()
	settings.logSize = 64 << 10
	settings.makeRoomForLargeRequests() // A split would interrupt the write that waits.
	tellOfKeepers(t, settings, func(sc *scene) {
		keeper := *sc.span().Keeper
		cut := sc.part(sc.home, sc.standby)
		sc.serve(sc.waitedWrite())
		sc.fill(sc.span(), 100, 4<<10)
		report := sc.logReport(keeper)
		sc.must(report.Full && report.Bytes < 200<<10, "the keeper reports %+v", report)
		sc.expect("the directory knew how full it was", func() bool {
			overview, _ := ask[directory.Overview](sc.directory, directory.MethodOverview, struct{}{})
			return overview.LogFill[keeper.Cell] >= 100
		})
		answers := answerTally{}
		sc.offer(sc.waitingWrite(0, 1), answers)
		sc.serve(sc.write())
		sc.wait(time.Second)
		sc.must(len(answers) == 0, "a write that neither has was answered %v", answers)

		sc.routes.mend(cut)
		sc.shoppers.running = false
		sc.expect("the write was answered", func() bool { return len(answers) > 0 })
		sc.must(answers[kv.OK] == 1, "the write was answered %v", answers)
		sc.expect("the log was trimmed to its head", func() bool { sc.wait(time.Second); return sc.rowsOfLog(keeper) <= 1 })
		sc.leaveTail(nothing)
	})
}

// onPromotion calls strike once, before any cell has acted on the watched span's next epoch.
func (sc *scene) onPromotion(strike func()) {
	before, struck := sc.span(), false
	sc.learned = func(s fleet.Span) {
		if s.ID == before.ID && s.Epoch > before.Epoch && !struck {
			struck = true
			sc.after(0, strike)
		}
	}
}

func TestStoryANewHomeWaitsForAKeeperThatDiesDuringTheFailover(t *testing.T) {
	tellOfKeepers(t, plainFleet(), func(sc *scene) {
		sc.leaveTail(nothing)
		sc.home.each((*machine).cutPower)
		sc.onPromotion(func() { sc.third.each((*machine).cutPower) })
		sc.beginFailover(sc.home)
		sc.expect("the standby was promoted", func() bool { return sc.span().Home.Cell == sc.standby.name })
		sc.mustNotServe(sc.span().Home)
		sc.third.each((*machine).start)
		sc.mustHaveTakenTail()
	})
}

func TestStoryAKeeperThatIsRestoredDuringTheFailoverLeavesTheNewHomeClosed(t *testing.T) {
	tellOfKeepers(t, plainFleet(), func(sc *scene) {
		goBack := sc.third.prepareRestore()
		sc.leaveTail(nothing)
		sc.home.each((*machine).cutPower)
		sc.onPromotion(goBack)
		sc.beginFailover(sc.home)
		sc.expect("the standby was promoted", func() bool { return sc.span().Home.Cell == sc.standby.name })
		sc.wait(10 * time.Second)
		sc.mustNotServe(sc.span().Home)
		panic(stopped{}) // Only an operator can go on, by giving up writes that waited.
	})
}

func TestStoryAFailoverIsWholeAfterTheStandbysBacklogHasOverflowed(t *testing.T) {
	tellOfKeepers(t, withShortBacklog(), func(sc *scene) {
		sc.leaveTail(func() { sc.overflowWatchedRange() })
		sc.home.each((*machine).cutPower)
		sc.failOver(sc.home, anyLoss)
		sc.mustHaveTakenTail()
	})
}

func TestStoryAKeeperThatHasMissedEntriesGoesOnButJoinsOnToNoStandby(t *testing.T) {
	tellOfKeepers(t, withShortBacklog(), func(sc *scene) {
		keeper := *sc.span().Keeper
		sc.part(sc.home, sc.standby)
		cut := sc.part(sc.home, sc.third)
		missed := sc.shoppers.newShopper(nil).write(sc.list, true)
		sc.must(sc.answerTo(missed).Code == kv.Interrupted, "a write that neither has was confirmed")
		sc.overflowWatchedRange()
		sc.routes.mend(cut)
		sc.expect("a later write was confirmed", func() bool { return sc.answerTo(sc.waitedWrite()).Code == kv.OK })
		sc.must(sc.answerTo(missed).Code == kv.Interrupted, "the retry of a write that neither has was confirmed")
		report := sc.logReport(keeper)
		sc.must(report.Start > sc.copiedUpTo(sc.span()), "the keeper reports %+v", report)
	})
}

// A standby that is cut off does not know that its stream is broken. If it were promoted, it would stay closed.
func TestStoryAFailoverIsRefusedIfTheLogHasAGapThatTheStandbyKnowsNothingOf(t *testing.T) {
	tellOfKeepers(t, withShortBacklog(), func(sc *scene) {
		sc.part(sc.home, sc.standby)
		sc.routes.detained = func(p *rangeCall) bool { // Neither gets anything, even by way of another cell.
			return p.to == sc.home && (controlIn(&p.cmd).Keep != nil || pullIn(&p.cmd) != nil)
		}
		sc.overflowWatchedRange()
		sc.routes.detained = func(p *rangeCall) bool { return p.to == sc.home && pullIn(&p.cmd) != nil }
		sc.expect("a later write was confirmed", func() bool { return sc.answerTo(sc.waitedWrite()).Code == kv.OK })
		sc.home.each((*machine).cutPower)
		sc.mustRefuse(sc.home, anyLoss, adminapi.CodeUnknownLoss)
		sc.routes.detained = nil
	})
}

func TestStoryAHomeThatLacksWhatOnlyItsKeeperHasStaysClosed(t *testing.T) {
	tellOfKeepers(t, plainFleet(), func(sc *scene) {
		sc.shoppers.running = false
		sc.holdMarksBack()
		sc.wait(3 * time.Second)
		cut := sc.part(sc.home, sc.standby)
		goBack := sc.home.prepareRestore()
		sc.mustCheckOutFor(time.Second, nothing)
		goBack()
		sc.routes.drop(cut)
		sc.routes.mend(cut)
		sc.wait(10 * time.Second)
		sc.mustNotServe(sc.span().Home)
		sc.failOver(sc.home, anyLoss)
		sc.mustHaveTakenTail()
	})
}

func TestStoryACellThatRestartsOpensOnceItsKeepersHaveCompared(t *testing.T) {
	tellOfKeepers(t, plainFleet(), func(sc *scene) {
		sc.leaveTail(nothing)
		sc.routes.heal()
		powerCycle(sc.home)
		sc.mustTakeWriteWithin(10 * time.Second)
	})
}

func TestStoryARestoredKeeperCountsOnlyOnceItHasCaughtUp(t *testing.T) {
	for _, caughtUp := range []bool{false, true} {
		t.Run(fmt.Sprint("caught up: ", caughtUp), func(t *testing.T) {
			tellOfKeepers(t, plainFleet(), func(sc *scene) {
				sc.shoppers.running = false // The cell is a standby too, whose readers would see it go back.
				sc.wait(3 * time.Second)
				keeper, goBack := *sc.span().Keeper, sc.third.prepareRestore()
				sc.leaveTail(nothing)
				if !caughtUp {
					sc.home.each((*machine).cutPower)
				}
				goBack()
				sc.wait(5 * time.Second)
				if !caughtUp {
					sc.mustRefuse(sc.home, anyLoss, adminapi.CodeUnknownLoss)
					return
				}
				sc.must(sc.logReport(keeper).Verified, "the keeper has not been verified")
			})
		})
	}
}

func TestStoryAKeeperListsTheWritesThatAFailoverWentWithout(t *testing.T) {
	tellOfKeepers(t, plainFleet(), func(sc *scene) {
		sc.shoppers.running = false
		sc.wait(3 * time.Second)
		sc.part(sc.home, sc.standby)
		span, answers := sc.span(), answerTally{}
		const orders = 12 // They take several pages.
		for i := range orders {
			sc.offer(sc.waitingWrite(i/3, 50<<10), answers) // Some are overwritten within their entry.
		}
		sc.expect("the writes were confirmed", func() bool { return answers[kv.OK] == orders })
		sc.home.each((*machine).cutPower)
		sc.routes.detained = func(p *rangeCall) bool { return p.callsMethod("log-report") }
		sc.wait(3 * time.Second)
		sc.mustRefuse(sc.home, anyLoss, adminapi.CodeKeeperUnreachable)
		_, err := sc.operator.awaitFailover(adminapi.FailoverRequest{Cell: sc.home.name, MaxLoss: anyLoss, AcceptUnknown: true})
		sc.must(err == nil, "the failover failed: %v", err)
		sc.expectCut()
		sc.routes.detained = nil
		sc.wait(5 * time.Second)
		keys, exact := sc.salvagedKeys(sc.third)
		distinct := slices.Compact(slices.Sorted(slices.Values(keys)))
		sc.must(exact && len(keys) == orders && len(distinct) == orders/3 && !sc.span().WholeSince(span.LossEpoch), "the keeper listed %q", keys)
	})
}

func (sc *scene) salvagedKeys(s *site) (keys []string, exact bool) {
	exact = true
	for cursor := new(fleet.SalvageCursor); cursor != nil; {
		page, err := ask[fleet.SalvagePage](s, fleet.MethodSalvage, cursor)
		sc.must(err == nil, "the salvage was refused: %v", err)
		for _, w := range page.Writes {
			keys = append(keys, string(w.Key))
		}
		cursor, exact = page.Next, exact && !page.Uncertain && !page.Partial
	}
	return keys, exact
}

func TestStoryAKeeperListsNothingThatAnAdoptedHomeHasKept(t *testing.T) {
	for _, compared := range []bool{false, true} {
		t.Run(fmt.Sprint("compared: ", compared), func(t *testing.T) {
			tellOfKeepers(t, plainFleet(), func(sc *scene) {
				keeper := *sc.span().Keeper
				sc.leaveTail(nothing)
				if !compared {
					sc.part(sc.home, sc.third)
				}
				sc.adoptAfterRestart(sc.home)
				sc.reconnect()
				keys, _ := sc.salvagedKeys(sc.third)
				retired := len(sc.span().RetiredLogs) > 0
				sc.must(len(keys) == 0 && retired != compared, "the keeper listed %q, from %v", keys, sc.span().RetiredLogs)
				sc.must(!compared || sc.rowsOfLog(keeper) == 0, "the log has not been freed")
			})
		})
	}
}

func TestStoryTheLogOfAForgottenCellIsKeptForOneSalvage(t *testing.T) {
	settings := plainFleet()
	settings.cells = 4
	tellOfKeepers(t, settings, func(sc *scene) {
		keeper := *sc.span().Keeper
		third := sc.site(keeper.Cell)
		sc.shoppers.running = false // The cell is a home too, and is forgotten with no salvage.
		sc.wait(3 * time.Second)
		sc.leaveTail(nothing)
		third.each((*machine).cutPower)
		sc.routes.heal()
		sc.failOver(third, anyLoss)
		sc.forget(third)
		sc.part(sc.home, sc.site(sc.span().Standby.Cell))
		sc.adoptAfterRestart(sc.home)
		third.each((*machine).start)
		sc.reconnect()
		isRetired := func() bool {
			return slices.ContainsFunc(sc.span().RetiredLogs, func(r fleet.RetiredLog) bool { return r.Keeper == keeper })
		}
		sc.expect("the log was retired", isRetired)
		sc.operator.salvage(third)
		sc.expect("the log was freed", func() bool { sc.wait(time.Second); return sc.rowsOfLog(keeper) == 0 })
		sc.must(!isRetired(), "the log has been retired again")
	})
}

func TestStoryAWriteThatWaitsOnTwoSaturatedLinksHoldsUpNoOther(t *testing.T) {
	tellOfKeepers(t, plainFleet(), func(sc *scene) {
		sc.shoppers.running = false
		load := sc.loadSteadily(sc.span(), 50, 8<<10)
		for _, r := range sc.routes.linking([]*site{sc.home}, sc.cells) {
			r.rate = 64 << 10
		}
		sc.wait(5 * time.Second)
		waiting, plain := answerTally{}, answerTally{}
		write := sc.waitingWrite(0, 1)
		write.Timeout = 3 * time.Second
		sc.offer(write, waiting)
		write = sc.waitingWrite(1, 1)
		write.WaitRemote = false
		sc.offer(write, plain)
		sc.wait(200 * ms)
		sc.must(plain[kv.OK] == 1 && len(waiting) == 0, "the plain write was answered %v, and the waiting one %v", plain, waiting)
		sc.wait(5 * time.Second)
		load.stopped = true
		sc.wait(time.Second)
		sc.must(waiting[kv.Interrupted] == 1 && load.served == load.offered, "the waiting write was answered %v, and the load went %+v", waiting, *load)
	})
}

func TestStoryAKeeperThatIsBehindLeavesRoomOnItsLink(t *testing.T) {
	settings := withManyRanges()
	settings.makeRoomForLargeRequests()
	tellOfKeepers(t, settings, func(sc *scene) {
		sc.shoppers.running = false
		sharesLink := func(s fleet.Span) bool { return s.Home.Cell == sc.home.name && s.Standby.Cell == sc.third.name }
		neighbor := sc.chronicle.Map.Spans[slices.IndexFunc(sc.chronicle.Map.Spans, sharesLink)]
		keeper := *sc.span().Keeper
		sc.part(sc.home, sc.standby)
		for _, r := range sc.routes.bothWays(sc.home, sc.third) {
			r.rate, r.queue = linkRate, linkQueue
		}
		const lasts, valueSize = 12 * time.Second, 8000
		load := sc.loadSteadily(sc.span(), 3*linkRate/valueSize, valueSize)
		sc.wait(lasts)
		load.stopped = true
		lag, stored := sc.lagOf(neighbor), sc.logReport(keeper).Bytes
		sc.must(lag < 3*time.Second && stored > uint64(lasts.Seconds())*linkRate/2, "a stream on the keeper's link lags by %v, and the log has %d bytes", lag, stored)
	})
}

func TestStoryAKeeperCopiesNoPlainWritesUntilItMayBeNeeded(t *testing.T) {
	tellOfKeepers(t, plainFleet(), func(sc *scene) {
		sc.shoppers.running = false
		sc.wait(4 * time.Second)
		keeper, load, pulls := *sc.span().Keeper, sc.loadSteadily(sc.span(), 100, 100), 0
		sc.wait(2 * time.Second) // The standby was at rest.
		sc.routes.detained = func(p *rangeCall) bool {
			if keep := controlIn(&p.cmd).Keep; keep != nil && keep.Log == keeper.Table {
				pulls++
			}
			return false
		}
		sc.wait(4 * time.Second)
		sc.must(pulls <= 10 && sc.rowsOfLog(keeper) == 1, "the keeper has pulled %d times, and has %d rows", pulls, sc.rowsOfLog(keeper))
		sc.leaveTail(nothing)
		load.stopped = true
		sc.home.each((*machine).cutPower)
		sc.failOver(sc.home, anyLoss)
		sc.mustHaveTakenTail()
	})
}

func TestStoryALagLimitGoesByTheKeeperToo(t *testing.T) {
	tellOfKeepers(t, plainFleet(), func(sc *scene) {
		sc.insist(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, LagLimit: new(adminapi.Millis(2000))})
		sc.settle()
		sc.part(sc.home, sc.standby)
		sc.mustCheckOutFor(4*time.Second, nothing)
		sc.part(sc.home, sc.third)
		sc.serve(sc.write())
		sc.wait(2500 * ms)
		answer := sc.answerTo(sc.write())
		sc.must(answer.Code == kv.Lagging, "with neither in reach, a write was answered %v", answer.Code)
	})
}
