package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these, a span has changed its home, and the new home goes back to before that.

func TestStoryAnOldHomeListsTheDeleteThatItsRestoredSuccessorLacks(t *testing.T) {
	tellOnAllStreamSettings(t)
	for name, restored := range map[string]bool{"it has been sent nothing since": false, "it is restored to when it was the home": true} {
		t.Run(name, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.victim = standby
				l.placeAndWait("1")
				restoreSuccessor := standby.prepareRestore()
				l.deleteAndWait(watchedOrder + "1")
				restoreOldHome, successor := home.prepareRestore(), l.watched().Standby.Table
				l.routes.detained = func(p *rangeCall) bool { return !restored && p.cmd.Table == successor && pullIn(&p.cmd) != nil }
				l.drain(home)
				l.wait(2 * time.Second)
				if restoreSuccessor(); restored {
					l.wait(pick(l.dice, 0, 5*time.Second))
					restoreOldHome()
				}
				l.routes.detained = nil
				l.wait(10 * time.Second)
				l.settle()

				isTheDelete := func(w fleet.DroppedWrite) bool { return string(w.Key) == watchedOrder+"1" && w.Deleted }
				listed := slices.ContainsFunc(l.salvagePages(home), func(page fleet.SalvagePage) bool {
					return slices.ContainsFunc(slices.Concat(page.Writes, page.MaybeDeleted), isTheDelete)
				})
				l.must(listed, "the key is back, and the salvage does not list its delete")
			})
		})
	}
}

// The job's standby takes over from a restored home, and is restored itself before it has a standby or a mark.
func TestStoryAJobIsKeptOrNamedWhenItsRescuerIsRestoredToo(t *testing.T) {
	tellOnAllStreamSettings(t)
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		restoreHome, restoreRescuer := sc.home.prepareRestore(), sc.standby.prepareRestore()
		sc.acceptJob(service)
		sc.routes.detained = func(p *rangeCall) bool { return bytes.Contains(p.cmd.Ops[0].Value, []byte(fleet.MethodStoreMarks)) }
		restoreHome()
		sc.expect("an unfinished copy had the job", func() bool {
			s := sc.jobShard(service)
			return s.Epoch > 1 && s.Incoming != nil && sc.rows(s, s.Incoming.Copy)[jobKey(service.Spec.Name)] != ""
		})
		restoreRescuer()
		sc.wait(15 * time.Second)
		reply, _ := ask[adminapi.Adopted](sc.directory, directory.MethodAdopt, adminapi.AdoptRequest{Cell: sc.standby.name})
		if !slices.ContainsFunc(reply.Spans, func(s adminapi.SpanStatus) bool { return s.ID == uint32(sc.jobShard(service).ID) }) {
			sc.mustHaveJob(service)
		}
	})
}

func TestStoryAHomeWithNoStandbyThatGoesBackToBeforeItsMoveStaysClosed(t *testing.T) {
	tellOnAllStreamSettings(t)
	tellOfGoingBack(t, 3, func(l *orderLog, _, _ *site) {
		l.holdMarksBack()
		first := l.createTableWithNoStandby()
		span, _ := l.chronicle.Map.SpanOf(first, keyspace.PositionOf([]byte(watchedOrder)))
		l.victim = l.cells[1-slices.Index(l.cells, l.site(first.Cell))]
		goBack := l.victim.prepareRestore()
		l.insist(directory.MethodDrain, adminapi.CellRequest{Cell: first.Cell})
		l.must(l.until(fleetPatience, func() bool {
			span, _ = l.chronicle.Map.Span(span.ID)
			return span.Home != first
		}), "the span did not move")
		l.mustRun(span.Home, "early", kv.Op{Kind: kv.Get})
		goBack()
		l.mustStayClosed(span.Home)
		l.mustWaitFor(span.Home, fleet.CodeWentBack, "before a move", "`cellstone cell adopt "+span.Home.Cell+"`")
		l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: span.Home.Cell})
		l.mustRun(span.Home, "early", kv.Op{Kind: kv.Get})
	})
}

// The promoted home has a standby again, but that has gone back too, so their comparison shows no loss.
func TestStoryAnOldHomeListsTheWriteThatItsRestoredSuccessorLacks(t *testing.T) {
	tellOnAllStreamSettings(t)
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = standby
		restoreSuccessor := standby.prepareRestore()
		l.placeAndWait("1")
		restoreOldHome := home.prepareRestore()
		_, err := l.operator.failOverNow(home, anyLoss)
		l.must(err == nil, "the failover ended in %v", err)
		l.settle()
		restoreOldHome()
		restoreSuccessor()
		l.wait(10 * time.Second)
		l.settle()
		l.must(l.salvageable()[watchedOrder+"1"], "no salvage lists the order")
	})
}

// The new standby's copy is younger than its cell's disks, so it starts again empty, and knows of no loss.
// See journal/bugs/5743-jobs-moved-to-an-empty-standby.md.
func TestStoryJobsDoNotMoveToAStandbyThatHasGoneBackToBeforeItsBackfill(t *testing.T) {
	tellOnAllStreamSettings(t)
	settings := plainFleet()
	settings.cells, settings.cell.nodes, settings.cell.batch = 2, 5, 2
	tellOfFleetJobsWith(t, settings, func(sc *scene, kept *jobcheck.Order) {
		kept.Spec.Count = 0
		rescuer, restoreEarly := sc.standby, sc.home.prepareRestore()
		sc.acceptJob(kept)
		restoreRescuer := rescuer.prepareRestore()
		restoreEarly()
		sc.expect("the jobs had moved, and had a new standby", func() bool {
			return sc.jobShard(kept).Home.Cell == rescuer.name && sc.jobShard(kept).Standby != nil
		})
		sc.wait(5 * time.Second)
		rescuer.each((*machine).cutPower)
		restoreEarly()
		restoreRescuer()
		sc.wait(15 * time.Second)
		sc.must(sc.jobShard(kept).Home.Cell == rescuer.name, "the jobs have moved to an empty copy")
		sc.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: rescuer.name})
		sc.mustHaveJob(kept)
	})
}

// The home has stored that it is behind, and its standby then goes back further, which it cannot know.
// See journal/bugs/5746-jobs-moved-to-an-older-standby.md.
func TestStoryJobsDoNotMoveToAStandbyThatHasGoneFurtherBack(t *testing.T) {
	tellOnAllStreamSettings(t)
	tellOfFleetJobs(t, func(sc *scene, kept *jobcheck.Order) {
		kept.Spec.Count = 0
		restoreStandby := sc.standby.prepareRestore()
		sc.acceptJob(kept)
		restoreHome := sc.home.prepareRestore()
		sc.owners.command(sc.home, scheduler.MethodStop, adminapi.JobRequest{Name: kept.Spec.Name})
		sc.wait(2 * time.Second)
		unheard := sc.routes.cut(sc.routes.bothWays(sc.directory, sc.home, sc.standby))
		restoreHome()
		sc.wait(10 * time.Second)
		apart := sc.routes.cut(sc.routes.bothWays(sc.home, sc.standby))
		restoreStandby()
		sc.routes.mend(unheard)
		sc.wait(10 * time.Second)
		sc.routes.mend(apart)
		sc.wait(10 * time.Second)
		sc.must(sc.jobShard(kept).Home.Cell == sc.home.name, "the jobs have moved to an older copy")
		sc.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: sc.home.name})
		sc.mustHaveJob(kept)
	})
}

// A new cell splits the spans of jobs. Each half inherits the date of the last change to either, and so a standby that is
// backfilled afterward must not seem older for having only its own half.
func TestStoryJobsMoveToAStandbyThatWasBackfilledAfterASplit(t *testing.T) {
	tellOnAllStreamSettings(t)
	settings := twoCellsWithJobs()
	settings.newcomers = 1
	tellOfFleetJobsWith(t, settings, func(sc *scene, _ *jobcheck.Order) {
		var kept []*jobcheck.Order
		for range 8 {
			kept = append(kept, sc.owners.plainService(cell.PoolBatch, 0))
			sc.acceptJob(kept[len(kept)-1])
		}
		sc.addCell()
		sc.wait(30 * time.Second)
		for _, home := range []*site{sc.home, sc.standby} {
			goBack := home.prepareRestore()
			home.each(restart) // Its schedulers write as they start.
			sc.wait(10 * time.Second)
			goBack()
			sc.wait(20 * time.Second)
			for _, job := range kept {
				sc.mustHaveJob(job)
			}
		}
	})
}
