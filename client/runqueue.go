package client

import (
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

// This file makes the forecast for a calling process that is short of CPU. Its goroutines then wait in the Go scheduler's
// run queue, and the connections' readers wait behind them. By the time that answers are late, hardly any are being read.
// So the sign that calls are behind is the length of the run queue, and their pace is the one that the client had before.
//
// Entries 611, 692 and 8201 of the journal have the measurements.

const (
	// The run queue is long if it has this many goroutines for each processor, which is a few milliseconds of work.
	longRunQueue = 1024

	// The process is saturated once the run queue has been long for saturatedAfter. It stays so until the run queue has
	// been short for saturationMemory, because the refusals themselves shorten it.
	saturatedAfter   = 50 * time.Millisecond
	saturationMemory = 200 * time.Millisecond

	// A saturated process may have this many pending calls for each processor, whatever its pace. If the callers' own work
	// keeps the run queue long whatever is refused, these calls are all that get done in one pass through it.
	pendingPerProcessor = 2048

	// Further processors raise neither bound. A growing backlog needs new stacks, which the runtime hands out under one
	// lock, so a large process falls behind at the same backlog as a small one, with most of its processors idle.
	maxProcessors = 6

	// A sample takes the scheduler's lock, so most calls use the last one.
	runQueueSampleInterval = time.Millisecond
)

// A runQueueMonitor decides whether to refuse a call for lack of CPU. It is safe for concurrent use. The callers take
// its samples, so it needs no goroutine or timer. All its times are measured from router.created.
type runQueueMonitor struct {
	// Callers and readers use these fields without the lock.
	nextSample  atomic.Int64
	refuseAbove atomic.Int64 // The least limit on pending calls, or zero for no limit.
	perSecond   atomic.Int64 // The pace of all the client's answers.
	measuredAt  atomic.Int64
	answers     atomic.Int64 // Since measuredAt.

	mu             sync.Mutex
	sample         func() (runnable, processors int64)
	longSince      time.Duration // Zero if the last sample was short.
	saturatedUntil time.Duration
}

// answered counts a frame of answers.
func (m *runQueueMonitor) answered(calls int, now time.Duration) {
	m.answers.Add(int64(calls))
	at := m.measuredAt.Load()
	if took := now - time.Duration(at); took >= paceInterval && m.measuredAt.CompareAndSwap(at, int64(now)) {
		m.perSecond.Store(nextPace(m.perSecond.Load(), int(m.answers.Swap(0)), took))
	}
}

// refuses reports whether the process is saturated, and would not clear its pending calls within some time. A stall
// ends with a long run queue too, but its backlog is only as many calls as the client answers in that stall's time.
func (m *runQueueMonitor) refuses(pending int64, within, now time.Duration) bool {
	if pending < pendingPerProcessor {
		return false
	}
	if int64(now) >= m.nextSample.Load() && m.mu.TryLock() {
		m.update(now)
		m.mu.Unlock()
	}
	limit := m.refuseAbove.Load()
	return limit != 0 && pending >= limit && !clears(pending, m.perSecond.Load(), within)
}

func (m *runQueueMonitor) update(now time.Duration) {
	overdue := now - time.Duration(m.nextSample.Swap(int64(now+runQueueSampleInterval)))
	runnable, processors := m.sample()
	processors = min(processors, maxProcessors)
	if runnable < longRunQueue*processors {
		m.longSince = 0
		m.refuseAbove.Store(0)
		return
	}
	if m.longSince == 0 || overdue > saturationMemory { // An old sample says nothing about the time since.
		m.longSince = now
	}
	if now < m.saturatedUntil || now-m.longSince >= saturatedAfter {
		m.saturatedUntil = now + saturationMemory
		m.refuseAbove.Store(pendingPerProcessor * processors)
	} else {
		m.refuseAbove.Store(0)
	}
}

func sampleRunQueue() (runnable, processors int64) {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
}
