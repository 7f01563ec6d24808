package actorhost

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// reviewEvery is the longest time between two reviews of which agents should run.
const reviewEvery = 10 * time.Second

// A taskSet is the tasks of one goroutine, and what they know of the ranges that the node leads.
type taskSet struct {
	config    Config
	scheduler *actor.Scheduler
	root      *actor.Task

	led     []keyspace.Bounds
	changed bool // A review is due.
}

// start has review start and stop the agents, whenever something has changed.
func (s *taskSet) start(config Config, review func(*actor.Task)) {
	s.config, s.scheduler = config, actor.NewScheduler(config.World)
	s.root = s.scheduler.Go(func(t *actor.Task) {
		for {
			t.Until(reviewEvery, func() bool { return s.changed })
			s.changed = false
			review(t)
		}
	})
}

// Run does all that can be done, and returns when to call it again at the latest.
func (s *taskSet) Run(now eval.Time) time.Duration {
	s.scheduler.SetSkipped(s.config.Skipped())
	s.scheduler.SetMissed(s.config.Missed(), now.Mono)
	return s.scheduler.Run(now.Mono, now.Wall)
}

// Close ends every agent.
func (s *taskSet) Close() { s.scheduler.Close() }

// Lead says which ranges the node leads.
func (s *taskSet) Lead(led []keyspace.Bounds) { s.led, s.changed = led, true }

func (s *taskSet) leads(table keyspace.TableID, p keyspace.Position) bool {
	return slices.ContainsFunc(s.led, func(b keyspace.Bounds) bool { return b.Contains(table, p) })
}
