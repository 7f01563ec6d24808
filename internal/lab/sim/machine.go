package sim

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/lab/sim/disk"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
	"github.com/cellstone/cellstone/internal/storage/checkpoint"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
)

// A machine is what outlasts a node's processes.
type machine struct {
	site   *site
	id     cell.NodeID
	domain string
	pool   string
	host   *machine // The first node of the same computer, if this is another of its processes.

	drive   *drive
	process *process          // Nil while the node is down.
	runner  *jobcheck.Machine // Nil unless there are jobs.
	boots   int
	outages int

	predecessor *machine // The node's last machine, for as long as that runs beside this one.
	replaced    bool     // This is such a machine. It never starts again.

	ownVotes map[slot]uint64 // For whom it has voted, if it is replaced. The wiretap has those of other machines.

	skew        time.Duration // Of its wall clock.
	drift       float64       // The share by which its monotonic clock runs fast.
	frozenFor   time.Duration // How long its monotonic clock has stood still in all.
	fullFreezes int           // How often it has been frozen with its wall clock too.
	space       multiraft.Space

	hasBadRetryFiles bool // Every sector of those is bad. See storeFS.

	sickness  sickness
	slowdown  slowdown
	detained  bool  // It neither starts nor resumes.
	forgetful *debt // Set from a loss of synced data until the node has caught up.

	voteWrongUntil time.Duration // Until then, peers may count a measurement from before its clock last stepped.
}

// A sickness makes some of a disk's work slow. Each kind of work waits only for
// its own, so a low share stalls the log and not the store, or the reverse.
type sickness struct {
	share float64
	delay time.Duration // Zero to hang until the disk is mended.

	flushDelay time.Duration // If not zero, every flush of a write buffer takes this long, and the log is not slowed.
	logRate    int           // If not zero, the log stores only so many bytes a second.
}

// A drive is a node's data folder.
type drive struct {
	log   *disk.Folder
	store *vfs.MemFS
	known *cell.Map

	fleetMap  *fleet.Map // Nil until the node has saved one.
	processes cell.Processes
	seal      *rejoin.Seal
	word      *cell.StandingWord
}

func newDrive(d dice, known *cell.Map) *drive {
	return &drive{log: disk.New(d.Rand), store: vfs.NewCrashableMem(), known: known}
}

func (d *drive) checkpoints() checkpoint.Folder {
	return checkpoint.Folder{FS: d.store, Dir: "checkpoints"}
}

// image returns what a power cut would leave. Pebble syncs whatever it flushes,
// and flushes only when told to, so what its own goroutines happen to be doing
// changes the files but not what they hold.
func (d *drive) image() *drive {
	return &drive{
		log: d.log.AfterPowerLoss(), store: d.store.CrashClone(vfs.CrashCloneCfg{}),
		known: d.known, fleetMap: d.fleetMap, processes: d.processes, seal: d.seal, word: d.word,
	}
}

func (m *machine) String() string {
	if m == nil {
		return ""
	}
	if m.site.globe != nil {
		return fmt.Sprint(m.site.name, "/n", m.id)
	}
	return fmt.Sprint("n", m.id)
}

func (m *machine) row() cell.Node {
	n := cell.Node{ID: m.id, Name: m.String(), Addr: m.String(), Domain: m.domain, Pool: m.pool, Changed: 1}
	if m.host != nil {
		n.Machine = m.host.String()
	}
	return n
}

// sharesHostWith reports whether two nodes are processes of one computer. A node shares its own.
func (m *machine) sharesHostWith(other *machine) bool {
	return cmp.Or(m.host, m) == cmp.Or(other.host, other)
}

// siblings returns the other nodes of the machine's host.
func (m *machine) siblings() []*machine {
	return m.site.those(func(other *machine) bool { return other != m && m.sharesHostWith(other) })
}

func (m *machine) up() bool { return m.process != nil }

// ownTime returns how long the machine's monotonic clock takes a time to be.
func (m *machine) ownTime(d time.Duration) time.Duration {
	return d + time.Duration(float64(d)*m.drift)
}

// reading returns the machine's monotonic clock, which only a power cut replaces.
func (m *machine) reading(at time.Duration) fleet.Reading {
	return fleet.Reading{Clock: fleet.Clock(xxhash.Sum64String(fmt.Sprint(m, " ", m.outages))), At: m.ownTime(at - m.frozenFor)}
}

// trueTime undoes ownTime, rounding up.
func (m *machine) trueTime(d time.Duration) time.Duration {
	if m.drift == 0 || d <= 0 {
		return d
	}
	return time.Duration(float64(d)/(1+m.drift)) + us
}

// start starts the node, unless it is up.
func (m *machine) start() {
	if m.up() || m.detained || m.replaced || m.site.destroyed {
		return
	}
	m.boots++
	m.fixDebt()
	m.site.tracef(m, "starts")
	m.drive.log.Synced = func(data []byte) { m.site.clients.synced(m, data) }
	m.drive.log.Renamed = func(name string) {
		if strings.HasSuffix(name, ".spare") {
			m.site.note(logTrimmed, m)
		}
	}
	m.process = newProcess(m)
	m.process.guard(m.process.open)
}

// startAndDie cuts the power in the middle of reading the log back.
func (m *machine) startAndDie() {
	if m.up() {
		return
	}
	m.site.note(diedRecovering, nil)
	m.drive.log.FailAfter(m.site.IntN(7), disk.ErrStopped)
	m.start()
	m.cutPower()
}

// kill ends the process. The kernel closes its connections and keeps its pages.
func (m *machine) kill() {
	if m.up() {
		m.site.tracef(m, "is killed")
		m.process.end()
		m.site.network.hangUp(m)
	}
}

// cutPower ends the process without a word to anyone, and drops unsynced data.
func (m *machine) cutPower() {
	m.site.tracef(m, "loses power")
	if m.up() {
		m.process.end()
	}
	m.drive = m.drive.image()
	m.outages++
	if m.runner != nil {
		m.runner.CutPower()
	}
}

// stop is a planned stop. It calls then once the node is down.
func (m *machine) stop(then func()) {
	p, deadline := m.process, m.site.now+2*time.Second
	m.site.every(5*ms, func() bool {
		if p == nil || p.dead {
			then()
			return false
		}
		p.post(func() {
			if p.host.Leave(); !p.host.Busy() || m.site.now > deadline {
				m.site.after(ms, p.sealAndExit)
			}
		})
		p.leaving = true
		return true
	})
}

// sealAndExit ends a planned stop, with a seal unless the disk is too slow for that.
func (p *process) sealAndExit() {
	m := p.machine
	exit := func() { p.ifAlive(m.kill) }
	p.site.after(2*time.Second, exit)
	p.post(func() {
		heard := cell.Processes{}
		for _, l := range p.site.network.all {
			if l.to == m {
				heard.Note(l.from.id, cell.Process{Boot: cell.Boot(l.heardRun)})
			}
		}
		p.host.Seal(heard, func(seal *rejoin.Seal) {
			m.drive.seal = seal
			p.site.after(0, exit)
		})
	})
}

// halted is the node giving up on an error. That is right if the error was our
// doing, and then its supervisor starts it again.
func (m *machine) halted(err error) {
	injected := errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC)
	switch {
	case errors.Is(err, disk.ErrStopped):
	case injected || errors.Is(err, raftlog.ErrDamaged) && m.forgetful != nil:
		m.site.tracef(m, "halts: %v", err)
		m.site.note(diskFailed, nil)
		boots := m.boots
		m.site.after(m.site.around(ms, 500*ms), func() {
			if m.boots == boots {
				m.start()
			}
		})
	default:
		m.site.failf("%v halted: %v", m, err)
	}
	m.kill()
}

// exit is the node obeying the controller's order to stop. Its operator then does as the order says, and starts it with
// a data folder that has only its checkpoints.
func (m *machine) exit(why string) {
	m.site.tracef(m, "exits: %s", why)
	m.kill()
	boots := m.boots
	m.site.after(time.Second, func() {
		if m.boots == boots {
			old := m.drive.checkpoints()
			m.wipe()
			_, err := vfs.Clone(old.FS, m.drive.store, old.Dir, old.Dir, vfs.CloneSync)
			m.site.must(err == nil, "%v cannot keep its checkpoints: %v", m, err)
			m.start()
		}
	})
}

func (m *machine) setSpace(space multiraft.Space) {
	m.space = space
	if m.runner != nil {
		m.runner.SetFull(space != multiraft.Roomy)
	}
	if p := m.process; p != nil {
		p.post(func() { p.host.SetSpace(m.space) })
	}
}

func (m *machine) pause() {
	if m.up() {
		m.site.tracef(m, "is paused")
		m.process.paused = true
	}
}

func (m *machine) resume() {
	if p := m.process; p != nil && p.paused && !m.detained {
		m.site.tracef(m, "resumes")
		p.paused = false
		p.restartClocks()
		p.nudge()
	}
}

// mendDisk ends whatever ails the disk, but brings back nothing that it lost.
func (m *machine) mendDisk() {
	m.sickness = sickness{}
	m.drive.log.FailAfter(0, nil)
	if m.up() {
		m.process.chores.release()
	}
}

// mend ends every fault of the machine.
func (m *machine) mend() {
	m.stepClock(0)
	m.mendDisk()
	m.slowdown = slowdown{}
	m.setSpace(multiraft.Roomy)
	m.resume()
	m.start()
}

// flushStore does what Pebble would when its memory table is full.
func (m *machine) flushStore() {
	if p := m.process; p != nil {
		p.chores.add(p.store.Flush, func() {})
	}
}
