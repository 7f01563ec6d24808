//go:build e2e

package drill_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/drill"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/lab/testjob"
)

var shortBetweenCells = map[string]time.Duration{
	"backlog": 15 * time.Second, "reseed": time.Second, "directory-down": time.Second, "cell-chaos": 25 * time.Second,
	"keepers": 5 * time.Second,
}

// betweenCells gives honest runs and those with a planted bug the same settings.
func betweenCells(name, binary string, scenes ...string) drill.Options {
	return drill.Options{Binary: binary, Patience: fleettest.Patience, Only: scenes, Duration: shortBetweenCells[name]}
}

// raced are the drills of large fleets whose nodes always have the race detector, given the cores.
var raced = []string{"cell-chaos", "zombie-task"}

func binaryFor(t *testing.T, name string) string {
	if runtime.NumCPU() >= 8 && slices.Contains(raced, name) {
		return fleettest.Binary(t)
	}
	return fleettest.LargeFleetBinary(t)
}

// Most scenes wait out a lease, so a drill is shared among fleets that wait together.
func TestEverySceneBetweenCellsPasses(t *testing.T) {
	t.Parallel()
	for _, d := range drill.All {
		if d.Defaults.Cells < 2 || d.Name == "stampede" || showedOfJobs[d.Name] != nil { // Those have tests of their own.
			continue
		}
		for _, scenes := range shares(d.Name, d.SceneNames()) {
			t.Run(d.Name+"/"+strings.Join(scenes, ","), func(t *testing.T) {
				testjob.Separate(t)
				t.Parallel()
				report := pass(t, d.Name, betweenCells(d.Name, binaryFor(t, d.Name), scenes...))
				if slices.Contains(scenes, "calm") { // In the other groups, a failover may leave a part unjudged.
					expectExtraLoad(t, report)
				}
				if d.Name == "carts" {
					expectEveryAnswerToCarts(t, report)
				}
				for _, scene := range scenes {
					if check := showed[d.Name+"/"+scene]; check != nil {
						check(t, report)
					}
				}
			})
		}
	}
}

func expectEveryAnswerToCarts(t *testing.T, r *drill.Report) {
	for _, name := range []string{"carts placed", "sold_out", "unavailable", "unknown"} {
		if !slices.ContainsFunc(r.Figures, func(f drill.Figure) bool { return strings.HasSuffix(f.Name, name) && f.Value > 0 }) {
			t.Errorf("the drill counted none of: %s", name)
		}
	}
}

// shares groups scenes by fleet. One in showed also plays alone, or it could pass on what another did.
func shares(name string, scenes []string) [][]string {
	groups := slices.Collect(slices.Chunk(scenes, 3))
	for _, scene := range scenes {
		playsAlone := slices.ContainsFunc(groups, func(group []string) bool {
			return slices.Equal(group, []string{scene})
		})
		if showed[name+"/"+scene] != nil && !playsAlone {
			groups = append(groups, []string{scene})
		}
	}
	return groups
}

// showed checks that a scene which passed had something to pass.
var showed = map[string]func(*testing.T, *drill.Report){
	"backlog/destroy": func(t *testing.T, r *drill.Report) {
		if c := r.Recorded.Cells; c.Dropped == 0 || c.Polls == 0 || len(r.Losses) == 0 {
			t.Errorf("nothing was lost, or nothing reported: %v", r.Recorded)
		}
		if page, _ := os.ReadFile(r.Timeline); !strings.Contains(string(page), "reported by remote reads") || strings.Contains(string(page), "%!") {
			t.Error("the timeline has no plot of the lag")
		}
	},
	"split-brain/directory-only": func(t *testing.T, r *drill.Report) {
		if c := r.Recorded.Cells; c.Dropped == 0 || c.Salvaged != c.Dropped {
			t.Errorf("the old home took no write of its own: %v", r.Recorded)
		}
	},
	"split-brain/command-node-dies": func(t *testing.T, r *drill.Report) {
		compared := func(loss history.Loss) bool { return loss.Appends > 0 && loss.Stated >= loss.Run }
		if !slices.ContainsFunc(r.Losses, compared) {
			t.Errorf("no real loss was held against the retried report: %v", r.Losses)
		}
	},
	"cell-drain/drain": func(t *testing.T, r *drill.Report) {
		if c := r.Recorded.Cells; c.Moves == 0 || c.Dropped > 0 {
			t.Errorf("want moves with no loss: %v", r.Recorded)
		}
	},
	"lag-limit/dead-link": func(t *testing.T, r *drill.Report) {
		record, err := history.Load(r.Record)
		if err != nil {
			t.Fatal(err)
		}
		for _, call := range record.Calls {
			if call.Writes() && call.Outcome == history.Refused && call.Code == "lag_exceeds_limit" {
				return
			}
		}
		t.Error("no write was refused for the lag")
	},
}

func TestPlantedBugsBetweenCellsAreCaught(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		drill, scene string
		check        history.Check
	}{
		"zero-lag":         {"backlog", "dead-link", history.LagUnderstated},
		"no-fence":         {"split-brain", "region", history.NotFenced},
		"range-watermarks": {"backlog", "stalled-range", history.NotAPrefix},
	} {
		t.Run(name, func(t *testing.T) {
			testjob.Separate(t)
			t.Parallel()
			if report := play(t, c.drill, betweenCells(c.drill, plant(t, name), c.scene)); report.Passed || !report.Findings.Has(c.check) {
				t.Errorf("want the check %s to fail", c.check)
			}
		})
	}
}

// Two recordings run at once, as on two machines. One makes the failover, and the
// other can only see it in the status.
func TestRecordingAFailoverOfARunningFleet(t *testing.T) {
	t.Parallel()
	fleet, dir := fleettest.Up(t, localfleet.Spec{Binary: binaryFor(t, "record"), Shape: localfleet.Shape{Cells: 3, Nodes: 3, Domains: 3}}), t.TempDir()
	west, _ := fleet.Nodes("west-1")
	operator := []string{"--failover=east-1", "--after=8s", "--max-loss=5m", "--sole-operator"}
	for name, flags := range map[string][]string{"operator": operator, "bystander": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var verdict, again history.Verdict
			args := []string{"drill", "record", "--addr", west[0].Addr, "--token", fleet.Token(), "--duration=25s", "--rate=300", "--timeout=1m", "--out", name}
			if exit := command(t, dir, &verdict, append(args, flags...)...); exit != 0 || verdict.Counts.Cells.RemoteReads == 0 || flags != nil && len(verdict.Losses) == 0 {
				t.Errorf("exit %d: %+v", exit, verdict)
			}
			if exit := command(t, dir, &again, "drill", "check", filepath.Join(dir, name)); exit != 0 || again.Counts != verdict.Counts {
				t.Errorf("exit %d: %+v", exit, again)
			}
			record, err := history.Load(filepath.Join(dir, name))
			if err != nil {
				t.Fatal(err)
			}
			if want := name == "operator"; record.SoleOperator != want {
				t.Errorf("the record has SoleOperator %v, want %v", record.SoleOperator, want)
			}
		})
	}
}

func TestABadFailoverChangesNothing(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Up(t, localfleet.Spec{Binary: binaryFor(t, "failover"), Shape: localfleet.Shape{Cells: 3, Nodes: 3, Domains: 3}})
	addrs, _ := fleet.Addrs()
	run := func(args ...string) (exit int, printed string) {
		var out json.RawMessage
		exit = command(t, t.TempDir(), &out, append(args, "--addr", addrs[0], "--token", fleet.Token(), "--timeout=1m")...)
		return exit, string(out)
	}
	if exit, printed := run("table", "create", "bare", "--no-standby"); exit != 0 {
		t.Fatal(printed)
	}
	_, before := run("spans")
	for says, args := range map[string][]string{
		"unknown_cell":           {"mars-1", "--max-loss=1h"},
		"no_standby":             {"east-1", "--max-loss=1h"},
		"--max-loss is required": {"east-1"},
		"lag_exceeds_limit":      {"east-1", "--max-loss=1ms", "--partial"},
	} {
		if exit, printed := run(append([]string{"cell", "failover"}, args...)...); exit == 0 || !strings.Contains(printed, says) {
			t.Errorf("%v: exit %d: %s", args, exit, printed)
		}
	}
	if _, after := run("spans"); after != before || !strings.Contains(after, "bare") {
		t.Errorf("the spans went from %s to %s", before, after)
	}
}

func leanStampede(binary string) drill.Options {
	o := lean(drill.Options{Binary: binary, Patience: fleettest.Patience, Cells: 4})
	o.Capacity = 30
	o.NoOverload = true
	return o
}

func TestAStampedePasses(t *testing.T) {
	t.Parallel()
	o := leanStampede(binaryFor(t, "stampede"))
	if report := pass(t, "stampede", o); !slices.ContainsFunc(report.Traffic, func(row drill.Traffic) bool { return row.RetriesPerS > 0 }) {
		t.Error("no rude client retried")
	}
}
