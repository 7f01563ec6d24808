package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/replication/celltime"
	"github.com/cellstone/cellstone/internal/replication/rounds"
)

// maxDecodeWait is how long a round waits for clients' frames to be decoded, and their rows to be read. Requests that take
// longer go in the next round.
const maxDecodeWait = 2 * time.Millisecond

// An intake is the loop's state for taking clients' requests.
//
// While rounds are paced, requests stay in their sockets. At the end of a tick the loop releases the connections'
// goroutines, and takes the requests once they have all finished. A node with a standing queue reads requests as they
// arrive, so that it can refuse the excess as evenly.
type intake struct {
	pacer       *rounds.Pacer
	surge       surgeWatch
	tookAt      time.Duration // When the last round began.
	holding     bool          // Requests are staying in their sockets.
	decodeUntil time.Duration // Zero unless the loop is waiting for the goroutines that it has released.

	waiting atomic.Int64 // How many requests have been queued in this tick.
	paced   atomic.Bool  // The loop will come for them without being woken.
}

// enqueue waits for a place in the loop's queue.
func (l *loop) enqueue(ctx context.Context, batch requestBatch) {
	if !put(ctx, l, l.requests, batch) {
		batch.take()
		return
	}
	l.intake.waiting.Add(int64(len(batch.requests)))
	if !l.intake.paced.Load() {
		l.poller.Wake()
	}
}

// takeRequests gives the host the requests that were queued before the turn read its clocks, if a round is due.
func (l *loop) takeRequests(now celltime.Reading, queued int) {
	in := &l.intake
	if !l.hasReadClients(now.Mono, queued) || !in.pacer.Due(now.Mono, int(in.waiting.Load())) {
		return
	}
	taken, routine := 0, 0
	for range queued {
		batch := <-l.requests
		requests := batch.take()
		for i := range requests {
			req := &requests[i]
			if isRoutine(&req.Command) {
				routine++
			}
			if !req.Agent {
				deductWait(req, now.Mono-batch.handedAt)
			}
			l.host.Submit(req)
		}
		taken += len(requests)
	}
	l.cpuProbe.operations.Add(int64(taken - routine))
	if in.paced.Load() && taken > 0 {
		l.stages[stats.Tick].Note(now.Mono - in.tookAt)
	}
	in.tookAt = now.Mono
	in.pacer.Took(now.Mono, l.cellTime.Now(now), taken)
	if in.surge.note(now.Mono, taken) {
		l.reportSoon()
	}
	in.waiting.Add(int64(-taken))
}

// hasReadClients reports whether the requests that were in the sockets when the pacer's time came are among the queued ones.
func (l *loop) hasReadClients(now time.Duration, queued int) bool {
	in := &l.intake
	if in.holding && in.decodeUntil == 0 && now >= in.pacer.Next() {
		in.decodeUntil = now + maxDecodeWait
		l.poller.ReleaseClients()
		l.wokeOthers = l.wokeOthers || l.poller.HasPending()
	}
	if now < in.decodeUntil && (l.poller.HasPending() || len(l.requests) > queued) {
		return false
	}
	if in.decodeUntil != 0 {
		l.stages[stats.Decode].Note(now - (in.decodeUntil - maxDecodeWait))
	}
	in.decodeUntil = 0
	return true
}

// planIntake follows an iteration that began at some time. It returns the sooner of wake and when requests need the next.
func (l *loop) planIntake(began, wake time.Duration) time.Duration {
	in := &l.intake
	next := max(in.decodeUntil, in.pacer.Next())
	paced := next > began
	in.paced.Store(paced)
	in.holding = paced && len(l.gate.Shedders()) == 0
	l.poller.HoldClients(in.holding)
	if paced || len(l.requests) > 0 {
		return min(wake, next)
	}
	return wake
}
