package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The old disks know of no keeper. If they answered the standby, its watermark would pass all that only the keeper has.
func TestStoryAHomeThatIsRestoredToBeforeItsKeeperLeavesTheTailAhead(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.shoppers.running = false
		sc.holdMarksBack()
		sc.wait(3 * time.Second)
		cut := sc.part(sc.home, sc.standby)
		goBack := sc.home.prepareRestore()
		sc.insist(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, Keeper: new(true)})
		sc.expectKeeper()
		sc.mustCheckOutFor(time.Second, nothing)
		sc.part(sc.home, sc.third, sc.directory)
		goBack()
		sc.routes.drop(cut)
		sc.routes.mend(cut)
		sc.wait(6 * time.Second)
		sc.home.each((*machine).cutPower)
		sc.routes.drop(sc.routes.all)
		sc.routes.heal()
		sc.failOver(sc.home, anyLoss)
		sc.mustHaveTakenTail()
	})
}

func TestStoryAHomeThatDiesBeforeItsKeeperHasReachedItNeedsNoOperator(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.routes.detained = func(p *rangeCall) bool { return controlIn(&p.cmd).Keep != nil && p.to == sc.home }
		sc.insist(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, Keeper: new(true)})
		sc.expect("a keeper was named", func() bool { return sc.span().Keeper != nil })
		sc.serve(sc.waitedWrite())
		log := *sc.span().Keeper
		sc.home.each((*machine).cutPower)
		f := sc.failOver(sc.home, anyLoss)
		sc.expectCut()
		sc.must(f.Whole && sc.span().WholeSince(0) && len(sc.span().RetiredLogs) == 0, "the failover stated %+v, and left %s", f, describeSpan(sc.span()))
		sc.expect("the log was freed", func() bool { sc.wait(time.Second); return sc.rowsOfLog(log) == 0 })
	})
}

// The directory cannot tell such a keeper that it counts, so a failover may pass it over.
func TestStoryACandidateKeeperConfirmsNothing(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.routes.detained = func(p *rangeCall) bool { return p.callsMethod("log-report") }
		sc.insist(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, Keeper: new(true)})
		sc.expect("a keeper was named", func() bool { return sc.span().Keeper != nil })
		sc.part(sc.home, sc.standby)
		answers := answerTally{}
		sc.offer(sc.waitingWrite(0, 1), answers)
		sc.wait(1500 * ms)
		sc.must(len(answers) == 0 && sc.rowsOfLog(*sc.span().Keeper) > 1, "the write was answered %v, or the log lacks it", answers)
		sc.routes.detained = nil
		sc.serve(sc.waitedWrite())
	})
}

func TestStoryARestoredDirectoryLearnsOfTheKeeperBeforeItFailsTheHomeOver(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		before := sc.directory.backUp()
		sc.insist(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, Keeper: new(true)})
		sc.expectKeeper()
		sc.leaveTail(nothing)
		sc.home.each((*machine).cutPower)
		sc.restoreDirectoryAwayFromHome(before)
		sc.wait(10 * time.Second)
		sc.vouchFor(sc.home)
		sc.failOver(sc.home, anyLoss)
		sc.mustHaveTakenTail()
	})
}

// The new home has applied a part of the tail when it is adopted.
func TestStoryAnAdoptionDuringATailLeavesTheRestForASalvage(t *testing.T) {
	settings := plainFleet()
	settings.makeRoomForLargeRequests()
	tellOfKeepers(t, settings, func(sc *scene) {
		sc.shoppers.running = false
		sc.wait(3 * time.Second)
		sc.part(sc.home, sc.standby)
		keeper, answers := *sc.span().Keeper, answerTally{}
		const orders = 8
		for i := range orders {
			write := sc.waitingWrite(i, 600<<10)
			for j := range write.Ops[0].Value { // It must not compress, so that the log takes several pages.
				write.Ops[0].Value[j] = byte(sc.Uint64())
			}
			sc.offer(write, answers)
			sc.expect("the write was confirmed", func() bool { return answers[kv.OK] == i+1 })
		}
		sc.home.each((*machine).cutPower)
		pages := 0
		sc.routes.detained = func(p *rangeCall) bool {
			if scan := p.cmd.Ops[0]; scan.Kind != kv.Scan || !bytes.HasPrefix(scan.Key, fmt.Appendf(nil, "{log-%d}", keeper.Table)) {
				return false
			}
			pages++
			return pages > orders/2
		}
		sc.beginFailover(sc.home)
		sc.expect("the standby was promoted", func() bool { return sc.span().Home.Cell == sc.standby.name })
		sc.mustNotServe(sc.span().Home)
		sc.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: sc.standby.name})
		r := sc.expectCut()
		sc.routes.detained = nil
		sc.serve(sc.write())
		listed, _ := sc.salvagedKeys(sc.third)
		kept := sc.rows(sc.span(), sc.span().Home)
		for i := range orders {
			key := string(sc.waitingWrite(i, 0).Ops[0].Key)
			_, found := kept[key]
			sc.must(found != slices.Contains(listed, key), "the home has %s: %v, and the keeper listed %q", key, found, listed)
		}
		sc.must(r.Uncertain && !sc.span().WholeSince(0) && len(listed) > 0 && len(listed) < orders, "the keeper listed %q of %s", listed, describeSpan(sc.span()))
		repeat := sc.failOver(sc.home, anyLoss)
		sc.must(!repeat.Whole && !repeat.Records[0].Whole, "the failover is still called whole: %+v", repeat)
		panic(stopped{}) // With no cut, the old home lists kept writes too.
	})
}

// splitHomeInto halves the ranges of the watched span's home until there are enough.
func (sc *scene) splitHomeInto(count int) {
	s, meddler := sc.span(), newMeddler(sc.home)
	sc.expect("the ranges had split", func() bool {
		var all []*history
		for at := s.First; len(all) == 0 || all[len(all)-1].Bounds.Last < s.Last; at = all[len(all)-1].Bounds.Last + 1 {
			all = append(all, sc.home.rangeAt(s.Home.Table, at))
		}
		for _, h := range all[:max(0, min(len(all), count-len(all)))] {
			meddler.split(h, h.Bounds.Middle())
		}
		sc.wait(500 * ms)
		return len(all) >= count
	})
}

func TestStoryAKeeperOfHundredsOfRangesConfirmsInTimeAndGivesItsTail(t *testing.T) {
	settings := plainFleet()
	settings.cell.policy.SplitSize = 1 << 30
	tellOfKeepers(t, settings, func(sc *scene) {
		sc.shoppers.running = false
		sc.splitHomeInto(256)
		sc.leaveTail(nothing)
		sc.home.each((*machine).cutPower)
		sc.failOver(sc.home, anyLoss)
		sc.mustHaveTakenTail()
	})
}

func TestStoryAPerCellTableKeepsItsWaitingWritesAndItsHome(t *testing.T) {
	settings := withProfiles(plainFleet())
	tellOfFleet(t, settings, func(sc *scene) {
		sc.insist(directory.MethodAlterTable, adminapi.TableChange{Name: profiles.Name, Keeper: new(true)})
		sc.settle()
		sc.list = sc.chronicle.NewList("profiles@east-1")
		sc.home, sc.standby = sc.site(sc.span().Home.Cell), sc.site(sc.span().Standby.Cell)
		sc.expectKeeper()
		sc.leaveTail(nothing)
		sc.home.each((*machine).cutPower)
		sc.failOver(sc.home, anyLoss)
		sc.mustHaveTakenTail()
		sc.mustCheckOutFor(time.Second, nothing)
		sc.heal()
		sc.failBack(sc.home)
		sc.addCell()
		sc.wait(5 * time.Second)
		sc.settle()
		sc.checkParts(profiles.Name)
		bare := func(s fleet.Span) bool {
			return strings.HasPrefix(s.Table, profiles.Name) && s.WithoutCandidate().Keeper == nil
		}
		sc.expect("every part had keepers", func() bool { return !slices.ContainsFunc(sc.chronicle.Map.Spans, bare) })
	})
}

// Only the keeper and the old home have the order, so the shard must not open as if it had them all.
func TestStoryADurableShardWhoseKeeperWasOverruledNeedsARepair(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		sh.setDurable(true)
		span := sh.shard().Span
		home, standby, keeper := sh.site(span.Home.Cell), sh.site(span.Standby.Cell), sh.site(span.Keeper.Cell)
		sh.sell(1, nil, false)
		sh.routes.cut(sh.routes.bothWays(home, standby))
		dropped := sh.sell(3, nil, false)
		home.each((*machine).cutPower)
		sh.routes.detained = func(p *rangeCall) bool { return p.callsMethod("log-report") }
		sh.wait(3 * time.Second)
		_, err := sh.operator.awaitFailover(adminapi.FailoverRequest{Cell: home.name, MaxLoss: anyLoss, AcceptUnknown: true, Partial: true})
		sh.must(err == nil, "the failover failed: %v", err)
		sh.routes.heal()
		home.each((*machine).start)
		sh.mustStay(adminapi.ShardNeedsRepair, "counted again")
		page, err := ask[fleet.SalvagePage](keeper, fleet.MethodSalvage, fleet.SalvageCursor{InLog: true, Table: span.Keeper.Table})
		sh.must(err == nil && len(page.Writes) > 0, "the keeper listed %+v, %v, and had the order %v", page, err, dropped)
		panic(stopped{}) // Only a repair opens the shard.
	})
}

func TestStoryWaitingWritesNeedOnlyAReturnedStandbyWhoseReplacementHasDied(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.routes.detained = asksForPage
		sc.isolate(sc.standby)
		sc.failOver(sc.standby, anyLoss)
		sc.routes.heal()
		sc.routes.detained = asksForPage
		sc.expect("the span had a next standby", func() bool { return sc.span().Incoming != nil })
		sc.wait(5 * time.Second)
		sc.serve(sc.waitedWrite())
		sc.must(sc.span().Standby.Cell == sc.standby.name && sc.span().Incoming != nil, "the scene is not set: %+v", sc.span())
		sc.mustCheckOutFor(30*time.Second, func() { sc.third.each((*machine).cutPower) })
		sc.must(sc.span().Incoming == nil, "the home still keeps a backlog for a dead copy")
		sc.routes.detained = nil
	})
}

// asksForPage detains the calls without which no backfill ends.
func asksForPage(p *rangeCall) bool {
	pull := pullIn(&p.cmd)
	return pull != nil && pull.Page != nil
}

func TestStoryWaitingWritesOutlastOneKeeperAfterAnotherDuringABackfill(t *testing.T) {
	for name, homeIsLost := range map[string]bool{"the backfill ends": false, "the home is restored": true} {
		t.Run(name, func(t *testing.T) {
			settings := plainFleet()
			settings.cells = 5
			tellOfKeepers(t, settings, func(sc *scene) {
				sc.routes.detained = asksForPage
				sc.home.each((*machine).cutPower)
				sc.failOver(sc.home, anyLoss)
				sc.serve(sc.waitedWrite())
				home := sc.site(sc.span().Home.Cell)
				goBack := home.prepareRestore()
				for range 3 {
					dead := *sc.span().Keeper
					sc.serve(sc.waitedWrite())
					sc.isolate(sc.site(dead.Cell))
					sc.expect("the keeper was replaced", func() bool { k := sc.span().WithoutCandidate().Keeper; return k != nil && *k != dead })
					sc.serve(sc.waitedWrite())
					sc.routes.heal()
					sc.routes.detained = asksForPage
					sc.wait(5 * time.Second)
				}
				s := sc.span()
				sc.must(s.Standby == nil && len(s.EarlierKeepers) == 2 && sc.rowsOfLog(s.EarlierKeepers[0]) > 0, "the span is %+v", s)
				if homeIsLost {
					goBack()
					sc.wait(10 * time.Second)
					sc.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name})
					sc.expect("every log was retired", func() bool { return len(sc.span().RetiredLogs) == 4 })
					panic(stopped{})
				}
				sc.routes.detained = nil
				sc.expect("the old keepers were dropped", func() bool { return sc.span().OldKeeper == nil })
				sc.expect("the first log was freed", func() bool { sc.wait(time.Second); return sc.rowsOfLog(s.EarlierKeepers[0]) == 0 })
			})
		})
	}
}

func TestStoryALagLimitStopsTheQuietRangesOfASpanToo(t *testing.T) {
	for name, tell := range map[string]func(*testing.T, fleetSettings, func(*scene)){"with a keeper": tellOfKeepers, "with none": tellOfFleet} {
		for fault, cutsOneRange := range map[string]bool{"the links are cut": false, "one range is not copied": true} {
			t.Run(name+" "+fault, func(t *testing.T) {
				tell(t, plainFleet(), func(sc *scene) {
					sc.shoppers.running = false
					sc.insist(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, LagLimit: new(adminapi.Millis(500))})
					sc.splitHomeRange(sc.span())
					sc.settle()
					early := sc.write()
					stuck := sc.home.rangeAt(sc.span().Home.Table, early.cmd.Position())
					elsewhere := func() *purchase {
						for {
							if p := sc.shoppers.newShopper(nil).write(sc.listIn(sc.span()), false); sc.home.rangeAt(sc.span().Home.Table, p.cmd.Position()).ID != stuck.ID {
								return p
							}
						}
					}
					for range 5 { // A span at rest overstates its lag by more than the limit.
						sc.wait(sc.around(time.Second, 4*time.Second))
						answer := sc.answerTo(elsewhere())
						sc.must(answer.Code == kv.OK, "with no fault, a write was answered %v", answer.Code)
					}
					sc.serve(sc.write())
					sc.wait(200 * ms)
					if cutsOneRange {
						sc.routes.detained = func(p *rangeCall) bool {
							return p.cmd.IsInternal() && stuck.Bounds.Contains(p.cmd.Table, p.cmd.Position())
						}
					} else {
						sc.part(sc.home, sc.standby, sc.third)
					}
					sc.answerTo(early)
					sc.wait(600 * ms)
					answer := sc.answerTo(elsewhere())
					sc.must(answer.Code == kv.Lagging, "beside a write that has waited too long, one was answered %v", answer.Code)
					sc.routes.heal()
					sc.expect("writes were taken again", func() bool { sc.wait(100 * ms); return sc.answerTo(elsewhere()).Code == kv.OK })
				})
			})
		}
	}
}

func TestStoryAMoveRefusesNoWriteForALagLimit(t *testing.T) {
	settings := plainFleet()
	settings.cells = 2
	tellOfFleet(t, settings, func(sc *scene) {
		sc.insist(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, LagLimit: new(adminapi.Millis(3000))})
		sc.settle()
		for _, method := range []string{directory.MethodDrain, directory.MethodFailback} {
			sc.wait(2 * fleet.StallAfter)
			before, refused := sc.span().Epoch, 0
			sc.insist(method, adminapi.CellRequest{Cell: sc.home.name})
			for ends := sc.now + fleetPatience; sc.now < ends; sc.wait(20 * ms) {
				if sc.span().Epoch > before {
					ends = min(ends, sc.now+time.Second)
				}
				sc.write().present(sc.span().Home, sc.site(sc.span().Home.Cell).anyMachine(), func(r kv.Result) {
					if r.Code == kv.Lagging {
						refused++
					}
				})
			}
			sc.must(sc.span().Epoch > before && refused == 0, "%d writes were refused around the %s", refused, method)
		}
	})
}

func TestStoryAKeeperSaysWhenItCannotReachItsHome(t *testing.T) {
	tellOfKeepers(t, plainFleet(), func(sc *scene) {
		sc.shoppers.running = false
		keeper := *sc.span().Keeper
		sc.wait(2 * fleet.StallAfter)
		sc.must(!sc.logReport(keeper).Stalled, "a keeper at rest is stalled")
		sc.part(sc.home, sc.standby, sc.third)
		sc.wait(fleet.StallAfter + time.Second)
		sc.must(sc.logReport(keeper).Stalled, "a keeper that is cut off is not stalled")
		sc.routes.heal()
		sc.expect("it followed again", func() bool { return !sc.logReport(keeper).Stalled })
	})
}

func TestStoryAHastyWriteHasNoPatientOneRefusedForALagLimit(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.shoppers.running = false
		sc.insist(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, LagLimit: new(adminapi.Millis(100))})
		sc.settle()
		for range 5 {
			sc.wait(10 * time.Second) // Earlier writes' keys expire. Such a sweep can rightly put the range beyond its limit.
			sc.wait(sc.around(2*time.Second, 4*time.Second))
			var answers []kv.Code
			hasty, patient := sc.write(), sc.write()
			leader := sc.home.leaderOf(sc.home.rangeAt(sc.span().Home.Table, patient.cmd.Position()))
			hasty.cmd.Timeout, patient.cmd.Timeout = 10*ms, 4*time.Second
			hasty.present(sc.span().Home, leader, func(kv.Result) {})
			patient.present(sc.span().Home, leader, func(r kv.Result) { answers = append(answers, r.Code) })
			sc.wait(3 * time.Second)
			sc.must(slices.Equal(answers, []kv.Code{kv.OK}), "the patient write was answered %v", answers)
		}
	})
}
