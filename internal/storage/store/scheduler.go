package store

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A scheduler starts Pebble's compactions, as many at a time as Pebble's own would, and keeps our reads of the tables'
// sizes apart from the compactions that move a table. Pebble 2.1 may update such a table's size without its lock.
//
// Only a compaction that has begun says whether it is a move, and it then holds Pebble's lock, for which a reader may be
// waiting. So each takes its turn before it is started, and all but the moves end their turns as they begin. See journal/bugs/5523.
type scheduler struct {
	turn chan struct{} // It is full while a reader or a compaction has its turn.
	wake chan struct{}
	stop chan struct{}

	granting sync.WaitGroup
	running  atomic.Int64
	starting *grant // Pebble's lock guards it.
}

var _ pebble.CompactionScheduler = (*scheduler)(nil)

// attachScheduler puts a scheduler into the options of a store that has yet to open.
func attachScheduler(options *pebble.Options) *scheduler {
	s := &scheduler{turn: make(chan struct{}, 1), wake: make(chan struct{}, 1), stop: make(chan struct{})}
	options.Experimental.CompactionScheduler = s
	options.AddEventListener(pebble.EventListener{
		CompactionBegin:      func(info pebble.CompactionInfo) { s.noteBeginning(info.Reason == "move") },
		BlobFileRewriteBegin: func(pebble.BlobFileRewriteInfo) { s.noteBeginning(false) },
	})
	return s
}

func (s *scheduler) takeTurn() { s.turn <- struct{}{} }
func (s *scheduler) endTurn()  { <-s.turn }

// metrics must be used in place of Pebble's method.
func (s *Store) metrics() *pebble.Metrics {
	s.scheduler.takeTurn()
	defer s.scheduler.endTurn()
	return s.db.Metrics()
}

func (s *scheduler) Register(_ int, db pebble.DBForCompaction) {
	s.granting.Go(func() {
		for {
			select {
			case <-s.stop:
				return
			case <-s.wake:
				s.startOne(db)
			}
		}
	})
}

func (s *scheduler) Unregister() {
	close(s.stop)
	s.granting.Wait()
}

// TrySchedule is called under Pebble's lock, so it leaves the compaction to the scheduler's goroutine.
func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.poke()
	return false, nil
}

func (s *scheduler) UpdateGetAllowedWithoutPermission() { s.poke() }

func (s *scheduler) poke() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *scheduler) startOne(db pebble.DBForCompaction) {
	if s.running.Load() >= int64(db.GetAllowedWithoutPermission()) {
		return
	}
	s.takeTurn()
	if !db.Schedule(&grant{scheduler: s, endTurn: sync.OnceFunc(s.endTurn)}) {
		s.endTurn()
		return
	}
	s.running.Add(1)
	s.poke()
}

// noteBeginning also hears of compactions that only delete files, which need no grant.
func (s *scheduler) noteBeginning(isMove bool) {
	if s.starting != nil && !isMove {
		s.starting.endTurn()
	}
	s.starting = nil
}

// A grant is one compaction's permission to run.
type grant struct {
	scheduler *scheduler
	endTurn   func()
}

func (g *grant) Started()                                          { g.scheduler.starting = g; lowerPriority() }
func (g *grant) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (g *grant) CumulativeStats(pebble.CompactionGrantHandleStats) {}

func (g *grant) Done() {
	g.endTurn()
	g.scheduler.running.Add(-1)
	g.scheduler.poke()
}
