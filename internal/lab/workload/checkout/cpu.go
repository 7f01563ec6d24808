package checkout

import (
	"context"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/platform/proc"
)

// A cpuMeter adds up the CPU time of servers that come and go. It reads them
// every second, so a process that dies takes at most its last second with it.
type cpuMeter struct {
	target  Target
	last    map[string]Usage
	seconds float64
	stolen  map[string]float64 // Seconds, by node.
}

const usageTimeout = 500 * time.Millisecond

// newCPUMeter takes the first reading.
func newCPUMeter(ctx context.Context, target Target) *cpuMeter {
	m := &cpuMeter{target: target, last: map[string]Usage{}, stolen: map[string]float64{}}
	m.read(ctx)
	return m
}

// run takes a last reading when closed is closed, and returns.
func (m *cpuMeter) run(ctx context.Context, closed <-chan struct{}) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			m.read(ctx)
		case <-closed:
			m.read(ctx)
			return
		}
	}
}

func (m *cpuMeter) read(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	for _, now := range m.target.Usage(ctx) {
		switch before, seen := m.last[now.Node]; {
		case !seen: // What it used so far may be from before the sale.
		case before.PID != now.PID || now.CPUSeconds < before.CPUSeconds:
			m.seconds += now.CPUSeconds // It restarted.
		default:
			m.seconds += now.CPUSeconds - before.CPUSeconds
			m.stolen[now.Node] += now.StolenSeconds - before.StolenSeconds
		}
		m.last[now.Node] = now
	}
}

// A cost is the processor time of a sale, in seconds.
type cost struct {
	servers, load            float64
	serverStolen, loadStolen float64 // From an average processor.
}

// meterCost counts until closed is closed; total waits for the last reading. The first copy asks the servers for them all.
func (s *sale) meterCost(ctx context.Context) (total func() cost, closed chan struct{}) {
	closed = make(chan struct{})
	var c cost
	var running sync.WaitGroup
	if s.cfg.Copy == 1 {
		m := newCPUMeter(ctx, s.target)
		running.Go(func() {
			m.run(ctx, closed)
			c.servers = m.seconds
			for _, stolen := range m.stolen {
				c.serverStolen = max(c.serverStolen, stolen)
			}
		})
	}
	used, stolen := proc.OwnTime(), proc.OwnProcessors().Stolen
	running.Go(func() {
		<-closed
		c.load, c.loadStolen = (proc.OwnTime() - used).Seconds(), (proc.OwnProcessors().Stolen - stolen).Seconds()
	})
	return func() cost { running.Wait(); return c }, closed
}

// MeterCPU adds up the servers' CPU time until stop is called, which returns the seconds.
func MeterCPU(ctx context.Context, target Target) (stop func() float64) {
	m, closed := newCPUMeter(ctx, target), make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() { m.run(ctx, closed) })
	return func() float64 {
		close(closed)
		running.Wait()
		return m.seconds
	}
}
