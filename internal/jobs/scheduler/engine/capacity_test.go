package engine

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func isTooManyTasks(err error) bool {
	refusal, ok := errors.AsType[*adminapi.Error](err)
	return ok && refusal.Kind == adminapi.Refused && refusal.Code == "too_many_tasks"
}

func TestAFullQueueRefusesBatchWorkBeforeCheckouts(t *testing.T) {
	r := newRig(0, job.Resources{})
	r.shard.held = maxBatchRecords - 10 // To make so many tasks would only take time.
	if _, err := r.shard.Submit(specOf("sweep", cell.PoolBatch, 11)); !isTooManyTasks(err) {
		t.Errorf("a batch job beyond the limit got %v", err)
	}
	bulky := specOf("bulky", cell.PoolBatch, 1)
	bulky.Spec.Command = job.Command{strings.Repeat("x", 60<<10)}
	if _, err := r.shard.Submit(bulky); !isTooManyTasks(err) {
		t.Errorf("a job with a large template got %v", err)
	}
	shop := specOf("shop", cell.PoolCheckout, 100)
	shop.Spec.Kind = job.Service
	if _, err := r.shard.Submit(shop); err != nil {
		t.Fatalf("a service of checkout's got %v", err)
	}
	if err := r.shard.Scale("shop", 1000); err != nil {
		t.Errorf("scaling up within the limit got %v", err)
	}
	r.shard.held = maxRecords
	if err := r.shard.Scale("shop", 5); err != nil {
		t.Errorf("scaling down at the limit got %v", err)
	}
}

// A failover, or tasks from other cells, can take batch work beyond its limit. That is when checkout most needs to grow.
func TestCheckoutScalesUpThoughAFailoverHasBroughtMuchBatchWork(t *testing.T) {
	r := newRig(0, job.Resources{})
	shop := specOf("shop", cell.PoolCheckout, 100)
	shop.Spec.Kind = job.Service
	if _, err := r.shard.Submit(shop); err != nil {
		t.Fatal(err)
	}
	r.shard.held += 2 * maxBatchRecords
	if err := r.shard.Scale("shop", 1000); err != nil {
		t.Errorf("scaling up got %v", err)
	}
	if _, err := r.shard.Submit(specOf("more", cell.PoolCheckout, checkoutRecords)); !isTooManyTasks(err) {
		t.Errorf("a job beyond what is kept for checkout got %v", err)
	}
}

func TestAnEndedJobKeepsItsCountsWhenItsTasksAreDropped(t *testing.T) {
	r, rows := newRig(0, job.Resources{}), map[string][]byte{}
	wall := kv.TimestampOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	tickAt := func(now time.Duration) {
		r.At(now, wall.Add(now)).Tick()
		writes, through := r.shard.Changes()
		for _, op := range writes {
			delete(rows, string(op.Key))
			if op.Kind == kv.Put {
				rows[string(op.Key)] = op.Value
			}
		}
		r.shard.Saved(through)
	}
	counts := []int{2000, maxEndedRecords - 1000}
	for i, count := range counts {
		tickAt(time.Duration(i) * time.Minute)
		r.shard.Submit(specOf(fmt.Sprint("job-", i), cell.PoolBatch, count))
		r.shard.Stop(fmt.Sprint("job-", i))
	}
	tickAt(5 * time.Minute)
	if s, _ := r.shard.Status(adminapi.JobRequest{Name: "job-0"}, nil, Reach{}); len(s.Tasks) == 0 {
		t.Error("a job lost its tasks within five minutes of its end")
	}
	tickAt(time.Hour)

	var stored []kv.Item
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if strings.Contains(key, "job-0") {
			stored = append(stored, kv.Item{Key: []byte(key), Value: rows[key]})
		}
	}
	successor, err := New("east-1", "east", nil, 0).Open(1, 0, 0, stored)
	if err != nil || len(stored) != 1 || r.held() > maxEndedRecords {
		t.Fatalf("the older job has %d rows, and the cell %d records: %v", len(stored), r.held(), err)
	}
	for _, d := range []*Shard{r.shard, successor} {
		s, err := d.Status(adminapi.JobRequest{Name: "job-0"}, nil, Reach{})
		want := adminapi.TaskCounts{Stopped: counts[0]}
		if err != nil || s.State != adminapi.Stopped || s.Counts != want || len(s.Tasks) > 0 || s.Next != 0 {
			t.Errorf("the older job is %s with %+v, and lists %d tasks: %v", s.State, s.Counts, len(s.Tasks), err)
		}
		d.Submit(specOf("job-0", cell.PoolBatch, 3))
		if s, _ := d.Status(adminapi.JobRequest{Name: "job-0"}, nil, Reach{}); s.Counts != (adminapi.TaskCounts{Queued: 3}) || len(s.Tasks) != 3 {
			t.Errorf("a new job of its name has %+v, and lists %d tasks", s.Counts, len(s.Tasks))
		}
	}
	if s, _ := r.shard.Status(adminapi.JobRequest{Name: "job-1"}, nil, Reach{}); len(s.Tasks) == 0 {
		t.Error("the later job lost its tasks too")
	}
}
