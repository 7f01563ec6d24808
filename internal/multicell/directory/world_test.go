package directory

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	hop       = 40 * time.Millisecond // One way, between any two parties.
	wallStart = kv.Timestamp(1_800_000_000_000_000)
)

// A world runs the real directory, in simulated time, among model cells.
type world struct {
	failf     func(format string, args ...any)
	rand      *rand.Rand
	logger    *slog.Logger
	pace      Pace
	scheduler *actor.Scheduler
	now       time.Duration
	pending   []delivery

	rows    actortest.Rows // The directory's.
	boot    cell.Boot
	voters  []Voter // Besides the leader.
	leader  *actor.Task
	current *Directory // Nil while there is none.
	stored  *fleet.Map // By the last leader.
	begun   bool       // Some leader has stored a table.

	restored bool // The directory has gone back.

	traffic map[string]int // By cell: the bytes of the directory's calls to it.

	cells     []*modelCell
	jobs      bool
	ranges    map[string]int // By table: those of each span.
	unchecked bool           // A benchmark has no time for the invariants.
}

type delivery struct {
	at time.Duration
	do func()
}

func newWorld(backfill uint64, failf func(string, ...any)) *world {
	w := &world{failf: failf, rand: rand.New(rand.NewPCG(backfill, 1)), traffic: map[string]int{}, boot: 1, now: time.Hour}
	w.scheduler = actor.NewScheduler(w)
	w.elect()
	return w
}

func (w *world) wall() kv.Timestamp { return wallStart.Add(w.now) }

// elect starts a leader in a process that the last one knew of.
func (w *world) elect() {
	w.halt()
	w.leader = w.scheduler.Go(func(t *actor.Task) {
		d, err := Open(t, Config{
			Rand: w.rand, Logger: w.logger, Origin: fleet.Reading{Clock: 1}, Boot: w.boot, Boots: func() []cell.Boot { return nil },
			Voters: w.describeVoters, Headroom: w.describeHeadroom, Stored: w.checkMap, Pace: w.pace, Jobs: w.jobs,
		})
		if err != nil {
			w.elect() // Its predecessor's last write got in first.
			return
		}
		w.current = d
		w.failf("the directory stopped: %v", d.Run(t))
	})
}

// beginFleet is the operator who creates the first table, once cells have stopped registering.
func (w *world) beginFleet(t *actor.Task) {
	if d := w.current; d != nil && t.Now()-d.view.grown >= d.cfg.Pace.Settle {
		_ = d.change(t, func(next *draft) error { return next.createTable(defaultTable) })
	}
}

// describeVoters is called as each of the leader's steps begins.
func (w *world) describeVoters(done func([]Voter)) {
	if !w.begun {
		w.leader.Go(w.beginFleet)
	}
	done(append([]Voter{{Boot: w.boot}}, w.voters...))
}

func (w *world) describeHeadroom(done func([]adminapi.Forecast)) {
	var forecasts []adminapi.Forecast
	for _, c := range w.cells {
		forecasts = append(forecasts, adminapi.Forecast{Lost: c.name})
	}
	done(forecasts)
}

// halt ends the leader. What it has sent still arrives.
func (w *world) halt() {
	if w.current = nil; w.leader != nil {
		w.leader.Stop()
	}
}

// restart starts the directory with none of its old processes.
func (w *world) restart() {
	w.boot++
	w.elect()
}

// restore restarts the directory from an old disk, or an empty one.
func (w *world) restore(old actortest.Rows) {
	w.halt()
	w.run(2 * hop)
	w.rows, w.restored = old, true
	w.restart()
}

func (w *world) after(d time.Duration, do func()) {
	w.pending = append(w.pending, delivery{w.now + d, do})
}

// run lets time pass, and checks what must always hold.
func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += hop {
		due := slices.DeleteFunc(slices.Clone(w.pending), func(p delivery) bool { return p.at > w.now })
		w.pending = slices.DeleteFunc(w.pending, func(p delivery) bool { return p.at <= w.now })
		for _, p := range due {
			p.do()
		}
		w.scheduler.Run(w.now, w.wall())
		for _, c := range w.cells {
			c.copyData()
		}
		w.checkOneHome()
	}
}

// until runs until a condition holds, and reports whether it came to that in time.
func (w *world) until(limit time.Duration, condition func() bool) bool {
	for end := w.now + limit; !condition() && w.now < end; {
		w.run(hop)
	}
	return condition()
}

func (w *world) settled() bool {
	if w.current == nil {
		return false
	}
	d := newDraft(w.current.record.Value, w.current.view, w.current.cfg.Pace, nil)
	return d.unsettled() == ""
}

func (w *world) cell(name string) *modelCell {
	for _, c := range w.cells {
		if c.name == name {
			return c
		}
	}
	return &modelCell{down: true}
}

func (w *world) Ranges(string, keyspace.TableID, func([]keyspace.Bounds)) {
	panic("the directory needs no ranges")
}

// Exec carries the directory's own commands, and everybody's calls to it.
func (w *world) Exec(to string, cmd kv.Command, timeout time.Duration, done func(kv.Result)) {
	w.traffic[to] += cmd.Size()
	answered := false
	answer := func(r kv.Result) {
		if !answered {
			answered = true
			done(r)
		}
	}
	reply := func(r kv.Result) { w.after(hop, func() { answer(r) }) }
	w.after(timeout, func() { answer(kv.Result{Code: kv.Interrupted}) })
	w.after(hop, func() {
		switch c := w.cell(to); {
		case cmd.OfInventory:
			if !c.down && !c.cutFromDirectory {
				reply(kv.Result{})
			}
		case !cmd.IsInternal():
			reply(w.rows.Exec(cmd, w.wall()))
		case to == fleet.DirectoryCell && w.current != nil:
			methods := w.current.Methods()
			w.leader.Go(func(t *actor.Task) { reply(methods.Serve(t, &cmd)) })
		case !c.down && !c.cutFromDirectory && c.addressed():
			result := c.methods().Serve(nil, &cmd)
			w.after(hop+c.slowness, func() { answer(result) })
		}
	})
}

// An errand is an operator's call, which may still be running.
type errand[Reply any] struct {
	reply Reply
	err   error
	done  bool
}

func begin[Reply any](w *world, method string, request any) *errand[Reply] {
	e := new(errand[Reply])
	w.scheduler.Go(func(t *actor.Task) {
		e.reply, e.err = actor.Call[Reply](t, actor.CellLeader(fleet.DirectoryCell), method, request, 30*time.Second)
		e.done = true
	})
	return e
}

func perform[Reply any](w *world, method string, request any) (Reply, error) {
	e := begin[Reply](w, method, request)
	w.until(time.Minute, func() bool { return e.done })
	return e.reply, e.err
}

func codeOf(err error) string {
	if failure, ok := errors.AsType[*adminapi.Error](err); ok {
		return failure.Code
	}
	return ""
}

// checkOneHome is the point of it all.
func (w *world) checkOneHome() {
	if w.unchecked {
		return
	}
	var serving []fleet.Span
	for _, c := range w.cells {
		for _, s := range c.homes {
			if c.serves(s) {
				serving = append(serving, s)
			}
		}
	}
	slices.SortFunc(serving, func(a, b fleet.Span) int { return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.First, b.First)) })
	for i := 1; i < len(serving); i++ {
		if a, b := serving[i-1], serving[i]; a.Table == b.Table && b.First <= a.Last {
			w.failf("two homes serve at once: %+v and %+v", describeSpan(a), describeSpan(b))
		}
	}
}

func (w *world) checkMap(m *fleet.Map) {
	w.begun = w.begun || len(m.Tables) > 0
	before := w.stored
	if w.stored = m; w.unchecked {
		return
	}
	w.checkRegions(before, m)
	w.checkShards(before, m)
	streams := map[[2]string]fleet.StreamID{}
	for _, table := range w.stored.Tables {
		var next keyspace.Position
		for _, s := range (ledger{Map: w.stored}).spans(ofTable(table.Name)) {
			if s.First != next || s.Last < s.First {
				w.failf("table %s has a gap or an overlap at %x", table.Name, next)
			}
			next = s.Last + 1
			w.checkSpan(table, s, streams)
		}
		if next != 0 {
			w.failf("table %s ends at %x", table.Name, next)
		}
	}
}

func (w *world) checkSpan(table fleet.Table, s fleet.Span, streams map[[2]string]fleet.StreamID) {
	for _, c := range s.Copies() {
		if holder, _ := w.stored.Cell(c.Cell); len(table.Regions) > 0 && !slices.Contains(table.Regions, holder.Region) {
			w.failf("table %s has a copy in %s", table.Name, c.Cell)
		}
	}
	if slices.ContainsFunc(s.Followers(), func(f fleet.Follower) bool { return f.Cell == s.Home.Cell }) || table.NoStandby && table.Revision == 0 && s.Standby != nil {
		w.failf("a follower is out of place: %+v", describeSpan(s))
	}
	if s.Standby == nil {
		return
	}
	pair := [2]string{s.Home.Cell, s.Standby.Cell}
	if s.System() {
		pair[0] += "'s jobs"
	} else if s.Lane() == fleet.StockLane {
		pair[0] += "'s stock"
	}
	if streams[pair] = cmp.Or(streams[pair], s.Standby.Stream); streams[pair] != s.Standby.Stream {
		w.failf("the standbys of %s in %s are on two streams", pair[0], pair[1])
	}
	if s.Standby.Backfill && !w.cell(s.Standby.Cell).backfilled(s.Standby.Table) {
		w.failf("a standby was never backfilled: %+v", describeSpan(s))
	}
}
