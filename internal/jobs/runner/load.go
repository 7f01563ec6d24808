package runner

import (
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
)

// A cpuSample is how much processor time a run had used at some moment.
type cpuSample struct{ at, used time.Duration }

// measureLoads updates the reports of the runs whose scheduler asks for their load. Each covers the last two calls.
func (r *Runner) measureLoads() {
	for _, known := range r.supervisedRuns() {
		if !known.metered.Load() {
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
			known.update(func(report *job.Report) { report.Load = max(load, 1) })
		}
	}
}
