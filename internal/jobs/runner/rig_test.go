//go:build e2e

package runner

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

const (
	// patience is for anything that takes moments. No test asserts speed.
	patience = 3 * time.Minute

	// forever outlasts patience, so a death that a test sees is not the lease's doing.
	forever = 20 * time.Minute
)

// Root runs the tests twice: as itself, and as an ordinary user.
func TestMain(m *testing.M) {
	code := m.Run()
	if code == 0 && os.Geteuid() == 0 {
		if err := runAsNobody(); err != nil {
			fmt.Println("as an ordinary user:", err)
			code = 1
		}
	}
	os.Exit(code)
}

func runAsNobody() error {
	// The kernel's link works even though the path to this program is private.
	self, err := os.Open("/proc/self/exe")
	if err != nil {
		return err
	}
	defer self.Close()
	info, _ := self.Stat()
	self.Chmod(info.Mode() | 0o555)
	cmd := exec.Command("/proc/self/fd/3")
	for _, name := range []string{"test.run", "test.v", "test.parallel", "test.timeout", "test.count"} {
		cmd.Args = append(cmd.Args, fmt.Sprintf("-%s=%v", name, flag.Lookup(name).Value))
	}
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = "/", []string{"PATH=" + defaultPath}, os.Stdout, os.Stderr, []*os.File{self}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	return cmd.Run()
}

// A rig is a node with no scheduler but the test. Its data lies in a private
// folder, as it would under /root.
type rig struct {
	*testing.T
	*Runner
	config Config
	full   atomic.Bool
	leases []job.Lease
	epoch  job.LeaseEpoch

	fullWhile atomic.Pointer[func() bool] // If it is set, the disk is also full whenever it returns true.
	fewInodes atomic.Bool
}

func newRig(t *testing.T, settings Settings) *rig {
	r := &rig{T: t}
	r.config = Config{Settings: settings, Dir: filepath.Join(t.TempDir(), "data"), Node: "n1", Addr: "127.0.0.1:7400", Logger: slog.New(slog.DiscardHandler)}
	r.config.DiskAllowance = 4 << 20
	r.config.Room = func() error {
		if r.fewInodes.Load() {
			return ErrFewInodes
		}
		isFull := r.fullWhile.Load()
		if r.full.Load() || isFull != nil && (*isFull)() {
			return errors.New("the disk is full")
		}
		return nil
	}
	r.check(errors.Join(os.Chmod(filepath.Dir(r.config.Dir), 0o700), os.Mkdir(r.config.Dir, 0o755)))
	r.open()
	t.Cleanup(func() {
		r.Close()
		logs, _ := filepath.Glob(r.site.folders.dir + "/*/supervisor.log")
		for _, name := range logs {
			if text, _ := os.ReadFile(name); len(text) > 0 {
				t.Errorf("%s: %s", name, text)
			}
		}
		r.check(errors.Join(Sweep(context.Background(), r.site.Dir), RemoveAll(r.site.Dir)))
	})
	return r
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) open() {
	var err error
	r.Runner, err = Open(r.config)
	r.check(err)
}

func shell(script string) job.Template { return job.Template{Command: job.Command{"sh", "-c", script}} }

// grant returns a lease on a task of its own.
func (r *rig) grant(spec job.Template) job.Lease {
	r.epoch++
	order := job.Assignment{Task: job.TaskID{Job: "test", Index: int(r.epoch)}, Epoch: r.epoch, Boot: r.Fitness().Boot, Spec: spec}
	order.Token = func() string { return "" }
	return job.Lease{Assignment: order, Until: r.Now() + forever}
}

// assign adds a lease to those listed, or replaces it.
func (r *rig) assign(lease job.Lease) job.Lease {
	r.drop(lease)
	r.leases = append(r.leases, lease)
	r.Assign(r.leases)
	return lease
}

func (r *rig) drop(lease job.Lease) {
	r.leases = slices.DeleteFunc(r.leases, func(l job.Lease) bool { return l.Task == lease.Task && l.Epoch == lease.Epoch })
}

func (r *rig) withdraw(lease job.Lease) { r.drop(lease); r.Assign(r.leases) }

func (r *rig) start(spec job.Template) job.Lease { return r.assign(r.grant(spec)) }

func (r *rig) await(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("gave up waiting for %s; the reports are %+v", what, r.Reports())
		}
	}
}

func (r *rig) reportOf(lease job.Lease) job.Report {
	for _, report := range r.Reports() {
		if report.Task == lease.Task && report.Epoch == lease.Epoch {
			return report
		}
	}
	return job.Report{}
}

// ends waits for a task's exit, which must have this outcome and a reason that
// holds this text.
func (r *rig) ends(lease job.Lease, outcome job.Outcome, reason string) job.Report {
	r.Helper()
	r.await("an exit", func() bool { return r.reportOf(lease).State == job.Exited })
	report := r.reportOf(lease)
	if report.Outcome != outcome || !strings.Contains(report.Reason, reason) {
		r.Fatalf("got %+v, and want %s: %q; it printed %q", report, outcome, reason, r.printed(lease))
	}
	return report
}

func (r *rig) printed(lease job.Lease) (lines []string) {
	req := adminapi.OutputRequest{Job: lease.Task.Job, Task: &lease.Task.Index, FirstEpoch: lease.Epoch}
	for more := true; more; {
		page, err := r.Runner.Output(r.Context(), req)
		r.check(err)
		for _, line := range page.Lines {
			lines = append(lines, line.Text)
		}
		req.Cursor, more = page.Cursor, page.More
	}
	return lines
}

// run returns what a task that succeeds has printed.
func (r *rig) run(spec job.Template) []string {
	r.Helper()
	lease := r.start(spec)
	r.ends(lease, job.Succeeded, "")
	return r.printed(lease)
}

func (r *rig) awaitLine(lease job.Lease, line string) {
	r.Helper()
	r.await(strconv.Quote(line), func() bool { return slices.Contains(r.printed(lease), line) })
}

// Each member of a brood prints its ID and sleeps. They are a plain child, an
// orphan, and an orphan in a session of its own.
const brood = `sleep 3000 & echo $!
(sleep 3000 & echo $!)
(setsid sh -c 'echo $$; exec %s sleep 3000' &)
echo $$; wait`

// A bred task has a brood.
type bred struct {
	job.Lease
	supervisor.Tree
	members []proc.Process
}

// breed starts a brood, whose last member first runs disguise. It reports false if
// the lease ran out before all were there.
func (r *rig) breed(disguise string, term time.Duration) (b bred, ok bool) {
	r.Helper()
	b.Lease = r.grant(shell(fmt.Sprintf(brood, disguise)))
	b.Until = r.Now() + cmp.Or(term, forever)
	r.assign(b.Lease)
	r.await("the brood", func() bool {
		report := r.reportOf(b.Lease)
		return report.State == job.Exited || report.State == job.Running && len(r.printed(b.Lease)) == 4
	})
	b.Tree = r.treeOf(b.Lease)
	for _, line := range r.printed(b.Lease) {
		b.members = append(b.members, r.processCalled(line, b.Tree))
	}
	if term != 0 && r.Now() >= b.Until-supervisor.KillMargin {
		return b, false
	}
	if len(b.members) != 4 || len(b.Tree.Task) < 4 || slices.ContainsFunc(b.members, proc.Process.Exited) {
		r.Fatalf("the brood is %+v, its tree %+v, and its report %+v", b.members, b.Tree, r.reportOf(b.Lease))
	}
	return b, true
}

func (r *rig) treeOf(lease job.Lease) supervisor.Tree {
	for _, tree := range supervisor.Find(r.site.folders.path(runID{lease.Task, lease.Epoch})) {
		return tree
	}
	return supervisor.Tree{}
}

// processCalled returns the process that a task knows by this ID. If there is none, the result has exited.
func (r *rig) processCalled(id string, tree supervisor.Tree) proc.Process {
	if !r.site.pidNamespace {
		pid, _ := strconv.Atoi(id)
		return proc.Of(pid)
	}
	// The line has the process's ID in each namespace, the innermost last.
	innermost := regexp.MustCompile(`(?m)^NSpid:.*\s` + regexp.QuoteMeta(id) + `$`)
	for _, p := range tree.Task {
		if status, _ := os.ReadFile(p.Path("status")); innermost.Match(status) {
			return p
		}
	}
	return proc.Process{}
}

// breedBriefly gives a brood the shortest lease in which this machine can start it.
func (r *rig) breedBriefly() bred {
	for term := 2 * time.Second; ; term *= 2 {
		if b, ok := r.breed("env -i", term); ok {
			return b
		}
	}
}

func allExited(processes []proc.Process) bool {
	return !slices.ContainsFunc(processes, func(p proc.Process) bool { return !p.Exited() })
}

func (r *rig) awaitDeath(processes ...proc.Process) {
	r.Helper()
	r.await(fmt.Sprint("the death of ", processes), func() bool { return allExited(processes) })
}

func (r *rig) signal(signal syscall.Signal, processes ...proc.Process) {
	r.check(proc.Signal(processes, signal))
}

func (r *rig) pause(processes ...proc.Process) {
	r.signal(syscall.SIGSTOP, processes...)
	for _, p := range processes {
		r.await("a pause", p.Frozen)
	}
}

// eitherWay runs a test with cgroups, where there are any, and without. Root also runs it without PID namespaces.
func eitherWay(t *testing.T, test func(*rig)) {
	t.Parallel()
	for _, off := range []bool{false, true} {
		t.Run(fmt.Sprint("no-cgroups=", off), func(t *testing.T) {
			withAndWithoutPIDNamespaces(t, Settings{NoCgroups: off}, test)
		})
	}
}

// withAndWithoutPIDNamespaces runs a test once for an ordinary user, who never has them.
func withAndWithoutPIDNamespaces(t *testing.T, settings Settings, test func(*rig)) {
	t.Parallel()
	for _, off := range []bool{false, true} {
		if off && os.Geteuid() != 0 {
			return
		}
		t.Run(fmt.Sprint("no-pid-namespaces=", off), func(t *testing.T) {
			t.Parallel()
			own := settings
			own.noPIDNamespaces = off
			test(newRig(t, own))
		})
	}
}
