package sim

import (
	"io"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
)

var jobHappenings = happeningsOf(jobcheck.Events)

func happeningsOf(events []jobcheck.Event) (all Happenings) {
	for _, event := range events {
		all = append(all, Happening(event))
	}
	return all
}

func inJobs(name string) Happening {
	jobHappenings = append(jobHappenings, Happening(name))
	return Happening(name)
}

var (
	jobAccepted   = inJobs("job accepted")
	jobRepeated   = inJobs("job submitted again")
	jobStopped    = inJobs("job stopped")
	nameReused    = inJobs("job's name used again")
	serviceEdited = inJobs("service scaled or updated")
	loanMade      = inJobs("loan made")
	loanFinished  = inJobs("open loan got its nodes")
	longOutage    = inJobs("node out for up to two leases")
	tasksOrphaned = inJobs("node restarted without its tasks' records")
	machineFrozen = inJobs("machine frozen")
)

// RunJobs is Run for a cell with jobs and loans. Its faults come in spells, each
// long enough for a lease to run out.
func RunJobs(seed uint64, trace io.Writer) Outcome { return runJobs(newWorld(seed, trace).withJobs()) }

func runJobs(w *world) Outcome {
	const spells = 3
	settings := randomSettings(w.dice)
	settings.nodes, settings.batch = settings.nodes+3, 3
	settings.drift = pick(w.dice, 0, 0.1)
	return play(w, settings, func(s *site) {
		s.owners.start()
		for range spells {
			s.routes.unruliness = settings.unruliness
			if s.chance(0.6) {
				s.nemesis = unleash(s)
			}
			s.wait(s.between(10*time.Second, 25*time.Second))
			s.routes.heal()
			s.calm()
			s.wait(s.between(0, 3*time.Second))
		}
		s.owners.rest()
		s.heal()
	})
}

// RunFleetJobs is RunFleet with jobs and loans.
func RunFleetJobs(seed uint64, trace io.Writer) Outcome {
	return runFleetJobs(newWorld(seed, trace).withJobs())
}

func runFleetJobs(w *world) Outcome {
	const faultsLast = time.Minute
	settings := randomFleet(w.dice)
	settings.cell.nodes, settings.cell.batch = settings.cell.nodes+2, 2
	return playFleet(w, settings, func(g *globe) {
		if g.chance(0.25) {
			g.shoppers.start()
		}
		g.owners.start()
		fate := tempt(g)
		g.wait(faultsLast)
		fate.over = true
		g.owners.rest()
	})
}

// withJobs gives every node of the world a runner, and every cell a scheduler.
func (w *world) withJobs() *world {
	w.owners = &owners{world: w, floor: jobcheck.New(overseer{w}, w.Rand), keptLoans: map[string]bool{}}
	return w
}

// misfortune strikes for longer than a nemesis would, and no healing cuts it short.
func (o *owners) misfortune() {
	s := pick(o.dice, o.cells()...)
	m, hosts := pick(o.dice, s.anyMachine(), s.cellLeader()), s.those((*machine).hasService)
	if len(hosts) > 0 && o.chance(0.6) {
		m = pick(o.dice, hosts...)
	}
	if s.destroyed || !s.established() || m.detained {
		return
	}
	if o.chance(0.1) {
		m.loseTaskRecords()
		return
	}
	o.note(longOutage, nil)
	var links []*link
	pick(o.dice, m.kill, m.cutPower, m.pause, func() { links = s.network.isolate(m) }, m.suspend, m.freeze)()
	m.detained = true
	o.after(o.between(6*time.Second, 26*time.Second), func() {
		pick(o.dice, s.network.unclog, s.network.reconnect)(links)
		m.discharge()
	})
}

// hasService finds the machines whose tasks would outlast a lease.
func (m *machine) hasService() bool {
	return slices.ContainsFunc(m.tasks(), (*jobcheck.Instance).Endless)
}

// loseTaskRecords restarts a node that then knows nothing of the tasks that it runs.
func (m *machine) loseTaskRecords() {
	m.site.note(tasksOrphaned, nil)
	m.kill()
	m.runner.LoseRecords()
	m.start()
}

// suspend stops the node and its tasks alike.
func (m *machine) suspend() { m.stopAll(false) }

// freeze stops the clock of their leases too. Permits and a cell's own leases rest on
// the clocks of nodes that hold replicas, so those are only suspended.
func (m *machine) freeze() { m.stopAll(m.pool == cell.PoolBatch) }

func (m *machine) stopAll(withClock bool) {
	m.site.note(machineFrozen, nil)
	m.site.tracef(m, "is frozen; its clock too: %v", withClock)
	m.pause()
	m.runner.Freeze(withClock)
	m.detained = true
}

// discharge lets a machine that was detained run again.
func (m *machine) discharge() {
	if m.detained {
		m.site.tracef(m, "is discharged")
		m.detained = false
		m.runner.Thaw()
		m.resume()
		m.start()
	}
}

// rest ends the owners' commands, and their misfortunes.
func (o *owners) rest() {
	if o.running = false; o.elastic {
		o.setPools(true, true)
		o.setQuota("search", 8)
	}
	for _, s := range o.cells() {
		s.each((*machine).discharge)
	}
}
