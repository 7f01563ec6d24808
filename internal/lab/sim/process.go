package sim

import (
	"cmp"
	"log/slog"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/admission"
	"github.com/cellstone/cellstone/internal/replication/celltime"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/replication/rounds"
	"github.com/cellstone/cellstone/internal/replication/snapshot"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// A process is one run of a node, and its host's Shell. It stands where package
// node's loop does.
type process struct {
	site    *site
	machine *machine
	boot    int
	started time.Duration

	store     *store.Store
	host      *multiraft.Host
	pacer     *rounds.Pacer
	chores    chores
	member    member
	actorLoop *actorLoop

	cellTime  celltime.Published
	processes cell.Processes
	frozen    *frozenClocks // Nil unless it is paused together with its clocks.

	events, requests []func()      // Waiting for a turn.
	nudged           bool          // One is on its way.
	inTick           bool          // Requests are waiting for the pacer.
	alarm            time.Duration // When the host wants one anyway.
	turns            int
	idleTurns        int // In a row, without a wait between them.
	owes             int // Answers to clients.

	changed, leaving, paused, dead bool
}

// mostTurns is far beyond any sound run. Without it a storm would hold up the
// simulation for minutes, before some deadline failed it.
const mostTurns = 300_000

var _ multiraft.Shell = (*process)(nil)

func newProcess(m *machine) *process {
	p := &process{site: m.site, machine: m, boot: m.boots, started: m.site.now}
	p.processes = cell.Processes{}
	maps.Copy(p.processes, m.drive.processes)
	p.chores, p.member = chores{process: p}, member{process: p}
	return p
}

func (p *process) open() {
	m, s := p.machine, p.site
	m.drive.log.BeforeSync = func() { p.chores.runner.Yield(logWritten) }
	log, err := raftlog.Open(raftlog.Options{FS: m.drive.log, Dir: "log", Size: s.settings.logSize, Logger: p.logger()})
	p.check(err)
	p.store, err = store.Open(store.Options{
		FS: m.storeFS(), Dir: "store", CacheSize: 16 << 20, MemTableSize: 64 << 20,
		BufferSize: cmp.Or(s.settings.bufferSize, 1<<(9+4*(m.id%3))), // Some nodes spill all the time, and some hardly ever.
		Logger:     slog.New(slog.DiscardHandler),                    // Pebble logs from goroutines of its own.
		Failed:     func(err error) { panic(err) },

		BulkSize:    bulkSpill,
		Interleaver: &p.chores.runner,
	})
	p.check(err)
	config := multiraft.Config{
		Self: m.id, Boot: cell.Boot(p.boot), Log: log, Store: p.store, Shell: p, Rand: s.Rand, Logger: p.logger(),
		Silence: silence, RetryWindow: cmp.Or(s.settings.retryWindow, retryWindow),
		ConsistencyCheckEvery: s.settings.consistencyCheckEvery, SnapshotRate: 4 << 20,
		Seal: m.drive.seal, Checkpoints: m.drive.checkpoints(), CellTime: &p.cellTime, Stopwatch: func() time.Duration { return p.time().Mono },
	}
	p.keepWord(&config)
	config.Gate = admission.NewGate()
	p.pacer = rounds.NewPacer(config.Gate)
	if s.settings.background.maintenance {
		config.KnownSize = func(keyspace.Bounds) uint64 { return 1 << 30 } // So consistency checks go in pieces.
	}
	if config.SweepPause = s.settings.background.sweepPause; config.SweepPause == time.Second {
		config.ScheduleMemory = 256 // It holds two or three keys, and the rest wait for a pass.
	}
	s.settings.limits.configure(&config)
	if s.settings.copiesInPieces {
		config.SizeOf = func(keyspace.Bounds) (uint64, error) { return 4 * snapshot.DefaultPieceSize, nil }
	}
	p.actorLoop = newActorLoop(p, &config)
	p.host, err = multiraft.New(config, p.time())
	p.check(err)
	p.member.begin(m.drive.known)
	m.setSpace(m.space)
	if s.settings.background.maintenance {
		p.chores.maintain()
	}
	if s.settings.probesCPU {
		p.probeCPU()
	}
}

func (p *process) check(err error) {
	if err != nil {
		p.Halt(err)
	}
}

func (p *process) found() {
	p.member.founding = true
	p.post(func() {
		p.host.Create(p.member.known.Group().Range)
		p.host.Vouch()
	})
}

func (p *process) time() celltime.Reading {
	return celltime.Reading{
		Wall: kv.TimestampOf(epoch.Add(p.site.now + p.machine.skew)),
		Mono: p.machine.ownTime(p.site.now - p.started),
	}
}

// halt is the panic by which Halt does not return.
type halt struct{ err error }

// guard runs the node's own code, unless the process is dead.
func (p *process) guard(f func()) {
	defer func() {
		switch v := recover().(type) {
		case nil:
		case halt:
			p.machine.halted(v.err)
		default:
			p.site.failf("%v panicked: %v\n%s", p.machine, v, debug.Stack())
		}
	}()
	p.ifAlive(f)
}

func (p *process) ifAlive(f func()) {
	if !p.dead {
		f()
	}
}

// post has f run in a turn.
func (p *process) post(f func()) {
	p.events = append(p.events, f)
	p.nudge()
}

// later posts f after a while.
func (p *process) later(d time.Duration, f func()) { p.site.after(d, func() { p.post(f) }) }

// submit hands the host a command. Arriving is called as it gets there, and
// returns what to do with the answer.
func (p *process) submit(command kv.Command, at keyspace.Position, arriving func() caller) {
	p.chores.prefetch(&command, at)
	p.requests = append(p.requests, func() { p.host.Submit(&replica.Request{Command: command, Position: at, Caller: arriving()}) })
	p.nudge()
}

type caller func(*kv.Result)

func (c caller) Answer(_ uint64, result *kv.Result) { c(result) }

func (p *process) nudge() {
	if !p.nudged && !p.dead {
		p.nudged = true
		p.site.after(p.machine.waitForCPU()+p.site.around(10*us, 300*us), func() {
			p.nudged = false
			p.guard(p.turn)
		})
	}
}

func (p *process) turn() {
	if p.paused {
		return
	}
	idle := len(p.events)+len(p.requests) == 0
	if p.turns++; p.turns == mostTurns {
		p.site.failf("%v has taken %d turns, which means a storm of messages", p.machine, mostTurns)
	}
	now := p.time()
	p.host.Begin(now)
	for _, f := range slices.Concat(p.take(&p.events), p.takeRequests(now)) {
		f()
	}
	wake := p.host.End()
	if next := p.pacer.Next(); next > now.Mono {
		wake = min(wake, next)
	}
	p.setAlarm(wake, idle)
	if p.actorLoop.turn(p.changed); p.changed {
		p.changed = false
		statusReport := p.host.StatusReport()
		if statusReport.Sick != "" {
			p.site.tally[foundSick]++
		}
		p.site.ranges.observe(p.machine, statusReport)
		p.member.observe(statusReport)
	}
}

// takeRequests takes none until the next round is due.
func (p *process) takeRequests(now celltime.Reading) []func() {
	if !p.pacer.Due(now.Mono, len(p.requests)) {
		return nil
	}
	var taken []func()
	if p.inTick { // A real loop waits for its connections at the end of a tick.
		taken, p.requests = p.requests, nil
	} else {
		taken = p.take(&p.requests)
	}
	p.pacer.Took(now.Mono, p.cellTime.Now(now), len(taken))
	p.inTick = p.pacer.Next() > now.Mono
	if wait := p.pacer.Next() - now.Mono; wait > rounds.MaxTick {
		p.site.failf("%v makes requests wait %v for a round", p.machine, wait)
	}
	return taken
}

// take empties a queue, or now and then only its front: many goroutines feed a
// real node, and none is sure to be first after a pause.
func (p *process) take(queue *[]func()) (taken []func()) {
	n := len(*queue)
	if n > 0 && p.site.chance(0.25) {
		n = p.site.IntN(2) * p.site.IntN(n)
		p.nudge()
	}
	taken, *queue = (*queue)[:n:n], (*queue)[n:]
	return taken
}

func (p *process) setAlarm(wake time.Duration, idle bool) {
	const spinning = 1000
	wait := p.machine.trueTime(wake - p.time().Mono)
	if p.idleTurns++; wait > 0 || !idle {
		p.idleTurns = 0
	} else if p.idleTurns == spinning {
		p.site.failf("%v spins: it has asked for %d turns in a row with nothing to do", p.machine, spinning)
	}
	if at := p.site.now + max(wait, 0); at != p.alarm {
		p.alarm = at
		p.site.after(at-p.site.now, func() {
			if p.alarm == at {
				p.nudge()
			}
		})
	}
}

// end is the death of the process, in the midst of whatever it was writing.
func (p *process) end() {
	p.chores.interrupt()
	drive := p.machine.drive
	drive.log.FailAfter(0, nil)
	drive.store = drive.store.CrashClone(vfs.CrashCloneCfg{})
	p.release()
	p.member.resign()
	p.machine.process = nil
	if runner := p.machine.runner; runner != nil {
		runner.Abandon()
	}
}

// release frees the store's memory and goroutines.
func (p *process) release() {
	p.dead = true
	p.chores.close()
	p.actorLoop.close()
	if p.host != nil {
		p.host.Close()
	}
	if p.store != nil {
		p.store.Close() // It complains of exports that a crash has left open.
	}
}

func (p *process) Send(to cell.NodeID, frame []byte)         { p.site.network.send(p, to, frame) }
func (p *process) Background(work func() error, then func()) { p.chores.add(work, then) }
func (p *process) Changed()                                  { p.changed = true }
func (p *process) Halt(err error)                            { panic(halt{err}) }
