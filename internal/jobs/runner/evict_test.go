//go:build e2e

package runner

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/cgroup"
	"github.com/cellstone/cellstone/internal/jobs/runner/sandbox"
	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

// holdMemory returns a task that fills a buffer, and then waits for ever to write it to a pipe.
func holdMemory(size string) job.Template {
	return shell("dd if=/dev/zero bs=" + size + " count=1 | { head -c1 >/dev/null; echo held; sleep 3000; }")
}

func (r *rig) mustRun(lease job.Lease) {
	r.Helper()
	if report := r.reportOf(lease); report.State != job.Running {
		r.Fatalf("a task that should have been left alone is %+v", report)
	}
}

func TestMemoryLimit(t *testing.T) {
	eitherWay(t, func(r *rig) {
		r.Log("cgroups:", r.site.cgroups)
		within, beyond := holdMemory("64M"), holdMemory("64M")
		within.Memory = 256 << 20
		beyond.Memory = 16 << 20
		spared := r.start(within)
		r.awaitLine(spared, "held")
		r.ends(r.start(beyond), job.Failed, "out of memory; its limit is 16 MiB")
		r.mustRun(spared)
	})
}

// Each of the two is within its own limit. The larger has stated its needs, so the smaller has to go.
func TestTasksTogetherStayWithinWhatTheNodeOffers(t *testing.T) {
	t.Parallel()
	for _, noCgroups := range []bool{false, true} {
		r := newRig(t, Settings{NoCgroups: noCgroups, Capacity: job.Resources{Memory: 256 << 20}})
		stated := holdMemory("160M")
		stated.Memory = 192 << 20
		spared := r.start(stated)
		r.awaitLine(spared, "held")
		r.ends(r.start(holdMemory("128M")), job.Failed, "the tasks on its node used more than the 256 MiB")
		r.mustRun(spared)
	}
}

func TestARestartedNodeSetsItsTasksLimitsAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	if r.site.cgroups.String() == "none" {
		t.Skip("there are no cgroups")
	}
	lease := r.start(job.Template{Command: job.Command{"sleep", "3000"}, CPU: job.Core / 2})
	r.await("its start", func() bool { return r.reportOf(lease).Healthy })
	group := r.supervisedRuns()[0].group()
	r.Close()
	r.check(group.SetLimits(cgroup.Limits{MilliCores: 900}))
	r.open()
	file := filepath.Join(group.CPU, "cpu.cfs_quota_us")
	if group.Unified != "" {
		file = filepath.Join(group.Unified, "cpu.max")
	}
	if quota, err := os.ReadFile(file); !strings.HasPrefix(string(quota), "50000") {
		t.Errorf("the quota of a task of half a core is %q, %v", quota, err)
	}
}

func TestTheKernelKillsTasksFirst(t *testing.T) {
	t.Parallel()
	own, _ := os.ReadFile("/proc/self/oom_score_adj")
	// The second line is the supervisor's score. It is restored just after the task starts.
	const script = `cat /proc/self/oom_score_adj
for i in $(seq 600); do grep -qx 1000 /proc/$PPID/oom_score_adj || break; sleep 0.1; done
cat /proc/$PPID/oom_score_adj`
	got := newRig(t, Settings{}).run(shell(script))
	if len(got) != 2 || got[0] != "1000" || got[1]+"\n" != string(own) {
		t.Errorf("the task and its supervisor have the scores %q", got)
	}
}

func TestTheTaskWithTheMostFilesIsEvictedFromAFullDisk(t *testing.T) {
	t.Parallel()
	const write = "head -c 8M /dev/urandom"
	for name, script := range map[string]string{
		"in its folder":     "mkdir a; " + write + " >a/b; chmod 500 a .",
		"in a deleted file": "exec 3>a; rm a; " + write + " >&3",

		"in a deleted file that it only reads": write + " >a; exec 3<a; rm a",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, Settings{})
			small := r.start(shell("head -c 1M /dev/urandom >a; echo written; exec sleep 3000"))
			large := r.start(shell(script + "; echo written; exec sleep 3000"))
			r.awaitLine(small, "written")
			r.awaitLine(large, "written")

			r.full.Store(true)
			r.ends(large, job.Failed, "too much disk space: its files took 8.")
			// Its lease is still assigned, as it is while a scheduler cannot record the exit.
			r.await("its files to go", func() bool {
				left, err := os.ReadDir(filepath.Join(r.site.folders.path(runID{large.Task, large.Epoch}), workDir))
				return err == nil && len(left) == 0
			})
			if evictions := r.diskEvictions(); len(evictions) > 0 {
				t.Errorf("a task within the allowance would be evicted too: %s", evictions[0].reason)
			}
			r.mustRun(small)
		})
	}
}

func TestADeletedFileThatATaskHasMappedIsCounted(t *testing.T) {
	t.Parallel()
	const python = "/usr/bin/python3"
	if _, err := os.Stat(python); err != nil {
		t.Skip("this test needs", python)
	}
	r := newRig(t, Settings{})
	small := r.start(shell("head -c 1M /dev/urandom >a; echo written; exec sleep 3000"))
	large := r.start(job.Template{Command: job.Command{python, "-u", "-c", `
import mmap, os, time
with open("a", "w+b") as file:
    file.write(os.urandom(8 << 20))
    file.flush()
    memory = mmap.mmap(file.fileno(), 0)
os.unlink("a")
os.closerange(3, 100)
print("written")
time.sleep(3000)`}})
	r.awaitLine(small, "written")
	r.awaitLine(large, "written")

	r.full.Store(true)
	r.await("an eviction", func() bool { return r.reportOf(large).State == job.Exited || r.reportOf(small).State == job.Exited })
	r.mustRun(small)
	r.ends(large, job.Failed, "too much disk space: its files took 8.")
}

func TestATasksTemporaryFilesAreCountedAndDeleted(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	var shared, own syscall.Stat_t
	if syscall.Stat("/var/tmp", &shared) != nil || syscall.Stat(r.site.Dir, &own) != nil || shared.Dev != own.Dev {
		t.Skip("/var/tmp is on another file system")
	}
	commands := []string{"mktemp"}
	if r.site.user != nil && sandbox.CanMount() && !strings.HasPrefix(r.site.Dir, "/var/tmp/") {
		commands = append(commands, "mktemp -p /var/tmp")
	}
	for _, command := range commands {
		lease := r.start(shell("name=$(" + command + "); head -c 8M /dev/urandom >$name; echo $name; exec sleep 3000"))
		r.await("a name", func() bool { return len(r.printed(lease)) > 0 })
		name := r.printed(lease)[0]
		t.Cleanup(func() { os.Remove(name) })
		r.Runner.mu.Lock()
		writer := r.runs[runID{lease.Task, lease.Epoch}]
		r.Runner.mu.Unlock()
		if used := writer.diskUsage(); used.bytes < 8<<20 {
			t.Errorf("%s: the task is charged for %v", command, used.bytes)
		}
		r.withdraw(lease)
		<-writer.exited
		if _, err := os.Stat(name); err == nil {
			t.Errorf("%s: %s has outlasted its task", command, name)
		}
	}
}

// No path to these files is short enough for the kernel to take, so the runner cannot measure them.
func TestATaskWhoseFilesCannotBeCountedIsEvictedFromAFullDisk(t *testing.T) {
	t.Parallel()
	const script = `name=$(printf %0200d 0)
mkdir deep; head -c 8M /dev/urandom >deep/file
for i in $(seq 30); do mkdir outer; mv deep outer/$name; mv outer deep; done
echo written; exec sleep 3000`
	r := newRig(t, Settings{})
	small := r.start(shell("head -c 1M /dev/urandom >a; echo written; exec sleep 3000"))
	deep := r.start(shell(script))
	r.awaitLine(small, "written")
	r.awaitLine(deep, "written")

	r.full.Store(true)
	r.ends(deep, job.Failed, "some of its files cannot be counted")
	r.mustRun(small)
}

func TestTheTaskWithTheMostFilesIsEvictedWhenInodesRunOut(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	large := r.start(shell("head -c 8M /dev/urandom >a; echo written; exec sleep 3000"))
	many := r.start(shell("seq 2000 | xargs touch; echo written; exec sleep 3000"))
	r.awaitLine(large, "written")
	r.awaitLine(many, "written")

	r.fewInodes.Store(true)
	r.ends(many, job.Failed, "too much disk space: it had 20")
	if evictions := r.diskEvictions(); len(evictions) > 0 {
		t.Errorf("a task with few files would be evicted too: %s", evictions[0].reason)
	}
	r.mustRun(large)
}

// A task that fills the disk often fails at once by itself. Its space is then about to come back, and ending another
// task would be needless.
func TestNoTaskIsEvictedForTheFilesOfOneThatHasEnded(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	neighbor := r.start(shell("head -c 8M /dev/urandom >a; echo written; exec sleep 3000"))
	r.awaitLine(neighbor, "written")

	// The many folders make the deletion last for several polls. The large file has the last name, so it goes last.
	filler := r.grant(shell("head -c 16M /dev/urandom >a; seq 15000 | xargs mkdir"))
	work := filepath.Join(r.site.folders.path(runID{filler.Task, filler.Epoch}), workDir)
	var ended atomic.Bool
	r.fullWhile.Store(new(func() bool {
		if !ended.Load() {
			return false
		}
		left, _ := os.ReadDir(work)
		return len(left) > 0
	}))
	r.ends(r.assign(filler), job.Succeeded, "")
	ended.Store(true)
	r.withdraw(filler) // The scheduler has recorded the exit.
	r.collect()
	r.await("its files to go", func() bool { return r.config.Room() == nil })

	// The poll that finds room again comes after any eviction has ended.
	time.Sleep(maxPollPause)
	r.await("the runner to find room", func() bool { return r.site.room() == nil })
	r.mustRun(neighbor)
}

// A child that is made by vfork has its parent's whole address space until it runs another program. Most languages
// start programs that way. Here the child stays in that state, because it has to open a pipe that nobody writes to.
func TestAChildThatSharesItsParentsMemoryIsNotCountedAgain(t *testing.T) {
	t.Parallel()
	const python = "/usr/bin/python3"
	if _, err := os.Stat(python); err != nil {
		t.Skip(err)
	}
	const script = `import os
held = b"x" * (160 << 20)
os.mkfifo("pipe")
os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, "pipe", os.O_RDONLY, 0)])`
	r := newRig(t, Settings{NoCgroups: true})
	task := r.start(job.Template{Command: job.Command{python, "-c", script}, Memory: 256 << 20})
	r.await("the child", func() bool {
		trees := supervisor.Find(r.site.folders.path(runID{task.Task, task.Epoch}))
		return len(trees) == 1 && len(trees[0].Task) == 2 || r.reportOf(task).State == job.Exited
	})
	if evictions := r.memoryEvictions(); len(evictions) > 0 {
		t.Errorf("a task that holds 160 MiB would be evicted: %s", evictions[0].reason)
	}
	r.mustRun(task)
}

func TestMemoryThatWorkersShareIsCountedOnce(t *testing.T) {
	t.Parallel()
	const perl, fill, fork = "/usr/bin/perl", `my $kept = "x"; $kept x= 20 << 20; `, `fork; fork; fork; `
	if _, err := os.Stat(perl); err != nil {
		t.Skip(err)
	}
	r := newRig(t, Settings{NoCgroups: true})
	start := func(script string) job.Lease {
		return r.start(job.Template{Command: job.Command{perl, "-e", script + `syswrite STDOUT, "ready\n"; sleep 3000`}, Memory: 100 << 20})
	}
	task := start(fill + fork)
	r.await("the workers", func() bool { return len(r.printed(task)) == 8 || r.reportOf(task).State == job.Exited })
	if evictions := r.memoryEvictions(); len(evictions) > 0 {
		t.Errorf("a task that holds 20 MiB would be evicted: %s", evictions[0].reason)
	}
	r.mustRun(task)
	if _, known := proc.Of(os.Getpid()).OwnMemory(); known {
		r.ends(start(fork+fill), job.Failed, "out of memory")
	}
}

// The kernel kills only the child, and the shell then exits with 0 at once. No poll can see so short a peak, so this is
// only demanded where there are cgroups.
func TestATaskWhoseChildRanOutOfMemoryFailsThoughItExitsWithZero(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	if r.site.cgroups.String() == "none" {
		t.Skip("there are no cgroups")
	}
	hog := shell("dd if=/dev/zero of=/dev/null bs=64M count=1; true")
	hog.Memory = 16 << 20
	r.ends(r.start(hog), job.Failed, "out of memory; its limit is 16 MiB")
	hog.Memory = 256 << 20
	r.run(hog)
}

// The task whose files take the most space is the one to go, even if it is still fetching them.
func TestATaskIsChargedForTheFilesThatItIsFetching(t *testing.T) {
	t.Parallel()
	large := make([]byte, 48<<20)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.URL.Path == "/large" {
			w.Write(large)
		} else {
			<-req.Context().Done()
		}
	}))
	t.Cleanup(server.Close)
	r := newRig(t, Settings{NoCgroups: true})
	small := r.start(shell("head -c 5M /dev/urandom >a; echo written; exec sleep 3000"))
	r.awaitLine(small, "written")
	greedy := r.start(job.Template{Command: job.Command{"true"}, Files: []job.File{
		{Source: server.URL + "/large", SHA256: fmt.Sprintf("%x", sha256.Sum256(large))},
		{Source: server.URL + "/slow", SHA256: strings.Repeat("a", 64)},
	}})
	r.await("the second file", func() bool { return r.reportOf(greedy).Reason == "fetching slow" })

	r.fullWhile.Store(new(func() bool { return r.reportOf(greedy).State != job.Exited }))
	r.await("an eviction", func() bool { return r.reportOf(small).State == job.Exited || r.reportOf(greedy).State == job.Exited })
	r.mustRun(small)
	r.ends(greedy, job.Failed, "too much disk space")
}

// Otherwise the failure would cost the job no retry, and it would fill one disk after another for ever.
func TestATaskWhoseFileFillsTheDiskFailsThroughItsOwnFault(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		w.Write(make([]byte, 16<<20))
		for block := make([]byte, 64<<10); req.Context().Err() == nil; time.Sleep(time.Millisecond) {
			w.Write(block)
		}
	}))
	t.Cleanup(server.Close)
	r := newRig(t, Settings{NoCgroups: true})
	cache := filepath.Join(r.site.Dir, cacheDir)
	r.fullWhile.Store(new(func() bool {
		parts, _ := os.ReadDir(cache)
		for _, part := range parts {
			if info, err := part.Info(); err == nil && info.Size() > 8<<20 {
				return true
			}
		}
		return false
	}))
	r.ends(r.start(fetching(server.URL+"/endless", "")), job.Failed, "too much disk space")
	r.await("the node to take tasks again", func() bool { return r.Fitness().Problem == "" })
}
