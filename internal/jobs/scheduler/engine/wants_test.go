package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// P13: a lost task runs again "whatever larger job is waiting".
func TestALostTaskGoesToAnotherCellWhateverLargerJobsAreWaiting(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "jobs-11", Symptom: `it has not been passed to the idle cell`}) {
		return
	}
	small := job.Resources{CPU: job.Core, Memory: 1 << 30}
	home, neighbor := newRig(1, small), newRig(1, small)
	home.docket.Submit(specOf("report", cell.PoolBatch, 1))
	home.pass(time.Second)
	for i := range maxWants {
		large := specOf(fmt.Sprint("large-", i), cell.PoolBatch, 1)
		large.Spec.Priority, large.Spec.Memory = 60, job.Bytes(2000+i)<<20
		home.docket.Submit(large)
	}

	home.calls = nil // Its only node is lost.
	for range 30 {
		home.pass(time.Second)
		neighbor.pass(time.Second)
		wants := home.Wants()
		home.Share("east-2", wants, neighbor.Rooms(wants), toDocket(2))
	}
	if len(home.docket.ParcelFor(2).Items) == 0 {
		status, _ := home.docket.Status(adminapi.JobRequest{Name: "report"}, nil)
		t.Errorf("after 30 s it has not been passed to the idle cell, and is %s: %s", status.State, status.Reason)
	}
}
