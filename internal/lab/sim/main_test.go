package sim

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/cellstone/cellstone/internal/model/release"
)

var protocol = flag.Int("protocol", int(release.Newest), "the protocol that the nodes write; an older one stands for an upgrade that is not finalized")

// TestMain runs the tests without the race detector, even if it was asked for.
// It has nothing to find on one goroutine, and with Pebble's checks that come
// with it, the usual seeds outlast go test's ten minutes.
func TestMain(m *testing.M) {
	if buildSetting("-race") != "true" {
		debug.SetGCPercent(400) // A run makes much garbage and keeps little.
		limitMemory()
		flag.Parse()
		release.Advance(release.Stage{Active: release.Protocol(*protocol)})
		m.Run()
	} else if err := runPlainBuild(); err != nil {
		fmt.Println("without the race detector:", err)
		os.Exit(1)
	}
}

// limitMemory makes the collector work harder while seeds with large requests run. Each keeps up to a gigabyte, and
// would otherwise take five times that.
func limitMemory() {
	const base, perCore = 1200 << 20, 600 << 20
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(base + perCore*int64(runtime.GOMAXPROCS(0)))
	}
}

// leaveToFullRun keeps a test out of `scripts/test quick`, which must take under two minutes on 6 cores. A plain
// `go test` and `scripts/test` run it, with all of its seeds.
func leaveToFullRun(t *testing.T) {
	if testing.Short() {
		t.Skip("fleets and jobs are simulated only without -short")
	}
}

func buildSetting(key string) string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == key {
				return setting.Value
			}
		}
	}
	return ""
}

func runPlainBuild() error {
	dir, err := os.MkdirTemp("", "cellstone-sim-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	program := filepath.Join(dir, "sim.test")
	if err := runAloud("go", "test", "-c", "-race=false", "-tags="+buildSetting("-tags"), "-o", program); err != nil {
		return err
	}
	return runAloud(program, os.Args[1:]...)
}

func runAloud(program string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}
