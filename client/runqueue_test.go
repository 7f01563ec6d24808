package client

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A stall ends with thousands of callers waking at once. Refusing them would have them try again, and fill the run queue for good.
func TestALongRunQueueRefusesNoCallThatWillMeetItsDeadline(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.settledTable(Config{Timeout: time.Second})
		table.router.runQueue.sample = func() int64 { return 100 * longRunQueue }
		f.queueAt(150)
		f.pause("a")
		time.AfterFunc(280*time.Millisecond, func() { f.resume("a") })
		want(t, "calls that failed", failures(t, offer(t, table, 100, time.Second)), 0)
	})
}

func TestARefusalSaysWhetherTheProcessIsShortOfCPU(t *testing.T) {
	for runnable, limit := range map[int64]string{0: LimitThrottle, longRunQueue: LimitCPU} {
		story(t, func(t *testing.T, f *fakeCell) {
			table := f.settledTable(Config{Timeout: time.Second})
			table.router.runQueue.sample = func() int64 { return runnable }
			f.queueAt(60)
			calls := offer(t, table, 180, time.Second)
			want(t, "some calls failed", failures(t, calls) > 0, true)
			for i := range calls {
				if err, failed := errors.AsType[*Error](calls[i].err); failed {
					want(t, "the limit", err.ClientLimit, limit)
				}
			}
		})
	}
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
	runnable := sampleRunQueue()
	stop.Store(true)
	running.Wait()
	want(t, "the run queue holds the goroutines that wait for the one processor", runnable >= spinners/2, true)
}
