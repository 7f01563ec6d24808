package scheduler

import (
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// askAgainEvery is how often a cell is asked during one wait. A later answer may have more: the cell may have opened
// another shard, or taken a delivery that was still on its way.
const askAgainEvery = 2 * time.Second

// An inquiry asks every cell for its records of one job shard's tasks, for as long as that shard waits.
// See engine/wait.go.
type inquiry struct {
	*Scheduler
	file  *file
	began time.Duration

	answered map[string]bool // By cell that has been asked: whether it has given a whole answer.

	// giveUpAt is when a cell that has given no whole answer counts as silent. It matters only if the wait is shorter,
	// because it was nearly over when this scheduler began, or the last home has cut it short.
	giveUpAt time.Duration
}

func (s *Scheduler) beginInquiry(t *actor.Task, f *file) *actor.Task {
	q := &inquiry{Scheduler: s, file: f, began: t.Now(), answered: map[string]bool{}, giveUpAt: t.Now() + patience}
	f.inquiry = q
	f.SetAsking(true)
	return t.Go(q.run)
}

func (q *inquiry) allAnswered() bool {
	for name := range q.shardRoutes.homed {
		if name != "" && !q.answered[name] {
			return false
		}
	}
	return true
}

func (q *inquiry) run(t *actor.Task) {
	asking := t.Go(q.askAll)
	// The board's time is set at least on every tick.
	t.Until(actor.Forever, func() bool { return q.file.WaitLeft() == 0 && (q.allAnswered() || t.Now() >= q.giveUpAt) })
	asking.Stop()
	var silent []string
	for _, name := range slices.Sorted(maps.Keys(q.answered)) {
		if !q.answered[name] {
			silent = append(silent, name)
		}
	}
	if len(silent) > 0 {
		q.config.Logger.Debug("a job shard goes on without the records of some cells", "shard", q.file.ID, "silent", silent)
	}
	if q.file.stored(t, actor.Forever) { // The end of the wait must not be stored before what was merged.
		q.board(t)
		q.file.SetAsking(false)
	}
}

// askAll asks each cell that is, or comes to be, the home of any shard.
func (q *inquiry) askAll(t *actor.Task) {
	for {
		asked := q.shardRoutes.fleet
		for _, name := range slices.Sorted(maps.Keys(q.shardRoutes.homed)) {
			if _, known := q.answered[name]; !known && name != "" {
				q.answered[name] = false
				t.Go(func(t *actor.Task) { q.keepAsking(t, name) })
			}
		}
		t.Until(actor.Forever, func() bool { return q.shardRoutes.fleet != asked })
	}
}

func (q *inquiry) keepAsking(t *actor.Task, cellName string) {
	for {
		if q.ask(t, cellName) {
			q.answered[cellName] = true
			t.Sleep(askAgainEvery)
		} else {
			t.Sleep(askAgainEvery / 10)
		}
	}
}

// ask reports whether it has merged all of a cell's records.
func (q *inquiry) ask(t *actor.Task, cellName string) bool {
	for _, query := range q.file.Queries() {
		for more := true; more; {
			page, err := actor.Call[engine.Records](t, actor.CellLeader(cellName), methodRecords, query, q.shardRoutes.timeout(cellName))
			if err != nil {
				return false
			}
			if q.board(t); q.file.Merge(page) {
				q.config.Logger.Warn("a job shard took records that it had lost from another cell", "shard", q.file.ID, "cell", cellName)
			}
			query.From, more = page.Next, page.Next != engine.RecordsCursor{}
			if more && !q.answered[cellName] { // It is not silent.
				q.giveUpAt = max(q.giveUpAt, t.Now()+q.shardRoutes.timeout(cellName))
			}
		}
	}
	return true
}

// records answers from the shards that are open. One that is not may be waiting for a cell that is down.
func (s *Scheduler) records(t *actor.Task, query engine.RecordsQuery) (engine.Records, error) {
	t.Until(s.started+warmUp-t.Now(), func() bool { return len(s.shardRoutes.homed) > 0 && s.allOpen() })
	return s.board(t).Records(query), nil
}
