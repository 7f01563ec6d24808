//go:build e2e

package drill_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/sandbox"
	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/check/jobhistory"
	"github.com/cellstone/cellstone/internal/lab/drill"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/lab/testjob"
)

// showedOfJobs says whether a drill that passed had something to pass.
var showedOfJobs = map[string]func(jobhistory.Counts) bool{
	"task-failover": func(c jobhistory.Counts) bool { return c.Reruns > 0 && c.Repeats > 0 },
	"zombie-task":   func(c jobhistory.Counts) bool { return c.Zombies > 0 && c.Fenced > 0 },
	"cell-jobs":     func(c jobhistory.Counts) bool { return c.Reruns > 0 && c.Fenced > 0 },
	"elastic":       func(c jobhistory.Counts) bool { return c.Reruns > 0 && c.Fenced > 0 },
	"festival":      func(c jobhistory.Counts) bool { return c.Reruns > 0 && c.Fenced > 0 },
	"loan":          func(c jobhistory.Counts) bool { return c.Reruns > 0 && c.Fenced > 0 },
}

// withJobs gives honest runs and those with a planted bug the same settings.
func withJobs(binary string, scenes ...string) drill.Options {
	return drill.Options{Binary: binary, Patience: fleettest.Patience, Only: scenes, Duration: 5 * time.Second, PlainTasks: true}
}

func TestEverySceneWithJobsPasses(t *testing.T) {
	t.Parallel()
	for name, showed := range showedOfJobs {
		t.Run(name, func(t *testing.T) {
			testjob.Separate(t)
			if name == "elastic" && os.Getenv("CELLSTONE_SOAK") == "" {
				t.Skip("it has yet to pass five times running on two busy cores; set CELLSTONE_SOAK=1")
			}
			t.Parallel()
			report := pass(t, name, withJobs(binaryFor(t, name)))
			if !showed(*report.Jobs) {
				t.Errorf("too little happened: %v", report.Jobs)
			}
			record, err := jobhistory.Load(filepath.Join(report.Dir, "jobs.jsonl"))
			if err != nil || len(record.Receipts) == 0 {
				t.Errorf("no probe left a receipt (%v)", err)
			}
			var again jobhistory.Verdict
			if exit := command(t, report.Dir, &again, "drill", "check", filepath.Join(report.Dir, "jobs.jsonl")); exit != 0 || again.Counts != *report.Jobs {
				t.Errorf("exit %d: %+v", exit, again)
			}
		})
	}
}

// Each node unpacks the whole program, so this plays few scenes, on a small fleet with no race detector.
func TestContainersRunAgainWhileTheRegistryIsDown(t *testing.T) {
	t.Parallel()
	o := withJobs(fleettest.PlainBinary(t), "rolling", "no-majority")
	o.PlainTasks, o.Nodes, o.Batch, o.Domains, o.Replicas = false, 3, 3, 3, 3
	report := pass(t, "task-failover", o)
	c := *report.Jobs
	if os.Geteuid() != 0 || !sandbox.CanMakePIDNamespace() {
		if c.Containers > 0 || !strings.Contains(report.String(), "only plain tasks were played") {
			t.Errorf("without root, the report says: %v", report)
		}
	} else if c.ContainerReruns == 0 || c.Containers == c.Instances || c.Fenced == 0 {
		t.Errorf("too little happened: %v", c)
	}
}

func TestPlantedBugsInJobsAreCaught(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		drill, scene string
		check        history.Check
	}{
		"early-grant":   {"zombie-task", "agents", jobhistory.TwoInstances},
		"no-task-fence": {"zombie-task", "unsupervised", jobhistory.UnfencedWrite},
		"two-pools":     {"loan", "lend", jobhistory.BothPools},
	} {
		t.Run(name, func(t *testing.T) {
			testjob.Separate(t)
			t.Parallel()
			o := withJobs(plant(t, name), c.scene)
			o.Rounds = 2 // On a slow machine, one might be over before the bug had shown.
			if report := play(t, c.drill, o); report.Passed || !report.Findings.Has(c.check) {
				t.Errorf("want the check %s to fail", c.check)
			}
		})
	}
}
