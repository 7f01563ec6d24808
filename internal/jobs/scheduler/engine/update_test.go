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
