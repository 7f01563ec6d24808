package client

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// scriptRunQueue makes a client believe that its process has one processor, and a run queue of the returned length.
func scriptRunQueue(table *Table) *atomic.Int64 {
	length := new(atomic.Int64)
	table.router.runQueue.sample = func() (runnable, processors int64) { return length.Load(), 1 }
	return length
}

// refusedWithin starts a call in each millisecond, and counts those that the client refuses at once.
func refusedWithin(t *testing.T, table *Table, d, timeout time.Duration) (refused int64) {
	var count atomic.Int64
	for range d / time.Millisecond {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		t.Cleanup(cancel)
		began := time.Now()
		table.Start(ctx, []Op{Add("k", 1)}, nil, func(_ Result, err error) {
			if err != nil && time.Since(began) == 0 {
				want(t, "the limit", wantError(t, err, ErrRefused, "overloaded").ClientLimit, LimitCPU)
				count.Add(1)
			}
		})
		time.Sleep(time.Millisecond)
	}
	return count.Load()
}

func TestOnlyAProcessThatStaysShortOfCPUHasItsCallsRefused(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		const moment = 10 * time.Millisecond
		table := f.settledTable(Config{})
		runQueue := scriptRunQueue(table)
		refused := func(d time.Duration) int64 { return refusedWithin(t, table, d, time.Second) }
		f.pause("a")

		runQueue.Store(longRunQueue)
		want(t, "refusals while few calls are pending", refused(2*saturatedAfter), 0)

		runQueue.Store(0)
		backlog := startBurst(t.Context(), table, "k", pendingPerProcessor)
		want(t, "refusals during a stall, with CPU to spare", refused(2*saturatedAfter), 0)

		runQueue.Store(longRunQueue)
		want(t, "refusals during a burst", refused(saturatedAfter), 0)
		want(t, "refusals once the run queue has stayed long", refused(moment), 10)
		want(t, "refusals of bulk calls", refusedWithin(t, table, moment, time.Minute), 0)

		runQueue.Store(0)
		want(t, "refusals when the run queue is short again", refused(moment), 0)
		runQueue.Store(longRunQueue)
		want(t, "refusals when it grows again at once", refused(moment), 10)

		runQueue.Store(0)
		refused(saturationMemory)
		runQueue.Store(longRunQueue)
		want(t, "refusals during a later burst", refused(saturatedAfter), 0)

		f.resume("a")
		backlog.mustSucceed(t)
	})
}

// A stall ends with thousands of callers waking at once. Refusing them would have them try again, and fill the run queue for good.
func TestALongRunQueueRefusesNoCallThatWillMeetItsDeadline(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.settledTable(Config{Timeout: time.Second})
		f.queueAt(75)
		failures(t, offer(t, table, 50, 300*time.Millisecond))
		scriptRunQueue(table).Store(100 * longRunQueue)
		f.pause("a")
		time.AfterFunc(280*time.Millisecond, func() { f.resume("a") })
		want(t, "calls that failed", failures(t, offer(t, table, 50, time.Second)), 0)
	})
}

func TestTheRuntimeReportsItsRunQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const spinners = 100
	var stop atomic.Bool
	var running sync.WaitGroup
	for range spinners {
		running.Go(func() {
			for !stop.Load() {
				runtime.Gosched()
			}
		})
	}
	runnable, processors := sampleRunQueue()
	stop.Store(true)
	running.Wait()
	want(t, "processors", processors, 1)
	want(t, "the run queue holds the goroutines that wait for the one processor", runnable >= spinners/2, true)
}

func TestALargeProcessIsHeldToTheBoundsOfASmallOne(t *testing.T) {
	const limit = maxProcessors * pendingPerProcessor
	var m runQueueMonitor
	m.sample = func() (runnable, processors int64) { return maxProcessors * longRunQueue, 64 }
	want(t, "a refusal when the run queue has just become long", m.refuses(limit, 0, time.Second), false)
	want(t, "a refusal at the limit", m.refuses(limit, 0, time.Second+saturatedAfter), true)
	want(t, "a refusal below the limit", m.refuses(limit-1, 0, time.Second+saturatedAfter), false)
}
