//go:build e2e

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/platform/proc/exithelper"
)

func TestMain(m *testing.M) { fleettest.Main(m) }

// A shell runs the real program as a script would, with a CELLSTONE_DIR of its own.
type shell struct {
	t     *testing.T
	dir   string
	env   []string
	stdin string
}

func newShell(t *testing.T) shell { return shell{t: t, dir: fleettest.Dir(t)} }

// newFleet returns a shell whose local fleet is up. It is one cell that stands
// alone, unless the flags ask for more.
func newFleet(t *testing.T, flags ...string) shell {
	sh := newShell(t)
	sh.ok(append([]string{"dev", "up", "--detach", "--cells=1", "--netem=false", "--node-flag=--ranges-per-node=2"}, flags...)...)
	return sh
}

func (sh shell) withEnv(env ...string) shell {
	sh.env = slices.Concat(sh.env, env)
	return sh
}

func (sh shell) withStdin(text string) shell {
	sh.stdin = text
	return sh
}

// subtest runs a part of a test in the same fleet.
func (sh shell) subtest(name string, test func(shell)) {
	sh.t.Run(name, func(t *testing.T) {
		sh.t = t
		test(sh)
	})
}

func (sh shell) command(args ...string) *exec.Cmd {
	cmd := exec.Command(fleettest.Binary(sh.t), args...)
	inherited := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "CELLSTONE_") })
	cmd.Env = slices.Concat(inherited, []string{"CELLSTONE_DIR=" + sh.dir}, sh.env)
	cmd.Stdin = strings.NewReader(sh.stdin)
	return cmd
}

// A reply is what a command did.
type reply struct {
	t              *testing.T
	args           []string
	exit           int
	stdout, stderr string
}

// An object is JSON as a script sees it. Numbers are float64.
type object = map[string]any

func (sh shell) text(args ...string) reply {
	sh.t.Helper()
	var stdout, stderr strings.Builder
	cmd := sh.command(args...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState == nil {
		sh.t.Fatal(err)
	}
	return reply{sh.t, args, cmd.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// run adds --json, and a timeout that a later one in args overrides.
func (sh shell) run(args ...string) reply {
	sh.t.Helper()
	return sh.text(append([]string{"--json", "--timeout", fleettest.Patience.String()}, args...)...)
}

func (sh shell) ok(args ...string) reply {
	sh.t.Helper()
	return sh.run(args...).exits(0)
}

func (r reply) String() string {
	return fmt.Sprintf("cellstone %.300q: exit %d\n%.3000s%.3000s", r.args, r.exit, r.stdout, r.stderr)
}

func (r reply) exits(codes ...int) reply {
	r.t.Helper()
	if !slices.Contains(codes, r.exit) {
		r.t.Fatalf("want exit %v from %v", codes, r)
	}
	return r
}

func (r reply) object() (o object) {
	r.t.Helper()
	if err := json.Unmarshal([]byte(r.stdout), &o); err != nil {
		r.t.Fatalf("want one object (%v) from %v", err, r)
	}
	return o
}

// has checks that the reply holds all that a piece of JSON does.
func (r reply) has(format string, args ...any) reply {
	r.t.Helper()
	var want any
	if err := json.Unmarshal(fmt.Appendf(nil, format, args...), &want); err != nil {
		r.t.Fatal(err)
	}
	if !contains(r.object(), want) {
		r.t.Fatalf("want %v from %v", want, r)
	}
	return r
}

func contains(got, want any) bool {
	switch want := want.(type) {
	case object:
		got, ok := got.(object)
		for name := range want {
			ok = ok && contains(got[name], want[name])
		}
		return ok
	case []any:
		got, ok := got.([]any)
		return ok && slices.EqualFunc(got, want, contains)
	}
	return reflect.DeepEqual(got, want)
}

func (r reply) fails(exit int, code string) reply {
	r.t.Helper()
	return r.exits(exit).has(`{"error": {"code": %q}}`, code).says("error: cannot ")
}

func (r reply) says(text string) reply {
	r.t.Helper()
	if !strings.Contains(r.stdout+r.stderr, text) {
		r.t.Fatalf("want %q from %v", text, r)
	}
	return r
}

func (r reply) number(name string) string {
	return fmt.Sprintf("%.0f", r.object()[name].(float64))
}

func (r reply) list(name string) (objects []object) {
	for _, item := range r.object()[name].([]any) {
		objects = append(objects, item.(object))
	}
	return objects
}

// node returns a node's entry in the status, or nil.
func (sh shell) node(name string) object {
	sh.t.Helper()
	for _, node := range sh.ok("status").list("nodes") {
		if node["name"] == name {
			return node
		}
	}
	return nil
}

func (sh shell) eventually(what string, holds func() bool) {
	sh.t.Helper()
	for deadline := time.Now().Add(fleettest.Patience); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			sh.t.Fatalf("waited in vain until %s; %v", what, sh.text("status"))
		}
	}
}

func (sh shell) awaitState(name string, states ...any) {
	sh.t.Helper()
	sh.eventually(fmt.Sprint(name, " is ", states), func() bool { return slices.Contains(states, sh.node(name)["state"]) })
}

func (sh shell) awaitSettled() {
	sh.t.Helper()
	sh.eventually("the cell has settled", func() bool { return sh.ok("status").object()["settled"] == true })
}

// A background is a command that runs while the test goes on.
type background struct {
	shell
	cmd *exec.Cmd
	log string
}

func (sh shell) start(args ...string) *background {
	sh.t.Helper()
	log, err := os.Create(filepath.Join(sh.t.TempDir(), "log"))
	if err != nil {
		sh.t.Fatal(err)
	}
	defer log.Close()
	b := &background{sh, sh.command(args...), log.Name()}
	b.cmd.Stdout, b.cmd.Stderr = log, log
	if err := b.cmd.Start(); err != nil {
		sh.t.Fatal(err)
	}
	sh.t.Cleanup(func() { b.end(syscall.SIGKILL) })
	return b
}

func (b *background) output() string {
	text, _ := os.ReadFile(b.log)
	return string(text)
}

func (b *background) awaitOutput(text string) {
	b.t.Helper()
	b.eventually("it prints "+text, func() bool { return strings.Contains(b.output(), text) })
}

func (b *background) end(signal syscall.Signal) reply {
	b.cmd.Process.Signal(signal)
	b.cmd.Wait()
	return reply{t: b.t, args: b.cmd.Args[1:], exit: b.cmd.ProcessState.ExitCode(), stdout: b.output()}
}

// processesUnder counts the processes whose arguments name a folder, without
// taking the fleet's word for which they are. A node's exit helper has the node's arguments, and is counted apart.
func processesUnder(dir string) (n, helpers int) {
	files, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, file := range files {
		name, _ := os.ReadFile(filepath.Join(filepath.Dir(file), "comm"))
		args, _ := os.ReadFile(file)
		switch {
		case !strings.Contains(string(args), dir+"/"):
		case strings.TrimSpace(string(name)) == exithelper.Name:
			helpers++
		default:
			n++
		}
	}
	return n, helpers
}

func (sh shell) expectProcesses(want int) {
	sh.t.Helper()
	expectProcessesUnder(sh.t, sh.dir, want)
}

func expectProcessesUnder(t *testing.T, dir string, want int) {
	t.Helper()
	got, helpers := processesUnder(dir)
	if got != want {
		t.Fatalf("the fleet has %d processes, want %d", got, want)
	}
	// A killed node's helper exits just after it.
	for deadline := time.Now().Add(time.Minute); helpers > want; _, helpers = processesUnder(dir) {
		if time.Now().After(deadline) {
			t.Fatalf("the fleet has %d exit helpers for %d processes", helpers, want)
		}
		time.Sleep(10 * time.Millisecond)
	}
}
