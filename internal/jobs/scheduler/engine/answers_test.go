package engine

import (
	"errors"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func serviceRequest(id string, count int) adminapi.SubmitRequest {
	req := specOf("web", cell.PoolBatch, count)
	req.Spec.Kind, req.RequestID = job.Service, id
	return req
}

func (r *rig) expectChange(t *testing.T, req adminapi.SubmitRequest, want string) {
	t.Helper()
	if got, err := r.shard.Submit(req); got != want || err != nil {
		t.Fatalf("the request %q was answered %q and %v, want %q", req.RequestID, got, err, want)
	}
}

func TestEveryRecentSubmissionGetsItsFirstAnswerAndChangesNothing(t *testing.T) {
	r := reopen(t, nil, 1, 0)
	submitAll := func() {
		r.expectChange(t, serviceRequest("create", 1), adminapi.JobCreated)
		r.expectChange(t, serviceRequest("same", 1), adminapi.JobUnchanged)
		r.expectChange(t, serviceRequest("update", 2), adminapi.JobUpdated)
	}
	submitAll()
	r.shard.Stop("web")
	r.shard.board.wall = r.shard.board.wall.Add(12 * time.Hour)
	submitAll()
	if p := r.shard.parts["web"]; p.Outcome != adminapi.Stopped || p.Spec.Count != 2 {
		t.Fatalf("after the repeats, the service has %d tasks and the outcome %q", p.Spec.Count, p.Outcome)
	}
	r.shard.board.wall = r.shard.board.wall.Add(2 * time.Hour)
	r.expectChange(t, serviceRequest("same", 1), adminapi.JobCreated)
}

func TestARequestIDThatComesWithAnotherSpecIsInvalid(t *testing.T) {
	r := reopen(t, nil, 1, 0)
	r.expectChange(t, serviceRequest("deploy", 1), adminapi.JobCreated)
	other := serviceRequest("deploy", 1)
	other.Spec.Priority++
	for range 2 {
		change, err := r.shard.Submit(other)
		if failure, ok := errors.AsType[*adminapi.Error](err); !ok || failure.Code != "request_id_reused" {
			t.Errorf("it was answered %q and %v", change, err)
		}
		r.shard.board.wall = r.shard.board.wall.Add(answerLife)
	}
}
