package engine

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestAFileKeepsTheScaledCountUnlessItsOwnHasChanged(t *testing.T) {
	r, req := reopen(t, nil, 1, 0), specOf("shop", cell.PoolBatch, 3)
	req.Spec.Kind = job.Service
	r.shard.Submit(req)
	r.shard.Scale("shop", 10)
	r.shard.Scale("shop", 14)
	for i, step := range []struct {
		count   int
		command string
		change  string
		want    int
	}{
		{3, req.Spec.Command[0], adminapi.JobUnchanged, 14},
		{3, "v2", adminapi.JobUpdated, 14},
		{14, "v2", adminapi.JobUpdated, 14},
		{3, "v2", adminapi.JobUpdated, 3},
	} {
		req.Spec.Count, req.Spec.Command = step.count, job.Command{step.command}
		change, err := r.shard.Submit(req)
		if spec, _ := r.shard.Spec("shop"); change != step.change || spec.Count != step.want {
			t.Errorf("step %d: %s (%v) with %d tasks, want %s with %d", i, change, err, spec.Count, step.change, step.want)
		}
	}
}

func TestRunningTheOldFileAtACanaryNeedsNoPromotion(t *testing.T) {
	r, old := newRig(0, largeNode), specOf("shop", cell.PoolBatch, 3)
	old.Spec.Kind, old.Spec.Update.Canary = job.Service, 1
	next := old
	next.Spec.Command = job.Command{"v2"}
	r.shard.Submit(old)
	if r.shard.Submit(next); r.statusOf("shop").Phase != adminapi.Canary {
		t.Fatalf("the update is %q", r.statusOf("shop").Phase)
	}
	if r.shard.Submit(old); r.statusOf("shop").Phase != adminapi.Rolling {
		t.Errorf("the way back is %q", r.statusOf("shop").Phase)
	}
}

func TestAServiceDoesNotLoseItsTeamByOmission(t *testing.T) {
	r, req := newRig(0, largeNode), specOf("shop", cell.PoolBatch, 3)
	req.Spec.Kind, req.Spec.Team = job.Service, "search"
	r.shard.Submit(req)
	req.Spec.Team = ""
	if _, err := r.shard.Submit(req); err == nil || r.statusOf("shop").Team != "search" {
		t.Errorf("its team is %q: %v", r.statusOf("shop").Team, err)
	}
}
