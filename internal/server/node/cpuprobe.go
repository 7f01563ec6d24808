package node

import (
	"context"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/proc"
	"github.com/cellstone/cellstone/internal/replication/sickness"
)

const (
	// A node that has lately been kept waiting gives each of the sickness detector's windows about ten samples, and any
	// other busy node two. An idle one wakes about as often as its heartbeats already make it, so that a thousand idle
	// nodes still fit on one machine.
	alertProbeInterval = 10 * time.Millisecond
	busyProbeInterval  = 50 * time.Millisecond
	idleProbeInterval  = 250 * time.Millisecond

	// The probe is alert for alertTime after a timer that was alertDelay late, or a wait in the run queue of three quarters
	// of the time that the process ran. Both are a little under what the detector holds against a node.
	alertTime  = time.Second
	alertDelay = 3 * time.Millisecond

	// busyOperations is how many requests and disk writes make a node busy, within an idleProbeInterval. Routine
	// requests do not count.
	busyOperations = 10

	// runQueueInterval is a little under one of the detector's windows. A reading opens a file for each thread, so
	// only a busy node takes any, and half as many unless it is alert.
	runQueueInterval = 80 * time.Millisecond
)

// isRoutine reports whether a command is of a kind that the actors of an idle cell send, for each of its spans.
func isRoutine(cmd *kv.Command) bool { return cmd.Table == cell.GroupTable || cmd.IsInternal() }

// A cpuProbe measures how long the process waits for a processor, in the two ways that sickness.CPUSample describes.
// It has a goroutine of its own, so a long iteration of the event loop does not count as a wait.
type cpuProbe struct {
	operations atomic.Int64            // The event loop counts its requests and disk writes here.
	samples    chan sickness.CPUSample // The event loop empties this in each iteration, and is not woken for it.
	busy       atomic.Bool
	machine    machineProbe

	// The rest belongs to the probe's goroutine.
	reviewedAt time.Time
	alertUntil time.Time

	process        proc.Process
	runQueue       proc.SchedulerTimes // At the last reading. It is zero if the node has been idle since.
	runQueueReadAt time.Time
}

func newCPUProbe() *cpuProbe {
	return &cpuProbe{samples: make(chan sickness.CPUSample, 64), machine: newMachineProbe(), process: proc.Of(os.Getpid())}
}

// run takes samples until ctx ends.
func (p *cpuProbe) run(ctx context.Context) {
	lastSample := time.Now()
	lastUsed := processTime()
	for {
		sleep := p.nextSleep(lastSample)
		due := time.Now().Add(sleep)
		select {
		case <-ctx.Done():
			return
		case <-time.After(sleep):
		}
		now := time.Now()
		used := processTime()
		sample := sickness.CPUSample{TimerDelay: now.Sub(due), Elapsed: now.Sub(lastSample), Used: used - lastUsed}
		sample.Running, sample.Waiting = p.readRunQueue(now)
		if sample.TimerDelay > alertDelay || sample.Waiting > sample.Running*3/4 {
			p.alertUntil = now.Add(alertTime)
		}
		select {
		case p.samples <- sample:
		default: // The event loop is stuck, and peers will notice that for themselves.
		}
		lastSample = now
		lastUsed = used
	}
}

// nextSleep is random, so that the probe cannot fall into step with a periodic stall and miss it every time.
func (p *cpuProbe) nextSleep(now time.Time) time.Duration {
	if now.Sub(p.reviewedAt) >= idleProbeInterval {
		operations := p.operations.Swap(0)
		p.machine.review(float64(operations) / now.Sub(p.reviewedAt).Seconds())
		p.reviewedAt = now
		p.busy.Store(operations >= busyOperations)
	}
	interval := idleProbeInterval
	if p.busy.Load() && now.Before(p.alertUntil) {
		interval = alertProbeInterval
	} else if p.busy.Load() {
		interval = busyProbeInterval
	}
	return interval/2 + rand.N(interval)
}

// readRunQueue returns how long the process's threads have run and waited since the last reading, if one is due.
func (p *cpuProbe) readRunQueue(now time.Time) (running, waiting time.Duration) {
	if !p.busy.Load() {
		p.runQueue = proc.SchedulerTimes{}
		return 0, 0
	}
	if age := now.Sub(p.runQueueReadAt); age < runQueueInterval || age < 2*runQueueInterval && now.After(p.alertUntil) {
		return 0, 0
	}
	last := p.runQueue
	p.runQueue = p.process.SchedulerTimes()
	p.runQueueReadAt = now
	if last.Running == 0 || p.runQueue.Running < last.Running || p.runQueue.Waiting < last.Waiting {
		return 0, 0
	}
	return p.runQueue.Running - last.Running, p.runQueue.Waiting - last.Waiting
}
