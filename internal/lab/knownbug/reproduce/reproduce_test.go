//go:build e2e

package reproduce

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/gocmd"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/lab/testjob"
)

// programVariable passes the program that this process built to the processes in which its marked tests run.
const programVariable = "CELLSTONE_REPRODUCE_PROGRAM"

// playsToPass is how many times in a row a marked script must pass before its bug counts as gone. Real processes can
// miss a bug by their timing.
const playsToPass = 3

// A script in testdata exits with 1 while its bug is there, and with 0 once it is gone. Any other exit code means that
// it could not set its scene, which proves nothing.
type script struct {
	command string // The name of the file, and its arguments.
	needs   string // The programs that it runs, besides those that every script may use.
	load    string // A program in the folder load, which the script finds in its PATH.
	bug     knownbug.Bug

	// Most scripts keep their files in memory, so that the syncs of many fleets do not wait for one disk.
	realDisk bool

	// The script of a bug that is fixed, or that no longer shows, has no mark. It must set its scene, and pass.
	fixed bool
}

func TestMain(m *testing.M) { fleettest.Main(m) }

// Under a plain `go test`, the scripts run side by side, except for those of the soak test. Many of those need much memory,
// much disk or a quiet machine, so they run one at a time, before the others.
func TestScripts(t *testing.T) {
	buildProgram(t)
	for _, s := range scripts {
		t.Run(s.bug.ID, func(t *testing.T) {
			if !s.bug.Soak {
				testjob.Separate(t)
				t.Parallel()
			}
			if knownbug.Expect(t, s.bug) {
				return
			}
			for range playsToPass {
				s.run(t)
			}
		})
	}
}

func buildProgram(t *testing.T) {
	if os.Getenv(programVariable) == "" {
		os.Setenv(programVariable, fleettest.PlainBinary(t)) // t.Setenv would forbid parallel subtests.
		t.Cleanup(func() { os.Unsetenv(programVariable) })
	}
}

// isolated runs a command with a network, mounts and process IDs of its own. So the ports of two scripts cannot clash,
// and the kernel removes whatever processes, mounts and loop devices a script leaves.
func isolated(command ...string) *exec.Cmd {
	args := []string{"--net", "--mount", "--pid", "--kill-child", "--mount-proc"}
	cmd := exec.Command("unshare", append(args, afterStep("ip link set lo up", command)...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// afterStep returns a command that first takes one step of the scene in a shell. The shell stays, to reap orphans.
func afterStep(step string, command []string) []string {
	return append([]string{"sh", "-c", step + ` || exit 2; "$@"; exit`, "sh"}, command...)
}

func (s script) run(t *testing.T) {
	for _, program := range strings.Fields("bash python3 jq curl ip unshare timeout " + s.needs) {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("the script needs %s, which scripts/test installs", program)
		}
	}
	if output, err := isolated("true").CombinedOutput(); err != nil {
		t.Skipf("the script needs root, to make namespaces: %v: %s", err, output)
	}

	limit := 4 * time.Minute
	if s.bug.Soak || s.fixed {
		limit = 12 * time.Minute
	}
	words := strings.Fields(s.command)
	path, err := filepath.Abs(filepath.Join("testdata", words[0]))
	if err != nil {
		t.Fatal(err)
	}
	command := append([]string{"timeout", "--kill-after=30", fmt.Sprint(limit.Seconds()), path}, words[1:]...)
	if !s.realDisk {
		command = afterStep(`mount -t tmpfs -o mode=755 tmpfs "$CELLSTONE_WORK"`, command)
	}
	cmd := isolated(command...)
	cmd.Env = environment(workFolder(t), s.buildLoad(t))
	output, err := cmd.CombinedOutput()

	exit, _ := errors.AsType[*exec.ExitError](err)
	switch {
	case err == nil:
		t.Logf("%s", output)
	case s.fixed:
		t.Fatalf("%v: %s", err, output)
	case exit != nil && exit.ExitCode() == 1:
		t.Fatalf("%s", output)
	default:
		t.Skipf("%v: %s", err, output)
	}
}

// buildLoad returns the folder that has the script's load, if it has one.
func (s script) buildLoad(t *testing.T) string {
	folder := t.TempDir()
	if s.load != "" {
		build := gocmd.Command(t.Context(), "build", gocmd.NoDebugInfo, "-o", filepath.Join(folder, s.load), "./load/"+s.load)
		if output, err := build.CombinedOutput(); err != nil {
			t.Fatalf("cannot build the load: %v: %s", err, output)
		}
	}
	return folder
}

// workFolder returns a temporary folder that other users may enter, because the tasks of a root node run as such users.
func workFolder(t *testing.T) string {
	work, err := os.MkdirTemp("", "cellstone-script-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(work) })
	if err := os.Chmod(work, 0o755); err != nil {
		t.Fatal(err)
	}
	return work
}

// environment gives a script the program as `cellstone`, and leaves out whatever would lead it to another fleet.
func environment(work, loads string) []string {
	return []string{
		"PATH=" + filepath.Dir(os.Getenv(programVariable)) + ":" + loads + ":" + os.Getenv("PATH"),
		"HOME=" + os.Getenv("HOME"),
		"PYTHONDONTWRITEBYTECODE=1",
		"PYTHONUNBUFFERED=1",
		"CELLSTONE_WORK=" + work,
		"CELLSTONE_DIR=" + filepath.Join(work, "fleet"),
	}
}
