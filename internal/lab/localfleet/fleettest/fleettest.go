// Package fleettest gives tests the real cellstone program, and local fleets
// that clean up after themselves. A package that uses it needs:
//
//	func TestMain(m *testing.M) { fleettest.Main(m) }
package fleettest

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/gocmd"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
)

// Patience is for anything that a healthy fleet does in seconds. Tests run on
// slow and busy machines, and assert no speed.
const Patience = 5 * time.Minute

const logTailBytes = 4 << 10

var binDir string

// Main runs a package's tests, and then deletes the program that they built.
func Main(m *testing.M) {
	dir, err := os.MkdirTemp("", "cellstone-bin-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binDir = dir
	os.Chmod(dir, 0o755) // Tasks run the program too, and as another user if we are root.
	// By default a program with the race detector sleeps for a second as it exits.
	os.Setenv("GORACE", "atexit_sleep_ms=0")
	m.Run()
}

// Binary returns the path of the cellstone program, which has the race detector
// if the test has, or if CELLSTONE_RACE_NODES is set.
func Binary(t testing.TB) string { return must(t, likeTheTest) }

// PlainBinary is Binary, but never has the race detector.
func PlainBinary(t testing.TB) string { return must(t, plain) }

// LargeFleetBinary is PlainBinary, unless `scripts/test race` asks for the race detector. That makes a node ten times
// dearer: 18 such nodes fill two cores with no load at all.
func LargeFleetBinary(t testing.TB) string {
	if os.Getenv("CELLSTONE_RACE_ALL") != "" {
		return Binary(t)
	}
	return PlainBinary(t)
}

func must(t testing.TB, build func() (string, error)) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// ProgramsVariable names a folder that Build has filled, so that the many processes of scripts/test need not each link
// the program again.
const ProgramsVariable = "CELLSTONE_TEST_PROGRAMS"

var (
	plain       = sync.OnceValues(func() (string, error) { return program(false) })
	likeTheTest = sync.OnceValues(func() (string, error) {
		info, _ := debug.ReadBuildInfo()
		if slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) || os.Getenv("CELLSTONE_RACE_NODES") != "" {
			return program(true)
		}
		return plain()
	})
)

func program(race bool) (string, error) {
	if binDir == "" {
		return "", fmt.Errorf("TestMain must call fleettest.Main")
	}
	if built := os.Getenv(ProgramsVariable); built != "" {
		return programPath(built, race), nil
	}
	return programPath(binDir, race), Build(context.Background(), binDir, race)
}

func programPath(dir string, race bool) string {
	if race {
		return filepath.Join(dir, "race", "cellstone")
	}
	return filepath.Join(dir, "plain", "cellstone")
}

// Build compiles the program into a subfolder of dir, with or without the race detector.
func Build(ctx context.Context, dir string, race bool) error {
	cmd := gocmd.Command(ctx, "build", fmt.Sprint("-race=", race), gocmd.NoDebugInfo, "-o", programPath(dir, race), "github.com/cellstone/cellstone/cmd/cellstone")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, out)
	}
	return nil
}

// Up starts a fleet that lasts until the end of the test.
func Up(t testing.TB, spec localfleet.Spec) *localfleet.Fleet {
	t.Helper()
	if spec.Binary == "" {
		spec.Binary = Binary(t)
	}
	spec.Tethered = true
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	if _, isBenchmark := t.(*testing.B); !isBenchmark {
		spec.NodeFlags = append([]string{localfleet.EveryNodeLeads}, spec.NodeFlags...)
	}
	fleet, err := localfleet.Up(ctx, Dir(t), spec)
	if err != nil {
		t.Fatal(err)
	}
	return fleet
}

// Dir returns a folder for a fleet. When the test ends, any fleet there is taken
// down, and the test fails if one of its nodes panicked or had a data race.
func Dir(t testing.TB) string {
	dir := filepath.Join(t.TempDir(), "fleet")
	t.Cleanup(func() {
		fleet, err := localfleet.Open(dir)
		if err != nil {
			return
		}
		if err := fleet.Down(); err != nil {
			t.Error(err)
		}
		nodes, _ := fleet.Nodes()
		for _, node := range nodes {
			checkLog(t, node)
		}
	})
	return dir
}

func checkLog(t testing.TB, node localfleet.Node) {
	log, _ := os.ReadFile(node.LogFile)
	for _, sign := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: "} {
		if i := bytes.Index(log, []byte(sign)); i >= 0 {
			t.Errorf("%s: %s", node.Name, log[i:min(i+logTailBytes, len(log))])
			return
		}
	}
	if t.Failed() {
		t.Logf("the log of %s ends:\n%s", node.Name, log[max(len(log)-logTailBytes, 0):])
	}
}
