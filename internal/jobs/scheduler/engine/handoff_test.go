package engine

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

type toShard ShardID

func (to toShard) Into(string, ShardID) ShardID { return ShardID(to) }
func (toShard) RoundTrip(string) time.Duration  { return 0 }
func (toShard) Reachable(ShardID) bool          { return true }

// dealt returns a head, in the fifth epoch of its span, that owes shard 2 a task.
func dealt(t *testing.T) (*rig, Handoff) {
	r := reopen(t, nil, 5, 0)
	r.shard.TakeOver(Release{SpanEpoch: 4})
	r.shard.Submit(specOf("report", cell.PoolBatch, 1))
	r.shard.Deal("report", []string{"west-1"}, toShard(2))
	return r, r.shard.HandoffFor(2)
}

func TestOnlyATaskThatWasNeverSentIsRecalled(t *testing.T) {
	for sent, want := range map[bool]adminapi.JobState{false: adminapi.Running, true: adminapi.Queued} {
		r, handoff := dealt(t)
		if sent {
			r.shard.Sending(handoff)
		}
		r.shard.Recall(handoff)
		r.pass(2 * TickEvery)
		if status, _ := r.shard.Status(adminapi.JobRequest{Name: "report"}, nil, Reach{}); status.State != want {
			t.Errorf("sent: %v; %+v", sent, status.Tasks)
		}
	}
}

// A fleet simulation found this one. The job stayed "running" for ever, with nothing left to run.
func TestAStoppedJobEndsWhenItsLastTaskIsRecalled(t *testing.T) {
	r, _ := dealt(t)
	r.shard.Stop("report")
	r.shard.Recall(r.shard.HandoffFor(2))
	r.pass(2 * TickEvery)
	if status, _ := r.shard.Status(adminapi.JobRequest{Name: "report"}, nil, Reach{}); !status.State.Ended() {
		t.Errorf("the job is %s, and its tasks are %+v", status.State, status.Tasks)
	}
}

// Random histories found this one, in 3 seeds of 400.
func TestANewHomeDoesNotSendWhatTheLastHomeMayHaveRecalled(t *testing.T) {
	home, _ := dealt(t)
	newHome := reopen(t, rowsOf(home.shard), 6, 0)
	sends := func() bool { return len(newHome.shard.HandoffFor(2).Items[0].Tasks) > 0 }
	if newHome.pass(job.LeaseWait - TickEvery); sends() {
		t.Error("the task was sent while it might be running")
	}
	if newHome.pass(TickEvery); !sends() {
		t.Error("the task was never sent")
	}
}

func TestAFailoverDoesNotTakeBackTheEpochsThatAHandoffBrought(t *testing.T) {
	_, handoff := dealt(t)
	guest, _ := reopen(t, nil, 1, 0).Open(2, 1, 0, nil)
	if !guest.Reserve(handoff) {
		t.Fatal("the handoff may be received before the standby knows")
	}
	copied := rowsOf(guest)
	guest.Receive(handoff)
	lost := guest.epochAfter(guest.header.Last)

	newHome, err := reopen(t, nil, 1, 0).Open(2, 2, 0, copied)
	if err != nil || newHome.epochAfter(0) <= lost {
		t.Errorf("epoch %d follows %d; %v", newHome.epochAfter(0), lost, err)
	}
}

// A deposed scheduler can still claim a shard, and its successor then closes the shard and opens it again.
func TestAPassedTaskWaitsForItsPermitsThoughItsShardIsOpenedAgain(t *testing.T) {
	_, handoff := dealt(t)
	passed := &handoff.Items[0].Tasks[0]
	passed.Epoch, passed.Runs, passed.Wait = handoff.Last, 1, fence.Wait

	r := reopen(t, nil, 1, 0)
	r.pass(2 * fence.Wait) // The permits of this cell's last scheduler have run out.
	guest, err := r.Open(2, 1, 0, nil)
	if err != nil {
		t.Fatal(err)
	}
	guest.Receive(handoff)
	rows := rowsOf(guest)
	guest.Close()
	if guest, err = r.Open(2, 1, 0, rows); err != nil {
		t.Fatal(err)
	}
	task := guest.parts["report"].tasks[0]
	if r.pass(fence.Wait - TickEvery); task.State == leased {
		t.Error("the task was granted again while its last lease could still write")
	}
	if r.pass(time.Second); task.State != leased {
		t.Error("the task was never granted again")
	}
}

func TestATaskThatArrivesWhileStoppingWaitsOutALease(t *testing.T) {
	_, handoff := dealt(t)
	handoff.Items[0].Job.Head, handoff.Items[0].Tasks[0].In, handoff.Items[0].Tasks[0].Stopping = 2, 1, true
	r := reopen(t, nil, 1, 0)
	r.shard.Receive(handoff)
	if r.pass(job.LeaseWait - TickEvery); r.shard.leases != 0 {
		t.Error("the task started while its last run might be going")
	}
	if r.pass(3 * TickEvery); r.shard.leases != 1 {
		t.Error("the task has not started after the wait")
	}
}
