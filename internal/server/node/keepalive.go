package node

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// keepAliveEvery is how often a late loop is looked for. It is well under the short timeout of package liveness.
	keepAliveEvery = 10 * time.Millisecond

	// wedgedAfter is how late the loop may be before the node falls silent and loses its leaderships. With the short
	// timeout and an election, that is still within a stall of 300 ms.
	wedgedAfter = 200 * time.Millisecond
)

// A keepAlive sends empty frames in place of a loop that is late, so that peers do not take one slow iteration for the
// failure of the node. A paused process or a cut link stops it too, and those are detected quickly. A wedged loop is
// detected wedgedAfter later. It runs only while the host has promised frequent frames, so an idle node pays nothing.
type keepAlive struct {
	due      atomic.Int64 // When the loop should next finish an iteration, as a time.Duration on its clock.
	promised atomic.Bool
	start    chan struct{}
}

func newKeepAlive() *keepAlive { return &keepAlive{start: make(chan struct{}, 1)} }

// expect is called by the loop after each iteration, with the time at which the host wants the next.
func (k *keepAlive) expect(due time.Duration, promised bool) {
	k.due.Store(int64(due))
	wasPromised := k.promised.Swap(promised)
	if promised && !wasPromised {
		select {
		case k.start <- struct{}{}:
		default:
		}
	}
}

// run calls send whenever it finds the loop late, until ctx ends. The loop's clock counts from started.
func (k *keepAlive) run(ctx context.Context, started time.Time, send func(idle time.Duration)) {
	lateness := func() time.Duration { return time.Since(started) - time.Duration(k.due.Load()) }
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.start:
		}
		for k.promised.Load() && ctx.Err() == nil {
			time.Sleep(keepAliveEvery + min(max(-lateness(), 0), keepAliveEvery)) // The loop cannot be late before it is due.
			if late := lateness(); late > 0 && late < wedgedAfter {
				send(keepAliveEvery)
			}
		}
	}
}
