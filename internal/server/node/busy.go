package node

import (
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/control/capacity"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

// A meter adds to a status report how much the node serves, and how busy that keeps it.
type meter struct {
	mu    sync.Mutex
	gauge capacity.Gauge

	compactionRoom uint64 // As of the gauge's last reading.
	last           reading
}

// A reading is some clocks, each of which would keep up with at if the node were flat out.
type reading struct {
	at      time.Duration
	loop    time.Duration // One goroutine does much of the work, however many cores there are.
	process time.Duration // For each thread that Go may run, which follows a cgroup's quota.
	cores   time.Duration // For each core that the node may use, by anybody.
}

func (p *plane) measure(statusReport *cell.StatusReport) {
	m := &p.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	if now := p.now().Mono; m.gauge.Due(now) {
		next := reading{now, p.iterations.Total(), processTime(), proc.OwnProcessors().Busy()}
		disk, _ := p.fs.GetDiskUsage(p.cfg.DataDir) // A disk that cannot tell has no room.
		free := p.cfg.shareOf(disk.AvailBytes - min(disk.AvailBytes, uint64(p.cfg.MinFreeSpace)))
		m.gauge.Read(now, statusReport, p.traffic.Latency(), p.traffic.Failed(), next.busySince(m.last, p.preemptibleShare()), free)
		m.gauge.ReadLoop(float64(next.loop-m.last.loop) / float64(next.at-m.last.at))
		m.compactionRoom = p.compactionRoom.Load()
		m.last = next
	}
	statusReport.Use = m.gauge.Last()
	statusReport.Use.CompactionBytes = m.compactionRoom
}

// busySince counts the share of the cores that preemptible tasks have had as idle.
func (r reading) busySince(last reading, preemptible float64) float64 {
	elapsed := float64(r.at - last.at)
	return max(float64(max(r.loop-last.loop, r.process-last.process))/elapsed, float64(r.cores-last.cores)/elapsed-preemptible)
}

func (p *plane) preemptibleShare() float64 {
	return float64(p.runner.PreemptibleLoad()) / float64(job.Core) / float64(proc.OwnProcessorCount())
}

func processTime() time.Duration { return proc.OwnTime() / time.Duration(workThreads()) }

func stolenTime() time.Duration { return proc.OwnProcessors().Stolen }
