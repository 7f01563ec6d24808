//go:build e2e

package drill_test

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/drill"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/lab/mutants"
	"github.com/cellstone/cellstone/internal/lab/testjob"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
)

func TestMain(m *testing.M) { fleettest.Main(m) }

// play runs a drill with a new seed, and at rates that two cores can hold with
// the race detector on. The folder of a test that fails is kept.
func play(t *testing.T, name string, o drill.Options) *drill.Report {
	t.Helper()
	d, err := drill.Named(name)
	if err != nil {
		t.Fatal(err)
	}
	return playDrill(t, d, o)
}

func playDrill(t *testing.T, d drill.Drill, o drill.Options) *drill.Report {
	t.Helper()
	var err error
	if o.Binary == "" {
		o.Binary, o.Patience = fleettest.Binary(t), fleettest.Patience
	}
	defer fleettest.Room(t, (cmp.Or(o.Nodes, d.Defaults.Nodes, 6)+d.Defaults.Batch)*max(1, d.Defaults.Cells))()
	if o.Dir, err = os.MkdirTemp("", "cellstone-drill-"); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if !t.Failed() {
			os.RemoveAll(o.Dir)
		}
	})
	o.Rate, o.RecordRate, o.Progress = cmp.Or(o.Rate, 200), cmp.Or(o.RecordRate, 500), func(line string) { t.Log(line) }
	o.SharedMachine = testjob.SharesMachine()
	report, err := d.Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n", report)
	return report
}

func pass(t *testing.T, name string, o drill.Options) *drill.Report {
	t.Helper()
	report := play(t, name, o)
	if !report.Passed || len(report.Scenes) == 0 {
		t.Fatal(report.Verdict())
	}
	return report
}

// short has the options of the drills that are too long as they are.
var short = map[string]drill.Options{
	"failover":   {Duration: time.Second, NodeFlags: []string{"--steady-after=1s"}},
	"slow-nodes": {Nodes: 6},
	"sick-node":  {Duration: 2 * time.Second},
	"repair":     {Data: 8 << 20, Duration: 2 * time.Second, NodeFlags: []string{"--snapshot-rate=4MiB"}},
	"churn":      {Duration: 10 * time.Second},
	"calm":       {Duration: 3 * time.Second},
	"overload":   lean(drill.Options{}),
	"midnight":   lean(drill.Options{}),

	"blocking-overload": lean(drill.Options{}),
}

// lean gives a crowd a capacity that leaves some of the machine to other tests. They
// share this process, so it may not fix anybody's cores.
func lean(o drill.Options) drill.Options {
	o.Cores = -1
	o.Capacity = 100
	o.Duration = 2 * time.Second
	return o
}

func TestEveryDrillPasses(t *testing.T) {
	t.Parallel()
	for _, d := range drill.All {
		if d.Defaults.Cells > 1 || showedOfJobs[d.Name] != nil {
			continue // TestEverySceneBetweenCellsPasses and TestEverySceneWithJobsPasses have these.
		}
		t.Run(d.Name, func(t *testing.T) {
			testjob.Separate(t)
			t.Parallel()
			report := pass(t, d.Name, short[d.Name])
			if report.Traffic == nil { // Drills with a crowd make no backups and no large requests.
				expectExtraLoad(t, report)
			}
		})
	}
}

// The lean runs offer less than a cell can serve, for less time than it takes to call a node dead. This one measures
// the cell's capacity and offers five times that for 10 s, with nodes that are dead after 6 s of silence. So it fails
// if overload starts a needless repair. It is not parallel, because it needs the cores and confines this process.
func TestARealOverloadIsNotTakenForAFailure(t *testing.T) {
	testjob.Alone(t)
	o := drill.Options{Binary: fleettest.PlainBinary(t), Patience: fleettest.Patience, Only: []string{"five-times"}}
	report := pass(t, "overload", o)
	if !slices.ContainsFunc(report.Traffic, func(row drill.Traffic) bool { return row.RefusedPerS > 0 }) {
		t.Error("no write was refused, so the cell was never overloaded")
	}
}

// One round of the two scenes has missed a target about three times in eight, so the test passes only if six in a row do not.
func TestACellOfferedFiveTimesItsCapacityCompletesMostOfThatCapacity(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "review-1893", Symptom: `a flood left only \d+%`, Soak: true}) {
		return
	}
	const rounds = 6
	o := drill.Options{Binary: fleettest.PlainBinary(t), Patience: fleettest.Patience, Only: []string{"five-times", "greedy-table"}, Rounds: rounds}
	judged, loadWasLate := 0, false
	for _, f := range pass(t, "overload", o).Figures {
		switch _, name, _ := strings.Cut(f.Name, ": % "); name {
		case "of its capacity that a cell completed", "of the others' traffic that was served":
			if judged++; f.Missed() {
				t.Errorf("a flood left only %.0f%%, want %.0f%% (%s)", f.Value, *f.Target, f.Name)
			}
		case "of the load that the generator sent on time":
			loadWasLate = loadWasLate || f.Missed()
		}
	}
	if judged != 3*rounds {
		t.Fatalf("the drill gave %d figures to judge, want %d", judged, 3*rounds)
	}
	if loadWasLate && !t.Failed() {
		t.Skip("this machine could not offer the whole flood")
	}
}

func TestAMinorityRefusesWrites(t *testing.T) {
	t.Parallel()
	report := pass(t, "partition", drill.Options{Nodes: 3, Only: []string{"leader", "no-majority"}, Duration: 4 * time.Second})
	if c := report.Recorded; c.Stranded == 0 || c.Refused == 0 {
		t.Errorf("no write was put to a minority: %v", c)
	}
}

func TestRetriesGetTheFirstAnswerAfterEveryNodeIsKilled(t *testing.T) {
	t.Parallel()
	report := pass(t, "power-cycle", drill.Options{Nodes: 3, Only: []string{"all"}, Rounds: 2})
	if c := report.Recorded; c.Unknown == 0 || c.Repeats == 0 {
		t.Errorf("nothing was retried: %v", c)
	}
}

func TestACellOf38Serves(t *testing.T) {
	t.Parallel()
	pass(t, "failover", drill.Options{Binary: binaryFor(t, "failover"), Patience: fleettest.Patience, Nodes: 38, Only: []string{"kill"}})
}

func TestFiveReplicas(t *testing.T) {
	t.Parallel()
	pass(t, "old-disk", drill.Options{Nodes: 5, Domains: 5, Replicas: 5, Only: []string{"old", "empty"}})
}

func TestBusyRangesSplit(t *testing.T) {
	t.Parallel()
	flags := []string{"--split-load=5", "--steady-after=4s", "--ranges-per-node=1"}
	report := pass(t, "calm", drill.Options{Nodes: 3, Duration: 5 * time.Second, NodeFlags: flags})
	if len(report.Checkout.Ranges) <= 3 {
		t.Errorf("checkout wrote to only %d ranges", len(report.Checkout.Ranges))
	}
}

// The other drills have every node lead. This one has the product's default, with one range that is copied in pieces.
func TestALargeRangeIsRepairedUnderTheDefaultLayout(t *testing.T) {
	t.Parallel()
	pass(t, "repair", drill.Options{
		Binary: fleettest.PlainBinary(t), Nodes: 6, Domains: 3, Data: 40 << 20, Duration: time.Second, Only: []string{"node"},
		LightRecord: true, NodeFlags: []string{localfleet.LeadersFollowLoad, "--memtable-size=4MiB"},
	})
}

// Under the product's default layout, this load splits the table's one range and spreads its leaders while nodes fail.
func TestNodesFailWhileTheDefaultLayoutFollowsASurge(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"crash", "partition", "old-disk"} {
		t.Run(name, func(t *testing.T) {
			testjob.Separate(t)
			t.Parallel()
			flags := []string{localfleet.LeadersFollowLoad, "--split-load=50"}
			report := pass(t, name, drill.Options{Binary: fleettest.PlainBinary(t), Patience: fleettest.Patience, Nodes: 3, NodeFlags: flags})
			if len(report.Checkout.Ranges) < 2 {
				t.Errorf("checkout wrote to only %d ranges", len(report.Checkout.Ranges))
			}
		})
	}
}

// Killing a process keeps what it wrote, synced or not. So early-ack shows only
// where a disk hangs, and the write never reaches the kernel.
func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		drill, scene string
		check        history.Check
	}{
		"early-ack":        {"power-cycle", "unsynced", history.WriteLost},
		"unconfirmed-read": {"partition", "sleeper", history.NotLinearizable},
		"trusted-disk":     {"old-disk", "old", history.WriteLost},
		"own-clock":        {"wrong-clock", "year-ahead", drill.TimeMoved},
		"forgotten-retry":  {"power-cycle", "all", history.RetryDiffered},
	} {
		t.Run(name, func(t *testing.T) {
			testjob.Separate(t)
			t.Parallel()
			o := drill.Options{Binary: plant(t, name), Only: []string{c.scene}, Nodes: 3, Rounds: 3, Patience: 30 * time.Second}
			o.NodeFlags = []string{"--audit-every=1h"} // An audit is a write, and a stale read would wait behind it.
			if report := play(t, c.drill, o); report.Passed || !report.Findings.Has(c.check) {
				t.Errorf("want the check %s to fail", c.check)
			}
		})
	}
}

func plant(t *testing.T, name string) (binary string) {
	bug, err := mutants.Named(name)
	if err == nil {
		binary, err = bug.Build(t.Context(), t.TempDir(), "./cmd/cellstone")
	}
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// command runs the program in a folder, and decodes what it prints.
func command(t *testing.T, dir string, out any, args ...string) (exit int) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), fleettest.Binary(t), append(args, "--json")...)
	cmd.Dir, cmd.Stderr = dir, t.Output()
	text, _ := cmd.Output()
	if err := json.Unmarshal(text, out); err != nil {
		t.Fatalf("%v printed %q: %v", args, text, err)
	}
	return cmd.ProcessState.ExitCode()
}

func TestTheCommandKeepsARecordThatCanBeCheckedAgain(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	var report drill.Report
	exit := command(t, dir, &report, "drill", "crash", "--seed=7", "--only=steward", "--nodes=3", "--rate=200", "--record-rate=500")
	if exit != 0 || !report.Passed || report.Seed != 7 {
		t.Fatalf("exit %d: %v", exit, &report)
	}
	if page, _ := os.ReadFile(filepath.Join(dir, report.Timeline)); !strings.Contains(string(page), "kill east-1-n") {
		t.Error("the timeline does not show the fault")
	}
	var verdict history.Verdict
	if exit := command(t, dir, &verdict, "drill", "check", report.Record); exit != 0 || verdict.Counts != report.Recorded {
		t.Errorf("exit %d: %+v", exit, verdict)
	}
	text, _ := os.ReadFile(filepath.Join(dir, report.Record))
	forged := strings.ReplaceAll(string(text), `"found":true,"value":"v`, `"found":true,"value":"w`)
	if err := os.WriteFile(filepath.Join(dir, "forged"), []byte(forged), 0o600); err != nil {
		t.Fatal(err)
	}
	if exit := command(t, dir, &verdict, "drill", "check", "forged"); exit != 1 || !verdict.Findings.Has(history.ValueInvented) {
		t.Errorf("exit %d: %+v", exit, verdict)
	}
}

func TestRecordingARunningFleet(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Up(t, localfleet.Spec{Shape: localfleet.Shape{Cells: 1, Nodes: 3, Domains: 3}})
	addrs, _ := fleet.Addrs()
	var verdict history.Verdict
	exit := command(t, t.TempDir(), &verdict, "drill", "record", "--addr", addrs[0], "--token", fleet.Token(), "--duration=3s", "--rate=500", "--timeout=1m")
	if exit != 0 || !verdict.Passed {
		t.Errorf("exit %d: %+v", exit, verdict)
	}
}

// With a heartbeat timeout of 400 ms, no machine is fast enough to meet the target for a pause.
func TestAMissedTargetFailsTheCommandOnlyWhenEnforced(t *testing.T) {
	t.Parallel()
	args := []string{
		"drill", "failover", "--only=pause", "--nodes=3", "--rate=200", "--record-rate=200", "--duration=1s",
		"--node-flag=--silence=400ms", "--node-flag=--steady-after=1s",
	}
	for enforce, wantExit := range map[string]int{"--enforce-targets=false": 0, "--enforce-targets": 1} {
		var report drill.Report
		exit := command(t, t.TempDir(), &report, append(slices.Clip(args), enforce)...)
		if exit != wantExit || !report.Passed || report.TargetsMet || len(report.MissedTargets) == 0 {
			t.Fatalf("with %s, exit %d: %v", enforce, exit, &report)
		}
		if report.Scenes[0].Elections == 0 || report.Checkout.Mode != checkout.Blocking {
			t.Errorf("want elections, and load in blocking mode: %v", &report)
		}
	}
}
