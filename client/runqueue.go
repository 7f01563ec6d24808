package client

import (
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// The run queue is long if it has this many goroutines, which is a few milliseconds of work.
	longRunQueue = 1024

	// A sample takes the scheduler's lock, so most refusals use the last one.
	runQueueSampleInterval = 10 * time.Millisecond
)

// A runQueueMonitor tells whose fault it is that answers are late. In a process that is short of CPU, goroutines wait in
// the Go scheduler's run queue, and the connections' readers wait behind them. It is safe for concurrent use.
//
// It decides no refusal, because the run queue is as long for a moment after any stall.
type runQueueMonitor struct {
	sample     func() (runnable int64)
	nextSample atomic.Int64
	long       atomic.Bool
}

// isLong takes the time since router.created.
func (m *runQueueMonitor) isLong(now time.Duration) bool {
	if next := m.nextSample.Load(); int64(now) >= next && m.nextSample.CompareAndSwap(next, int64(now+runQueueSampleInterval)) {
		m.long.Store(m.sample() >= longRunQueue)
	}
	return m.long.Load()
}

func sampleRunQueue() (runnable int64) {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}
