package node

import (
	"runtime"
	"sync/atomic"
	"time"
)

// loopThreads is how much of GOMAXPROCS has been added for the event loop to keep while it sleeps.
var loopThreads atomic.Int32

// EnsureThreads prepares a process that runs one node. It gives a process on one core a second thread. With one, a
// compaction or a collection would keep other work waiting for hundreds of milliseconds. It adds another for the event loop.
func EnsureThreads() {
	runtime.GOMAXPROCS(max(workThreads(), 2) + 1)
	loopThreads.Store(1)
}

// workThreads returns how many processors the process is meant to use.
func workThreads() int { return runtime.GOMAXPROCS(0) - int(loopThreads.Load()) }

// sleep waits for the next iteration. A busy loop keeps its thread; see poller.Poller.Wait.
//
// Go queues a goroutine on the thread that woke it. So a loop that has woken any first yields, and they start at once
// while another thread takes over the loop.
func (l *loop) sleep(until time.Duration) {
	keepThread := loopThreads.Load() > 0 && l.cpuProbe.busy.Load() && !l.gate.Crowded()
	if raisesLoop && l.reviewPriority() {
		l.wokeOthers = false
		l.poller.Wait(until-l.uptime.read(), true)
		return
	}
	if keepThread && l.wokeOthers {
		runtime.Gosched()
	}
	l.wokeOthers = false
	l.poller.Wait(until-l.uptime.read(), keepThread)
}
