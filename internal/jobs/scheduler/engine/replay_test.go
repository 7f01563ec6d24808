package engine

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Each of these returns a request about the job "shop", which was accepted some seconds after the rig's time began.

func stopAt(second time.Duration) Request {
	return Request{Name: "shop", Session: 7, At: countFrom.Add(second * time.Second)}
}

func submitAt(second time.Duration, kind job.Kind, count int) Request {
	r, req := stopAt(second), specOf("shop", cell.PoolBatch, count)
	req.Spec.Kind = kind
	r.Submit = &req
	return r
}

func scaleAt(second time.Duration, count int) Request {
	r := stopAt(second)
	r.Count = &count
	return r
}

func (r *rig) mustReplay(t *testing.T, req Request, want Verdict) {
	t.Helper()
	if got, err := r.shard.Replay(req, false); got != want || err != nil {
		t.Fatalf("the replay ended in %q and %v, want %q", got, err, want)
	}
}

func TestOfTwoRequestsThatContradictEachOtherTheLaterHolds(t *testing.T) {
	for name, c := range map[string]struct {
		held, replayed Request
		count          int
		stopped        bool
	}{
		"a submission before a stop":    {stopAt(3), submitAt(2, job.Service, 5), 1, true},
		"a stop before a submission":    {submitAt(3, job.Service, 1), stopAt(2), 1, false},
		"a stop before a scaling":       {scaleAt(3, 4), stopAt(2), 4, true},
		"a submission before a scaling": {scaleAt(3, 4), submitAt(2, job.Service, 5), 4, false},
		"a scaling before another":      {scaleAt(3, 4), scaleAt(2, 5), 4, false},
		"a scaling after another":       {scaleAt(2, 4), scaleAt(3, 5), 5, false},
		"a scaling after a stop":        {stopAt(2), scaleAt(3, 5), 1, true},
		"a submission after a stop":     {stopAt(2), submitAt(3, job.Service, 5), 5, false},
	} {
		r := reopen(t, nil, 1, 0)
		r.mustReplay(t, submitAt(1, job.Service, 1), Applied)
		r.mustReplay(t, c.held, Applied)
		_, err := r.shard.Replay(c.replayed, false)
		p := r.shard.parts["shop"]
		if err != nil || p.Spec.Count != c.count || (p.Outcome == adminapi.Stopped) != c.stopped {
			t.Errorf("%s: the job has %d tasks and the outcome %q, and the error is %v", name, p.Spec.Count, p.Outcome, err)
		}
	}
}

func TestAReplayStartsNoTaskOfAJobThatWasStoppedLater(t *testing.T) {
	r := reopen(t, nil, 1, 0)
	r.shard.Replay(submitAt(1, job.Service, 1), true)
	r.pass(time.Second)
	if p := r.shard.parts["shop"]; p.Outcome != adminapi.Stopped || len(p.Nodes) > 0 {
		t.Errorf("the job has the outcome %q, and ran on %v", p.Outcome, p.Nodes)
	}
}

func TestAReplayWaitsForAnotherJobOfItsName(t *testing.T) {
	r := reopen(t, nil, 1, 0)
	r.mustReplay(t, submitAt(1, job.Batch, 1), Applied)
	if verdict, err := r.shard.Replay(submitAt(2, job.Batch, 2), false); err == nil {
		t.Errorf("the replay ended in %q, so the submission would not be kept", verdict)
	}
}

func TestAReplayDoesNotBringBackAJobThatHasBeenForgotten(t *testing.T) {
	r, req := reopen(t, nil, 1, 0), submitAt(0, job.Service, 0)
	r.shard.Submit(*req.Submit)
	r.shard.NoteReceipt(req)
	r.shard.Stop("shop")
	r = reopen(t, rowsOf(r.shard), 1, 2*keepEnded)
	r.sweep()
	if _, found := r.shard.Spec("shop"); found {
		t.Fatal("the job was not forgotten")
	}
	r.mustReplay(t, req, Known)
	for session := range uint64(maxReceipts) {
		r.shard.NoteReceipt(Request{Session: 100 + session, At: req.At + 1})
	}
	r.mustReplay(t, req, TooOld)
}

func TestAReplayedJobIsAnnouncedWhereItsFirstTasksMayRun(t *testing.T) {
	r, req := reopen(t, nil, 1, 0), submitAt(1, job.Service, 1)
	req.Guests = []ShardID{2}
	r.mustReplay(t, req, Applied)
	if handoff := r.shard.HandoffFor(2); len(handoff.Items) != 1 {
		t.Errorf("the other job shard is sent %+v", handoff)
	}
}
