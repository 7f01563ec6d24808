// Package actortest is a world for agents' tests. It has made-up time, and cells
// that hold rows and serve methods.
package actortest

import (
	"cmp"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A Cell is what a World has under one name.
type Cell struct {
	Methods actor.Methods
	Control func(kv.Command) kv.Result // It answers for the ranges of the cell's copies, if it is set.

	Down  bool          // It hears nothing.
	Cold  bool          // Its rows are read from a cold range.
	Aloof bool          // It hears no calls, but its own agents reach its rows.
	Delay time.Duration // Each way. The default is a millisecond.

	Rows Rows
}

// A World runs all its agents on one clock.
type World struct {
	Root  *actor.Task
	Cells map[string]*Cell
	Start kv.Timestamp // The wall clock at time zero.

	scheduler *actor.Scheduler
}

// New returns a World with no cells, which must be closed.
func New() *World {
	w := &World{Cells: map[string]*Cell{}}
	w.scheduler = actor.NewScheduler(w)
	w.Root = w.scheduler.Go(func(t *actor.Task) { t.Sleep(actor.Forever) })
	return w
}

// Close ends every task.
func (w *World) Close() { w.scheduler.Close() }

// Now returns the time that has passed.
func (w *World) Now() time.Duration { return w.Root.Now() }

// SetSkipped puts the lease clock ahead of the monotonic one, as a node does that finds it has stood still.
func (w *World) SetSkipped(d time.Duration) { w.scheduler.SetSkipped(d) }

// Pass lets time pass.
func (w *World) Pass(d time.Duration) { w.Do(func(t *actor.Task) { t.Sleep(d) }) }

// Do runs f as a task, and all other tasks until f has returned.
func (w *World) Do(f func(*actor.Task)) {
	for task, now := w.Root.Go(f), w.Now(); !task.Ended(); {
		now = w.scheduler.Run(now, w.Start.Add(now))
	}
}

// Exec implements actor.World.
func (w *World) Exec(name string, cmd kv.Command, timeout time.Duration, done func(kv.Result)) {
	result, answered := kv.Result{Code: kv.Interrupted}, false
	if c := w.Cells[name]; c != nil && !c.Down && !(c.Aloof && cmd.Ops[0].Kind == kv.Call) {
		w.Root.Go(func(t *actor.Task) {
			t.Sleep(cmp.Or(c.Delay, time.Millisecond))
			answer := c.run(t, cmd)
			t.Sleep(cmp.Or(c.Delay, time.Millisecond))
			result, answered = answer, true
		})
	}
	w.Root.Go(func(t *actor.Task) {
		t.Until(timeout, func() bool { return answered })
		done(result)
	})
}

// Ranges implements actor.World.
func (w *World) Ranges(_ string, _ keyspace.TableID, done func([]keyspace.Bounds)) { done(nil) }

func (c *Cell) run(t *actor.Task, cmd kv.Command) kv.Result {
	op := cmd.Ops[0]
	switch {
	case op.Kind == kv.Call:
		return c.Methods.Serve(t, &cmd)
	case op.Kind == kv.Control && c.Control != nil:
		return c.Control(cmd)
	}
	result := c.Rows.Exec(cmd, 0)
	result.Cold = c.Cold
	return result
}

// Wipe forgets the cell's rows.
func (c *Cell) Wipe() { c.Rows = Rows{} }
