package node

import (
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/rangeclient"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// An actorQueue brings events to one goroutine of actors, and is their actor.World.
type actorQueue struct {
	rangeClient *rangeclient.Client

	// The node's event loop posts here too, so posting never waits. Each event answers something that is itself bounded.
	mu     sync.Mutex
	events []func()
	posted chan struct{}
}

func newActorQueue(rangeClient *rangeclient.Client) *actorQueue {
	return &actorQueue{rangeClient: rangeClient, posted: make(chan struct{}, 1)}
}

// drive runs the events and then the actors, again and again, until the node stops.
func (q *actorQueue) drive(p *plane, runActors func(eval.Time) (wake time.Duration)) {
	for timer := time.NewTimer(0); p.ctx.Err() == nil; {
		select {
		case <-p.ctx.Done():
		case <-timer.C:
		case <-q.posted:
		}
		q.mu.Lock()
		events := q.events
		q.events = nil
		q.mu.Unlock()
		for _, event := range events {
			event()
		}
		timer.Reset(runActors(p.now()) - p.now().Mono)
	}
}

func (q *actorQueue) enqueue(event func()) {
	q.mu.Lock()
	q.events = append(q.events, event)
	q.mu.Unlock()
	select {
	case q.posted <- struct{}{}:
	default:
	}
}

// later returns a callback that runs done on a queue's goroutine.
func later[T any](q interface{ enqueue(func()) }, done func(T)) func(T) {
	return func(v T) { q.enqueue(func() { done(v) }) }
}

// Exec implements actor.World.
func (q *actorQueue) Exec(cell string, cmd kv.Command, timeout time.Duration, done func(kv.Result)) {
	q.rangeClient.Exec(cell, cmd, timeout, later(q, done))
}

// Ranges implements actor.World.
func (q *actorQueue) Ranges(cell string, table keyspace.TableID, done func([]keyspace.Bounds)) {
	q.rangeClient.Ranges(cell, table, later(q, done))
}
