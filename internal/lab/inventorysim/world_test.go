package inventorysim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

const (
	ms = time.Millisecond

	wallAtStart kv.Timestamp = 1_800_000_000_000_000

	callTimeout = 5 * time.Second
)

// A world is the spans of one inventory, the network to them, and a clock.
type world struct {
	dice      *rand.Rand
	now       time.Duration
	events    []event // Latest first.
	scheduler *actor.Scheduler

	layout inventory.Layout
	spans  []*span
	byName map[string]*span

	faultRate float64                 // For each kind of fault, the share of requests that have it.
	stalled   map[*span]time.Duration // Until then, its standby gets nothing.
	silent    map[*span]time.Duration // Until then, it gets no request.

	pageSize int // Of a salvage, in writes.

	mistake mistake
	checker *checker
	sent    map[inventory.Table]int

	logf    func(format string, args ...any) // Nil for no trace.
	failure string                           // The first.
}

type event struct {
	at time.Duration
	do func()
}

func newWorld(seed uint64, layout inventory.Layout) *world {
	w := &world{
		dice: rand.New(rand.NewPCG(seed, 0)), scheduler: actor.NewScheduler(nil), layout: layout, byName: map[string]*span{},
		stalled: map[*span]time.Duration{}, silent: map[*span]time.Duration{}, sent: map[inventory.Table]int{}, pageSize: 1000,
	}
	w.checker = newChecker(w)
	return w
}

func (w *world) newHandle() *inventory.Inventory {
	return inventory.New(func() inventory.Layout { return w.layout })
}

func (w *world) wall() kv.Timestamp { return wallAtStart.Add(w.now) }

func (w *world) chance(p float64) bool { return w.dice.Float64() < p }

func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.dice.Int64N(limit.Microseconds())+1) * time.Microsecond
}

func pick[T any](w *world, from ...T) T { return from[w.dice.IntN(len(from))] }

func (w *world) tracef(format string, args ...any) {
	if w.logf != nil {
		w.logf("%v %s", w.now, fmt.Sprintf(format, args...))
	}
}

func (w *world) failf(format string, args ...any) {
	if w.failure == "" {
		w.failure = fmt.Sprintf("at %v: %s", w.now, fmt.Sprintf(format, args...))
	}
}

func (w *world) after(delay time.Duration, do func()) {
	at := w.now + delay
	i, _ := slices.BinarySearchFunc(w.events, at, func(e event, at time.Duration) int { return cmp.Compare(at, e.at) })
	w.events = slices.Insert(w.events, i, event{at, do})
}

// run runs a task, and all else that happens meanwhile, until it returns or a check fails.
func (w *world) run(main func(*actor.Task)) {
	task := w.scheduler.Go(main)
	for w.failure == "" {
		wake := w.scheduler.Run(w.now, w.wall())
		if task.Ended() {
			return
		}
		last := len(w.events) - 1
		if last < 0 || wake < w.events[last].at {
			w.now = wake
			continue
		}
		next := w.events[last]
		w.events = w.events[:last]
		w.now = next.at
		next.do()
	}
}

// span returns the span of a tag, which exists from its first use.
func (w *world) span(table inventory.Table, tag string) *span {
	name := table.Name("shop") + " " + tag
	if table == inventory.Archive {
		name = table.Name("shop")
	}
	if w.byName[name] == nil {
		s := newSpan(name, func() eval.Time { return eval.Time{Wall: w.wall(), Mono: w.now} })
		if !w.layout.NoStandby {
			s.addStandby()
		}
		w.spans, w.byName[name] = append(w.spans, s), s
	}
	return w.byName[name]
}

func (w *world) shard(s inventory.Shard) *span { return w.span(inventory.Carts, s.String()) }

// send takes a command to its span, through the network's faults. It calls done once, within the command's timeout.
// It calls applied if the command takes effect, but not for a copy that the network makes.
func (w *world) send(table inventory.Table, cmd kv.Command, applied func(), done func(kv.Result)) {
	if err := cmd.Validate(); err != nil || cmd.Timeout <= 0 {
		w.failf("a command with a timeout of %v is invalid: %v", cmd.Timeout, err)
	}
	w.sent[table]++
	s := w.span(table, string(keyspace.Tag(cmd.Ops[0].Key)))
	answered := false
	answer := func(result kv.Result) {
		if !answered {
			answered = true
			done(result)
		}
	}
	reply := func(result kv.Result) {
		if !w.chance(w.faultRate) {
			w.after(w.upTo(20*ms), func() { answer(result) })
		}
	}
	w.after(cmd.Timeout, func() { answer(kv.Result{Code: kv.Interrupted}) })
	switch {
	case w.chance(w.faultRate):
		w.after(w.upTo(20*ms), func() { answer(kv.Result{Code: kv.NoQuorum}) })
	case w.chance(w.faultRate): // It is lost.
	case w.chance(w.faultRate): // The connection breaks, and the request may still arrive.
		w.after(w.upTo(20*ms), func() { answer(kv.Result{Code: kv.Interrupted}) })
		w.after(w.upTo(pick(w, 50*ms, time.Second, longestDelay)), func() { w.deliver(s, cmd, applied, func(kv.Result) {}) })
	case w.chance(w.faultRate):
		w.after(w.upTo(pick(w, time.Second, longestDelay)), func() { w.deliver(s, cmd, applied, reply) })
	default:
		w.after(w.upTo(20*ms), func() { w.deliver(s, cmd, applied, reply) })
	}
	if w.chance(2 * w.faultRate) {
		w.checker.noteRepeat(cmd)
		w.after(w.upTo(pick(w, 100*ms, longestDelay)), func() { w.deliver(s, cmd, func() {}, func(kv.Result) {}) })
	}
}

// longestDelay is far more than a shard keeps a finished cart.
const longestDelay = 12 * time.Second

func (w *world) deliver(s *span, cmd kv.Command, applied func(), reply func(kv.Result)) {
	if w.now < w.silent[s] {
		return
	}
	before := s.writes
	result := s.run(cmd)
	if len(s.backlog) > 0 {
		result.Lag = max(0, w.wall().Sub(s.backlog[0].clock))
	}
	if w.logf != nil {
		w.tracef("%s: %s: %v at %d", s.name, describe(cmd), result.Code, result.FailedOp)
	}
	if result.Code == kv.OK {
		applied()
	}
	if s.writes != before {
		w.checker.check()
		w.copyLater(s)
	}
	if cmd.WaitRemote && result.Code.Outcome() == kv.Answered {
		s.onceCopied(func() { reply(result) })
	} else {
		reply(result)
	}
}

// copyLater gives a standby one more entry, after a while.
func (w *world) copyLater(s *span) {
	epoch := s.role.Epoch
	w.after(max(0, w.stalled[s]-w.now)+w.upTo(80*ms), func() {
		switch {
		case s.role.Epoch != epoch || len(s.backlog) == 0:
		case w.now < w.stalled[s]:
			w.copyLater(s)
		default:
			s.catchUp(1)
		}
	})
}

func describe(cmd kv.Command) (text string) {
	for _, op := range cmd.Ops {
		text += fmt.Sprintf("[%v %s %d]", op.Kind, op.Key, op.By)
	}
	return fmt.Sprintf("%s wait_remote=%v", text, cmd.WaitRemote)
}

// A driver runs the protocol on an actor's task.
type driver struct {
	w        *world
	process  *actor.Task // Background work lives as long as this.
	task     *actor.Task
	deadline time.Duration
	reads    map[string]kv.Result // Only for a mistake.
	audit    *callAudit           // Only for a shopper.
}

// call returns the driver for one call.
func (w *world) call(process, task *actor.Task) driver {
	return driver{w: w, process: process, task: task, deadline: w.now + callTimeout, reads: map[string]kv.Result{}}
}

func (d driver) Exec(table inventory.Table, cmd kv.Command) kv.Result {
	exec := func(cmd kv.Command) kv.Result {
		return actor.Await(d.task, func(done func(kv.Result)) { d.w.send(table, cmd, func() { d.audit.noteApplied(cmd) }, done) })
	}
	return d.w.mistake.exec(table, cmd, d.reads, exec)
}

func (d driver) Each(n int, f func(inventory.Driver, int)) {
	indexes := make([]int, n)
	for i := range indexes {
		indexes[i] = i
	}
	actor.Each(d.task, indexes, func(t *actor.Task, i int) {
		branch := d
		branch.task = t
		f(branch, i)
	})
}

func (d driver) Go(f func(inventory.Driver)) {
	d.process.Go(func(t *actor.Task) { f(d.w.call(d.process, t)) })
}

func (d driver) Wait(done <-chan struct{}, limit time.Duration) {
	d.task.Until(limit, func() bool {
		select {
		case <-done:
			return true
		default:
			return false
		}
	})
}

func (d driver) Remaining() time.Duration { return d.deadline - d.w.now }
func (d driver) Now() time.Duration       { return d.w.now }
func (d driver) Wall() kv.Timestamp       { return d.w.wall() }
