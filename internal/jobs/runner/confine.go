package runner

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/cgroup"
	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
)

// A preemptible task on a storage node shares its disk with the store. It gets so much of it for each core that is set aside
// for it, and for leastShare at least. A node of 32 cores then gives such tasks about a tenth of what an NVMe disk can do.
const (
	bytesPerSecondPerCore = 8 << 20
	opsPerSecondPerCore   = 200
	spacePerCore          = 4 << 30
	leastShare            = job.Core / 4

	// writeBurst is how far buffered writes may get ahead of their rate, where the kernel does not slow them.
	writeBurst = 256 << 20
)

// A confinement is how a node limits the tasks of the class job.BesideStore. It is zero if the node cannot.
type confinement struct {
	cgroups cgroup.Group
	disk    string
}

func (s *site) findConfinement() confinement {
	disk, noDisk := cgroup.DiskOf(s.Dir)
	cgroups, noIO := s.cgroups.WithIO()
	if err := cmp.Or(noDisk, noIO); err != nil {
		s.Logger.Info("the I/O of tasks cannot be limited, so a storage node takes no preemptible work", "why", err)
		return confinement{}
	}
	return confinement{cgroups, disk}
}

func (c confinement) works() bool { return c.disk != "" }

// shareOf returns a run's part of what each core gets.
func (r *run) shareOf(perCore int64) int64 {
	return perCore * int64(max(r.record.CPU, leastShare)) / int64(job.Core)
}

func (r *run) ioLimits() cgroup.IOLimits {
	if r.record.Class != job.BesideStore {
		return cgroup.IOLimits{}
	}
	return cgroup.IOLimits{Disk: r.site.confinement.disk, BytesPerSecond: r.shareOf(bytesPerSecondPerCore), OpsPerSecond: r.shareOf(opsPerSecondPerCore)}
}

// A writeMeter is a leaky bucket of what a run has written.
type writeMeter struct {
	at             time.Duration
	written, ahead int64
}

// add takes in the total so far, and reports whether the run is within its rate.
func (m *writeMeter) add(now time.Duration, written, perSecond int64) bool {
	if m.at != 0 { // An adopted run has written for an unknown time.
		m.ahead = max(0, m.ahead+max(0, written-m.written)-int64((now-m.at).Seconds()*float64(perSecond)))
	}
	m.at, m.written = now, max(m.written, written) // A child's count is missing for a moment, until its parent has it.
	return m.ahead <= writeBurst
}

// confinementEvictions names the tasks beside the store that exceed the limits which no cgroup enforces.
func (r *Runner) confinementEvictions() (evictions []eviction) {
	const where = "which is its limit as a preemptible task on a storage node"
	for _, known := range r.supervisedRuns() {
		if known.record.Class != job.BesideStore || known.finished.Load() {
			continue
		}
		space, rate := job.Bytes(known.shareOf(spacePerCore)), known.shareOf(bytesPerSecondPerCore)
		if used := known.diskUsage(); used.incomplete || used.bytes > space {
			evictions = append(evictions, eviction{known, supervisor.OutOfDisk, fmt.Sprintf("its files took over %v, %s", space, where)})
		} else if !r.site.cgroups.LimitsBufferedWrites() && !known.writes.add(supervisor.Now(), known.bytesWritten(), rate) {
			evictions = append(evictions, eviction{known, supervisor.OutOfDisk, fmt.Sprintf("it wrote over %v a second, %s", job.Bytes(rate), where)})
		}
	}
	return evictions
}

func (r *run) bytesWritten() (total int64) {
	for _, p := range r.handle.Processes() {
		lookInto(p, func() { total += p.BytesWritten() })
	}
	return total
}
