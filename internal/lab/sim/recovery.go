package sim

import (
	"io"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/message"
)

// This file has the faults that could give a span two homes: a directory that loses its state around a failover, and a
// machine that sleeps through one. Each is a sequence that takes most of a run, so they have seeds of their own.

var recoveryHappenings Happenings

func inRecovery(name string) Happening {
	recoveryHappenings = append(recoveryHappenings, Happening(name))
	return Happening(name)
}

var (
	restoredInMidFailover = inRecovery("directory restored to the middle of a failover")
	directoryTrusted      = inRecovery("directory's majority lost, and its disks trusted")
	monotonicClockFrozen  = inRecovery("machine frozen with its monotonic clock")
	bothClocksFrozen      = inRecovery("machine frozen with both its clocks")
)

// RunRecovery is RunFleet with those faults.
func RunRecovery(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	settings := randomFleet(w.dice)
	settings.cells, settings.newcomers = 3, 0
	return playFleet(w, settings, func(g *globe) {
		g.shoppers.start()
		g.routes.unruliness = settings.unruliness
		g.wait(g.between(time.Second, 5*time.Second))
		faults := []func(*site){g.restoreInMidFailover, g.trustAfterFailover, g.freezeThroughFailover}
		faults[seed%uint64(len(faults))](pick(g.dice, g.cells...))
	})
}

func (g *globe) beginFailoverAtAnyLoss(s *site) {
	g.operator.failOver(adminapi.FailoverRequest{Cell: s.name, MaxLoss: anyLoss, Partial: true}, func(adminapi.Failover, error) {})
}

func (g *globe) cellsBesides(s *site) []*site {
	return slices.DeleteFunc(slices.Clone(g.cells), func(other *site) bool { return other == s })
}

// cutOff cuts some cells from every other, and from the directory.
func (g *globe) cutOff(cells ...*site) (mend func()) {
	var cut []*route
	for _, s := range cells {
		cut = append(cut, g.routes.cut(g.routes.bothWays(s, g.sites()...))...)
	}
	return func() {
		g.routes.drop(cut)
		g.routes.mend(cut)
	}
}

// restoreInMidFailover copies the directory's disks during a failover, which is then often called off. Later it puts the
// copies back, with the home or its standbys out of reach.
func (g *globe) restoreInMidFailover(home *site) {
	g.beginFailoverAtAnyLoss(home)
	g.wait(g.between(0, fleet.LeaseWait))
	before := g.directory.backUp()
	mend := func() {}
	if g.chance(0.8) {
		mend = g.cutOff(g.cellsBesides(home)...)
		leader := g.directory.cellLeader()
		leader.kill()
		leader.start()
	}
	g.wait(g.between(10*time.Second, 40*time.Second))
	defer g.cutOff(pick(g.dice, home, home, pick(g.dice, g.cells...)))()
	g.note(restoredInMidFailover, nil)
	g.directory.restore(before)
	mend()
	g.directory.calm()
	g.wait(g.between(10*time.Second, 25*time.Second))
	if c, _ := g.chronicle.Map.Cell(home.name); c.Duty == fleet.Failed {
		// A repeat states the possible loss, which the checks then hold against what was dropped.
		g.operator.awaitFailover(adminapi.FailoverRequest{Cell: home.name, MaxLoss: anyLoss, Partial: true})
	}
}

// trustAfterFailover fails a cell over with a bare majority of the directory, which then loses its disks. The directory is
// brought back where only the old home can reach it.
func (g *globe) trustAfterFailover(home *site) {
	d := g.directory
	g.until(patience, func() bool {
		return len(d.latest.Group().With(cell.Voter)) == min(len(d.machines)-1|1, fleet.DirectoryVoters)
	})
	g.wait(time.Second)
	majority := d.metadataMajority()
	survivors := d.besides(majority...)
	d.network.part(majority, survivors)
	mend := g.cutOff(home)
	g.wait(g.between(time.Second, 4*time.Second))
	g.operator.awaitFailover(adminapi.FailoverRequest{Cell: home.name, MaxLoss: anyLoss, Partial: true})
	g.wait(g.between(0, 3*time.Second))

	others := g.routes.cut(g.routes.linking(g.cellsBesides(home), []*site{d, home}))
	others = append(others, g.routes.cut(g.routes.linking([]*site{d, home}, g.cellsBesides(home)))...)
	g.note(directoryTrusted, nil)
	d.loseDisks(majority, survivors[0].drive.known)
	mend()
	// Only a survivor's process is in the directory's stored state, so only a survivor could think that nothing was lost.
	allow := d.barFromElections(majority)
	d.trustUntilLed()
	allow()
	g.wait(g.between(5*time.Second, 15*time.Second))
	g.routes.mend(others)
}

// loseDisks gives more machines empty disks than a range can survive, and starts them with a survivor's map. So what has
// been seen of the cell's ranges is forgotten, as after a restore.
func (s *site) loseDisks(lost []*machine, known *cell.Map) {
	for _, m := range lost {
		m.cutPower()
		m.drive = newDrive(s.dice, known)
	}
	s.restores++
	s.latest = known
	s.ranges = newRanges(s)
	s.wiretap = newWiretap(s)
	s.calm()
}

// barFromElections loses the requests for votes that some machines send.
func (s *site) barFromElections(barred []*machine) (allow func()) {
	setLoss := func(loses func(message.Message) bool) {
		for _, from := range barred {
			for _, to := range s.besides(from) {
				s.network.link(from, to).loses = loses
			}
		}
	}
	setLoss(func(m message.Message) bool { return m.Raft != nil && m.Raft.GetType() == pb.MsgPreVote })
	return func() { setLoss(nil) }
}

// trustUntilLed runs `node trust` on one node after another, until the metadata range has a leader.
func (s *site) trustUntilLed() {
	led := func() bool {
		return slices.ContainsFunc(s.machines, func(m *machine) bool { return m.up() && m.process.member.leads != 0 })
	}
	for i := 0; !s.until(time.Second, led); i++ {
		s.must(i < 5*len(s.machines), "no node trust gave %s a leader", s.name)
		if p := s.machines[i%len(s.machines)].process; p != nil {
			s.tracef(p.machine, "is told to trust its disk")
			p.post(p.host.Trust)
		}
	}
}

// freezeThroughFailover stops one machine of a cell, and wakes it once the cell has been cut off and failed over.
func (g *globe) freezeThroughFailover(home *site) {
	m := pick(g.dice, home.cellLeader(), home.anyMachine())
	m.freezeClocks(g.chance(0.5))
	defer g.cutOff(home)()
	g.beginFailoverAtAnyLoss(home)
	g.wait(g.between(fleet.LeaseWait, 3*fleet.LeaseWait))
	m.resume()
	g.wait(fleet.LeaseTerm)
}

// frozenClocks says which of a paused machine's clocks stand still. The monotonic one always does.
type frozenClocks struct {
	since time.Duration
	wall  bool
}

// freezeClocks pauses a machine as a hypervisor can, so that its monotonic clock does not count the pause. Its wall clock
// is either right when it resumes, or stays behind until the machine is mended.
func (m *machine) freezeClocks(wallToo bool) {
	if !m.up() {
		return
	}
	if wallToo {
		m.site.note(bothClocksFrozen, nil)
		m.fullFreezes++
	} else {
		m.site.note(monotonicClockFrozen, nil)
	}
	m.pause()
	m.process.frozen = &frozenClocks{since: m.site.now, wall: wallToo}
}

func (p *process) restartClocks() {
	if p.frozen == nil {
		return
	}
	missed := p.site.now - p.frozen.since
	p.started += missed
	p.machine.frozenFor += missed
	if p.frozen.wall {
		p.machine.stepClock(p.machine.skew - missed)
	}
	p.frozen = nil
}
