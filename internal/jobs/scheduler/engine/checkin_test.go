package engine

import (
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
)

// granted returns a board that has granted its first node a batch task.
func granted(t *testing.T) (*rig, job.CheckIn) {
	r := reopen(t, nil, 1, 0)
	r.shard.Submit(specOf("report", cell.PoolBatch, 1))
	r.Place()
	if !starts(r.answer(r.CheckIn(r.calls[0]))) {
		t.Fatal("the task was not granted")
	}
	return r, r.calls[0]
}

func (r *rig) answer(v *Visit) job.Orders {
	r.shard.Saved(r.shard.changed)
	r.shard.Confirm(r.now)
	r.Confirm(r.now)
	return r.Orders(v)
}

func starts(answer job.Orders) bool {
	return slices.ContainsFunc(answer.Orders, func(o job.Order) bool { return o.Spec != nil && !o.Stop })
}

// A node that has lost its records would call the lease lost, while the task runs on.
func TestALateCheckInFromBeforeARestartDoesNotSpeakForTheNode(t *testing.T) {
	r, late := granted(t)
	emptied := late
	emptied.Fitness.Boot++
	visit := r.CheckIn(emptied)
	r.CheckIn(late)
	if answer := r.answer(visit); starts(answer) || !answer.More {
		t.Errorf("the node was told %+v", answer)
	}
}

// The node never heard of its lease. While the shard could not be read, the node was
// lent and returned, and it still runs a task of the other pool.
func TestAnOldGrantWaitsUntilTheNodeIsClearOfOtherWork(t *testing.T) {
	last, c := granted(t)
	r := reopen(t, rowsOf(last.shard), 1, 0)
	c.Reports = []job.Report{{Task: job.TaskID{Job: "shop"}, Epoch: 1, State: job.Running}}
	if starts(r.answer(r.CheckIn(c))) {
		t.Error("it was told to start beside the other")
	}
	if c.Reports[0].State = job.Exited; !starts(r.answer(r.CheckIn(c))) {
		t.Error("it was never told to start")
	}
}

// The host's relays arrive, but the answers come too late for it, so the node never hears of its lease.
func TestARemoteLeaseThatNeverReachesItsNodeRunsOutThoughItsTaskHasFiles(t *testing.T) {
	r := reopen(t, nil, 1, 0)
	req := specOf("report", cell.PoolBatch, 1)
	req.Spec.Files = []job.File{{}}
	r.shard.Submit(req)
	report := r.shard.parts["report"].tasks[0]
	r.OfferRemote("north", []Reservation{{Task: report.id(), Demand: report.demand(), Node: "n1"}})
	relay := Relay{Cell: "north", Pool: cell.PoolBatch, CheckIn: job.CheckIn{Node: "n1", Fitness: r.calls[0].Fitness}}
	if !starts(r.answer(r.CheckInRemote(relay))) {
		t.Fatal("the task was not granted")
	}
	first := report.Epoch
	for end := r.now + startPatience + job.LeaseWait + job.CheckInEvery; r.now < end; r.answer(r.CheckInRemote(relay)) {
		r.pass(job.CheckInEvery)
	}
	if report.leaseAt(first) != nil {
		t.Error("the lease is still renewed")
	}
}
