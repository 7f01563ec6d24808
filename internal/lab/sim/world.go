package sim

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cellstone/cellstone/internal/multicell/stream"
)

const (
	us = time.Microsecond
	ms = time.Millisecond
)

// epoch is the wall time at which every run begins.
var epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// A world is what the cells of a run share: time, chance, and the trace.
type world struct {
	dice
	now       time.Duration
	agenda    agenda
	scheduled uint64

	acceptedStep time.Duration // The largest step of a cell's clocks that an operator has accepted.

	founded []*site // In order of founding.
	routes  *routes
	owners  *owners // Nil unless there are jobs.

	// slowSteps says that steps of background work may be slow. They can saturate a store, so like any other
	// fault they end before a run checks for progress.
	slowSteps bool

	conversions conversions

	streamThresholds stream.Thresholds

	trace   io.Writer // Nil for none.
	digest  *xxhash.Digest
	tally   Tally
	failure error

	// ambush hears of everything that is tallied at a machine.
	ambush func(Happening, *machine)
}

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{dice: newDice(seed), trace: trace, digest: xxhash.New(), tally: Tally{}, ambush: func(Happening, *machine) {}}
	w.routes = newRoutes(w)
	w.conversions = conversions{}
	// Streams of a few ranges have watches with even seeds, and partitions with two of every four. One of the others stages segments.
	w.streamThresholds = []stream.Thresholds{{WatchFrom: 1, PartitionRanges: 1}, {}, {WatchFrom: 1, StageFrom: 1}, {PartitionRanges: 1, StageFrom: 1}}[seed%4]
	return w
}

func (w *world) site(name string) *site {
	return w.founded[slices.IndexFunc(w.founded, func(s *site) bool { return s.name == name })]
}

// after schedules an event. Those for one instant run in the order scheduled.
func (w *world) after(d time.Duration, event func()) {
	w.scheduled++
	heap.Push(&w.agenda, appointment{at: w.now + d, order: w.scheduled, event: event})
}

// every runs an event at intervals of up to twice mean, until it returns false.
func (w *world) every(mean time.Duration, event func() bool) {
	w.after(w.between(0, 2*mean), func() {
		if event() {
			w.every(mean, event)
		}
	})
}

// stopped is the panic that unwinds a script after a failure.
type stopped struct{}

// until runs events until done holds or the time is up, and reports which.
func (w *world) until(limit time.Duration, done func() bool) bool {
	for deadline := w.now + limit; w.failure == nil; {
		if done() {
			return true
		}
		if len(w.agenda) == 0 || w.agenda[0].at > deadline {
			w.now = deadline
			return false
		}
		next := heap.Pop(&w.agenda).(appointment)
		w.now = next.at
		next.event()
	}
	panic(stopped{})
}

func (w *world) wait(d time.Duration) { w.until(d, func() bool { return false }) }

// failf ends the run, once the present event is over.
func (w *world) failf(format string, args ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, args...))
		w.tracef(nil, "FAILED %v", w.failure)
	}
}

// must is failf for a script, which goes no further.
func (w *world) must(ok bool, format string, args ...any) {
	if !ok {
		w.failf(format, args...)
		panic(stopped{})
	}
}

func (w *world) tracef(at *machine, format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %-4v %s\n", w.now.Seconds(), at, fmt.Sprintf(format, args...))
	}
}

// absorb makes data, and the time, part of the run's digest.
func (w *world) absorb(data []byte) {
	var now [8]byte
	binary.BigEndian.PutUint64(now[:], uint64(w.now))
	w.digest.Write(now[:])
	w.digest.Write(data)
}

// note tallies a happening, which may be at a machine.
func (w *world) note(what Happening, at *machine) {
	w.tally[what]++
	w.tracef(at, "* %s", what)
	if at != nil {
		w.ambush(what, at)
	}
}

type appointment struct {
	at    time.Duration
	order uint64
	event func()
}

// An agenda is a heap of appointments.
type agenda []appointment

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(x any)   { *a = append(*a, x.(appointment)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

// dice are the only source of chance.
type dice struct{ *rand.Rand }

func newDice(seed uint64) dice { return dice{rand.New(rand.NewPCG(seed, math.MaxUint64-seed))} }

func (d dice) chance(p float64) bool { return p > 0 && d.Float64() < p }

func (d dice) between(least, most time.Duration) time.Duration {
	return least + time.Duration(d.Int64N(int64(most-least)+1))
}

// around makes each doubling from least to most equally likely.
func (d dice) around(least, most time.Duration) time.Duration {
	doublings := 0
	for least<<(doublings+1) < most {
		doublings++
	}
	least <<= d.IntN(doublings + 1)
	return d.between(least, min(2*least, most))
}

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }
