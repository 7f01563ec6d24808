package engine

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var workHours = flag.Int("work-hours", 4, "how long the batch pool works in TestFinishedWorkDoesNotPileUpForTheNextScheduler")

// A cell has 333 batch machines. Each runs 32 tasks here, of two minutes each, in jobs of 1,000. Nothing
// queues for long, and every task succeeds. A new scheduler must read what is stored before it can renew any lease.
func TestFinishedWorkDoesNotPileUpForTheNextScheduler(t *testing.T) {
	if os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("this test is too slow for CI; set CELLSTONE_SOAK=1")
	}
	const nodes, perJob, taskTime, mostHeap = 333, 1000, 2 * time.Minute, 256 << 20
	r, rows := newRig(nodes, largeNode), map[string][]byte{}
	visit := func() (started int) {
		var visits []*Visit
		for _, c := range r.calls {
			visits = append(visits, r.CheckIn(c))
		}
		writes, through := r.shard.Changes()
		for _, op := range writes {
			if delete(rows, string(op.Key)); op.Kind == kv.Put {
				rows[string(op.Key)] = op.Value
			}
		}
		r.shard.Saved(through)
		r.shard.Confirm(r.now)
		r.Confirm(r.now)
		for i, v := range visits {
			r.calls[i].Reports = nil
			for _, order := range r.Orders(v).Orders {
				if started += oneIf(order.Spec != nil); !order.Forget {
					r.calls[i].Reports = append(r.calls[i].Reports, job.Report{Task: order.Task, Epoch: order.Epoch, State: job.Running})
				}
			}
		}
		return started
	}

	finished, wall := 0, kv.TimestampOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	for now := taskTime; now <= time.Duration(*workHours)*time.Hour; now += taskTime {
		r.At(now, wall.Add(now))
		visit()
		r.Tick()
		for range nodes * 32 / perJob {
			spec := job.Defaults()
			spec.Name, spec.Count, spec.Command, spec.CPU = fmt.Sprint("job-", r.jobs), perJob, job.Command{"true"}, job.Core
			if _, err := r.shard.Submit(adminapi.SubmitRequest{Spec: spec}); err != nil {
				t.Fatalf("after %v and %d finished tasks, a job was refused: %v", now, finished, err)
			}
			r.jobs++
		}
		for r.Stirred() {
			r.Place()
		}
		for visit() > 0 {
		}
		for _, c := range r.calls {
			for i := range c.Reports {
				c.Reports[i].State, c.Reports[i].Outcome = job.Exited, job.Succeeded
				finished++
			}
		}
	}
	visit()

	var stored []kv.Item
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		stored = append(stored, kv.Item{Key: []byte(key), Value: rows[key]})
	}
	r = nil
	heap := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	before, began := heap(), time.Now()
	shard, err := New("east-1", "east", nil, 0).Open(1, 0, 0, stored)
	if err != nil {
		t.Fatal(err)
	}
	took, used := time.Since(began).Round(time.Millisecond), heap()-before
	if used > mostHeap || took > job.LeaseTerm/2 {
		t.Errorf("after %d hours and %d finished tasks, a new scheduler takes %v and %d MiB to open its shard, and a lease lasts %v",
			*workHours, finished, took, used>>20, job.LeaseTerm)
	}
	runtime.KeepAlive(shard)
	runtime.KeepAlive(stored)
}
