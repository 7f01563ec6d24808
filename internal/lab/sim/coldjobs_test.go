package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// In these, the ranges of a cell's jobs are cold. The floor checks that no task runs twice at once.
// See journal/3110-a-job-shard-waits-after-a-cold-start.md.

// restartStores cuts the power of some of the home's storage nodes, which run no task, for a second.
func (sc *scene) restartStores(n int) {
	for _, m := range sc.home.machines[:n] {
		m.cutPower()
	}
	sc.wait(time.Second)
	for _, m := range sc.home.machines[:n] {
		m.start()
	}
}

func (sc *scene) killThirdCell() {
	sc.third.each((*machine).cutPower)
	sc.wait(2 * time.Second)
}

func TestStoryTasksOutliveAShortRestartOfTheStorageNodes(t *testing.T) {
	for name, strike := range map[string]func(*scene){
		"of one":   func(sc *scene) { sc.restartStores(1) },
		"of two":   func(sc *scene) { sc.restartStores(2) },
		"of three": func(sc *scene) { sc.restartStores(3) },
		"of two, while another cell is dead": func(sc *scene) {
			sc.killThirdCell()
			sc.restartStores(2)
		},
		"of three, and then of the scheduler's": func(sc *scene) {
			sc.restartStores(3)
			sc.wait(5 * time.Second)
			restart(sc.home.cellLeader())
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
				j := sc.owners.place(service)
				sc.owners.expectReruns(j, sc.now)
				sc.wait(5 * time.Second)
				before := j.Running()
				strike(sc)
				sc.mustKeepItsTasks(j, before)
			})
		})
	}
}

func TestStoryTasksRunAgainWithin30SecondsOfAPowerCutOfTheirCell(t *testing.T) {
	for name, strike := range map[string]func(*scene){
		"alone": func(sc *scene) { powerCycle(sc.home) },
		"while another cell is dead": func(sc *scene) {
			sc.killThirdCell()
			powerCycle(sc.home)
		},
		"and of the whole fleet": func(sc *scene) {
			for _, s := range sc.sites() {
				powerCycle(s)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
				j := sc.owners.place(service)
				sc.owners.expectReruns(j, sc.now)
				strike(sc)
				fault := sc.now
				sc.wait(5 * time.Second)
				reason := sc.statusOf(service).Reason
				sc.must(strings.Contains(reason, sc.home.name+" has restarted"), "the job gives this reason: %q", reason)
				restart(sc.home.cellLeader())
				sc.owners.expectReruns(j, fault)
				sc.mustKeepItsTasks(j, j.Running())
			})
		})
	}
}

// passTasksOn has the home lose every machine that runs tasks, and returns once they run in other cells.
func (sc *scene) passTasksOn(j *order) {
	lost := sc.home.machines[3:]
	for _, m := range lost {
		m.cutPower()
	}
	sc.owners.expectReruns(j, sc.now, lost...)
}

// Both copies of the job shard go back, so only the cells that were passed the tasks know of them.
func TestStoryAHomeRestoredWithItsStandbyDoesNotRunTheTasksThatItPassedOn(t *testing.T) {
	for name, meanwhile := range map[string]func(*scene){
		"at once": func(*scene) {},
		"if only its second scheduler hears of them": func(sc *scene) {
			away := sc.part(sc.home, sc.third)
			sc.wait(6 * time.Second)
			restart(sc.home.cellLeader())
			sc.routes.mend(away)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
				sc.holdMarksBack()
				j := sc.owners.place(service)
				sc.owners.expectReruns(j, sc.now)
				goBack, standbyGoesBack := sc.home.prepareRestore(), sc.standby.prepareRestore()
				for _, m := range sc.standby.machines[3:] { // So all go to the third cell.
					m.cutPower()
				}
				sc.passTasksOn(j)
				before := j.Running()
				goBack()
				standbyGoesBack()
				meanwhile(sc)
				sc.wait(2 * job.LeaseWait)
				sc.mustKeepItsTasks(j, before)
			})
		})
	}
}

func TestStoryAHomeRestoredWithItsStandbyRecoversAJobThatRunsInAnotherCell(t *testing.T) {
	for name, marked := range map[string]bool{"no mark shows the restore": false, "a mark does, so the home is adopted": true} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
				if !marked {
					sc.holdMarksBack()
				}
				goBack, standbyGoesBack := sc.home.prepareRestore(), sc.standby.prepareRestore()
				service.Spec.Spread = job.List[job.Spread]{job.OverCells}
				j := sc.owners.place(service)
				sc.owners.expectReruns(j, sc.now)
				if marked {
					sc.wait(markTime)
				}
				goBack()
				standbyGoesBack()
				if marked {
					sc.wait(5 * time.Second)
					for _, restored := range []*site{sc.home, sc.standby} { // Each has confirmed a part of the job.
						sc.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: restored.name})
					}
				}
				sc.owners.expectReruns(j, sc.now)
				sc.mustKeepItsTasks(j, j.Running())
				running := sc.statusOf(service).Counts.Running
				sc.must(running == service.Spec.Count, "the job's status has %d tasks running", running)
				sc.mustStopAllTasks(j)
			})
		})
	}
}

func (sc *scene) mustStopAllTasks(j *order) {
	j.Stopped = true
	staleHome{scene: sc}.stop(j.Order)
	sc.wait(20 * time.Second)
	sc.must(len(j.Running()) == 0, "these tasks outlive their job: %v", j.Running())
}

// The job has more tasks than the restored cell has room for.
func TestStoryAJobThatAStaleHomeRefusedRunsOnlyOnceItsRealHomeHasIt(t *testing.T) {
	tellOfAStaleHome(t, restoreHome, func(staleHome) {}, func(h staleHome) {
		spread := h.jobBeside(h.old, "spread")
		spread.Spec.Count, spread.Spec.Spread = 6, job.List[job.Spread]{job.OverCells}
		h.mustRefuseJob(spread)
		h.must(len(spread.Running()) == 0, "these tasks of a refused job run: %v", spread.Running())
		h.reconnect()
		h.mustNotHaveJob(spread)
		j := h.owners.place(spread)
		h.owners.expectReruns(j, h.now)
		h.mustKeepItsTasks(j, j.Running())
		h.mustStopAllTasks(j)
	})
}

func TestStoryACellThatRestartedWithoutTheDirectoryChangesJobsOnExhaustedDisks(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 1
		service.Spec.Env = map[string]string{"PADDING": strings.Repeat("x", job.MaxSize-2000)}
		away := sc.isolate(sc.directory)
		powerCycle(sc.home)
		sc.acceptJob(service)
		sc.home.setSpaceOfStores(multiraft.Exhausted)
		sc.wait(3 * time.Second)
		sc.acceptJob(service) // A repeat needs no space.
		h := staleHome{scene: sc}
		scaled := sc.offerToHome(scheduler.MethodScale, adminapi.ScaleRequest{Name: service.Spec.Name, Count: 0})
		sc.must(scaled, "the home refused to scale the job down")
		h.stop(service)
		sc.routes.mend(away)
		sc.wait(30 * time.Second)
		h.mustBeStopped(service, true)
		sc.home.setSpaceOfStores(multiraft.Roomy)
	})
}

// See journal/bugs/2801-provisional-requests-pile-up.md.
func TestStoryRequestsDoNotPileUpInTheMetadataRangeWhileTheDirectoryIsDown(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		away := sc.isolate(sc.directory)
		powerCycle(sc.home)
		for range 200 {
			sc.acceptJob(service)
		}
		rows := kv.Result{Code: kv.Interrupted}
		scan := kv.Command{Table: cell.GroupTable, Ops: []kv.Op{{Kind: kv.Scan, Key: []byte("{scheduler}"), Limit: kv.MaxScanLimit}}}
		newRangeClient(sc.home, nil).Exec(sc.home.name, scan, time.Second, func(r kv.Result) { rows = r })
		sc.expect("the metadata range was read", func() bool { return rows.Code == kv.OK })
		sc.must(len(rows.Items) == 1, "the scheduler keeps %d rows in the metadata range", len(rows.Items))
		sc.routes.mend(away)
	})
}

// P11 assumes that this does not happen. Only the third cell knows that it runs the tasks, and the home cannot reach it.
// So the home sees what it would after a power cut beside a dead cell, where P13 has it start tasks.
func TestATaskRunsTwiceIfItsHomeIsRestoredWithItsStandbyBesideASilentCell(t *testing.T) {
	leaveToFullRun(t)
	outcome := playFleetJobs(newWorld(*firstSeed, openTrace(t)), fleetWithJobs(), func(sc *scene, service *jobcheck.Order) {
		sc.holdMarksBack()
		j := sc.owners.place(service)
		sc.owners.expectReruns(j, sc.now)
		goBack, standbyGoesBack := sc.home.prepareRestore(), sc.standby.prepareRestore()
		for _, m := range sc.standby.machines[3:] { // So all go to the third cell.
			m.cutPower()
		}
		sc.passTasksOn(j)
		sc.routes.cut(sc.routes.bothWays(sc.third, sc.home))
		goBack()
		standbyGoesBack()
		sc.wait(4 * job.LeaseWait)
	})
	if outcome.Failure == nil || !strings.Contains(outcome.Failure.Error(), "two instances") {
		t.Errorf("the run ended with %v; if the assumption is no longer needed, take it out of docs/promises", outcome.Failure)
	}
}
