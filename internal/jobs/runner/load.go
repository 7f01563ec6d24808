package runner

import (
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
)

// A cpuSample is how much processor time a run had used at some moment.
type cpuSample struct{ at, used time.Duration }

// PreemptibleLoad returns how much CPU the preemptible tasks beside the store have lately used. The store could have had it.
func (r *Runner) PreemptibleLoad() job.CPU { return job.CPU(r.preemptibleLoad.Load()) }

// measureLoads updates that, and the reports of the runs whose scheduler asks for their load. Each covers the last two calls.
func (r *Runner) measureLoads() {
	var preemptible job.CPU
	defer func() { r.preemptibleLoad.Store(int64(preemptible)) }()
	for _, known := range r.supervisedRuns() {
		metered, besideStore := known.metered.Load(), known.record.Class == job.BesideStore
		if !metered && !besideStore {
			known.samples = [2]cpuSample{}
			continue
		}
		now, earlier := cpuSample{at: supervisor.Now()}, known.samples[0]
		for _, p := range known.handle.Processes() {
			usage := p.Usage()
			now.used += usage.CPU + usage.ChildrenCPU
		}
		if known.samples = [2]cpuSample{known.samples[1], now}; earlier.at != 0 {
			load := job.CPU(float64(job.Core) * float64(now.used-earlier.used) / float64(now.at-earlier.at))
			if besideStore {
				preemptible += max(load, 0)
			}
			if metered {
				known.update(func(report *job.Report) { report.Load = max(load, 1) })
			}
		}
	}
}
