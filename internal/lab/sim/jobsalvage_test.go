package sim

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// salvagedJobs returns the jobs that any cell's salvage lists, by name. No row of theirs may be listed as a write.
func (sc *scene) salvagedJobs() map[string]fleet.DroppedJob {
	jobs := map[string]fleet.DroppedJob{}
	for _, s := range sc.cells {
		for _, page := range newOrderLog(sc.globe, nil).salvagePages(s) {
			for _, j := range page.Jobs {
				jobs[j.Spec.Name] = j
			}
			for _, w := range slices.Concat(page.Writes, page.MaybeDeleted) {
				sc.must(w.Table != fleet.JobsTable, "a salvage lists the row %s", w.Key)
			}
		}
	}
	return jobs
}

// The standby has gone back too, so the jobs cannot move to it. But it has more than its home.
func TestStoryASalvageListsTheJobsThatOnlyARestoredStandbyHas(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, kept *jobcheck.Order) {
		kept.Spec.Count = 0
		stopped, lost, gone := sc.jobBeside(kept, "stopped"), sc.jobBeside(kept, "lost"), sc.jobBeside(kept, "gone")
		sc.acceptJob(kept)
		sc.acceptJob(stopped)
		restoreHome := sc.home.prepareRestore()
		sc.acceptJob(lost)
		sc.owners.command(sc.home, scheduler.MethodStop, adminapi.JobRequest{Name: stopped.Spec.Name})
		sc.wait(2 * time.Second)
		restoreStandby := sc.standby.prepareRestore()
		sc.acceptJob(gone)
		restoreStandby()
		sc.expect("the standby is found to have gone back", func() bool { return sc.jobShard(kept).Incoming != nil })
		restoreHome()
		sc.wait(10 * time.Second)
		sc.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: sc.home.name})
		sc.settle()
		sc.mustHaveJob(kept)
		sc.must(sc.jobShard(kept).Home.Cell == sc.home.name, "the scene is not set: the jobs have moved")

		jobs := sc.salvagedJobs()
		names := slices.Sorted(maps.Keys(jobs))
		sc.must(slices.Equal(names, []string{lost.Spec.Name, stopped.Spec.Name}), "the salvage lists the jobs %v", names)
		sc.must(jobs[lost.Spec.Name].Outcome == "" && jobs[stopped.Spec.Name].Outcome == string(adminapi.Stopped), "it lists %+v", jobs)
	})
}

// The old standby is restored to the middle of its backfill. It has a later change than the home, and lacks an earlier job.
func TestStoryAJobIsKeptOrListedThoughAnAdoptionPrefersAnUnfinishedCopy(t *testing.T) {
	tellOfFleetJobsWith(t, twoCellsWithJobs(), func(sc *scene, early *jobcheck.Order) {
		early.Spec.Count = 0
		breakStream := sc.standby.prepareRestore()
		sc.acceptJob(early)
		sc.routes.detained = func(p *rangeCall) bool { return bytes.Contains(p.cmd.Ops[0].Value, []byte(`"Page":`)) }
		breakStream()
		sc.expect("a backfill has begun", func() bool { return sc.jobShard(early).Incoming != nil })
		sc.wait(2 * time.Second)
		restoreHome := sc.home.prepareRestore()
		sc.owners.command(sc.home, scheduler.MethodSubmit, adminapi.SubmitRequest{Spec: sc.jobBeside(early, "late").Spec})
		sc.wait(3 * time.Second)
		restoreStandby := sc.standby.prepareRestore()
		sc.routes.detained = nil
		sc.settle()

		sc.standby.each((*machine).cutPower)
		sc.mustFailOverAtAnyCost(sc.standby)
		sc.expect("the standby is dismissed", func() bool { return sc.jobShard(early).Standby == nil })
		sc.wait(markTime)
		restoreHome()
		restoreStandby()
		sc.wait(10 * time.Second)
		reply, err := ask[adminapi.Adopted](sc.directory, directory.MethodAdopt, adminapi.AdoptRequest{Cell: sc.home.name})
		sc.must(err == nil && len(reply.JobsMovedTo) > 0, "the scene is not set: the adoption gave %+v, %v", reply, err)
		sc.settle()
		if _, listed := sc.salvagedJobs()[early.Spec.Name]; !listed {
			sc.mustHaveJob(early)
		}
	})
}

// The old home goes on writing news of its tasks while it is cut off, and the new home then changes the job.
func TestStoryASalvageListsNoJobAfterAPlainFailover(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		j := sc.owners.place(service)
		sc.expect("the job was accepted", func() bool { return j.Accepted })
		sc.isolate(sc.home)
		sc.failOver(sc.home, anyLoss)
		sc.scaleJob(service, 0)
		sc.heal()
		sc.settle()
		jobs := sc.salvagedJobs()
		sc.must(len(jobs) == 0, "the salvage lists %+v", jobs)
	})
}

// A sweep takes a job from 10 minutes after its end, and the old home may return much later.
func TestStoryASalvageListsNoJobThatItsNewHomeHasSwept(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		sc.sweepAfterFailover(service, func() { sc.failOver(sc.home, anyLoss) })
		jobs := sc.salvagedJobs()
		sc.must(len(jobs) == 0, "the salvage lists %+v", jobs)
	})
}

// The standby has restarted, so nothing shows that it had the job.
func TestStoryASalvageThatMayListASweptJobIsUncertain(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		sc.sweepAfterFailover(service, func() {
			powerCycle(sc.standby)
			sc.wait(10 * time.Second)
			sc.mustFailOverAtAnyCost(sc.home)
		})
		pages := newOrderLog(sc.globe, nil).salvagePages(sc.home)
		i := slices.IndexFunc(pages, func(page fleet.SalvagePage) bool { return len(page.Jobs) > 0 })
		sc.must(i >= 0, "the scene is not set: no job is listed")
		sc.must(pages[i].Uncertain, "a job that was kept is listed as certain: %+v", pages[i])
	})
}

// sweepAfterFailover has a job's old home rewrite its row unseen, and the new home delete it.
func (sc *scene) sweepAfterFailover(service *jobcheck.Order, failOver func()) {
	service.Spec.Count = 0
	sc.acceptJob(service)
	sc.isolate(sc.home)
	sc.onRowOf(service, kv.Op{Kind: kv.Put, Value: sc.onRowOf(service, kv.Op{Kind: kv.Get}).Value}) // As news of a task would.
	failOver()
	sc.onRowOf(service, kv.Op{Kind: kv.Delete})
	sc.heal()
	sc.settle()
}

func (sc *scene) onRowOf(job *jobcheck.Order, op kv.Op) (row kv.Item) {
	op.Key = append(engine.ShardOf(job.Spec.Name).Prefix(), job.Spec.Name...)
	sc.await("an operation on the job's row", func() error {
		err := errors.New("it was not answered")
		newOrderLog(sc.globe, nil).send(sc.jobShard(job).Home, kv.Command{Ops: []kv.Op{op}}, func(result kv.Result) {
			if result.Code == kv.OK {
				row, err = result.Items[0], nil
			}
		})
		sc.wait(time.Second)
		return err
	})
	return row
}

// The span goes on from disks on which the job still runs. The kept copy has no row of it left.
func TestStoryASalvageListsAJobThatItsCopyHasStoppedAndSwept(t *testing.T) {
	for name, recovery := range map[string]func(sc *scene, kept *jobcheck.Order, restoreHome, restoreStandby func()){
		"a failover": func(sc *scene, _ *jobcheck.Order, _, restoreStandby func()) {
			sc.isolate(sc.home)
			restoreStandby()
			sc.wait(10 * time.Second)
			sc.mustFailOverAtAnyCost(sc.home)
			sc.heal()
		},
		"an adoption": func(sc *scene, kept *jobcheck.Order, restoreHome, _ func()) {
			restoreStandby := sc.standby.prepareRestore()
			sc.acceptJob(sc.jobBeside(kept, "gone"))
			restoreStandby()
			sc.expect("the standby is found to have gone back", func() bool { return sc.jobShard(kept).Incoming != nil })
			restoreHome()
			sc.wait(10 * time.Second)
			sc.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: sc.home.name})
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetJobs(t, func(sc *scene, kept *jobcheck.Order) {
				kept.Spec.Count = 0
				stopped := sc.jobBeside(kept, "stopped")
				sc.acceptJob(kept)
				sc.acceptJob(stopped)
				restoreHome, restoreStandby := sc.home.prepareRestore(), sc.standby.prepareRestore()
				sc.owners.command(sc.home, scheduler.MethodStop, adminapi.JobRequest{Name: stopped.Spec.Name})
				sc.wait(2 * time.Second)
				sc.onRowOf(stopped, kv.Op{Kind: kv.Delete})
				recovery(sc, kept, restoreHome, restoreStandby)
				sc.settle()
				sc.acceptJob(sc.jobBeside(kept, "later"))
				sc.scaleJob(stopped, 0)
				jobs := sc.salvagedJobs()
				sc.must(len(jobs) == 1 && jobs[stopped.Spec.Name].Outcome == fleet.OutcomeSwept, "the salvage lists %+v", jobs)
			})
		})
	}
}

// holdReportsOf keeps a cell's reports from the directory, by any route.
func (g *globe) holdReportsOf(s *site) {
	g.routes.detained = func(p *rangeCall) bool {
		return p.site == s && (p.callsMethod(fleet.MethodReport) || p.callsMethod(fleet.MethodRelay))
	}
}

// The move ends on a report from the standby's later disks.
func TestStoryAJobIsListedIfItsStandbyIsRestoredJustAsItMovesThere(t *testing.T) {
	for name, pause := range map[string]time.Duration{"the old disks miss the freeze": 0, "they learn of it": 1500 * ms} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetJobs(t, func(sc *scene, kept *jobcheck.Order) {
				kept.Spec.Count = 0
				restoreStandby := sc.standby.prepareRestore()
				sc.acceptJob(kept)
				restoreHome := sc.home.prepareRestore()
				sc.acceptJob(sc.jobBeside(kept, "gone"))
				sc.holdReportsOf(sc.home)
				restoreHome()
				sc.expect("the jobs were frozen", func() bool { return sc.jobShard(kept).HomeBehind })
				sc.wait(3 * time.Second)
				sc.routes.detained = func(p *rangeCall) bool { return p.to == sc.directory && p.site != sc.directory }
				restoreStandby()
				sc.wait(pause)
				sc.holdReportsOf(sc.standby)
				sc.expect("the freeze had ended", func() bool { return !sc.jobShard(kept).HomeBehind })
				sc.must(sc.jobShard(kept).Home.Cell == sc.standby.name, "the scene is not set: the jobs have not moved")
				sc.routes.detained = nil
				sc.wait(10 * time.Second)
				sc.settle()
				sc.wait(5 * time.Second)
				_, listed := sc.salvagedJobs()[kept.Spec.Name]
				sc.must(listed, "no salvage lists the job that only the old home had")
			})
		})
	}
}

func TestStoryJobsThatMoveToTheirStandbyLeaveNothingToSalvage(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		old, goBack := sc.jobShard(service).Home, sc.home.prepareRestore()
		sc.acceptJob(service)
		goBack()
		sc.expect("the jobs had moved", func() bool { return sc.jobShard(service).Home != old })
		sc.expect("their old home was freed", func() bool { return !slices.Contains(sc.jobShard(service).Copies(), old) })
		sc.must(sc.jobShard(service).Standby != nil, "the old home was freed while the jobs had no standby")
		sc.mustHaveJob(service)
	})
}

// The cell's span manager runs on, and the range takes the freeze again before the jobs move.
func TestStoryAJobIsListedIfOneRangeOfItsStandbyIsTrustedJustAsItMovesThere(t *testing.T) {
	settings := fleetWithJobs()
	settings.cell.nodes = 6
	tellOfFleetJobsWith(t, settings, func(sc *scene, kept *jobcheck.Order) {
		kept.Spec.Count = 0
		span := sc.jobShard(kept)
		trust := sc.standby.prepareTrust(sc.standby.setApart(*span.Standby, engine.ShardOf(kept.Spec.Name).Position()))
		sc.acceptJob(kept)
		restoreHome := sc.home.prepareRestore()
		sc.acceptJob(sc.jobBeside(kept, "gone"))
		sc.holdReportsOf(sc.home)
		restoreHome()
		sc.expect("the jobs were frozen", func() bool { return sc.jobShard(kept).HomeBehind })
		sc.wait(500 * ms)

		// The directory goes on hearing what the standby's later disks had said.
		stale, err := ask[fleet.Report](sc.standby, fleet.MethodPoll, nil)
		sc.must(err == nil, "the standby does not report: %v", err)
		polls := func(p *rangeCall) bool { return p.to == sc.standby && p.site == sc.directory }
		sc.routes.detained = func(p *rangeCall) bool { return polls(p) || p.to == sc.directory && p.site != sc.directory }
		trust()
		sc.wait(4200 * ms)
		sc.routes.detained = func(p *rangeCall) bool {
			isOfStandby := bytes.Contains(p.cmd.Ops[0].Value, []byte(`"body":{"cell":"`+sc.standby.name))
			return polls(p) || p.to == sc.directory && p.site != sc.directory && isOfStandby
		}
		_, err = ask[fleet.Renewal](sc.directory, fleet.MethodReport, stale)
		sc.must(err == nil, "the directory does not take the report: %v", err)
		sc.expect("the freeze had ended", func() bool { return !sc.jobShard(kept).HomeBehind })
		sc.must(sc.jobShard(kept).Home.Cell == sc.standby.name, "the scene is not set: the jobs have not moved")
		sc.routes.detained = nil
		sc.wait(10 * time.Second)
		sc.settle()
		sc.wait(5 * time.Second)
		_, listed := sc.salvagedJobs()[kept.Spec.Name]
		sc.must(listed, "no salvage lists the job that only the old home had")
	})
}
