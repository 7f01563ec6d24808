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
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/jobs/runner/sandbox"
	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

func needRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can keep tasks apart")
	}
}

// publicDir returns a folder that any user may enter.
func publicDir(t *testing.T) string {
	dir, err := os.MkdirTemp("/tmp", "cellstone-test-")
	if err == nil {
		t.Cleanup(func() { os.RemoveAll(dir) })
		err = os.Chmod(dir, 0o777|os.ModeSticky)
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

// An ordinary user's task reaches everything, which shows that the attempts are sound. The node must then say so.
func TestATaskCannotReachAnotherUnlessItsNodeSaysSo(t *testing.T) {
	withAndWithoutPIDNamespaces(t, Settings{}, func(r *rig) {
		outside := filepath.Join(publicDir(r.T), "private")
		victim := r.grant(shell("umask 77; echo secret >private; echo secret >" + outside + "; echo ready; exec sleep 3000"))
		victim.Token = func() string { return "the-neighbors-token" }
		r.awaitLine(r.assign(victim), "ready")
		r.await("its last program", func() bool { return proc.Of(r.reportOf(victim).PID).Args()[0] == "sleep" })

		// The thief is on another node of the same machine.
		other := newRig(r.T, r.config.Settings)
		work := filepath.Join(r.site.folders.path(runID{victim.Task, victim.Epoch}), workDir)
		script := fmt.Sprintf(`exec 2>/dev/null
grep -q the-neighbors-token /proc/%[1]d/environ && echo token
grep -q secret /proc/%[1]d/cwd/private && echo cwd
grep -q secret %[2]s/private && echo work
grep -q secret %[3]s && echo outside
kill -0 %[1]d && echo signals
true`, r.reportOf(victim).PID, work, outside)
		var want []string
		if os.Geteuid() != 0 {
			want = []string{"token", "cwd", "work", "outside", "signals"}
		}
		for _, node := range []*rig{r, other} {
			if reached := node.run(shell(script)); !slices.Equal(reached, want) {
				r.Errorf("a task reached its neighbor's %q, and want %q", reached, want)
			}
		}
		if exposure := r.Fitness().Exposure; (exposure == "") != (want == nil) {
			r.Errorf("tasks reach %q, and the node says %q", want, exposure)
		}
	})
}

func TestATaskSeesOnlyItsOwnProcessesWhereTheNodeMayMakeANamespace(t *testing.T) {
	if os.Geteuid() != 0 || !sandbox.CanMakePIDNamespace() {
		t.Skip("this process may not make a PID namespace")
	}
	t.Parallel()
	r := newRig(t, Settings{})
	lease := r.start(shell("echo /proc/[0-9]*; echo /proc/1 /proc/$$; echo listed; exec sleep 3000"))
	r.awaitLine(lease, "listed")
	if lines := r.printed(lease); lines[0] != lines[1] {
		t.Errorf("beside its supervisor and itself, it sees %q", lines)
	}
	// An operator is outside the namespace, and needs the ID that works there.
	r.await("its ID", func() bool { return r.reportOf(lease).PID != 0 })
	if task := r.treeOf(lease).Task; len(task) != 1 || task[0].PID != r.reportOf(lease).PID {
		t.Errorf("its processes are %v, and its report is %+v", task, r.reportOf(lease))
	}
}

func TestTasksThatAreToldToShareAUserDoAndTheNodeSaysSo(t *testing.T) {
	needRoot(t)
	withAndWithoutPIDNamespaces(t, Settings{User: "4321"}, func(r *rig) {
		if lines := r.run(shell("id -u")); !slices.Equal(lines, []string{"4321"}) {
			r.Errorf("it runs as %q", lines)
		}
		if exposure := r.Fitness().Exposure; !strings.Contains(exposure, "share the user 4321") {
			r.Errorf("the node says %q", exposure)
		}
	})
}

// Root in a container usually may neither mount nor look into the processes of other users. This runs the tests that
// depend on those two rights again without them.
func TestRootInAContainerKeepsTasksApartAndMeasuresTheirFiles(t *testing.T) {
	needRoot(t)
	t.Parallel()
	const tests = "^(TestATaskCannotReachAnotherUnlessItsNodeSaysSo|TestTheTaskWithTheMostFilesIsEvictedFromAFullDisk|" +
		"TestSharedMemoryEndsWithItsTask|TestMemoryThatWorkersShareIsCountedOnce|TestAChildThatSharesItsParentsMemoryIsNotCountedAgain)$"
	done := make(chan struct{})
	sandbox.OnOwnThread(func() {
		defer close(done)
		for _, capability := range []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_SYS_PTRACE} {
			unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0) // It binds the programs that this thread starts.
		}
		if output, err := exec.Command("/proc/self/exe", "-test.run="+tests).CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
	})
	<-done
}

// startAs starts a process that belongs to no run of this node, and holds no ticket that this node can see.
func startAs(t *testing.T, uid int) *exec.Cmd {
	stranger := exec.Command("sleep", "3000")
	stranger.Dir = "/"
	stranger.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(uid), Gid: nobodyID}}
	if err := stranger.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		stranger.Process.Kill()
		stranger.Wait()
	})
	return stranger
}

func TestARunGetsNoUserIDThatAProcessOrAnAccountHas(t *testing.T) {
	needRoot(t)
	t.Parallel()
	// reserveOnly reports whether a node that has just this ID to give would give it.
	reserveOnly := func(uid int) bool {
		node := isolation{user: &sandbox.User{UID: uid - 1}, userIDs: idRange{first: uid - 1, count: 2}}
		_, ticket, err := node.reserveUser()
		ticket.Close()
		return err == nil
	}
	node, err := chooseIsolation(Settings{})
	if err != nil {
		t.Fatal(err)
	}
	free, ticket, err := node.reserveUser()
	if err != nil {
		t.Fatal(err)
	}
	startAs(t, free.UID)
	ticket.Close()
	if reserveOnly(free.UID) {
		t.Errorf("a run got the user ID %d, which a process has", free.UID)
	}
	const daemonID = 1 // Linux distributions give it to the account daemon or bin.
	if hasAccount(daemonID) && reserveOnly(daemonID) {
		t.Errorf("a run got the user ID %d, which an account has", daemonID)
	}
}

// A node in a container cannot see the host's processes, so two runs can still have one user ID by chance.
func TestARunWithAPIDNamespaceKillsNothingOutsideIt(t *testing.T) {
	if os.Geteuid() != 0 || !sandbox.CanMakePIDNamespace() {
		t.Skip("this process may not make a PID namespace")
	}
	t.Parallel()
	r := newRig(t, Settings{})
	b := r.breedBriefly()
	r.Close()
	proc.Signal([]proc.Process{b.Supervisor}, syscall.SIGSTOP) // So the guard has to do the killing.
	stranger := startAs(t, r.runs[runID{b.Lease.Task, b.Epoch}].user.UID)
	r.awaitDeath(b.Processes()...)
	stranger.Process.Signal(syscall.SIGTERM) // The first signal that ends a process is the one that is reported.
	stranger.Wait()
	if stranger.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGTERM {
		t.Error("the guard killed a process that only had the same user ID as its task")
	}
}

// A job's files are the node's until the last of them has arrived, so the owner of a status proves nothing.
func TestAStatusThatAJobFetchedKillsNobody(t *testing.T) {
	withAndWithoutPIDNamespaces(t, Settings{NoCgroups: true}, func(r *rig) {
		victim := exec.Command("sleep", "3000")
		r.check(victim.Start())
		defer victim.Wait()
		defer victim.Process.Kill()

		group := r.TempDir() // Any task could write such a list in /tmp.
		r.check(os.WriteFile(filepath.Join(group, "cgroup.procs"), fmt.Append(nil, victim.Process.Pid), 0o644))
		status := fmt.Sprintf(`{"cgroup": {"memory": %q}}`, group)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			if req.URL.Path == "/status-v1" {
				fmt.Fprint(w, status)
			} else {
				<-req.Context().Done()
			}
		}))
		defer server.Close()
		sum := fmt.Sprintf("%x", sha256.Sum256([]byte(status)))
		forger := r.start(job.Template{Command: job.Command{"true"}, Files: []job.File{
			{Source: server.URL + "/status-v1", SHA256: sum},
			{Source: server.URL + "/status-v1", SHA256: sum, To: "tasks/test.1.1/status-v1"},
			{Source: server.URL + "/never", SHA256: strings.Repeat("a", 64)},
		}})
		r.await("the last file", func() bool { return r.reportOf(forger).Reason == "fetching never" })
		work := filepath.Join(r.site.folders.path(runID{forger.Task, forger.Epoch}), workDir)
		r.startMarked(work)
		r.startMarked(work + "/tasks/test.1.1")

		r.Close()
		r.open()
		if proc.Of(victim.Process.Pid).Exited() {
			r.Error("as it restarted, the node killed a process that a job had named")
		}
	})
}

// startMarked starts a task whose process claims to belong to the run that has this folder.
func (r *rig) startMarked(dir string) job.Lease {
	lease := r.start(shell("exec env CELLSTONE_SUPERVISOR=" + dir + " sh -c 'echo marked; sleep 3000; true'"))
	r.awaitLine(lease, "marked")
	return lease
}

func TestAForgedMarkChangesNoRun(t *testing.T) {
	withAndWithoutPIDNamespaces(t, Settings{}, func(r *rig) {
		b, _ := r.breed("", 0)
		for _, dir := range []string{r.site.Dir, r.site.folders.dir, b.Dir, b.Dir + "0"} {
			r.startMarked(dir)
		}
		if task := r.treeOf(b.Lease).Task; len(task) != len(b.members) {
			r.Errorf("the run has the processes %v, and want %v", task, b.members)
		}
		r.Close()
		r.open()
		if trees := supervisor.Find(r.site.Dir); len(trees) != 5 || slices.ContainsFunc(b.members, proc.Process.Exited) {
			r.Errorf("of five tasks, a restart has left %v", trees)
		}
	})
}

// Only a node that is not root lets a task write its own status. Even then, the status must not choose a victim.
func TestARunsCgroupFollowsFromItsName(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	b, _ := r.breed("env -i", 0)
	r.Close()
	neighbors := (&run{site: r.site}).plan(b.Dir, job.Assignment{}, "").Group
	forged := r.site.folders.path(runID{job.TaskID{Job: "forged"}, 1})
	r.check(os.Mkdir(forged, 0o700))
	lookalike := filepath.Join(t.TempDir(), supervisor.GroupName(forged))
	r.check(os.Mkdir(lookalike, 0o700))
	r.check(os.WriteFile(filepath.Join(lookalike, "cgroup.procs"), fmt.Append(nil, b.members[0].PID), 0o600))

	for _, group := range []string{neighbors.Unified, neighbors.Memory, lookalike} {
		r.check(os.WriteFile(filepath.Join(forged, "status-v1"), fmt.Appendf(nil, `{"cgroup": {"memory": %q}}`, group), 0o600))
		r.check(supervisor.Sweep(t.Context(), forged))
		if slices.ContainsFunc(b.members, proc.Process.Exited) {
			t.Fatalf("a status that names %s has killed another task", group)
		}
	}
}

func TestNoJobGetsAFileThatIsHiddenFromTasks(t *testing.T) {
	needRoot(t)
	t.Parallel()
	const content = "echo join-token"
	dir := publicDir(t)
	config := filepath.Join(dir, "node.yaml")
	write := func(path string, mode os.FileMode) {
		if err := os.WriteFile(path, []byte(content), mode); err != nil || os.Chmod(path, mode) != nil {
			t.Fatal(path, err)
		}
	}
	write(config, 0o644)
	r := newRig(t, Settings{Secrets: []string{config}})

	// An editor renames a new file into place, with the mode of the old. That ends the mount which hid the file.
	reader := r.start(shell("trap 'cat " + config + "; exit 0' USR1; echo up; while :; do sleep 0.1; done"))
	r.awaitLine(reader, "up")
	r.await("its ID", func() bool { return r.reportOf(reader).PID != 0 })
	info, err := os.Stat(config)
	r.check(err)
	write(config+".new", info.Mode())
	r.check(os.Rename(config+".new", config))
	r.signal(syscall.SIGUSR1, proc.Of(r.reportOf(reader).PID))
	if r.ends(reader, job.Succeeded, ""); slices.Contains(r.printed(reader), content) {
		t.Error("a task read the file after it was edited")
	}

	// Somebody opens the file to all again. No name for it is a source, and no error gives its checksum away.
	r.check(os.Chmod(config, 0o644))
	r.check(os.Symlink(config, dir+"/symbolic"))
	r.check(os.Link(config, dir+"/hard"))
	for _, source := range []string{config, dir + "/symbolic", dir + "/hard"} {
		r.ends(r.start(fetching(source, "a guess")), job.Failed, "permission denied")
		r.ends(r.start(fetching(source, content)), job.Failed, "permission denied")
	}
	write(dir+"/public", 0o644)
	r.run(fetching(dir+"/public", content))
}

// No run has nobody's ID, so a job must not be able to fetch nobody's files either.
func TestAJobFetchesOnlyWhatItsTasksCouldRead(t *testing.T) {
	needRoot(t)
	t.Parallel()
	r := newRig(t, Settings{})
	private := filepath.Join(publicDir(t), "private")
	r.check(os.WriteFile(private, []byte("true"), 0o600))
	r.check(os.Chown(private, nobodyID, 0))
	r.ends(r.start(shell("cat "+private)), job.Failed, "code 1")
	r.ends(r.start(fetching(private, "true")), job.Failed, "permission denied")
}

func TestNoReasonShowsWhatARestrictedCallerMayNotSee(t *testing.T) {
	t.Parallel()
	const marker = "MARKER"
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		switch filepath.Base(req.URL.Path) {
		case "stuck":
			<-req.Context().Done()
		case "missing":
			http.NotFound(w, req)
		}
	}))
	t.Cleanup(server.Close)
	r := newRig(t, Settings{})
	stuck := fetching(server.URL+"/stuck", "")
	stuck.Files[0].To = marker
	waiting := r.start(stuck)
	r.await("the fetch", func() bool { return r.reportOf(waiting).Reason != "" })
	reasons := []string{r.reportOf(waiting).Reason}

	unwritable := fetching(server.URL+"/empty", "")
	unwritable.Files[0].To = strings.Repeat(marker, 100) // No file system takes so long a name.
	for _, spec := range []job.Template{
		fetching(server.URL+"/"+marker+"/missing", ""), fetching("/"+marker, ""), {Command: job.Command{marker}}, unwritable,
	} {
		reasons = append(reasons, r.ends(r.start(spec), job.Failed, "cannot").Reason)
	}
	if problem := r.Fitness().Problem; problem != "" {
		t.Errorf("every job that waits for the node is told %q", problem)
	}
	for _, reason := range reasons {
		status := adminapi.JobStatus{Reason: "task 0 is out of retries: " + reason, Tasks: []adminapi.TaskStatus{{Reason: reason}}}
		status.Tables = job.TableAccess{Write: []string{"orders"}}
		status.RestrictTo(job.TableAccess{})
		if shown := fmt.Sprint(status.Reason, status.Tasks); strings.Contains(shown, marker) {
			t.Errorf("a restricted caller sees %s", shown)
		}
	}
}

func TestAnUntrustedTaskCannotReadItsNodesKeyUnlessTheOperatorSaysSo(t *testing.T) {
	t.Parallel()
	for _, settings := range []Settings{{}, {User: "root"}, {User: "root", TrustTasks: true}} {
		r := newRig(t, settings)
		key := filepath.Join(r.site.Dir, "node.pem")
		r.check(os.WriteFile(key, []byte("private"), 0o600))
		probe := shell("cat " + key)
		probe.Delegation.Untrusted = true
		hidden := os.Geteuid() == 0 && settings.User == ""
		switch {
		case hidden:
			r.ends(r.start(probe), job.Failed, "code 1")
		case settings.TrustTasks:
			r.run(probe)
		default:
			r.ends(r.start(probe), job.Lost, "only the jobs of admins")
			r.run(shell("true"))
		}
		if got := r.Fitness().TrustedOnly; got != (!hidden && !settings.TrustTasks) {
			t.Errorf("with %+v, the node says that it takes only trusted tasks: %v", settings, got)
		}
	}
}
