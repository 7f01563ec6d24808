//go:build e2e

package runner

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/cgroup"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func (r *rig) startBesideStore(script string) job.Lease {
	lease := r.grant(shell(script))
	lease.Class = job.BesideStore
	return r.assign(lease)
}

func TestANodeWithoutCgroupsRunsNoTaskBesideItsStore(t *testing.T) {
	r := newRig(t, Settings{NoCgroups: true})
	if r.Fitness().Confines {
		t.Error("it says that it confines tasks")
	}
	r.ends(r.startBesideStore("true"), job.Lost, "cannot limit")
}

func TestATaskBesideTheStoreIsLimited(t *testing.T) {
	r := newRig(t, Settings{})
	if !r.Fitness().Confines {
		t.Skip("this user cannot limit I/O with cgroups here")
	}
	// At its rate, this one write would outlast the test's patience, and the task cannot die before it has ended.
	lease := r.startBesideStore("dd if=/dev/zero of=f bs=250M count=1 oflag=direct & dd if=/dev/zero of=g bs=250M count=1 oflag=direct; sleep 1000")
	r.await("a start", func() bool { return r.reportOf(lease).State == job.Running })
	r.mu.Lock()
	group, pid := r.runs[runID{lease.Task, lease.Epoch}].group(), r.runs[runID{lease.Task, lease.Epoch}].handle.Status().PID
	r.mu.Unlock()
	want := map[string]string{filepath.Join(group.Unified, "io.max"): "wbps=2097152", filepath.Join(group.Unified, "cgroup.procs"): fmt.Sprint(pid)}
	if group.Unified == "" {
		want = map[string]string{filepath.Join(group.IO, "blkio.throttle.write_bps_device"): " 2097152", filepath.Join(group.IO, "cgroup.procs"): fmt.Sprint(pid)}
	}
	for name, part := range want {
		if text, err := os.ReadFile(name); !strings.Contains(string(text), part) {
			t.Errorf("%s holds %q, without %q: %v", name, text, part, err)
		}
	}
	time.Sleep(2 * time.Second)
	r.withdraw(lease)
	r.await("the removal of its cgroups", func() bool { return len(existing(group)) == 0 })

	r.ends(r.startBesideStore("fallocate -l 1100M large && sleep 1000"), job.Failed, "its files took over 1.0 GiB")
	if !group.LimitsBufferedWrites() {
		r.ends(r.startBesideStore("while dd if=/dev/zero of=f bs=1M count=32; do rm f; sleep 0.05; done"), job.Failed, "it wrote over 2.0 MiB a second")
	}
}

func TestTheLoadOfTasksBesideTheStoreIsMeasured(t *testing.T) {
	r := newRig(t, Settings{})
	if !r.Fitness().Confines {
		t.Skip("this user cannot limit I/O with cgroups here")
	}
	lease := r.startBesideStore("while :; do :; done")
	r.await("a load", func() bool { return r.PreemptibleLoad() > 0 })
	r.withdraw(lease)
	r.await("its end", func() bool { return r.PreemptibleLoad() == 0 })
}

func TestOutputIsOnlyForItsTeam(t *testing.T) {
	r, spec := newRig(t, Settings{}), shell("echo private")
	spec.Delegation.Team = "search"
	r.run(spec)
	for team, want := range map[string]int{"search": 1, "ads": 0} {
		if page, _ := r.Runner.Output(t.Context(), adminapi.OutputRequest{Job: "test", Teams: []string{team}}); len(page.Lines) != want {
			t.Errorf("team %s reads %v", team, page.Lines)
		}
	}
}

func existing(g cgroup.Group) (dirs []string) {
	for _, dir := range []string{g.Unified, g.Memory, g.CPU, g.IO} {
		if _, err := os.Stat(dir); err == nil {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}
