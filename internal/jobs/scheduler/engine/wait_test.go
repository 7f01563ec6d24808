package engine

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// coldStart gives a shard's rows to a new board, once its range has reopened.
func coldStart(t *testing.T, rows []kv.Item) *rig {
	r := newRig(2, largeNode)
	r.shard.Close()
	var err error
	if r.shard, err = r.Open(1, 1, 2, rows); err != nil {
		t.Fatal(err)
	}
	return r
}

// allRows returns the whole of a shard, as it would be stored.
func allRows(d *Shard) []kv.Item {
	d.touch(headerRow)
	for name, p := range d.parts {
		for page := jobRow; page*pageSize < len(p.tasks); page++ {
			d.touch(row{name, page})
		}
	}
	return rowsOf(d)
}

func TestTheWaitLastsUntilSomeSchedulerHasFinishedAsking(t *testing.T) {
	first := reopen(t, nil, 1, 0)
	first.shard.Submit(specOf("report", cell.PoolBatch, 1))
	r := coldStart(t, rowsOf(first.shard))
	r.shard.SetAsking(true)
	r.pass(2 * job.LeaseWait)
	successor := coldStart(t, allRows(r.shard))
	if r.shard.Busy() || !successor.shard.Waiting() || successor.shard.WaitLeft() > time.Second {
		t.Fatalf("a task has started, or the successor would wait for %v", successor.shard.WaitLeft())
	}
	r.shard.SetAsking(false)
	if r.pass(TickEvery); !r.shard.Busy() || coldStart(t, allRows(r.shard)).shard.Waiting() {
		t.Error("the wait is not over")
	}
}

func TestAnOldLeaseGetsNoPermitAfterAColdStartUntilItsNodeReportsIt(t *testing.T) {
	first := reopen(t, nil, 1, 0)
	first.shard.Submit(specOf("report", cell.PoolBatch, 1))
	first.pass(TickEvery)
	report := first.calls[0].Reports[0]
	holder := fence.Holder{Task: report.Task, Epoch: report.Epoch}

	r := coldStart(t, allRows(first.shard))
	r.store()
	if answer := r.Permit(holder); answer != (fence.Answer{}) {
		t.Errorf("before the report, the answer is %+v", answer)
	}
	r.CheckIn(first.calls[0])
	if answer := r.Permit(holder); answer.Left <= 0 {
		t.Errorf("after the report, the answer is %+v", answer)
	}
}

// A task that was passed to it would wait, though a third cell might start it at once.
func TestACellOffersNoRoomWhileItWaitsAfterAColdStart(t *testing.T) {
	r := coldStart(t, rowsOf(reopen(t, nil, 1, 0).shard))
	wants := []Want{{Demand: DemandOf(specOf("report", cell.PoolBatch, 1).Spec), Count: 1}}
	if room := r.Rooms(wants)[0]; room.Count != 0 || !room.Fits {
		t.Errorf("during the wait, it offers %+v", room)
	}
	if r.pass(job.LeaseWait); r.Rooms(wants)[0].Count != 1 {
		t.Error("after the wait, it offers no room")
	}
}

func TestAShardThatLeavesDuringItsWaitPassesTheRestOn(t *testing.T) {
	r := coldStart(t, rowsOf(reopen(t, nil, 1, 0).shard))
	r.pass(4 * time.Second)
	r.shard.Leave()
	if wait := r.shard.Release().Wait; wait != job.LeaseWait-4*time.Second {
		t.Errorf("the next home is told to wait for %v", wait)
	}
}
