package sim

import (
	"io"
	"maps"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// This file replaces a machine while its process still runs. The old machine keeps the process, the disk and the links,
// under the same node ID. Nothing but cell.Processes keeps it from being heard, fed as package transport feeds it: by the
// map, by each connection, and by the node's disk. Unlike a real process it never exits when it is refused.

// What a run with replaced machines must get round to.
var (
	machineReplaced = Happening("running machine replaced")
	replacedRefused = Happening("frame from a replaced process refused")

	replacementHappenings = Happenings{machineReplaced, replacedRefused, termLed, snapshotInstalled}
)

// RunWithReplacements is Run, with running machines that are replaced and return, on top of the other faults.
func RunWithReplacements(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	return play(w, randomSettings(w.dice), func(s *site) {
		s.clients.start()
		n := unleash(s)
		n.often(500*ms, func() { n.replace(s.anyMachine()) })
		s.wait(trouble)
		n.over = true
		s.heal()
	})
}

// replace cuts a machine off and replaces it. The old one then returns, to some of its peers or to all, and those may
// be parted from its replacement.
func (n *nemesis) replace(m *machine) {
	if !m.up() || m.predecessor != nil || !n.mayForget(m) {
		return
	}
	cut := n.network.isolate(m)
	old := m.replace()
	m.start()
	n.within(10*ms, 3*time.Second, func() {
		n.network.reconnect(cut)
		side := n.someOf(n.besides(m))
		others := n.besides(side...)
		n.cut(n.network.part(append(side, old), others))
		n.within(time.Second, 4*time.Second, m.scrapPredecessor)
	})
}

// replace gives the node a new machine, which is down and has an empty disk. It returns the old machine.
func (m *machine) replace() (old *machine) {
	s := m.site
	old = new(*m)
	old.replaced = true
	old.ownVotes = map[slot]uint64{}
	maps.Copy(old.ownVotes, s.wiretap.votes[m.id])
	old.process.machine = old
	s.network.rewire(m, old)
	s.hasReplacements = true
	m.predecessor = old
	m.process = nil
	m.drive = newDrive(s.dice, s.anyOther(m).drive.known)
	m.forget(machineReplaced)
	return old
}

func (s *site) anyOther(m *machine) *machine { return pick(s.dice, s.besides(m)...) }

// scrapPredecessor switches the old machine off for good. The node owes all that it may have acknowledged until then.
func (m *machine) scrapPredecessor() {
	if m.predecessor == nil {
		return
	}
	m.predecessor.cutPower()
	m.predecessor = nil
	if m.forgetful.indexes != nil {
		m.forgetful.indexes = maps.Clone(m.site.wiretap.longest)
	}
}

// rewire gives one machine's links to another.
func (n *network) rewire(m, to *machine) {
	for _, l := range n.all {
		delete(n.links, [2]*machine{l.from, l.to})
		if l.from == m {
			l.from = to
		}
		if l.to == m {
			l.to = to
		}
		n.links[[2]*machine{l.from, l.to}] = l
	}
}

// knowsReplaced reports whether the process knows of a later process than the one on an old machine.
func (p *process) knowsReplaced(old *machine) bool {
	n, _ := p.member.known.Node(old.id)
	p.noteProcesses(cell.Processes{old.id: n.Process()})
	return p.processes.Superseded(old.id, cell.Boot(old.boots))
}

// machineOf returns the machine that the process dials to reach a node.
func (p *process) machineOf(id cell.NodeID) *machine {
	m := p.site.machine(id)
	if m.predecessor != nil && !p.knowsReplaced(m.predecessor) {
		return m.predecessor
	}
	return m
}

// introduction returns what opens a connection from the process. Until a machine is replaced it makes no difference.
func (p *process) introduction() cell.Processes {
	if !p.site.hasReplacements {
		return nil
	}
	known := cell.Processes{}
	maps.Copy(known, p.processes)
	known.Note(p.machine.id, cell.Process{Boot: cell.Boot(p.boot)})
	return known
}

// saveProcess puts what the process knows of a node on its disk, as package transport does before it delivers a question.
func (p *process) saveProcess(id cell.NodeID) {
	drive := p.machine.drive
	if drive.processes[id].Boot < p.processes[id].Boot {
		drive.processes = maps.Clone(p.processes)
	}
}

// noteProcesses takes in news of processes. The copy on disk follows soon.
func (p *process) noteProcesses(news cell.Processes) {
	changed := false
	for id, process := range news {
		changed = p.processes.Note(id, cell.Process{Boot: process.Boot}) || changed
	}
	if changed {
		p.later(50*ms, func() { p.machine.drive.processes = maps.Clone(p.processes) })
	}
}
