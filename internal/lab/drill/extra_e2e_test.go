//go:build e2e

package drill_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/drill"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/lab/testjob"
)

// expectExtraLoad checks that a drill which passed had every part of the extra load to judge.
func expectExtraLoad(t *testing.T, report *drill.Report) {
	t.Helper()
	c := report.Recorded.Extra
	if min(c.JSON, c.Redis, c.TTLWrites, c.AtLimit, c.OverLimit, c.Backups) == 0 {
		t.Errorf("a part of the extra load is missing: %+v", c)
	}
}

func TestTheExtraLoadRunsOverTLS(t *testing.T) {
	t.Parallel()
	expectExtraLoad(t, pass(t, "calm", drill.Options{Nodes: 3, TLS: true, Duration: 5 * time.Second}))
}

func TestTheExtraLoadCatchesPlantedBugs(t *testing.T) {
	t.Parallel()
	calm := drill.Options{Duration: 10 * time.Second}
	// With a timeout that is about as long as a commit, the Redis listener often gives up on a write that then commits.
	hasty := drill.Options{Duration: 10 * time.Second, NodeFlags: []string{"--redis-timeout=3ms"}}
	for name, c := range map[string]struct {
		options drill.Options
		check   history.Check
	}{
		"halved-ttl":            {calm, history.ExpiredEarly},
		"unremovable-ttl":       {calm, history.WriteLost},
		"loose-value-limit":     {calm, history.LimitIgnored},
		"backup-keeps-no-rows":  {calm, history.BackupWrong},
		"json-drops-request-id": {calm, history.RetryDiffered},
		"redis-false-refusal":   {hasty, history.RefusalApplied},
	} {
		t.Run(name, func(t *testing.T) {
			testjob.Separate(t)
			t.Parallel()
			o := c.options
			o.Binary = plant(t, name)
			o.Nodes = 3
			o.Patience = fleettest.Patience
			if report := play(t, "calm", o); report.Passed || !report.Findings.Has(c.check) {
				t.Errorf("want the check %s to fail", c.check)
			}
		})
	}
}
