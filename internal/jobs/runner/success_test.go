//go:build e2e

package runner

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

// eagerToSucceed never finishes its work, but exits with code 0 as soon as its child dies or it gets SIGTERM. Many
// shell scripts do the same. It would be reported as a success if its child were killed while its supervisor still
// took its exit for its own choice.
const eagerToSucceed = `trap 'exit 0' TERM; sleep 3000 & echo up; wait; exit 0`

// Each way of ending a task is a race between several processes, so run this with -count to look for a rare loser.
func TestATaskThatIsKilledNeverSucceeds(t *testing.T) {
	// The lease ends this soon, where a case waits for that. Nothing is asserted about how long anything takes.
	const shortLease = 3 * supervisor.KillMargin

	for name, c := range map[string]struct {
		expires bool
		end     func(*rig, job.Lease, supervisor.Tree)
	}{
		"its lease runs out": {expires: true, end: func(*rig, job.Lease, supervisor.Tree) {}},
		"its supervisor is paused": {expires: true, end: func(r *rig, _ job.Lease, tree supervisor.Tree) {
			r.signalLiving(syscall.SIGSTOP, tree.Supervisor)
		}},
		"its guard is paused": {expires: true, end: func(r *rig, _ job.Lease, tree supervisor.Tree) {
			r.signalLiving(syscall.SIGSTOP, tree.Guard)
		}},
		"both are paused": {expires: true, end: func(r *rig, _ job.Lease, tree supervisor.Tree) {
			r.signalLiving(syscall.SIGSTOP, tree.Guard, tree.Supervisor)
		}},
		"its supervisor is killed": {end: func(r *rig, _ job.Lease, tree supervisor.Tree) {
			r.signalLiving(syscall.SIGKILL, tree.Supervisor)
		}},
		"its guard is killed": {end: func(r *rig, _ job.Lease, tree supervisor.Tree) {
			r.signalLiving(syscall.SIGKILL, tree.Guard)
		}},
		"it is given notice": {end: func(r *rig, lease job.Lease, _ supervisor.Tree) {
			lease.Stop = true
			lease.Grace = forever
			r.assign(lease)
		}},
		"its machine is killed": {end: func(r *rig, _ job.Lease, _ supervisor.Tree) {
			r.Close()
			r.check(Sweep(r.Context(), r.site.Dir))
			r.open()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			eitherWay(t, func(r *rig) {
				lease := r.grant(shell(eagerToSucceed))
				if c.expires {
					lease.Until = r.Now() + shortLease
				}
				r.assign(lease)
				exited := func() bool { return r.reportOf(lease).State == job.Exited }
				r.await("the task to start", func() bool { return exited() || slices.Contains(r.printed(lease), "up") })
				for _, tree := range supervisor.Find(r.site.Dir) {
					c.end(r, lease, tree)
				}
				r.await("an exit", exited)
				if report := r.reportOf(lease); report.Outcome != job.Lost && report.Outcome != job.Stopped {
					r.Errorf("it is reported as %+v", report)
				}
			})
		})
	}
}

// At a reboot, systemd pauses all processes, sends them SIGTERM, and lets them go on.
func TestATaskThatEndsInAShutdownIsLost(t *testing.T) {
	withAndWithoutPIDNamespaces(t, Settings{}, func(r *rig) {
		for range 20 { // A supervisor's signal races with the news of its task's end.
			lease := r.start(shell(eagerToSucceed))
			r.awaitLine(lease, "up")
			r.await("its ID", func() bool { return r.reportOf(lease).PID != 0 })
			tree := r.treeOf(lease)
			task := proc.Of(r.reportOf(lease).PID)
			r.pause(tree.Guard, tree.Supervisor)
			r.signal(syscall.SIGTERM, tree.Guard, tree.Supervisor, task)
			r.awaitDeath(task)
			r.signal(syscall.SIGCONT, tree.Supervisor)
			r.awaitDeath(tree.Supervisor)
			r.signal(syscall.SIGCONT, tree.Guard)
			r.ends(lease, job.Lost, "shut down")
		}
	})
}

func TestATaskThatIsSignaledJustBeforeItsKeepersIsLost(t *testing.T) {
	withAndWithoutPIDNamespaces(t, Settings{}, func(r *rig) {
		var lease job.Lease
		r.await("a shutdown whose signals come close together", func() bool {
			lease = r.start(shell(eagerToSucceed))
			r.awaitLine(lease, "up")
			r.await("its ID", func() bool { return r.reportOf(lease).PID != 0 })
			tree, began := r.treeOf(lease), time.Now()
			r.signal(syscall.SIGTERM, proc.Of(r.reportOf(lease).PID))
			time.Sleep(10 * time.Millisecond)
			proc.Signal([]proc.Process{tree.Supervisor, tree.Guard}, syscall.SIGTERM)
			return time.Since(began) < 30*time.Millisecond
		})
		r.ends(lease, job.Lost, "")
	})
}

// signalLiving leaves out a process that had already exited when its tree was listed.
func (r *rig) signalLiving(signal syscall.Signal, processes ...proc.Process) {
	r.signal(signal, slices.DeleteFunc(processes, func(p proc.Process) bool { return p.PID == 0 })...)
}
