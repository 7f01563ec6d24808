package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

const (
	// patience is how long a cell without faults has for anything asked of it.
	// It is well above the 10 s for which a snapshot may stall.
	patience = 40 * time.Second

	// stillness is how long an idle cell must go without a word.
	stillness = 2500 * ms
)

// heal ends every fault.
func (s *site) heal() {
	s.tracef(nil, "the faults end")
	s.unguided, s.network.unruliness = false, 0
	if s.globe == nil { // In a fleet they last until every cell is healed.
		s.slowSteps = false
	}
	s.network.unclog(s.network.all)
	for _, m := range s.machines {
		m.scrapPredecessor()
		m.mend()
	}
}

// finish checks that a healed cell recovers unaided, and then that nothing it
// ever answered was wrong.
func (s *site) finish() {
	s.clients.running = false
	s.converge()
	s.owners.finish()
	s.serveEverywhere()
	s.readBack()
	s.fallSilent()
	s.converge()
	s.ranges.compareReplicas()
	if err := s.clients.ledger.Check(); err != nil {
		s.failf("%v", err)
	}
}

// await runs until trouble returns nothing, and fails with the last if not.
func (s *site) await(what string, trouble func() error) {
	deadline := s.now + patience
	for err := trouble(); err != nil; err = trouble() {
		s.must(s.now < deadline, "%s took more than %v: %v", what, patience, err)
		s.wait(100 * ms)
	}
}

// converge waits until the map, and every node that is up, has every range
// whole and as it is.
func (s *site) converge() {
	s.await("converging", func() error {
		for _, n := range s.latest.Nodes {
			if n.Draining {
				s.drain(s.machine(n.ID), true)
				return fmt.Errorf("%s is still draining", n.Name)
			}
		}
		if err := s.mapTrouble(); err != nil {
			return err
		}
		return s.replicaTrouble()
	})
}

func (s *site) mapTrouble() error {
	m := s.latest
	if len(m.Ranges) != len(s.ranges.all) {
		return fmt.Errorf("the map has %d ranges, and the nodes have had %d", len(m.Ranges), len(s.ranges.all))
	}
	var next keyspace.Position // It wraps round at the end of each table.
	for _, p := range m.Ranges {
		h := s.ranges.byID[p.ID]
		table, _ := m.TableByID(p.Bounds.Table)
		switch {
		case h == nil || p.Generation != h.Generation || !p.Started:
			return fmt.Errorf("the map is behind on %+v", p)
		case p.Bounds.First != next:
			return fmt.Errorf("the map has a gap or an overlap before %+v", p)
		case !p.Settled() || p.ID != cell.GroupRange && len(p.Replicas) != table.Replicas:
			return fmt.Errorf("r%d is on %v", p.ID, p.Replicas)
		}
		next = p.Bounds.Last + 1
	}
	if next != 0 {
		return fmt.Errorf("the map ends at %x", next)
	}
	return nil
}

func (s *site) replicaTrouble() error {
	applied := map[cell.RangeID]uint64{}
	for _, m := range s.those((*machine).up) {
		if kept := m.process.host.StatusReport().FormerVoters; len(kept) > 0 {
			return fmt.Errorf("r%d has left %v, which still keeps its copy", kept[0].Range.ID, m)
		}
		held := m.replicas()
		for _, h := range s.ranges.all {
			replica, holds := held[h.ID]
			if _, member := h.ReplicaOn(m.id); member != holds {
				return fmt.Errorf("r%d is on %v, but whether %v holds it is %v", h.ID, h.Replicas, m, holds)
			}
			if holds && applied[h.ID] == 0 {
				applied[h.ID] = replica.Applied
			}
			if holds && (replica.Range.Generation != h.Generation || replica.Leader != h.leader || replica.Applied != applied[h.ID]) {
				return fmt.Errorf("r%d is at generation %d, index %d, under n%d, but %v has %+v", h.ID, h.Generation, applied[h.ID], h.leader, m, replica)
			}
		}
	}
	return nil
}

// serveEverywhere has every range take a write.
func (s *site) serveEverywhere() {
	var families []cellcheck.Family
	for _, h := range s.ranges.all {
		if h.ID != cell.GroupRange && s.clients.workload.canAddress(h.Bounds) {
			families = append(families, s.clients.workload.within(h.Bounds))
		}
	}
	s.insist(families, func(f cellcheck.Family) kv.Op { return s.clients.workload.put(f, cellcheck.Second) })
}

// readBack reads every key that was ever written.
func (s *site) readBack() { s.insist(s.clients.workload.families, scan) }

// insist runs one operation on each family, and fails unless all get an answer.
func (s *site) insist(families []cellcheck.Family, op func(cellcheck.Family) kv.Op) {
	c, waiting := s.clients.newClient(), slices.Clone(families)
	var send func(cellcheck.Family)
	send = func(family cellcheck.Family) {
		e := &errand{client: c, family: family, request: c.request(family, op(family)), deadline: s.now + retryWindow}
		e.then = func(result kv.Result) {
			if result.Code == kv.OK {
				waiting = slices.DeleteFunc(waiting, func(f cellcheck.Family) bool { return f == family })
			} else {
				s.after(10*ms, func() { send(family) })
			}
		}
		e.try()
	}
	for _, family := range families {
		send(family)
	}
	served := s.until(patience, func() bool { return len(waiting) == 0 })
	s.must(served, "no node served %v for %v", waiting, patience)
}

// fallSilent waits until the nodes say nothing but their beats, and their
// consistency checks if those are frequent.
func (s *site) fallSilent() {
	s.await("falling silent", func() error {
		last := s.wiretap.lastWord
		if s.owners != nil {
			last = 0 // A scheduler keeps confirming that it leads.
		} else if s.settings.consistencyCheckEvery != noConsistencyChecks {
			last = s.wiretap.lastAlarm
		}
		if s.now-last < stillness {
			return fmt.Errorf("a node spoke at %v", last)
		}
		if owing := s.those(func(m *machine) bool { return m.up() && m.process.owes > 0 }); len(owing) > 0 {
			return fmt.Errorf("%v have not answered every request", owing)
		}
		holding := s.those(func(m *machine) bool { return m.up() && m.process.host.RequestMemory() != 0 })
		if len(holding) > 0 && s.owners == nil {
			return fmt.Errorf("%v still count memory for requests", holding)
		}
		return nil
	})
}

// loseForGood takes a machine from a sound cell under load. Every range must
// serve again, and be rebuilt if there is anywhere to put it.
func (s *site) loseForGood(m *machine) {
	s.note(diedForGood, nil)
	s.clients.start()
	s.wait(s.around(10*ms, 300*ms))
	m.cutPower()
	s.serveEverywhere()
	s.clients.running = false
	s.await("repair", func() error {
		for _, h := range s.ranges.all {
			if _, holds := h.ReplicaOn(m.id); holds && s.hasSpare(h, m) {
				return fmt.Errorf("r%d is still on %v", h.ID, h.Replicas)
			}
		}
		return nil
	})
}

// hasSpare reports whether any machine could take a lost one's place in a range.
func (s *site) hasSpare(h *history, lost *machine) bool {
	holds := func(m *machine) bool {
		_, ok := h.ReplicaOn(m.id)
		return ok
	}
	return slices.ContainsFunc(s.machines, func(spare *machine) bool {
		crowd := s.those(func(m *machine) bool { return m != lost && holds(m) && m.domain == spare.domain })
		return !holds(spare) && !slices.ContainsFunc(crowd, spare.sharesHostWith) && len(crowd) < len(h.With(cell.Voter, cell.Incoming))/2
	})
}
