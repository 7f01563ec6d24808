package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/disk"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/store"
	"github.com/cellstone/cellstone/internal/storage/store/interleave"
)

// chores are a process's background work: writes to the log, flushes, compactions, snapshots and so on. Each runs as
// a coroutine, which stops at every store.Point and before every sync of the log. Simulated time passes at each stop,
// so requests, other background work and faults all meet work that is half done. See journal/501.
type chores struct {
	process *process
	runner  interleave.Runner
	undone  []*chore
}

type chore struct {
	work    func() error
	then    func()
	routine *interleave.Routine // Nil until the work begins.

	// Unless one of these is set, exactly one event is scheduled for the chore's next step.
	hung    bool // It waits for the disk to be mended.
	blocked bool // It waits for another chore to release the store's write lock.
}

// logWritten is where a write to the log stops, with its bytes in the page cache and not yet synced.
const logWritten store.Point = "log written"

// bulkSpill is the size from which a spill writes files of its own. Two nodes in three have buffers that reach it.
const bulkSpill = 4 << 10

// longestStep bounds a slow step. Several ticks and sweeps fit in it, and it is well under the second after which a
// node calls its disk hung.
const longestStep = 400 * ms

func (cs *chores) add(work func() error, then func()) {
	c := &chore{work: work, then: then}
	cs.undone = append(cs.undone, c)
	s, sickness := cs.process.site, cs.process.machine.sickness
	switch {
	case !s.chance(sickness.share):
		cs.schedule(c, cs.usualDelay())
	case sickness.delay == 0:
		c.hung = true
	default:
		cs.schedule(c, s.between(sickness.delay/2, sickness.delay))
	}
}

func (cs *chores) usualDelay() time.Duration {
	s := cs.process.site
	return s.around(s.settings.diskDelay/16, s.settings.diskDelay)
}

// stepDelay returns how long a chore stays at a point. A flush has four points, so together they usually take about
// as long as the wait before its first step. The log has no slow steps, because a slow disk is a fault of its own.
func (cs *chores) stepDelay(at store.Point) time.Duration {
	s := cs.process.site
	if delay := cs.process.machine.sickness.flushDelay; delay != 0 && at == store.BufferFrozen {
		return delay
	}
	if m := cs.process.machine; m.sickness.logRate != 0 && at == logWritten {
		return time.Duration(m.drive.log.Unsynced()) * time.Second / time.Duration(m.sickness.logRate)
	}
	if s.slowSteps && at != logWritten && s.chance(s.settings.background.slowSteps) {
		s.tally[slowStep]++
		return s.between(longestStep/20, longestStep)
	}
	return cs.usualDelay() / 4
}

func (cs *chores) schedule(c *chore, delay time.Duration) {
	p := cs.process
	p.site.after(delay, func() { p.guard(func() { cs.advance(c) }) })
}

// step runs a chore to its next point, or to its end.
func (cs *chores) step(c *chore) {
	if c.routine == nil {
		c.routine = cs.runner.Start(c.work)
	}
	c.routine.Step()
}

// advance runs one step of a chore, and arranges for what follows it.
func (cs *chores) advance(c *chore) {
	cs.step(c)
	cs.unblock()
	switch at := c.routine.At(); {
	case c.routine.Done():
		cs.finish(c)
	case at == interleave.WaitingForLock:
		c.blocked = true
	default:
		if at == store.OwnIDsMerged {
			cs.process.site.tally[ownIDsMerged]++
		}
		if at != logWritten {
			cs.process.site.tracef(cs.process.machine, "has background work at: %s", at)
		}
		cs.schedule(c, cs.stepDelay(at))
	}
}

// unblock lets the chores that wait for the store's write lock try again, if it is free.
func (cs *chores) unblock() {
	for _, c := range cs.undone {
		if c.blocked && !cs.runner.Writing() {
			c.blocked = false
			cs.schedule(c, 0)
		}
	}
}

func (cs *chores) finish(c *chore) {
	p := cs.process
	cs.undone = slices.DeleteFunc(cs.undone, func(other *chore) bool { return other == c })
	p.check(c.routine.Err())
	if p.site.chance(0.1) {
		p.later(cs.usualDelay(), c.then)
	} else {
		p.post(c.then)
	}
}

// finishWrite completes the write to Pebble that is under way, if there is one. A check that reads a store several
// times calls it first, so that the store stays the same between those reads.
func (cs *chores) finishWrite() {
	cs.runner.Lock()
	defer cs.runner.Unlock()
}

// jammed reports whether a story has stopped the store on a spill, or slowed its spills. Reading the store
// would spill for it, and so undo the story.
func (cs *chores) jammed() bool {
	slowed := cs.process.machine.sickness.flushDelay != 0
	hung := slices.ContainsFunc(cs.undone, func(c *chore) bool { return c.hung })
	return cs.process.site.settings.bufferSize == 1 && (slowed || hung)
}

// release lets the hung chores go on.
func (cs *chores) release() {
	for _, c := range cs.undone {
		if c.hung {
			c.hung = false
			cs.schedule(c, cs.usualDelay())
		}
	}
}

// interrupt does a part of what is undone, as a dying process would have.
func (cs *chores) interrupt() {
	const mostSteps = 12 // Enough for most chores to end.
	s := cs.process.site
	cs.process.machine.drive.log.FailAfter(s.IntN(4), disk.ErrStopped)
	for _, c := range cs.undone {
		if c.hung || !s.chance(0.7) {
			continue
		}
		for range 1 + s.IntN(mostSteps) {
			cs.step(c)
		}
		if c.routine.Err() != nil {
			s.note(writeTorn, nil)
		}
	}
	cs.undone = nil
}

// close ends the coroutines of a dead process by running them to their ends. Nothing that they do is kept: the log
// refuses their writes, and the machine has taken its own copy of the store's files.
func (cs *chores) close() {
	log := cs.process.machine.drive.log
	log.FailAfter(0, disk.ErrStopped)
	cs.runner.FinishAll()
	log.FailAfter(0, nil)
}

// maintain does, one piece at a time, the work that Store.Tend does in a real node. Tend itself decides by counts of
// cache misses and by Pebble's metrics, which differ from one run of a seed to the next.
func (cs *chores) maintain() {
	p, s := cs.process, cs.process.site
	s.after(s.between(0, time.Second), func() {
		if p.dead {
			return
		}
		replicas := p.host.StatusReport().Replicas
		if len(replicas) == 0 {
			cs.maintain()
			return
		}
		bounds := pick(s.dice, replicas...).Range.Bounds
		what, work := cs.chooseMaintenance(bounds)
		cs.add(work, func() {
			s.tally[what]++
			cs.maintain()
		})
	})
}

func (cs *chores) chooseMaintenance(bounds keyspace.Bounds) (Happening, func() error) {
	st := cs.process.store
	switch roll := cs.process.site.IntN(100); {
	case roll < 5: // A compaction costs far more real time than the others.
		return rangeCompacted, func() error { return st.Compact(context.Background(), bounds) }
	case roll < 15:
		return retryFilesCollected, func() error { return mergeAndCollect(st) }
	case roll < 50:
		return filtersLoaded, func() error { return st.LoadFilters(context.Background()) }
	}
	return rangeFlushed, func() error { return st.Settle(bounds) }
}

func mergeAndCollect(st *store.Store) error {
	return errors.Join(st.MergeOwnIDs(context.Background()), st.CollectRetryFiles(context.Background()))
}

// prefetch sometimes reads a command's rows ahead, as a client's connection does. The command does not wait for it,
// so what it caches is for later commands, and may be out of date by the time it is cached.
func (cs *chores) prefetch(command *kv.Command, at keyspace.Position) {
	p := cs.process
	if p.dead || command.IsInternal() || !p.site.chance(p.site.settings.background.prefetches) {
		return
	}
	misses := p.store.Misses(func(yield func(store.Key) bool) {
		for _, op := range command.Ops {
			if !yield(store.Key{Table: command.Table, Position: at, Key: op.Key}) {
				return
			}
		}
	})
	// It runs even if there are no misses, because their number depends on hashes that differ between processes.
	cs.add(func() error { return p.store.Fetch(misses) }, func() { p.site.tally[rowsPrefetched]++ })
}

// backgroundSettings say how much background work a run has, and how slow it is. Stories use the zero value.
type backgroundSettings struct {
	slowSteps   float64       // The share of the store's steps that take up to longestStep, while faults strike.
	prefetches  float64       // The share of commands whose rows are read ahead.
	maintenance bool          // Whether nodes load filters, compact, and flush buffers that are not yet full.
	sweepPause  time.Duration // Between passes that delete expired rows. Zero for the real 10 s.
}

func randomBackground(d dice) backgroundSettings {
	return backgroundSettings{
		slowSteps:   pick(d, 0, 0.01, 0.05, 0.15),
		prefetches:  pick(d, 0, 0.1, 0.5),
		maintenance: d.chance(0.75),
		sweepPause:  pick(d, 0, time.Second, 50*ms, 50*ms),
	}
}
