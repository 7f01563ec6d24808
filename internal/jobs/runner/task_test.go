//go:build e2e

package runner

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

func TestATaskGetsItsOwnThingsAndNoOthers(t *testing.T) {
	t.Setenv("CELLSTONE_TOKEN", "the fleet's")
	t.Setenv("OTHER_SECRET", "the node's")
	leaked, err := syscall.Open(os.DevNull, syscall.O_RDONLY, 0) // As if inherited by the node.
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(leaked)
	r := newRig(t, Settings{})
	lease := r.grant(shell(`echo $$; ls /proc/$$/fd >fds; echo $(cat fds); echo hello >$HOME/file; cat file >/dev/stdout; env`))
	lease.Spec.Env, lease.Spec.Ports, lease.Token = map[string]string{"MODE": "live"}, []string{"http"}, func() string { return "its own" }
	report := r.ends(r.assign(lease), job.Succeeded, "")
	lines := r.printed(lease)
	for _, want := range []string{
		"hello", "MODE=live", "CELLSTONE_TOKEN=its own", "CELLSTONE_JOB=test", "CELLSTONE_TASK=1", "CELLSTONE_LEASE_EPOCH=1",
		"CELLSTONE_NODE=n1", "CELLSTONE_ADDR=127.0.0.1:7400", fmt.Sprint("CELLSTONE_PORT_HTTP=", report.Ports["http"]),
	} {
		if !slices.Contains(lines, want) {
			t.Errorf("%q is not in %q", want, lines)
		}
	}
	// A shell keeps its own descriptors from 10 up.
	if fds := strings.Fields(lines[1]); len(fds) > 4 || slices.Contains(fds, strconv.Itoa(leaked)) && leaked != 10 || strings.Contains(fmt.Sprint(lines), "OTHER_SECRET") {
		t.Errorf("it inherited something: %q", lines)
	}
}

func TestExits(t *testing.T) {
	eitherWay(t, func(r *rig) {
		r.ends(r.start(shell("exit 3")), job.Failed, "code 3")
		r.ends(r.start(shell("kill -KILL $$")), job.Failed, "code 137 (SIGKILL)")
		r.ends(r.start(job.Template{Command: job.Command{"no-such-program"}}), job.Failed, `cannot run "no-such-program"`)
		r.ends(r.start(job.Template{Command: job.Command{"/no/such/program"}}), job.Failed, "no such file")
		r.ends(r.start(job.Template{Command: job.Command{"/etc/passwd"}}), job.Failed, "permission denied")

		// The child prints its ID, and the task exits once the test has found the child.
		parent := r.start(shell("trap 'exit 0' USR1; setsid sleep 3000 & echo $!; while :; do sleep 0.1; done"))
		r.await("the child", func() bool { return len(r.printed(parent)) > 0 && r.reportOf(parent).PID != 0 })
		child := r.processCalled(r.printed(parent)[0], r.treeOf(parent))
		if child.Exited() {
			r.Fatal("the child was not found")
		}
		r.signal(syscall.SIGUSR1, proc.Of(r.reportOf(parent).PID))
		if r.ends(parent, job.Succeeded, ""); !child.Exited() {
			r.Error("a child outlived its task")
		}
		if problem := r.Fitness().Problem; problem != "" {
			r.Errorf("bad jobs made the node unfit: %s", problem)
		}
		r.noCgroupIsLeft()
	})
}

// An ordinary user's tasks are that user, and this shows that the attempts are sound.
func TestOnlyRootCanKeepSecrets(t *testing.T) {
	withAndWithoutPIDNamespaces(t, Settings{}, testOnlyRootCanKeepSecrets)
}

func testOnlyRootCanKeepSecrets(r *rig) {
	secret := filepath.Join(r.config.Dir, "secret")
	r.check(os.WriteFile(secret, []byte("true"), 0o644))
	held, err := os.Open(secret)
	r.check(err)
	defer held.Close()
	want := job.Succeeded
	if os.Geteuid() == 0 {
		want = job.Failed
	}
	node := proc.Of(os.Getpid())
	byDescriptor := node.Path(fmt.Sprint("fd/", held.Fd()))
	for _, path := range []string{secret, "../../../secret", node.Path("environ"), byDescriptor, "/proc/$PPID/fd/0", "/proc/$PPID/root/" + secret} {
		r.ends(r.start(shell("cat "+path+" >/dev/null")), want, "")
	}
	r.ends(r.start(shell("kill -0 $PPID")), want, "")

	r.ends(r.start(fetching(secret, "true")), want, "")
	r.ends(r.start(fetching(fmt.Sprint("/proc/self/fd/", held.Fd()), "y")), job.Failed, "symbolic links")
	r.ends(r.start(fetching("/proc/self/cmdline", "y")), job.Failed, "not a plain file")
}

func fetching(source, content string) job.Template {
	return job.Template{
		Command: job.Command{"sh", "bin/it"},
		Files:   []job.File{{Source: source, SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(content))), To: "bin/it", Mode: 0o700}},
	}
}

func TestFiles(t *testing.T) {
	t.Parallel()
	const script = "#!/bin/sh\necho fetched; echo spoiled >>bin/it; exit"
	var requests atomic.Int64
	stuck := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		switch req.URL.Path {
		case "/stuck":
			select {
			case <-stuck:
			case <-req.Context().Done():
			}
		case "/script":
			requests.Add(1)
			fmt.Fprint(w, script+"\n")
		default:
			http.NotFound(w, req)
		}
	}))
	defer server.Close()
	defer close(stuck)
	r := newRig(t, Settings{})
	waiting := r.start(fetching(server.URL+"/stuck", script+"\n"))
	r.ends(r.start(fetching(server.URL+"/none?key=secret", script+"\n")), job.Failed, "/none: the server answered 404")

	good := fetching(server.URL+"/script", script+"\n")
	good.Command = job.Command{"bin/it"}
	for _, lease := range []job.Lease{r.start(good), r.start(good), r.start(good)} {
		if r.ends(lease, job.Succeeded, ""); !slices.Equal(r.printed(lease), []string{"fetched"}) {
			t.Errorf("it printed %q", r.printed(lease))
		}
	}
	if r.run(good); requests.Load() != 1 {
		t.Errorf("it was fetched %d times", requests.Load())
	}
	r.ends(r.start(fetching(server.URL+"/script", "something else")), job.Failed, "wrong checksum")

	r.withdraw(waiting)
	r.await("the stuck fetch to be given up", func() bool { return r.reportOf(waiting).State == "" })
}

func TestAFullDiskIsNotTheTasksFault(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	var news atomic.Bool
	r.OnNews(func() { news.Store(true) })
	r.full.Store(true)
	r.await("news", news.Load)
	if problem := r.Fitness().Problem; problem != "the disk is full" {
		t.Errorf("the problem is %q", problem)
	}
	r.ends(r.start(shell("true")), job.Lost, "the disk is full")
	r.full.Store(false)
	r.await("fitness", func() bool { return r.Fitness().Problem == "" })
	r.run(shell("true"))
}

func TestCPULimit(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	spinner := shell("while :; do :; done")
	spinner.CPU = job.Core / 10
	began := time.Now()
	lease := r.start(spinner)
	r.await("its ID", func() bool { return r.reportOf(lease).PID != 0 })
	r.await("it to spin", func() bool { return proc.Of(r.reportOf(lease).PID).Usage().CPU >= 200*time.Millisecond })
	if took := time.Since(began); r.site.cgroups.String() != "none" && took < time.Second {
		t.Errorf("with a tenth of a core, it used 200ms in %v", took)
	}
}

func TestNodesOnOneMachineShareNoPort(t *testing.T) {
	t.Parallel()
	// Other tests may hold some of these, so take all that there are.
	settings := Settings{Ports: PortRange{9411, 9418}}
	rigs, taken := []*rig{newRig(t, settings), newRig(t, settings)}, map[int]bool{}
	for i := 0; ; i++ {
		r := rigs[i%2]
		lease := r.start(job.Template{Command: job.Command{"sleep", "3000"}, Ports: []string{"a"}})
		r.await("a start", func() bool { return r.reportOf(lease).State != job.Preparing })
		report := r.reportOf(lease)
		if report.State == job.Exited {
			if r.ends(lease, job.Lost, "no port in 9411-9418 is free"); r.Fitness().Problem == "" && r.Now() < r.site.ailingUntil {
				t.Error("the node invites the task back")
			}
			return
		}
		if taken[report.Ports["a"]] {
			t.Fatalf("%v was given twice", report.Ports)
		}
		taken[report.Ports["a"]] = true
		r.Close() // The ticket is the supervisor's.
		r.open()
	}
}

func TestHealth(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	check := job.Health{HTTP: "/health", Interval: job.Duration(50 * time.Millisecond), Timeout: job.Duration(patience), Startup: job.Duration(forever), Failures: 3}
	service := job.Template{Command: job.Command{"sleep", "3000"}, Ports: []string{"http"}, Health: &check}
	lease := r.start(service)
	r.await("a failed check", func() bool { return strings.Contains(r.reportOf(lease).Reason, "refused") })
	if report := r.reportOf(lease); report.Healthy || report.State != job.Running {
		t.Errorf("before it listens, it is %+v", report)
	}

	// The test listens in the task's place.
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", r.reportOf(lease).Ports["http"]))
	r.check(err)
	defer listener.Close()
	var sick atomic.Bool
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if sick.Load() || req.URL.Path != "/health" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	r.await("health", func() bool { return r.reportOf(lease).Healthy })
	r.Close()
	r.open()
	r.await("health after a restart", func() bool { return r.reportOf(lease).Healthy })
	sick.Store(true)
	r.ends(lease, job.Failed, "/health answered 503")

	service.Health = &job.Health{Startup: job.Duration(100 * time.Millisecond), Timeout: job.Duration(patience)}
	r.ends(r.start(service), job.Failed, "connection refused")
}

// The task needs a second after its notice, and fails every check once the test stops listening in its place.
func TestHealthChecksLeaveATaskItsGrace(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	service := shell(`trap 'echo notice; sleep 1; exit 7' TERM; echo ready; while :; do sleep 0.1; done`)
	service.Ports = []string{"http"}
	service.Health = &job.Health{Interval: job.Duration(50 * time.Millisecond), Timeout: job.Duration(patience), Startup: job.Duration(forever), Failures: 2}
	for stop, outcome := range map[bool]job.Outcome{true: job.Stopped, false: job.Failed} {
		lease := r.start(service)
		r.await("its trap", func() bool { return slices.Contains(r.printed(lease), "ready") })
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", r.reportOf(lease).Ports["http"]))
		r.check(err)
		r.await("health", func() bool { return r.reportOf(lease).Healthy })
		lease.Stop, lease.Grace = stop, forever
		r.assign(lease)
		listener.Close()
		if report := r.ends(lease, outcome, ""); report.ExitCode != 7 {
			t.Errorf("it was killed within its grace: %+v", report)
		}
	}
}

func TestATaskIsStoppedIfItsNodeChangesItsAddress(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	lease := r.start(shell("sleep 3000"))
	r.await("health", func() bool { return r.reportOf(lease).Healthy })
	r.Close()
	r.config.Addr = "127.0.0.2:7400"
	if r.open(); r.reportOf(lease).Healthy {
		t.Fatal("it is healthy at an address that it knows nothing of")
	}
	r.ends(lease, job.Stopped, "changed its address")
}

func TestOutputIsBounded(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{OutputSize: 2 << 20})
	lines := r.run(shell("seq 300000; printf end"))
	first, _ := strconv.Atoi(lines[0])
	if first < 200_000 || first > 250_000 || len(lines) != 300_000-first+2 || lines[len(lines)-1] != "end" {
		t.Errorf("it kept %d lines, from %q to %q", len(lines), lines[0], lines[len(lines)-1])
	}
}

func TestReadOnlyWorkIsCollected(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	lease := r.start(shell("mkdir -p a/b && touch a/b/c && chmod 0 a/b a ."))
	r.ends(lease, job.Succeeded, "")
	r.withdraw(lease)
	work := filepath.Join(r.site.folders.path(runID{lease.Task, lease.Epoch}), workDir)
	r.await("the work folder to go", func() bool { _, err := os.Lstat(work); return err != nil })
}

func TestAForgedStatusKillsNobody(t *testing.T) {
	t.Parallel()
	r := newRig(t, Settings{})
	victim := exec.Command("sleep", "3000")
	r.check(victim.Start())
	defer victim.Wait()
	defer victim.Process.Kill()
	forger := r.start(shell(fmt.Sprintf(`work=$CELLSTONE_SUPERVISOR/work; echo %d >cgroup.procs
echo "{\"cgroup\": {\"memory\": \"$work\"}}" >status-v1
CELLSTONE_SUPERVISOR=$work sh -c 'echo forged; exec sleep 3000'`, victim.Process.Pid)))
	r.awaitLine(forger, "forged")
	r.Close()
	r.check(Sweep(t.Context(), r.site.Dir))
	if proc.Of(victim.Process.Pid).Exited() {
		t.Errorf("as user %d, it killed the process that a task had named", os.Geteuid())
	}
}

func TestASecretsFileThatIsInTheWayFailsItsJobAndNotTheNode(t *testing.T) {
	r := newRig(t, Settings{})
	r.site.Authority = func() []byte { return []byte("authority") }
	r.site.Secret = func(context.Context, string, string, job.Delegation) ([]byte, error) { return []byte("value"), nil }
	spec := shell("true")
	spec.Secrets = []job.Secret{{Name: "key", File: ".cellstone-ca.pem"}}
	r.ends(r.start(spec), job.Failed, "file exists")
}
