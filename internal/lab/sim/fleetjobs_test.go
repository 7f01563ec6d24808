package sim

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// tellOfFleetJobs gives a story a service that has yet to be submitted. The scene's
// cells are those of its record.
func tellOfFleetJobs(t *testing.T, story func(*scene, *jobcheck.Order)) {
	tellOfFleetJobsWith(t, fleetWithJobs(), story)
}

func fleetWithJobs() fleetSettings {
	settings := plainFleet()
	settings.cell.nodes, settings.cell.batch, settings.drift = 5, 2, 0.1
	return settings
}

func tellOfFleetJobsWith(t *testing.T, settings fleetSettings, story func(*scene, *jobcheck.Order)) {
	leaveToFullRun(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+seedsToRun(fleetTellings(t)); seed++ {
		if outcome := playFleetJobs(newWorld(seed, openTrace(t)), settings, story); outcome.Failure != nil {
			t.Fatalf("seed %d failed %v\n%s", seed, outcome.Failure, replay(t, seed))
		}
	}
}

func playFleetJobs(w *world, settings fleetSettings, story func(*scene, *jobcheck.Order)) Outcome {
	return playFleet(w.withJobs(), settings, func(g *globe) {
		sc, service := &scene{globe: g}, g.owners.plainService(cell.PoolBatch, 3)
		sc.home, sc.standby = g.site(sc.jobShard(service).Home.Cell), g.site(sc.jobShard(service).Standby.Cell)
		sc.third = slices.DeleteFunc(g.sites(), func(s *site) bool { return s == sc.home || s == sc.standby })[0]
		g.wait(3 * time.Second) // The cells hear of each other's room.
		story(sc, service)
	})
}

func (sc *scene) jobShard(o *jobcheck.Order) fleet.Span {
	p, spans := engine.ShardOf(o.Spec.Name).Position(), sc.chronicle.Map.Spans
	return spans[slices.IndexFunc(spans, func(s fleet.Span) bool { return s.System() && s.First <= p && p <= s.Last })]
}

func (sc *scene) standbyHas(o *jobcheck.Order) bool {
	s := sc.jobShard(o)
	return slices.ContainsFunc(slices.Collect(maps.Keys(sc.rows(s, s.Standby.Copy))), func(key string) bool {
		return strings.Contains(key, o.Spec.Name)
	})
}

func TestStoryAJobOutlivesTheCellThatHasJustAcceptedIt(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		j := sc.owners.place(service)
		sc.expect("the job was accepted", func() bool { return j.Accepted })
		sc.home.destroy()
		command := sc.now
		sc.failOver(sc.home, anyLoss)
		sc.owners.expectReruns(j, command)
	})
}

func TestStoryTheTasksOfACellThatIsCutOffDieBeforeItsNewHomeStartsThem(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		j := sc.owners.place(service)
		sc.owners.expectReruns(j, sc.now)
		sc.isolate(sc.home)
		command := sc.now
		sc.failOver(sc.home, anyLoss)
		sc.owners.expectReruns(j, command, sc.home.machines...)
	})
}

// mustKeepItsTasks waits for longer than any lease lasts, and then fails if a task has ended.
func (sc *scene) mustKeepItsTasks(j *order, before []*jobcheck.Instance) {
	sc.wait(2 * job.LeaseWait)
	sc.must(slices.Equal(j.Running(), before), "these ran on machines with no fault: %v, and now these run: %v", before, j.Running())
}

func TestStoryTasksOutliveTheirSchedulerWhileDisksAreLow(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		j := sc.owners.place(service)
		sc.owners.expectReruns(j, sc.now)
		before := j.Running()
		for _, m := range sc.home.machines {
			if m.pool != cell.PoolBatch {
				m.setSpace(multiraft.Low)
			}
		}
		sc.wait(time.Second)
		leader := sc.home.leaderOf(sc.home.rangeAt(cell.GroupTable, 0))
		leader.kill()
		leader.start()
		sc.mustKeepItsTasks(j, before)
	})
}

// The two are the leader of the job's range and one of its followers.
func TestStoryTasksOutliveTwoStorageNodesOfFive(t *testing.T) {
	settings := plainFleet()
	settings.cell = plainSettings(7, 5)
	settings.cell.policy = plainFleet().cell.policy
	settings.cell.batch = 2
	tellOfFleetJobsWith(t, settings, func(sc *scene, service *jobcheck.Order) {
		sc.home.await("the metadata range growing", func() error { return sc.home.groupShort(5) })
		j := sc.owners.place(service)
		sc.owners.expectReruns(j, sc.now)
		sc.wait(10 * time.Second)
		before := j.Running()
		record := sc.home.rangeAt(sc.jobShard(service).Home.Table, engine.ShardOf(service.Spec.Name).Position())
		leader := sc.home.leaderOf(record)
		followers := slices.DeleteFunc(sc.home.replicasOf(record), func(m *machine) bool { return m == leader })
		leader.cutPower()
		followers[0].cutPower()
		sc.mustKeepItsTasks(j, before)
	})
}

// As many voters of the job's range die, up to three, as leave the metadata range its majority. They run no task.
func TestStoryTasksOutliveAnyFailureThatLeavesTheMetadataRangeAMajority(t *testing.T) {
	settings := plainFleet()
	settings.cell = plainSettings(12, 5)
	settings.cell.policy = plainFleet().cell.policy
	settings.cell.batch = 2
	tellOfFleetJobsWith(t, settings, func(sc *scene, service *jobcheck.Order) {
		sc.home.await("the metadata range growing", func() error { return sc.home.groupShort(5) })
		j := sc.owners.place(service)
		sc.owners.expectReruns(j, sc.now)
		sc.wait(10 * time.Second)
		before := j.Running()
		metadata := sc.home.replicasOf(sc.home.rangeAt(cell.GroupTable, 0))
		voters := sc.home.replicasOf(sc.home.rangeAt(sc.jobShard(service).Home.Table, engine.ShardOf(service.Spec.Name).Position()))
		lost, lostMetadata := 0, 0
		for _, m := range voters {
			if !slices.Contains(metadata, m) && lost < 3 {
				m.cutPower()
				lost++
			}
		}
		for _, m := range voters {
			if slices.Contains(metadata, m) && lost+lostMetadata < 3 && lostMetadata < 2 {
				m.cutPower()
				lostMetadata++
			}
		}
		sc.mustKeepItsTasks(j, before)
	})
}

// Two voters of five go dark and a third restarts, which leaves no majority that can be trusted. The tasks may stop
// meanwhile, as P13 says, but none may run twice, and all must run again once the dark machines are back.
func TestStoryTasksRunAgainOnceTheMetadataRangeHasAMajority(t *testing.T) {
	settings := plainFleet()
	settings.cell = plainSettings(7, 5)
	settings.cell.policy = plainFleet().cell.policy
	settings.cell.batch = 2
	tellOfFleetJobsWith(t, settings, func(sc *scene, service *jobcheck.Order) {
		sc.home.await("the metadata range growing", func() error { return sc.home.groupShort(5) })
		j := sc.owners.place(service)
		sc.owners.expectReruns(j, sc.now)
		voters := sc.home.replicasOf(sc.home.rangeAt(cell.GroupTable, 0))
		voters[0].cutPower()
		voters[1].cutPower()
		sc.wait(3 * time.Second)
		voters[2].kill()
		voters[2].start()
		sc.wait(job.LeaseWait + time.Second)
		voters[0].start()
		voters[1].start()
		sc.owners.expectReruns(j, sc.now)
	})
}

func TestStoryTasksRunAgainWithoutTheDirectoryAndMoveWithADrain(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		sc.directory.each((*machine).cutPower)
		j := sc.owners.place(service)
		sc.owners.expectReruns(j, sc.now)
		lost := sc.home.machines[3:]
		for _, m := range lost {
			m.cutPower()
		}
		sc.owners.expectReruns(j, sc.now, lost...)
		sc.heal()
		host := sc.cells[slices.IndexFunc(sc.cells, func(s *site) bool { return len(s.machines[3].tasks()) > 0 })]
		sc.drain(host)
		sc.settle()
		sc.owners.expectReruns(j, sc.now, host.machines...)
	})
}

// The home passes tasks on, and its standby stores that, but cannot say so. The home
// takes them back and runs them. Its new home knows only that they are owed to others.
func TestStoryANewHomePassesOnNoTaskThatTheOldHomeHadTakenBack(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		service.Spec.Spread = job.List[job.Spread]{job.OverCells}
		j := sc.owners.place(service)
		for deadline := sc.now + patience; !sc.standbyHas(service); sc.wait(5 * ms) {
			sc.must(sc.now < deadline, "the standby never had the job")
		}
		sc.part(sc.home, sc.standby)
		sc.owners.expectReruns(j, sc.now, slices.Concat(sc.standby.machines, sc.third.machines)...)
		sc.isolate(sc.home)
		command := sc.now
		sc.failOver(sc.home, anyLoss)
		sc.owners.expectReruns(j, command, sc.home.machines...)
	})
}

// The table of jobs takes writes on any disk, for the sake of the tasks' leases. New jobs would use up the nodes' reserve.
func TestStoryACellWithExhaustedDisksTakesNoNewJob(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		setSpace := func(space multiraft.Space) {
			for _, m := range sc.home.machines {
				if m.pool != cell.PoolBatch {
					m.setSpace(space)
				}
			}
		}
		setSpace(multiraft.Exhausted)
		sc.wait(3 * time.Second)
		var answer error
		request := adminapi.SubmitRequest{Spec: service.Spec}
		call(sc.home, scheduler.MethodSubmit, request, jobTimeout, func(_ adminapi.Acceptance, err error) {
			answer = cmp.Or(err, errors.New("it was accepted"))
		})
		sc.expect("the submission was answered", func() bool { return answer != nil })
		sc.must(strings.Contains(answer.Error(), "nearly full"), "the job was not refused for lack of space: %v", answer)

		setSpace(multiraft.Roomy)
		j := sc.owners.place(service)
		sc.expect("the job was accepted", func() bool { return j.Accepted })
	})
}

// A log cannot be trimmed on a disk with no space, so any steady trickle of entries uses up the reserve in the end.
func TestStoryAnIdleCellWithExhaustedDisksStopsWritingItsLogs(t *testing.T) {
	leaveToFullRun(t)
	outcome := playFleet(newWorld(*firstSeed, openTrace(t)).withJobs(), plainFleet(), func(g *globe) {
		full := g.cells[0]
		entries := func() (sum uint64) {
			for _, h := range full.ranges.all {
				sum += h.measured.Index
			}
			return sum
		}
		full.each(func(m *machine) { m.setSpace(multiraft.Exhausted) })
		g.wait(20 * time.Second)
		before := entries()
		g.wait(30 * time.Second)
		if added := entries() - before; added > 0 {
			t.Errorf("the idle cell added %d entries to its logs in 30 s, on exhausted disks", added)
		}
		full.each(func(m *machine) { m.setSpace(multiraft.Roomy) })
	})
	if outcome.Failure != nil {
		t.Fatal(outcome.Failure)
	}
}

func (s *site) logEntries() (sum uint64) {
	for _, h := range s.ranges.all {
		sum += h.measured.Index
	}
	return sum
}

func (s *site) setSpaceOfStores(space multiraft.Space) {
	for _, m := range s.machines {
		if m.pool != cell.PoolBatch {
			m.setSpace(space)
		}
	}
}

func TestStoryAFleetWithExhaustedDisksKeepsItsTasksWithoutWriting(t *testing.T) {
	settings := plainFleet()
	settings.cell.nodes, settings.cell.batch, settings.cell.consistencyCheckEvery = 5, 2, 20*time.Second
	tellOfFleetJobsWith(t, settings, func(sc *scene, service *jobcheck.Order) {
		j := sc.owners.place(service)
		sc.owners.expectReruns(j, sc.now)
		sc.expect("the job was accepted", func() bool { return j.Accepted }) // Until then, its owner goes on submitting it.
		running, sites := j.Running(), append(slices.Clone(sc.cells), sc.directory)
		for _, s := range sites {
			s.setSpaceOfStores(multiraft.Exhausted)
		}
		sc.wait(20 * time.Second)
		before := map[*site]uint64{}
		for _, s := range sites {
			before[s] = s.logEntries()
		}
		sc.mustKeepItsTasks(j, running)
		for _, s := range sites {
			sc.must(s.logEntries() == before[s], "%s added %d entries to its logs", s.name, s.logEntries()-before[s])
			s.setSpaceOfStores(multiraft.Roomy)
		}
	})
}

// The job was accepted before the disks filled. Its tasks' states would take what is left of the reserve.
func TestStoryTasksThatStartAndEndDoNotUseUpTheReserve(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		spec := sc.owners.spec(service.Spec.Name, cell.PoolBatch, 1000)
		spec.Spread = nil
		j := sc.owners.place(sc.owners.floor.NewOrder(spec, jobcheck.Work{Lasts: 200 * ms}))
		sc.expect("the job was accepted", func() bool { return j.Accepted })
		sc.home.setSpaceOfStores(multiraft.Depleted)
		sc.wait(25 * time.Second)
		before := sc.home.logEntries()
		sc.wait(10 * time.Second)
		sc.must(sc.home.logEntries() == before, "the cell added %d entries to its logs", sc.home.logEntries()-before)

		sc.home.setSpaceOfStores(multiraft.Roomy)
		sc.wait(job.LeaseWait)
		sc.expect("the job went on", func() bool { return len(j.Running()) > 0 })
		j.Stopped = true
		sc.owners.command(sc.home, scheduler.MethodStop, adminapi.JobRequest{Name: spec.Name})
	})
}

// See journal/bugs/2383-two-methods-had-one-name.md.
func TestStoryAHomeWithASchedulerRenewsItsLeasesByWayOfAThirdCell(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		sc.acceptJob(service)
		away := sc.part(sc.home, sc.directory, sc.standby)
		sc.wait(2 * fleet.LeaseTerm)
		_, err := ask[adminapi.JobStatus](sc.home, scheduler.MethodStatus, adminapi.JobRequest{Name: service.Spec.Name})
		sc.must(err == nil, "the home has stopped: %v", err)
		sc.routes.mend(away)
	})
}
