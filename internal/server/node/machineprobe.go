package node

import (
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/platform/proc"
	"github.com/cellstone/cellstone/internal/replication/rounds"
)

// mostlyBusy is the share of the processors' time from which work that is moved off the event loop only competes with it.
const mostlyBusy = 0.85

// A machineProbe measures for the pacer and the prefetcher how busy the node's processors are.
type machineProbe struct {
	busy  chan float64 // The event loop empties this in each iteration, and is not woken for it.
	spare atomic.Bool  // The last reading was under mostlyBusy.
	began time.Time
	last  reading // It is zero if the node has had a light load since.

	preemptible func() float64 // See reading.busySince.
}

func newMachineProbe() machineProbe {
	return machineProbe{busy: make(chan float64, 1), began: time.Now()}
}

// review takes a reading, unless the node's rate of operations is too low for pacing. A machine may have a thousand such nodes.
func (p *machineProbe) review(rate float64) {
	if rate < rounds.MinRate {
		p.last = reading{}
		p.spare.Store(false)
		return
	}
	// The kernel times idleness exactly, but only samples what is running, and rounds can keep in step with its samples.
	now := time.Since(p.began)
	next := reading{at: now, process: processTime(), cores: now - proc.OwnProcessors().Idle}
	if p.last.at != 0 {
		busy := next.busySince(p.last, p.preemptible())
		p.spare.Store(busy < mostlyBusy)
		select {
		case p.busy <- busy:
		default:
		}
	}
	p.last = next
}
