package jobcheck

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

const (
	prepareTime = 500 * time.Millisecond
	writeEvery  = time.Second

	// A lease cannot be renewed in its last killMargin. Its task is then gone within
	// killTime, which at worst is most of a second after the lease's end.
	killMargin = 500 * time.Millisecond
	killTime   = killMargin + 900*time.Millisecond
)

// A run is what a Machine has made of one lease.
type run struct {
	job.Report
	machine  *Machine
	instance *Instance // Nil unless it has started.

	until  time.Duration
	stopBy time.Duration // Zero without notice.
	listed bool
	dying  bool
}

func (r *run) overdue() bool { return r.machine.Now() >= r.until-killMargin }

func (r *run) renew(l job.Lease) {
	m := r.machine
	if r.listed = true; !r.overdue() {
		r.until = max(r.until, l.Until)
	}
	if l.Meter {
		r.Load = 1 + job.CPU(m.floor.rand.IntN(int(job.Core)))
	}
	if stopBy := m.Now() + l.Grace; l.Stop && r.State != job.Exited && (r.stopBy == 0 || stopBy < r.stopBy) {
		m.floor.world.Note(noticed)
		if r.stopBy, r.Healthy = stopBy, false; r.instance != nil {
			r.instance.Noticed = true
		}
		m.after(m.floor.upTo(l.Grace), func() { r.end(job.Stopped, "it was given notice") })
	}
}

// supervise needs nothing of the node's process.
func (r *run) supervise() {
	switch m := r.machine; {
	case r.State == job.Exited:
	case r.overdue():
		m.floor.world.Note(expired)
		r.dying = true
		late := min(m.Now()-(r.until-killMargin), killTime)
		m.after(m.floor.upTo(killTime-late), func() { r.end(job.Lost, "its lease ran out") })
	default:
		m.after(r.until-killMargin-m.Now(), r.supervise)
	}
}

func (r *run) kill(reason string) {
	if m := r.machine; !r.dying {
		r.dying = true
		m.after(m.floor.upTo(killMargin), func() { r.end(job.Lost, reason) })
	}
}

func (r *run) start(a job.Assignment) {
	if r.State != job.Preparing || r.dying || r.stopBy != 0 || r.overdue() {
		return
	}
	m, f := r.machine, r.machine.floor
	in := &Instance{program: programOf(a.Spec), Task: a.Task, Epoch: a.Epoch, Token: a.Token(), Machine: m, Began: f.world.Now()}
	f.begin(in)
	r.instance, r.State, r.Healthy = in, job.Running, true
	if !in.Endless() {
		m.after(in.lasts, r.finish)
	}
	r.keepWriting()
	m.news()
}

func (r *run) keepWriting() {
	if m := r.machine; r.State == job.Running && r.instance.writer {
		m.floor.world.Write(r.instance)
		m.after(m.floor.between(0, 2*writeEvery), r.keepWriting)
	}
}

// finish is the task's own exit.
func (r *run) finish() {
	switch {
	case r.State != job.Running:
	case r.stopBy != 0:
		r.end(job.Stopped, "it was given notice")
	case r.instance.flaky && r.machine.floor.rand.IntN(2) == 0:
		r.end(job.Failed, "it exited with 1")
	default:
		r.end(job.Succeeded, "")
	}
}

func (r *run) end(outcome job.Outcome, reason string) {
	if r.State == job.Exited {
		return
	}
	r.State, r.Healthy, r.Outcome, r.Reason = job.Exited, false, outcome, reason
	r.ExitCode = map[job.Outcome]int{job.Failed: 1, job.Stopped: 143, job.Lost: -1}[outcome]
	if r.instance != nil {
		r.instance.Outcome = outcome
		r.machine.floor.world.Tracef("%v ends: %s %s", r.instance, outcome, reason)
	}
	r.machine.news()
}
