package engine

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Stories of whole cells and fleets are in package scheduler.

func TestPlacingWastesNoRoomAndOverfillsNoNode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacity := job.Resources{CPU: job.CPU(rapid.IntRange(1, 6).Draw(t, "cores")) * job.Core, Memory: job.Bytes(rapid.IntRange(1, 12).Draw(t, "GiB")) << 30}
		r := newRig(rapid.IntRange(1, 12).Draw(t, "nodes"), capacity)
		for range rapid.IntRange(1, 8).Draw(t, "rounds") {
			r.submit(rapid.IntRange(1, 40).Draw(t, "tasks"), rapid.IntRange(1, 9).Draw(t, "each"))
			for _, c := range r.calls {
				if len(c.Reports) > 0 && rapid.Bool().Draw(t, "ends") {
					c.Reports[0].State, c.Reports[0].Outcome = job.Exited, job.Succeeded
				}
			}
			r.visit(r.calls)
			r.placeAll(r.calls)
			r.checkRoom(t, capacity)
		}
	})
}

// checkRoom goes by what the nodes run, and by the status of the rest.
func (r *rig) checkRoom(t *rapid.T, capacity job.Resources) {
	for _, c := range r.calls {
		free := capacity
		for _, report := range c.Reports {
			spec, _ := r.shard.Spec(report.Task.Job)
			free.CPU, free.Memory = free.CPU-spec.CPU, free.Memory-spec.Memory
		}
		if free.CPU < 0 || free.Memory < 0 {
			t.Fatalf("%s is left with %+v", c.Node, free)
		}
		for _, a := range r.Accounts("") {
			if spec, _ := r.shard.Spec(a.Summary.Name); a.Summary.Counts.Queued > 0 && spec.CPU <= free.CPU && spec.Memory <= free.Memory {
				t.Fatalf("%s is queued, though %s has %+v", spec.Name, c.Node, free)
			}
		}
	}
}

func rowsOf(d *Shard) (rows []kv.Item) {
	writes, _ := d.Changes()
	for _, op := range writes {
		rows = append(rows, kv.Item{Key: op.Key, Value: op.Value})
	}
	return rows
}

func specOf(name, pool string, count int) adminapi.SubmitRequest {
	spec := job.Defaults()
	spec.Name, spec.Pool, spec.Count, spec.Command = name, pool, count, job.Command{"true"}
	return adminapi.SubmitRequest{Spec: spec}
}

// reopen gives a shard's rows to a new board of two nodes, at some time after 2025.
func reopen(t *testing.T, rows []kv.Item, spanEpoch fleet.Epoch, wall time.Duration) *rig {
	r := newRig(2, largeNode)
	r.shard.Close()
	r.SetLoans(map[string]Loan{"n1": {Name: "sale", Pool: cell.PoolCheckout}})
	var err error
	if r.shard, err = r.At(0, countFrom.Add(wall)).Open(1, spanEpoch, 0, rows); err != nil {
		t.Fatal(err)
	}
	return r
}

func (r *rig) pass(d time.Duration) {
	for end := r.now + d; r.now < end; {
		r.At(r.now+TickEvery, r.wall.Add(TickEvery)).Tick()
		r.placeAll(r.calls)
	}
}

func TestEpochsRiseThoughTheRecordOfThemIsLost(t *testing.T) {
	first := reopen(t, nil, 1, time.Hour)
	first.shard.Submit(specOf("report", cell.PoolBatch, 1))
	backup := rowsOf(first.shard)
	epochIn := func(r *rig) job.LeaseEpoch {
		r.pass(job.LeaseWait + time.Second)
		return r.calls[0].Reports[0].Epoch
	}
	lost := epochIn(first)
	for name, r := range map[string]*rig{
		"a failover to a cell whose clock is behind": reopen(t, backup, 2, 0),
		"a cell restored from old disks":             reopen(t, backup, 1, time.Hour+time.Minute),
		"a clock that is centuries ahead":            reopen(t, backup, 1, math.MaxInt64),
	} {
		if epoch := epochIn(r); epoch <= lost || reignOf(epoch) != reign(r.shard.header.SpanEpoch) {
			t.Errorf("after %s, epoch %d follows %d", name, epoch, lost)
		}
	}
}

func TestAdoptedTasksWaitAndThenStartAtAPaceCheckoutFirst(t *testing.T) {
	home := reopen(t, nil, 1, 0)
	home.shard.Submit(specOf("crunch", cell.PoolBatch, 30))
	home.shard.Submit(specOf("shop", cell.PoolCheckout, 30))
	r := reopen(t, rowsOf(home.shard), 2, 0)
	var running [][2]int
	for _, d := range []time.Duration{job.LeaseWait - TickEvery, time.Second, 2 * time.Second, 3 * time.Second} {
		r.pass(d)
		running = append(running, [2]int{len(r.calls[1].Reports), len(r.calls[0].Reports)})
	}
	if want := [][2]int{{0, 0}, {19, 0}, {30, 9}, {30, 30}}; !slices.Equal(running, want) {
		t.Errorf("checkout and batch ran %v, want %v", running, want)
	}
}

func TestARepeatedRequestDoesNotRestartAJobThatWasStopped(t *testing.T) {
	r, req := reopen(t, nil, 1, 0), specOf("report", cell.PoolBatch, 1)
	req.RequestID = "first"
	r.shard.Submit(req)
	r.shard.Stop("report")
	change, err := r.shard.Submit(req)
	if status, _ := r.shard.Status(adminapi.JobRequest{Name: "report"}, nil, Reach{}); change != adminapi.JobCreated || err != nil || status.State != adminapi.Stopped {
		t.Errorf("it was answered %q, %v, and is %s", change, err, status.State)
	}
}

// The tags are part of the disk format.
func TestShardsLieEvenly(t *testing.T) {
	for id := ShardID(1); id <= Shards; id++ {
		if got := ShardID(id.Position()>>56) + 1; got != id {
			t.Errorf("shard %d lies in slice %d", id, got)
		}
	}
	if tag := ShardOf("report").Tag(); tag != "{docket-6}" {
		t.Errorf("the job named report is under %s", tag)
	}
}
