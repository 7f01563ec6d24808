package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these stories a home is lost while its span has no standby, but still keeps the last one.
// See journal/bugs/5500-a-kept-standby-could-not-be-promoted.md.

// adoptAfterRestart is for a home whose standby is down.
func (g *globe) adoptAfterRestart(home *site) {
	powerCycle(home)
	g.wait(10 * time.Second)
	g.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name, NotRestored: true})
}

// swapOutage stops one cell, and starts another.
func (g *globe) swapOutage(lost, returning *site) {
	lost.each((*machine).cutPower)
	returning.each((*machine).start)
	g.wait(10 * time.Second)
}

func (g *globe) mustRefuseFailover(req adminapi.FailoverRequest, code string) {
	_, err := g.operator.awaitFailover(req)
	g.must(refusalCode(err) == code, "the failover %+v ended in %v, and not in %s", req, err, code)
}

func (g *globe) mustFallBack(req adminapi.FailoverRequest) adminapi.Failover {
	reply, err := g.operator.awaitFailover(req)
	g.must(err == nil && reply.Loss == nil, "the failover says %+v: %v", reply, err)
	return reply
}

func TestStoryAStandbyThatReturnsCanTakeOverFromAHomeThatWasAdoptedMeanwhile(t *testing.T) {
	for name, cells := range map[string]int{"in a fleet of two": 2, "in a fleet of three": 3} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetGoingBack(t, cells, 3, func(l *orderLog, home, standby *site) {
				l.victim = standby // So no order of the home's is excused.
				l.placeAndWait("early")
				l.mustRun(l.watched().Home, "canceled", kv.Op{Kind: kv.Put})
				l.wait(2 * time.Second)
				standby.each((*machine).cutPower)
				l.placeAlone(l.watched().Home, "late")
				l.routes.detained = func(p *rangeCall) bool { return p.cmd.Table == l.watched().Home.Table && pullIn(&p.cmd) != nil }
				l.adoptAfterRestart(home)
				l.placeAlone(l.watched().Home, "adopted")
				l.mustRun(l.watched().Home, "canceled", kv.Op{Kind: kv.Delete})
				l.mustRun(l.watched().Home, "queued", kv.Op{Kind: kv.Put})
				l.mustRun(l.watched().Home, "queued", kv.Op{Kind: kv.Delete})
				l.swapOutage(home, standby)
				l.routes.detained = nil

				req := adminapi.FailoverRequest{Cell: home.name, MaxLoss: anyLoss, Stopped: cells > 2}
				l.mustRefuseFailover(req, adminapi.CodeUnknownLoss)
				if req.AcceptUnknown = true; req.Stopped { // The home needs no lease there.
					l.mustRefuseFailover(adminapi.FailoverRequest{Cell: home.name, MaxLoss: anyLoss, AcceptUnknown: true}, "no_standby")
				}
				l.mustFallBack(req)
				l.mustBeAtHome(watchedOrder + "early")
				l.placeAlone(l.watched().Home, "promoted")

				home.each((*machine).start)
				l.settle()
				listed := l.salvageable()
				l.must(listed[lateOrder] && listed[watchedOrder+"adopted"], "the salvage lists only %v", listed)
				l.must(slices.ContainsFunc(l.salvagePages(home), func(page fleet.SalvagePage) bool {
					return slices.ContainsFunc(page.MaybeDeleted, func(w fleet.DroppedWrite) bool { return string(w.Key) == watchedOrder+"canceled" })
				}), "the salvage does not list the delete")
				list := l.salvageOf(home)
				l.must(slices.Equal(list.deleted, []string{"canceled", "queued"}) && slices.Contains(list.written, "queued"), "the salvage lists %+v", list)
			})
		})
	}
}

func TestStoryAnAdoptedHomeThatIsCutOffStopsBeforeItsOldStandbyTakesOver(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("early")
		goBack := home.prepareRestore()
		l.placeAndWait("late")
		goBack()
		l.wait(10 * time.Second)
		l.routes.cut(l.routes.bothWays(home, standby))
		l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name})
		adopted := l.watched().Home
		l.placeAlone(adopted, "adopted")
		l.routes.cut(l.routes.bothWays(home, l.directory))
		l.mustFallBack(adminapi.FailoverRequest{Cell: home.name, MaxLoss: anyLoss, AcceptUnknown: true})
		l.mustStayClosed(adopted)
		l.mustBeAtHome(lateOrder)
		l.heal()
		l.settle()
		l.must(l.salvageable()[watchedOrder+"adopted"], "no salvage lists the adopted home's order")
	})
}

// The old standby waits for a successor, by which its home would show that it is spare.
func TestStoryAnOldStandbyCanBeSalvagedOnceItsTableAllowsNoOther(t *testing.T) {
	for name, change := range map[string]func(home *site) adminapi.TableChange{
		"with no standby": func(*site) adminapi.TableChange { return adminapi.TableChange{NoStandby: new(true)} },
		"in one region":   func(home *site) adminapi.TableChange { return adminapi.TableChange{Regions: &[]string{home.region}} },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.victim = standby
				alter := func(c adminapi.TableChange) {
					c.Name = plainTable.Name
					l.insist(directory.MethodAlterTable, c)
				}
				l.placeAndWait("early")
				standby.each((*machine).cutPower)
				l.adoptAfterRestart(home)
				alter(change(home))
				standby.each((*machine).start)
				l.settle()
				l.salvagePages(standby)
				alter(adminapi.TableChange{NoStandby: new(false), Regions: &[]string{}})
			})
		})
	}
}

func twoCellsWithJobs() fleetSettings {
	settings := plainFleet()
	settings.cells, settings.cell.nodes, settings.cell.batch = 2, 4, 1
	return settings
}

func TestStoryAJobOutlivesAHomeThatHasGoneOnWithoutItsStandby(t *testing.T) {
	for name, goOn := range map[string]func(sc *scene){
		"by an adoption": func(sc *scene) { sc.adoptAfterRestart(sc.home) },
		"by the standby's failover": func(sc *scene) {
			sc.mustFailOverAtAnyCost(sc.standby)
			sc.wait(20 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetJobsWith(t, twoCellsWithJobs(), func(sc *scene, service *jobcheck.Order) {
				service.Spec.Count = 0
				sc.acceptJob(service)
				sc.standby.each((*machine).cutPower)
				goOn(sc)
				sc.must(sc.jobShard(service).Standby == nil, "the scene is not set: %+v", sc.jobShard(service))
				sc.swapOutage(sc.home, sc.standby)

				// An operator who gives the home up first does not empty the span.
				partial := adminapi.FailoverRequest{Cell: sc.home.name, MaxLoss: anyLoss, Partial: true}
				if slices.ContainsFunc(sc.chronicle.Map.Spans, func(s fleet.Span) bool { return s.Home.Cell == sc.home.name && s.Standby != nil }) {
					sc.mustRefuseFailover(partial, adminapi.CodeUnknownLoss) // That standby has started cold.
					partial.AcceptUnknown = true
				}
				_, err := sc.operator.awaitFailover(partial)
				sc.must(err == nil && sc.jobShard(service).Home.Cell == sc.home.name, "the partial failover ended in %v", err)
				sc.forget(sc.home)
				reply := sc.mustFallBack(failoverAtAnyCost(sc.home))
				sc.must(slices.ContainsFunc(reply.Streams, adminapi.StreamStatus.OfJobs), "the failover does not name the jobs: %+v", reply)
				sc.mustHaveJob(service)
			})
		})
	}
}
