package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// P13: a lost task runs again "whatever larger job is waiting".
func TestALostTaskGoesToAnotherCellWhateverLargerJobsAreWaiting(t *testing.T) {
	small := job.Resources{CPU: job.Core, Memory: 1 << 30}
	home, neighbor := newRig(1, small), newRig(1, small)
	home.shard.Submit(specOf("report", cell.PoolBatch, 1))
	home.pass(time.Second)
	for i := range maxWants {
		large := specOf(fmt.Sprint("large-", i), cell.PoolBatch, 1)
		large.Spec.Priority, large.Spec.Memory = 60, job.Bytes(2000+i)<<20
		home.shard.Submit(large)
	}

	home.calls = nil // Its only node is lost.
	for range 30 {
		home.pass(time.Second)
		neighbor.pass(time.Second)
		wants := home.Wants("east-2", toShard(2))
		home.Share("east-2", wants, neighbor.Rooms(wants), toShard(2))
	}
	if len(home.shard.HandoffFor(2).Items) == 0 {
		status, _ := home.shard.Status(adminapi.JobRequest{Name: "report"}, nil, Reach{})
		t.Errorf("after 30 s it has not been passed to the idle cell, and is %s: %s", status.State, status.Reason)
	}
}

func TestTheWantsIncludeTheSmallestOfManySizes(t *testing.T) {
	r := newRig(0, job.Resources{})
	submit := func(name, region string, cpu job.CPU, memory job.Bytes) Demand {
		req := specOf(name, cell.PoolBatch, 1)
		req.Spec.Region, req.Spec.CPU, req.Spec.Memory = region, cpu, memory
		r.shard.Submit(req)
		return DemandOf(req.Spec)
	}
	for i := range 1000 {
		submit(fmt.Sprintf("large-%04d", i), "", 8*job.Core, job.Bytes(9000-i)<<20)
	}
	smallest := []Demand{
		submit("little-cpu", "", job.Core, 64<<30),
		submit("little-memory", "", 64*job.Core, 1<<30),
		submit("one-region", "west", 64*job.Core, 64<<30),
	}
	r.Place()
	wants := r.Wants("east-2", toShard(2))
	for _, d := range smallest {
		if !slices.Contains(wants, Want{Demand: d, Count: 1, Ready: true}) {
			t.Errorf("no room is asked for %+v", d)
		}
	}
	if len(wants) > 3*maxWants {
		t.Errorf("there are %d wants", len(wants))
	}
}

func TestACellThatTakesNoGuestsKeepsNoRoomForThem(t *testing.T) {
	all := job.Resources{CPU: job.Core, Memory: 1 << 30}
	r := newRig(1, all)
	r.shard.Submit(specOf("report", cell.PoolBatch, 1))
	r.shard.held += 2 * maxRecords
	r.NoteClaims([]Want{{Demand: Demand{Pool: cell.PoolBatch, Needs: all, Priority: 100}, Count: 1, Ready: true}})
	if r.Place() != 1 {
		t.Error("its own task was not placed")
	}
}
