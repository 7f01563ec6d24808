package engine

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// hourly returns a rig whose job has had its first run, at 01:00.
func hourly(t *testing.T) (*rig, adminapi.SubmitRequest) {
	r, req := newRig(1, largeNode), specOf("report", cell.PoolBatch, 1)
	req.Spec.Schedule, req.Spec.Delegation.TokenHash = &job.Schedule{Cron: "@hourly"}, "first"
	r.setClock(0, 30)
	r.shard.Submit(req)
	r.setClock(1, 0)
	if due := r.shard.KeepTime(); len(due) != 1 || !r.shard.Start(due[0]) {
		t.Fatalf("these are due: %v", due)
	}
	r.pass(time.Second)
	r.end(job.Succeeded, func(*lease) bool { return true })
	return r, req
}

func (r *rig) setClock(hour, minute int) {
	r.At(r.now, kv.TimestampOf(time.Date(2027, 1, 1, hour, minute, 0, 0, time.UTC)))
}

func TestAScheduleCanPassToAnotherToken(t *testing.T) {
	r, req := hourly(t)
	req.Spec.Delegation.TokenHash = "second"
	r.shard.Submit(req)
	if spec, _ := r.shard.Spec("report"); spec.Delegation.TokenHash != "second" {
		t.Errorf("its next run has the token %s", spec.Delegation.TokenHash)
	}
}

func TestAChangeToAScheduleLosesNoTimeThatHasComeAndRepeatsNone(t *testing.T) {
	r, req := hourly(t)
	req.Spec.Command = job.Command{"v2"}
	r.setClock(2, 0)
	if _, err := r.shard.Submit(req); err == nil {
		t.Error("it was replaced while a run was due")
	}
	r.setClock(0, 45)
	for _, command := range []string{"v3", "v4"} {
		req.Spec.Command = job.Command{command}
		if _, err := r.shard.Submit(req); err != nil || r.statusOf("report").NextRun.Hour() != 2 {
			t.Errorf("after the clock went back, the next run of %s is at %v: %v", command, r.statusOf("report").NextRun, err)
		}
	}
}

func TestATaskIsToldItsScheduledTime(t *testing.T) {
	r, _ := hourly(t)
	r.setClock(2, 10)
	r.shard.Start(r.shard.KeepTime()[0])
	r.At(r.now+time.Minute, r.wall).Tick()
	r.visit(r.calls)
	r.Place()
	visit := r.CheckIn(r.calls[0])
	r.store()
	if orders := r.Orders(visit).Orders; len(orders) != 1 || orders[0].Spec.Env[job.EnvScheduled] != "2027-01-01T02:00:00Z" {
		t.Errorf("the orders are %+v", orders)
	}
}
