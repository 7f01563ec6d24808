package engine

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

type toDocket DocketID

func (to toDocket) Into(string, DocketID) DocketID { return DocketID(to) }
func (toDocket) RoundTrip(string) time.Duration    { return 0 }
func (toDocket) Reachable(DocketID) bool           { return true }

// dealt returns a head, in the fifth epoch of its span, that owes docket 2 a task.
func dealt(t *testing.T) (*rig, Parcel) {
	r := reopen(t, nil, 5, 0)
	r.docket.TakeOver(Release{SpanEpoch: 4})
	r.docket.Submit(specOf("report", cell.PoolBatch, 1))
	r.docket.Deal("report", []string{"west-1"}, toDocket(2))
	return r, r.docket.ParcelFor(2)
}

func TestOnlyATaskThatWasNeverSentIsRecalled(t *testing.T) {
	for sent, want := range map[bool]adminapi.JobState{false: adminapi.Running, true: adminapi.Queued} {
		r, parcel := dealt(t)
		if sent {
			r.docket.Sending(parcel)
		}
		r.docket.Recall(parcel)
		r.pass(2 * TickEvery)
		if status, _ := r.docket.Status(adminapi.JobRequest{Name: "report"}, nil, Reach{}); status.State != want {
			t.Errorf("sent: %v; %+v", sent, status.Tasks)
		}
	}
}

// A fleet simulation found this one. The job stayed "running" for ever, with nothing left to run.
func TestAStoppedJobEndsWhenItsLastTaskIsRecalled(t *testing.T) {
	r, _ := dealt(t)
	r.docket.Stop("report")
	r.docket.Recall(r.docket.ParcelFor(2))
	r.pass(2 * TickEvery)
	if status, _ := r.docket.Status(adminapi.JobRequest{Name: "report"}, nil, Reach{}); !status.State.Ended() {
		t.Errorf("the job is %s, and its tasks are %+v", status.State, status.Tasks)
	}
}

// Random histories found this one, in 3 seeds of 400.
func TestAnHeirDoesNotSendWhatTheLastHomeMayHaveRecalled(t *testing.T) {
	home, _ := dealt(t)
	heir := reopen(t, rowsOf(home.docket), 6, 0)
	sends := func() bool { return len(heir.docket.ParcelFor(2).Items[0].Tasks) > 0 }
	if heir.pass(job.LeaseWait - TickEvery); sends() {
		t.Error("the task was sent while it might be running")
	}
	if heir.pass(TickEvery); !sends() {
		t.Error("the task was never sent")
	}
}

func TestAFailoverDoesNotTakeBackTheEpochsThatAParcelBrought(t *testing.T) {
	_, parcel := dealt(t)
	guest, _ := reopen(t, nil, 1, 0).Open(2, 1, 0, nil)
	if !guest.Reserve(parcel) {
		t.Fatal("the parcel may be received before the standby knows")
	}
	copied := rowsOf(guest)
	guest.Receive(parcel)
	lost := guest.epochAfter(guest.header.Last)

	heir, err := reopen(t, nil, 1, 0).Open(2, 2, 0, copied)
	if err != nil || heir.epochAfter(0) <= lost {
		t.Errorf("epoch %d follows %d; %v", heir.epochAfter(0), lost, err)
	}
}

// A deposed scheduler can still claim a docket, and its successor then closes the docket and opens it again.
func TestAPassedTaskWaitsForItsPermitsThoughItsDocketIsOpenedAgain(t *testing.T) {
	_, parcel := dealt(t)
	passed := &parcel.Items[0].Tasks[0]
	passed.Epoch, passed.Runs, passed.Wait = parcel.Last, 1, fence.Wait

	r := reopen(t, nil, 1, 0)
	r.pass(2 * fence.Wait) // The permits of this cell's last scheduler have run out.
	guest, err := r.Open(2, 1, 0, nil)
	if err != nil {
		t.Fatal(err)
	}
	guest.Receive(parcel)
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
