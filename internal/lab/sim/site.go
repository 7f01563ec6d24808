package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A site is one simulated cell: its machines, the wires between them, its
// clients, and what an observer who saw everything would know.
type site struct {
	*world
	membership
	settings settings
	machines []*machine // In order of node ID, from 1.
	network  *network
	clients  *clients
	ranges   *ranges
	wiretap  *wiretap

	latest          *cell.Map // The newest that a controller has written.
	cellControllers []*controllerRun
	tampered        *machine // A story has changed its store, so it is not compared.
	unguided        bool     // The controllers' orders are lost, so that only a script gives any.
	unadvised       bool     // The orders that let a replica shed keys are lost. No script gives those.

	unwitnessed bool // No other cell vouches for its time to this one. See setTimeBack.

	hasReplacements bool // A running machine has been replaced.
	lostHistory     bool // A story has taken most of some range's disks.

	lastRange cell.RangeID // Of a meddler's. Far above any that a controller will give out.

	// forked is a range to which a story has given two histories with different rows. Its replicas must agree after a trust.
	forked cell.RangeID
}

func newSite(w *world, settings settings) *site {
	s := &site{world: w, membership: membership{name: "east-1", region: "east"}, settings: settings, lastRange: 1000}
	s.network, s.clients, s.ranges, s.wiretap = newNetwork(s), newClients(s), newRanges(s), newWiretap(s)
	for i := range settings.nodes {
		m := &machine{site: s, id: cell.NodeID(i + 1), domain: fmt.Sprint("rack", i%settings.domains+1), pool: cell.PoolCheckout}
		if earlier := i / settings.domains % max(settings.processes, 1); earlier > 0 {
			m.host = s.machines[i-earlier*settings.domains]
		}
		if i >= settings.nodes-settings.batch {
			m.pool = cell.PoolBatch
		}
		if settings.drift > 0 {
			m.drift = pick(w.dice, 0, settings.drift, w.Float64()*settings.drift)
		}
		s.machines = append(s.machines, m)
	}
	w.founded = append(w.founded, s)
	return s
}

func (s *site) machine(id cell.NodeID) *machine { return s.machines[id-1] }

func (s *site) anyMachine() *machine { return pick(s.dice, s.machines...) }

// those returns the machines that pass a test.
func (s *site) those(test func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return !test(m) })
}

// besides returns all the machines but some.
func (s *site) besides(some ...*machine) []*machine {
	return s.those(func(m *machine) bool { return !slices.Contains(some, m) })
}

// launch starts the cell on its first machine, with all the others admitted.
func (s *site) launch() {
	s.latest = cell.Founding("simulated", s.name, s.region, s.machines[0].row())
	s.latest.Ledger.ClockSecret = "the secret of " + s.name
	for _, m := range s.machines[1:] {
		s.latest.Nodes, s.latest.Ledger.LastNode = append(s.latest.Nodes, m.row()), m.id
	}
	for _, m := range s.machines {
		m.drive = newDrive(s.dice, s.latest)
		m.start()
	}
	s.machines[0].process.found()
}

// found launches the cell, and returns once the controller has laid out the default table.
func (s *site) found() {
	s.launch()
	s.must(s.until(patience, func() bool { return len(s.latest.Tables) > 0 }), "the cell made no default table")
	s.every(time.Second, func() bool {
		s.ranges.compareReplicas()
		return true
	})
}

// operate puts an operator's request to some controller, which may not hear it.
func (s *site) operate(decide decision) {
	if len(s.cellControllers) > 0 {
		pick(s.dice, s.cellControllers...).request(decide)
	}
}

// createWideTable asks until there is a table with five replicas.
func (s *site) createWideTable() {
	s.every(200*ms, func() bool {
		s.operate(func(core *controller.Core, now time.Time) (*cell.Delta, error) {
			return core.CreateTable(now, adminapi.TableSpec{Name: "wide", Replicas: 5})
		})
		return len(s.latest.Tables) < 2
	})
}

func (s *site) drain(m *machine, cancel bool) {
	s.operate(func(core *controller.Core, _ time.Time) (*cell.Delta, error) {
		return core.Drain(adminapi.DrainRequest{Node: m.String(), Cancel: cancel})
	})
}

func (s *site) close() {
	for _, m := range s.machines {
		if m.process != nil {
			m.process.release()
		}
		if old := m.predecessor; old != nil && old.up() {
			old.process.release()
		}
	}
}
