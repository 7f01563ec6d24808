// Package actor runs the programs that work between cells: the directory, each
// cell's span manager, and each stream's receiver.
//
// These are long conversations, which read best as plain sequential code, and
// they must also replay exactly in the seeded simulation. So they are written as
// tasks: coroutines that run one at a time, in a fixed order, and give way only
// where they wait. They need no locks, and see the world only through a World.
package actor

import (
	"math"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// Forever is a timeout that never passes.
const Forever = time.Duration(math.MaxInt64 / 2)

// A Scheduler runs one node's tasks. It is not safe for concurrent use.
type Scheduler struct {
	world   World
	mono    time.Duration
	wall    kv.Timestamp
	skipped time.Duration
	missed  time.Duration // The sum of freezes.
	freezes Freezes
	tasks   []*Task
	spare   []*stack
}

// A Task is one line of work. Its waiting methods are for its own function alone.
type Task struct {
	scheduler *Scheduler
	parent    *Task
	body      func(*Task) // Nil once it has returned, or been unwound.
	stack     *stack      // Nil until it first runs.
	unwinding bool

	ready    func() bool
	deadline time.Duration
	ended    bool
}

// NewScheduler returns a Scheduler with no tasks.
func NewScheduler(world World) *Scheduler { return &Scheduler{world: world} }

// Go starts a task at the next Run.
func (s *Scheduler) Go(f func(*Task)) *Task { return s.spawn(nil, f) }

// Go starts a task that ends, at the latest, when t does.
func (t *Task) Go(f func(*Task)) *Task { return t.scheduler.spawn(t, f) }

func (s *Scheduler) spawn(parent *Task, f func(*Task)) *Task {
	t := &Task{scheduler: s, parent: parent, body: f}
	s.tasks = append(s.tasks, t)
	return t
}

// SetSkipped says how far the lease clock is ahead of the monotonic one, from the next Run on.
func (s *Scheduler) SetSkipped(skipped time.Duration) { s.skipped = skipped }

// Run runs tasks until all are waiting, and returns the time of the next timeout.
// Call it also after any answer from the World.
func (s *Scheduler) Run(mono time.Duration, wall kv.Timestamp) (wake time.Duration) {
	s.mono, s.wall = mono, wall
	for progress := true; progress; {
		progress, wake = false, mono+Forever
		for i := 0; i < len(s.tasks); i++ { // Tasks may be added meanwhile.
			switch t := s.tasks[i]; {
			case t.Ended():
				t.ended, progress = true, true
				t.unwind()
			case mono >= t.deadline || t.ready():
				t.resume()
				progress = true
			default:
				wake = min(wake, t.deadline)
			}
		}
		s.tasks = slices.DeleteFunc(s.tasks, func(t *Task) bool { return t.body == nil })
	}
	return wake
}

// Close stops every task.
func (s *Scheduler) Close() {
	for _, t := range s.tasks {
		t.Stop()
	}
	s.Run(s.mono, s.wall)
	for _, spare := range s.spare {
		spare.free()
	}
	s.spare = nil
}

// Stop ends a task and its children where they next wait, or are waiting.
func (t *Task) Stop() { t.ended = true }

// Ended reports whether the task has returned or been stopped.
func (t *Task) Ended() bool { return t.ended || t.parent != nil && t.parent.Ended() }

// Now returns the monotonic time. It stands still while tasks run, so it is
// never later than the moment at which anything is really sent.
func (t *Task) Now() time.Duration { return t.scheduler.mono }

// LeaseNow returns the time on the lease clock, which jumps forward whenever the monotonic clock
// may have stood still. The holder of a lease must count by it, and a grantor must not.
func (t *Task) LeaseNow() time.Duration { return t.scheduler.mono + t.scheduler.skipped }

// Wall returns the wall clock, which may step.
func (t *Task) Wall() kv.Timestamp { return t.scheduler.wall }

// World returns what the task can reach.
func (t *Task) World() World { return t.scheduler.world }

// Until waits for a condition, and reports whether it came in time. The
// condition is tested often, so it must be cheap, and change nothing.
func (t *Task) Until(timeout time.Duration, condition func() bool) bool {
	if condition() {
		return true
	}
	t.ready, t.deadline = condition, t.Now()+timeout
	t.giveWay()
	return condition()
}

// Sleep waits for a time.
func (t *Task) Sleep(d time.Duration) { t.Until(d, func() bool { return false }) }

// Await starts something that calls back once, and waits for it.
func Await[T any](t *Task, start func(done func(T))) (answer T) {
	answered := false
	start(func(v T) { answer, answered = v, true })
	t.Until(Forever, func() bool { return answered })
	return answer
}

// Each runs f on all the items side by side, and waits for them.
func Each[T any](t *Task, items []T, f func(*Task, T)) {
	left := len(items)
	for _, item := range items {
		t.Go(func(t *Task) {
			f(t, item)
			left--
		})
	}
	t.Until(Forever, func() bool { return left == 0 })
}

// A Turnstile lets one task at a time through a stretch that waits.
type Turnstile struct{ taken bool }

// Enter waits its turn, and returns the way out.
func (s *Turnstile) Enter(t *Task) (leave func()) {
	t.Until(Forever, func() bool { return !s.taken })
	s.taken = true
	return func() { s.taken = false }
}
