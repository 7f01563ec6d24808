//go:build e2e

package released

import (
	"context"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/lab/testjob"
)

func TestMain(m *testing.M) { fleettest.Main(m) }

func load(t *testing.T, name, dir string) Fixture {
	t.Helper()
	fixture, err := Load(filepath.Join("testdata", name), dir)
	if err != nil {
		t.Fatal(err)
	}
	if len(fixture.Checks) == 0 {
		t.Fatalf("%s has no checks", name)
	}
	return fixture
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), fleettest.Patience)
	t.Cleanup(cancel)
	return ctx
}

// The nodes have no race detector, because there are 21 in each fleet and other tests run the same code with it.
func TestReleasedFoldersOpenWhole(t *testing.T) {
	for _, name := range []string{
		"4cc6361b/cell", "4cc6361b/fleet", "4cc6361b/restored", "4cc6361b/set-aside", "4cc6361b/lost-cell",
		"8ccf7e51/cell", "8ccf7e51/fleet", "8ccf7e51/restored", "8ccf7e51/set-aside", "8ccf7e51/lost-cell",
		"8ccf7e51/checkpoints", "8ccf7e51/adopted", "8ccf7e51/unchecked", "8ccf7e51/given-up", "8ccf7e51/successor",
		"8defe093/cell", "8defe093/fleet", "8defe093/checkpoints", "8defe093/adopted", "8defe093/given-up", "8defe093/below-mark",
		"8defe093/backfilling", "8defe093/overflowed", "8defe093/fallback", "8defe093/unplaced", "8defe093/restoring",
		"a70e083e/cell", "a70e083e/fleet", "a70e083e/restoring",
	} {
		t.Run(strings.ReplaceAll(name, "/", "-"), func(t *testing.T) {
			testjob.Separate(t)
			t.Parallel()
			program, dir := fleettest.PlainBinary(t), fleettest.Dir(t)
			fixture := load(t, name, dir)
			running, err := fixture.Start(patient(t), program, dir)
			if err != nil {
				t.Fatal(err)
			}
			if filepath.Base(name) == "fleet" {
				t.Run("the released client", func(t *testing.T) { replay(t, running.Fleet, fixture.Frames) })
			}
			if err := running.Finish(patient(t)); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestOldBackupsAreRestored(t *testing.T) {
	for _, commit := range []string{"a70e083e", "8defe093", "8ccf7e51", "4cc6361b", "9fe74d7"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			program, backup := fleettest.PlainBinary(t), filepath.Join(t.TempDir(), "backup")
			fleet := fleettest.Up(t, localfleet.Spec{Binary: program, Shape: localfleet.Shape{Cells: 1, Nodes: 3, Domains: 3}})
			restore := Check{What: "the restore", Args: []string{"backup", "restore", backup}, Want: []byte("{}")}
			checks := append([]Check{restore}, load(t, commit+"/backup", backup).Checks...)
			if err := (Shell{Program: program, Dir: fleet.Dir()}).Check(patient(t), checks); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAFolderFromBeforeTheReleaseIsRefusedWithTheWayAcross(t *testing.T) {
	t.Parallel()
	dir, untouched := t.TempDir(), t.TempDir()
	for _, to := range []string{dir, untouched} {
		if _, err := Load("testdata/9fe74d7/folder", to); err != nil {
			t.Fatal(err)
		}
	}
	node := exec.CommandContext(patient(t), fleettest.PlainBinary(t), "node", "run", "--insecure",
		"--name", "east-1-n1", "--domain", "rack-1", "--listen", "127.0.0.1:0", "--data-dir", dir)
	out, _ := node.CombinedOutput()
	if node.ProcessState.ExitCode() != 2 || !regexp.MustCompile(`(?s)backup\s+create.*backup\s+restore`).Match(out) {
		t.Errorf("the node ended with %v, and said: %s", node.ProcessState, out)
	}
	if changes, err := exec.Command("diff", "-r", untouched, dir).CombinedOutput(); err != nil {
		t.Errorf("the node changed the folder: %v\n%s", err, changes)
	}
}
