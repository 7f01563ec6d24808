package sim

import (
	"slices"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// A nemesis troubles a cell at random. Each run gets only some of its faults,
// since one that is always there can keep another from ever mattering.
type nemesis struct {
	*site
	faults  []fault
	longest time.Duration // That a fault may last.
	backups map[*machine][]*drive
	trap    Happening // The next of these costs its machine a fault.
	over    bool
}

// A fault strikes at or around a machine.
type fault func(*nemesis, *machine)

var faults = []fault{
	(*nemesis).kill, (*nemesis).stop, (*nemesis).cutPower, (*nemesis).darkenDomain, (*nemesis).blackOut,
	(*nemesis).pause, (*nemesis).stepClock, (*nemesis).jumpClock, (*nemesis).writeWithWrongClock,
	(*nemesis).slowDisk, (*nemesis).hangDisk, (*nemesis).failDisk, (*nemesis).fillDisks,
	(*nemesis).wipe, (*nemesis).restore, (*nemesis).restore, (*nemesis).flipBit, (*nemesis).loseStore,
	(*nemesis).isolate, (*nemesis).split, (*nemesis).cutOneWay, (*nemesis).bridge, (*nemesis).reset,
	(*nemesis).drain,
}

// traps are the moments that are too short for a blind fault to hit.
var traps = []Happening{
	writeAcknowledged, voteCast, termLed, handedOver, witnessFenced, logTrimmed,
	chunkSent, snapshotInstalled, rangeSplit, changeProposed, votersSwapped,
}

func unleash(s *site) *nemesis {
	n := &nemesis{site: s, backups: map[*machine][]*drive{}, longest: pick(s.dice, 500*ms, 2*time.Second, 6*time.Second)}
	s.slowSteps = true
	share := pick(s.dice, 0.15, 0.4, 1)
	for len(n.faults) < 2 {
		n.faults = slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return !s.chance(share) })
	}
	s.network.unruliness, s.ambush = s.settings.unruliness, n.spring
	gap := pick(s.dice, 200*ms, 500*ms, time.Second)
	n.often(gap, func() { n.strike(s.anyMachine()) })
	n.often(gap, func() { n.trap = pick(s.dice, traps...) })
	n.often(pick(s.dice, 100*ms, 400*ms, 2*time.Second), newMeddler(s).meddle)
	n.often(500*ms, func() { n.backUp(s.anyMachine()) })
	n.often(pick(s.dice, 300*ms, 5*time.Second), func() { s.anyMachine().flushStore() })
	return n
}

func (n *nemesis) often(mean time.Duration, f func()) {
	n.every(mean, func() bool {
		if !n.over {
			f()
		}
		return !n.over
	})
}

// within calls f after a while, unless the faults have ended by then.
func (n *nemesis) within(least, most time.Duration, f func()) {
	n.after(n.around(least, most), func() {
		if !n.over {
			f()
		}
	})
}

func (n *nemesis) eventually(undo func()) { n.within(10*ms, n.longest, undo) }

func (n *nemesis) strike(m *machine) { pick(n.dice, n.faults...)(n, m) }

func (n *nemesis) spring(what Happening, m *machine) {
	if what == n.trap && !m.replaced {
		n.trap = ""
		n.within(10*us, 4*n.settings.diskDelay, func() { n.strike(m) })
	}
}

// revive starts a machine again, though perhaps not at the first try.
func (n *nemesis) revive(m *machine) {
	n.eventually(func() {
		switch roll := n.IntN(10); {
		case m.up():
		case roll == 0:
			m.startAndDie()
			n.revive(m)
		case roll == 1:
			m.start()
			n.within(100*us, 200*ms, func() { n.cutPower(m) })
		default:
			m.start()
		}
	})
}

func (n *nemesis) kill(m *machine) {
	n.note(killed, nil)
	m.kill()
	n.revive(m)
}

func (n *nemesis) stop(m *machine) {
	n.note(stoppedCleanly, nil)
	m.stop(func() {
		if n.over {
			m.start()
		}
		n.revive(m)
	})
}

func (n *nemesis) cutPower(m *machine) {
	n.note(lostPower, nil)
	for _, node := range append(m.siblings(), m) {
		node.cutPower()
		n.revive(node)
	}
}

func (n *nemesis) darkenDomain(m *machine) {
	for _, neighbor := range n.those(func(other *machine) bool { return other.domain == m.domain }) {
		n.cutPower(neighbor)
	}
}

func (n *nemesis) blackOut(*machine) {
	if n.chance(0.4) {
		n.note(allLostPower, nil)
		for _, m := range n.machines {
			n.cutPower(m)
		}
	}
}

func (n *nemesis) pause(m *machine) {
	n.note(paused, nil)
	m.pause()
	n.eventually(m.resume)
}

func (n *nemesis) stepClock(m *machine) {
	n.note(clockStepped, nil)
	m.stepClock(pick[time.Duration](n.dice, -1, 1) * n.around(50*ms, largestClockStep))
	n.eventually(func() { m.stepClock(0) })
}

func (n *nemesis) slowDisk(m *machine) {
	n.note(diskSlowed, m)
	m.sickness = sickness{share: pick(n.dice, 0.1, 1), delay: n.around(20*ms, time.Second)}
	n.eventually(m.mendDisk)
}

func (n *nemesis) hangDisk(m *machine) {
	n.note(diskHung, m)
	m.sickness = sickness{share: pick(n.dice, 0.05, 1)}
	n.eventually(m.mendDisk)
}

func (n *nemesis) failDisk(m *machine) {
	m.drive.log.FailAfter(n.IntN(8), pick[error](n.dice, syscall.EIO, syscall.ENOSPC))
}

func (n *nemesis) fillDisks(m *machine) {
	for _, m := range pick(n.dice, []*machine{m}, []*machine{m}, n.machines) {
		n.note(diskFilled, m)
		m.setSpace(pick(n.dice, multiraft.Low, multiraft.Exhausted))
		n.eventually(func() { m.setSpace(multiraft.Roomy) })
	}
}

func (n *nemesis) backUp(m *machine) {
	if m.forgetful == nil || m.forgetful.indexes != nil {
		n.backups[m] = append(n.backups[m], m.drive.image())
	}
}

// damage costs a machine synced data, if the promise allows it.
func (n *nemesis) damage(m *machine, how func()) {
	if n.mayForget(m) {
		how()
		n.revive(m)
	}
}

func (n *nemesis) wipe(m *machine)      { n.damage(m, m.wipe) }
func (n *nemesis) loseStore(m *machine) { n.damage(m, m.loseStore) }

func (n *nemesis) restore(m *machine) {
	if len(n.backups[m]) > 0 {
		n.damage(m, func() { m.restore(pick(n.dice, n.backups[m]...)) })
	}
}

// flipBit restarts the node in the end, since until then its debt is not known.
func (n *nemesis) flipBit(m *machine) {
	n.damage(m, func() {
		m.flipBit()
		n.eventually(func() { n.kill(m) })
	})
}

// cut leaves links blocked for a while. Their connections may outlast that.
func (n *nemesis) cut(links []*link) {
	n.note(linksCut, nil)
	mend := pick(n.dice, n.network.unclog, n.network.reconnect)
	n.eventually(func() { mend(links) })
}

func (n *nemesis) isolate(m *machine) { n.cut(n.network.isolate(m)) }

func (n *nemesis) someOf(machines []*machine) []*machine {
	return slices.DeleteFunc(machines, func(*machine) bool { return n.chance(0.5) })
}

func (n *nemesis) split(m *machine) { n.cut(n.network.isolate(append(n.someOf(n.besides(m)), m)...)) }

func (n *nemesis) cutOneWay(m *machine) {
	senders, receivers := []*machine{m}, pick(n.dice, n.besides(m), n.someOf(n.besides(m)))
	if n.chance(0.5) {
		senders, receivers = receivers, senders
	}
	n.cut(n.network.block(senders, receivers))
}

// bridge leaves m the only machine that hears both sides.
func (n *nemesis) bridge(m *machine) {
	side := n.someOf(n.besides(m))
	n.cut(n.network.part(side, n.besides(append(side, m)...)))
}

// reset breaks a machine's connections. If it cannot dial again, its peers have
// given up on it before it knows.
func (n *nemesis) reset(m *machine) {
	for _, peer := range pick(n.dice, n.besides(m), n.someOf(n.besides(m))) {
		n.network.reset(n.network.link(m, peer))
	}
	if n.chance(0.5) {
		n.within(n.settings.networkDelay, 2*n.settings.networkDelay, func() { n.isolate(m) })
	}
}

func (n *nemesis) drain(m *machine) {
	n.note(nodeDrained, m)
	n.site.drain(m, false)
	n.within(time.Second, 6*time.Second, func() { n.site.drain(m, true) })
}
