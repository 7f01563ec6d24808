package engine

import (
	"cmp"
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// failEarly updates a service while its last task is down, which is therefore replaced first, and then keeps failing.
func failEarly(t *testing.T, updater string) *part {
	r, req := newRig(3, largeNode), specOf("shop", cell.PoolBatch, 3)
	req.Spec.Kind, req.Spec.Update.Parallel, req.Spec.Delegation.TokenHash = job.Service, 1, "first"
	r.shard.Submit(req)
	p := r.shard.parts["shop"]
	var tasks []adminapi.TaskStatus
	for i := range 3 {
		tasks = append(tasks, adminapi.TaskStatus{Index: i, Version: p.versions[0].digest, Runs: 1, Healthy: i < 2, HealthyFor: 60_000})
	}
	req.Spec.Command, req.Spec.Delegation.TokenHash = job.Command{"v2"}, updater
	req.Spec.Team, req.Spec.Delegation.Team = "second", "second"
	r.shard.Submit(req)
	if r.shard.Roll("shop", tasks); p.Updated != 0 || len(p.Early) != 1 {
		t.Fatalf("the update has reached the tasks below %d, and %v", p.Updated, p.Early)
	}
	tasks[2].Version, tasks[2].FailedStarts = p.versions[0].digest, maxFailedStarts
	r.shard.Roll("shop", tasks)
	r.shard.Roll("shop", tasks)
	return p
}

func TestATaskThatWasReplacedBeforeItsTurnRollsAnUpdateBack(t *testing.T) {
	p := failEarly(t, "first")
	for i := range 3 {
		if command := p.versionFor(i).Command; p.RolledBack == "" || command[0] == "v2" {
			t.Errorf("task %d is to run %v, and the rollback is %q", i, command, p.RolledBack)
		}
	}
}

func TestNoRollbackGivesAServiceBackToAnotherToken(t *testing.T) {
	if p := failEarly(t, "second"); p.RolledBack != "" || p.Spec.Delegation.TokenHash != "second" {
		t.Errorf("the service is the token %s's, and the rollback is %q", p.Spec.Delegation.TokenHash, p.RolledBack)
	}
}

func TestARollbackLeavesTheOutputToTheJobsPresentTeam(t *testing.T) {
	if spec := failEarly(t, "first").Spec; spec.Command[0] == "v2" || spec.Delegation.Team != spec.Team {
		t.Errorf("the job is team %q's, and team %q may read the output of %v", spec.Team, spec.Delegation.Team, spec.Command)
	}
}

func TestAJobThatCanGetNoSecretIsNotCalledUnchanged(t *testing.T) {
	r, req := newRig(1, largeNode), specOf("load", cell.PoolBatch, 1)
	req.Spec.Secrets, req.Spec.Delegation.TokenHash = []job.Secret{{Name: "password", Env: "PASSWORD"}}, "first"
	r.shard.Submit(req)
	req.Spec.Delegation.TokenHash = "second"
	if err := r.shard.CheckSubmitter(req, func(string) bool { return true }); err != nil {
		t.Errorf("while its token is valid: %v", err)
	}
	onlySecond := func(tokenHash string) bool { return tokenHash == "second" }
	if r.shard.CheckSubmitter(req, onlySecond) == nil {
		t.Error("the job was submitted again, and kept the token that has ended")
	}
	if err := cmp.Or(r.shard.Stop("load"), r.shard.CheckSubmitter(req, onlySecond)); err != nil {
		t.Errorf("after the stop that the refusal advises: %v", err)
	}
}
