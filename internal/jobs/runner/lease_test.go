//go:build e2e

package runner

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

func TestALeaseEndsItsTaskWithoutTheNode(t *testing.T) {
	eitherWay(t, func(r *rig) {
		b := r.breedBriefly()
		r.Close()
		reason := "its lease ran out"
		if r.Now() >= b.Until {
			reason = "" // The node had time to step in, and leaves no record of that.
		}
		r.await("a death", func() bool { return slices.ContainsFunc(b.members, proc.Process.Exited) })
		if early := b.Until - supervisor.KillMargin - r.Now(); early > 0 {
			r.Errorf("it was killed %v early", early)
		}
		r.awaitDeath(b.Processes()...)

		r.open()
		r.ends(b.Lease, job.Lost, reason)
		b.Until = r.Now() + forever // A renewal that comes too late.
		r.ends(r.assign(b.Lease), job.Lost, reason)
	})
}

func TestEitherKeeperIsEnough(t *testing.T) {
	for name, pick := range map[string]func(bred) proc.Process{
		"guard":      func(b bred) proc.Process { return b.Guard },
		"supervisor": func(b bred) proc.Process { return b.Supervisor },
	} {
		t.Run("kill the "+name, func(t *testing.T) {
			eitherWay(t, func(r *rig) {
				b, _ := r.breed("env -i", 0)
				r.Close()
				r.signal(syscall.SIGKILL, pick(b))
				r.awaitDeath(append(b.members, b.Guard, b.Supervisor)...)
				r.open()
				r.ends(b.Lease, job.Lost, name+" was killed")
				r.noCgroupIsLeft()
			})
		})
		t.Run("pause the "+name, func(t *testing.T) {
			eitherWay(t, func(r *rig) {
				b := r.breedBriefly()
				r.Close()
				r.pause(pick(b))
				r.awaitDeath(b.members...)
			})
		})
	}
}

func (r *rig) noCgroupIsLeft() {
	for _, lease := range r.leases {
		group := (&run{site: r.site}).plan(r.site.folders.path(runID{lease.Task, lease.Epoch}), job.Assignment{}, "").Group
		for _, dir := range []string{group.Unified, group.Memory, group.CPU} {
			if _, err := os.Stat(dir); err == nil {
				r.Errorf("%s is left", dir)
			}
		}
	}
}

func TestKillingBothKeepersAtOnce(t *testing.T) {
	eitherWay(t, func(r *rig) {
		disguise := ""
		if r.site.cgroups.String() != "none" {
			disguise = "env -i"
		}
		b, _ := r.breed(disguise, 0)
		leader := r.reportOf(b.Lease).PID
		group := slices.DeleteFunc(slices.Clone(b.members), func(p proc.Process) bool { return p.Group() != leader })
		if len(group) != 3 {
			r.Fatalf("the group of %d is %v", leader, group)
		}
		r.Close()
		r.pause(b.Guard, b.Supervisor)
		r.signal(syscall.SIGKILL, b.Guard, b.Supervisor)
		r.awaitDeath(group...) // By the kernel's hand.

		r.open()
		r.ends(b.Lease, job.Lost, "supervisor was killed")
		if !allExited(b.members) {
			r.Error("it is reported to have exited, and a process is left")
		}
		r.noCgroupIsLeft()
	})
}

func TestTheNodeStepsInForPausedKeepers(t *testing.T) {
	eitherWay(t, func(r *rig) {
		b := r.breedBriefly()
		r.pause(b.Guard, b.Supervisor)
		r.ends(b.Lease, job.Lost, "its lease ran out")
		if !allExited(b.Processes()) {
			r.Error("it is reported to have exited, and a process is left")
		}
	})
}

func TestAThawedMachineKills(t *testing.T) {
	eitherWay(t, func(r *rig) {
		b := r.breedBriefly()
		r.Close()
		r.pause(b.Processes()...)
		time.Sleep(b.Until - r.Now())
		// A renewal is waiting when it wakes, and must not save it.
		handle := supervisor.Adopt(b.Tree)
		defer handle.Close()
		handle.Amend(supervisor.Terms{Until: r.Now() + forever})
		r.signal(syscall.SIGCONT, b.Processes()...)
		r.awaitDeath(b.Processes()...)
	})
}

func TestRenewalsKeepATaskAcrossARestart(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	// A machine can be too slow for a short lease, but not for them all.
	for term := 2 * time.Second; term < patience; term *= 2 {
		b, ok := r.breed("env -i", term)
		if !ok {
			continue
		}
		first := b.Lease
		r.Close()
		r.open()
		b.Until = r.Now() + forever
		r.assign(b.Lease)
		r.assign(first) // Late, and repeated.
		time.Sleep(first.Until + time.Second - r.Now())
		if report := r.reportOf(first); report.State == job.Running && !slices.ContainsFunc(b.members, proc.Process.Exited) {
			return
		}
	}
	t.Fatalf("no task was kept: %+v", r.Reports())
}

func TestARestartLearnsOfExits(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	lease := r.start(shell("trap 'exit 7' USR1; echo up; while :; do sleep 0.1; done"))
	r.awaitLine(lease, "up")
	r.await("its ID", func() bool { return r.reportOf(lease).PID != 0 })
	task := proc.Of(r.reportOf(lease).PID)
	r.Close()
	r.signal(syscall.SIGUSR1, task)
	r.await("its keepers to leave", func() bool { return len(supervisor.Find(r.site.Dir)) == 0 })
	r.open()
	if report := r.ends(lease, job.Failed, "code 7"); report.ExitCode != 7 {
		t.Errorf("got %+v", report)
	}

	r.withdraw(lease)
	work := filepath.Join(r.site.folders.path(runID{lease.Task, lease.Epoch}), workDir)
	r.await("the work folder to go", func() bool { _, err := os.Stat(work); return err != nil })
	r.Close()
	r.open()
	if reports, lines := r.Reports(), r.printed(lease); len(reports) != 0 || !slices.Equal(lines, []string{"up"}) {
		t.Errorf("it reports %+v, and kept the output %q", reports, lines)
	}
}

// A token that has outlived its certificate is good only while the task's node reports its digest.
func TestATasksTokenDigestOutlastsARestartOfItsNode(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	lease := r.grant(shell("echo up; exec sleep 3000"))
	lease.Token = func() string { return "its token" }
	r.awaitLine(r.assign(lease), "up")
	before := r.reportOf(lease).TokenDigest
	r.Close()
	r.open()
	if after, want := r.reportOf(lease).TokenDigest, job.DigestOfToken("its token"); before != want || after != want {
		t.Errorf("the digest is %q, and was reported as %q before the restart and %q after", want, before, after)
	}
}

// A job's tokens may be revoked while its task's files are being fetched.
func TestATasksTokenIsMadeAfterItsFilesAreFetched(t *testing.T) {
	t.Parallel()
	var fetches atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { fetches.Add(1) }))
	t.Cleanup(server.Close)
	r := newRig(t, Settings{})
	spec := shell("echo $CELLSTONE_TOKEN; echo up; exec sleep 3000")
	spec.Files = []job.File{{Source: server.URL + "/empty", SHA256: fmt.Sprintf("%x", sha256.Sum256(nil))}}
	lease := r.grant(spec)
	lease.Token = func() string { return fmt.Sprint("fetched=", fetches.Load() > 0) }
	r.awaitLine(r.assign(lease), "up")
	if token := r.printed(lease)[0]; token != "fetched=true" {
		t.Errorf("the task's token says %s", token)
	}
}

func TestALeaseStartsAtMostOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	lease := r.start(shell("true"))
	r.ends(lease, job.Succeeded, "")
	r.withdraw(lease)
	r.await("it to be forgotten", func() bool { r.mu.Lock(); defer r.mu.Unlock(); return len(r.runs) == 0 })
	r.ends(r.assign(lease), job.Lost, "already had this lease")

	stale := r.grant(shell("true"))
	stale.Until = r.Now()
	if report := r.ends(r.assign(stale), job.Lost, "its lease ran out"); report.PID != 0 {
		t.Errorf("it started: %+v", report)
	}

	// The disk goes back to before the task, which is still running.
	b, _ := r.breed("env -i", 0)
	r.Close()
	r.check(RemoveAll(b.Dir))
	r.open()
	r.ends(r.assign(b.Lease), job.Lost, "its node restarted")
	r.awaitDeath(b.Processes()...)
	r.noCgroupIsLeft()
}

func TestAnEmptyDiskVouchesForNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	lease := r.grant(shell("true"))
	lease.Boot--
	r.assign(lease)
	if reports := r.Reports(); len(reports) > 0 && r.site.inDoubt() {
		t.Errorf("another machine may be running it, and this one says %+v", reports)
	}
	r.site.doubtEnds = 0
	r.ends(r.assign(lease), job.Lost, "its node restarted")
}

// A copy of a disk, like an empty one, may be in a new machine while the old one still runs the node's tasks. A
// scheduler that is told of an exit grants the task again at once.
func TestACopiedDiskReportsOnlyTheExitsThatItHasOnRecord(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	ended := r.start(shell("true"))
	r.ends(ended, job.Succeeded, "")
	b, _ := r.breed("", 0)
	r.Close()

	successor := &rig{T: t, config: r.config}
	successor.config.Dir = filepath.Join(t.TempDir(), "copy")
	r.check(exec.Command("cp", "-a", r.config.Dir, successor.config.Dir).Run())
	for range 2 { // A second start must be as careful as the first.
		successor.open()
		successor.ends(ended, job.Succeeded, "")
		if report := successor.reportOf(b.Lease); report.State != "" {
			t.Errorf("the task runs beside the original disk, and the copy says %+v", report)
		}
		successor.Close()
	}
	if slices.ContainsFunc(b.members, proc.Process.Exited) {
		t.Error("the copy's node has killed a task of the original's")
	}
}

// The folder has the same path here, as it would after a disk was attached to another machine or container.
func TestAMovedDiskReportsNoExitUntilTheLeaseHasRunOut(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(*origin){
		"another machine":   func(o *origin) { o.BootID = "another" },
		"another container": func(o *origin) { o.PIDNamespace = "pid:[1]" },
		"another user":      func(o *origin) { o.UID++ },
		"no origin":         func(o *origin) { *o = origin{} },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Settings{})
			lease := r.grant(shell("true"))
			left := record{runID: runID{lease.Task, lease.Epoch}, Origin: r.site.origin}
			move(&left.Origin)
			r.Close()
			dir, err := r.site.folders.create(left)
			r.check(err)
			r.open()
			r.Close() // From here on, only the test collects.
			hasWork := func() bool {
				r.collect()
				_, err := os.Stat(filepath.Join(dir, workDir))
				return err == nil
			}

			if reports := r.Reports(); len(reports) > 0 {
				t.Errorf("the task may run elsewhere, and the node says %+v", reports)
			}
			if !hasWork() && r.site.inDoubt() {
				t.Error("the task may still be using its work folder, which was deleted")
			}
			r.site.doubtEnds = 0
			if hasWork() {
				t.Error("the lease has run out, and the work folder is still there")
			}
		})
	}
}

func TestANewLeaseEndsTheOldOneFirst(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{noPIDNamespaces: true}) // The new run has to be able to see the old one.
	b, _ := r.breed("env -i", 0)
	next := r.grant(shell("for p in $OLD; do ! test -e /proc/$p || exit; done"))
	next.Task, next.Spec.Env = b.Lease.Task, map[string]string{}
	for _, line := range r.printed(b.Lease) {
		next.Spec.Env["OLD"] += line + " "
	}
	r.ends(r.assign(next), job.Succeeded, "")
}

// In a PID namespace the new run cannot see the old one, so it tries a lock that every process of the old run holds.
func TestANewLeaseFindsTheOldOnesLockReleased(t *testing.T) {
	eitherWay(t, func(r *rig) {
		lock := "exec 9<" + publicDir(r.T) + "; flock -n 9"
		old := r.start(shell(lock + " || exit; (setsid env -i sleep 3000 &); echo locked; exec sleep 3000"))
		r.awaitLine(old, "locked")
		r.ends(r.start(shell(lock)), job.Failed, "code 1")
		next := r.grant(shell(lock))
		next.Task = old.Task
		r.ends(r.assign(next), job.Succeeded, "")
	})
}

func TestWhatIsNotListedIsKilled(t *testing.T) {
	eitherWay(t, func(r *rig) {
		b, _ := r.breed("env -i", 0)
		r.withdraw(b.Lease)
		r.await("its report to go", func() bool { return len(r.Reports()) == 0 })
		if !allExited(b.members) {
			r.Error("it is no longer reported, and a process is left")
		}
	})
}

func TestNotice(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	notify := func(lease job.Lease, grace time.Duration) job.Lease {
		lease.Stop, lease.Grace = true, grace
		return r.assign(lease)
	}
	// The first process dies at once, and its child still has time to finish.
	polite := r.start(shell(`setsid sh -c 'trap "sleep 0.3; echo saved; exit" TERM; echo up; while :; do sleep 0.1; done' & wait`))
	r.awaitLine(polite, "up")
	if r.ends(notify(polite, forever), job.Stopped, "notice"); !slices.Contains(r.printed(polite), "saved") {
		t.Errorf("it printed %q", r.printed(polite))
	}

	deaf := r.start(shell("trap 'echo no' TERM; echo up; while :; do sleep 0.1; done"))
	r.awaitLine(deaf, "up")
	r.awaitLine(notify(deaf, forever), "no")
	if report := r.reportOf(r.assign(deaf)); report.State == job.Exited || report.Healthy {
		t.Errorf("under notice, it is %+v", report)
	}
	r.ends(notify(deaf, 0), job.Stopped, "notice")

	if report := r.ends(notify(r.grant(shell("true")), forever), job.Stopped, "notice"); report.PID != 0 {
		t.Errorf("it started: %+v", report)
	}
}
