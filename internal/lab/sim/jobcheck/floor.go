// Package jobcheck is where a simulation's tasks run, and what watches them.
//
// A Machine is a job.Runner that does what package runner promises, and no better.
// The Floor sees every instance begin and end, in the observer's time, and holds
// that against the promises about jobs. It takes no scheduler's word for anything.
package jobcheck

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A World is the simulation around a Floor.
type World interface {
	Now() time.Duration
	After(time.Duration, func())
	Failf(format string, args ...any)
	Tracef(format string, args ...any)
	Note(Event)

	// Write sends one write with an instance's token.
	Write(*Instance)
}

// An Event is something that a set of runs should get round to.
type Event string

const (
	began       Event = "task began"
	adopted     Event = "task adopted after a restart"
	expired     Event = "task killed by its lease"
	noticed     Event = "task given notice"
	overlapped  Event = "task began beside a frozen one"
	changedPool Event = "node changed pools"
	wrote       Event = "task's write accepted"
	Fenced      Event = "old lease's write refused"
)

// Events lists them all.
var Events = []Event{began, adopted, expired, noticed, overlapped, changedPool, wrote, Fenced}

// A Floor is all the machines of a run.
type Floor struct {
	world World
	rand  *rand.Rand

	all    []*Instance // In order of beginning.
	byTask map[job.TaskID][]*Instance
	orders []*Order

	// FailedOver excuses a job that had ended and runs again.
	FailedOver bool
}

// New returns a Floor with no machines.
func New(world World, rand *rand.Rand) *Floor {
	return &Floor{world: world, rand: rand, byTask: map[job.TaskID][]*Instance{}}
}

// An Instance is the process that one lease started.
type Instance struct {
	program
	Task    job.TaskID
	Epoch   job.LeaseEpoch
	Token   string
	Machine *Machine
	Began   time.Duration
	Outcome job.Outcome // Empty while it runs.
	Noticed bool

	writes []write
}

type write struct {
	spanEpoch uint64
	version   kv.Version
}

func (in *Instance) String() string {
	return fmt.Sprintf("%v (epoch %d, pool %s, begun at %v on %s)", in.Task, in.Epoch, in.pool, in.Began, in.Machine.name)
}

// Pool returns the pool that the instance's job asked for.
func (in *Instance) Pool() string { return in.pool }

// Preemptible reports whether the instance may run in any pool.
func (in *Instance) Preemptible() bool { return in.pool == anyPool }

// Endless reports whether the instance is a service's.
func (in *Instance) Endless() bool { return in.lasts == 0 }

// Begun counts the instances that there have ever been.
func (f *Floor) Begun() int { return len(f.all) }

// Running returns the instances that have not ended and pass a test.
func (f *Floor) Running(test func(*Instance) bool) []*Instance {
	return slices.DeleteFunc(slices.Clone(f.all), func(in *Instance) bool { return in.Outcome != "" || !test(in) })
}

func (f *Floor) begin(in *Instance) {
	f.world.Tracef("%v begins", in)
	f.world.Note(began)
	f.checkAlone(in)
	f.checkRoom(in)
	if !in.Preemptible() {
		f.checkPool(in)
	}
	f.orders[in.order].checkWanted(in)
	f.orders[in.order].checkTurn(in)
	f.all, f.byTask[in.Task] = append(f.all, in), append(f.byTask[in.Task], in)
}

// checkAlone is P11.
func (f *Floor) checkAlone(in *Instance) {
	for _, earlier := range f.byTask[in.Task] {
		switch runs := earlier.Outcome == ""; {
		case earlier.Epoch == in.Epoch:
			f.world.Failf("an epoch is repeated: %v, after %v", in, earlier)
		case in.Machine.dazed():
		case earlier.Epoch > in.Epoch:
			f.world.Failf("an epoch has gone back: %v, after %v", in, earlier)
		case runs && earlier.Machine.dazed():
			f.world.Note(overlapped)
		case runs:
			f.world.Failf("two instances: %v, beside %v", in, earlier)
		}
	}
}

// checkRoom fails a task that has not waited for the preemptible one whose slot it takes. An orphan does not count:
// its node cannot report it, and its lease may be in a shard that the scheduler cannot read.
func (f *Floor) checkRoom(in *Instance) {
	m := in.Machine
	beside := f.Running(func(other *Instance) bool {
		return other.Machine == m && !slices.ContainsFunc(m.orphans, func(r *run) bool { return r.instance == other })
	})
	if len(beside) >= Slots && slices.ContainsFunc(beside, (*Instance).Preemptible) && !m.dazed() {
		f.world.Failf("no slot is free: %v, beside %v", in, beside)
	}
}

// checkPool is P19.
func (f *Floor) checkPool(in *Instance) {
	m := in.Machine
	for _, other := range f.Running(func(other *Instance) bool { return other.Machine == m }) {
		if other.pool != in.pool && !other.Preemptible() && !m.dazed() {
			f.world.Failf("two pools: %v, beside %v", in, other)
		}
	}
	if m.lastPool != "" && m.lastPool != in.pool {
		f.world.Note(changedPool)
	}
	m.lastPool = in.pool
}

// Answered takes a node's answer to a write that reached it at some time. This is
// the half of P11 that holds for frozen machines too. A write that came before its
// successor began may still be committed, but not behind any of the successor's.
func (f *Floor) Answered(in *Instance, arrived time.Duration, result *kv.Result) {
	for _, other := range f.byTask[in.Task] {
		switch late := other.Epoch > in.Epoch && other.Began < arrived; {
		case late && result.Code == kv.OK:
			f.world.Failf("an old lease wrote: %v, at %v, after %v", in, arrived, other)
		case late && (result.Code == kv.Superseded || result.Code == kv.NoPermit):
			f.world.Note(Fenced)
		case result.Code == kv.OK && other != in:
			f.checkOrder(in, write{result.Epoch, result.Items[0].Version}, other)
		}
	}
	if result.Code == kv.OK {
		f.world.Note(wrote)
		in.writes = append(in.writes, write{result.Epoch, result.Items[0].Version})
	}
}

func (f *Floor) checkOrder(in *Instance, w write, other *Instance) {
	for _, theirs := range other.writes {
		if theirs.spanEpoch == w.spanEpoch && (theirs.version < w.version) != (other.Epoch < in.Epoch) {
			f.world.Failf("an old lease wrote last: %v made version %d, and %v made %d", in, w.version, other, theirs.version)
		}
	}
}

func (f *Floor) between(least, most time.Duration) time.Duration {
	return least + time.Duration(f.rand.Int64N(int64(most-least)+1))
}

// upTo favors both ends, where the bugs are.
func (f *Floor) upTo(most time.Duration) time.Duration {
	return []time.Duration{0, f.between(0, most), most}[f.rand.IntN(3)]
}
