package engine

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func scaledService(least int) adminapi.SubmitRequest {
	req := specOf("shop", cell.PoolBatch, least)
	req.Spec.Kind, req.Spec.CPU, req.Spec.Scale = job.Service, job.Core, &job.Scale{Min: least, Max: 600, CPU: 60}
	return req
}

// serve shares a demand among the tasks for some time, and returns each count that the service gets. A new task is healthy
// after 12 s, as if it had to wait for room.
func (r *rig) serve(d time.Duration, born map[int]time.Duration, demand func() job.CPU) (counts []int) {
	for end := r.now + d; r.now < end; r.At(r.now+2*time.Second, r.wall) {
		tasks, healthy := make([]adminapi.TaskStatus, r.shard.parts["shop"].Spec.Count), 0
		for i := range tasks {
			if _, known := born[i]; !known {
				born[i] = r.now
			}
			age := r.now - born[i] - 12*time.Second
			tasks[i] = adminapi.TaskStatus{Index: i, Healthy: age >= 0, HealthyFor: adminapi.MillisOf(max(age, 0))}
			healthy += oneIf(age >= 0)
		}
		each := min(job.Core, demand()/job.CPU(max(healthy, 1)))
		for i := range tasks {
			tasks[i].Load = each
		}
		if count, differs := r.shard.CountForLoad("shop", tasks); differs {
			r.shard.Scale("shop", count)
			counts = append(counts, count)
		}
	}
	return counts
}

func TestAServiceFollowsItsLoad(t *testing.T) {
	r, born := newRig(0, largeNode), map[int]time.Duration{}
	r.shard.Submit(scaledService(6))
	steady := func(load job.CPU) func() job.CPU { return func() job.CPU { return load } }
	if counts := r.serve(5*time.Minute, born, steady(3600)); len(counts) > 0 {
		t.Fatalf("at its target, it went through %v", counts)
	}
	if counts := r.serve(45*time.Second, born, steady(36_000)); len(counts) == 0 || counts[len(counts)-1] < 60 {
		t.Fatalf("at ten times the load, it went through %v", counts)
	}
	r.serve(10*time.Minute, born, steady(36_000))
	turn := 0
	if counts := r.serve(time.Hour, born, func() job.CPU { turn++; return 36_000 + job.CPU(turn%17-8)*400 }); len(counts) > 0 || r.statusOf("shop").Count > 61 {
		t.Fatalf("under a load that wavers, it went through %v to %d", counts, r.statusOf("shop").Count)
	}

	before := r.statusOf("shop").Count
	if r.shard.Submit(scaledService(7)); r.statusOf("shop").Count != before || !r.shard.Has(scaledService(7)) {
		t.Fatalf("a new file took it from %d to %d", before, r.statusOf("shop").Count)
	}
	if counts := r.serve(100*time.Second, born, steady(100)); len(counts) > 0 {
		t.Fatalf("it shrank early, through %v", counts)
	}
	if counts := r.serve(10*time.Minute, born, steady(100)); len(counts) < 5 || counts[len(counts)-1] != 7 {
		t.Fatalf("it shrank through %v", counts)
	}
	if err := r.shard.Scale("shop", 601); err == nil {
		t.Error("it was scaled beyond its greatest count")
	}
}

func TestARollbackToAVersionWithNoCPUKeepsTheCount(t *testing.T) {
	r, unscaled := newRig(0, largeNode), scaledService(6)
	unscaled.Spec.CPU, unscaled.Spec.Scale = 0, nil
	r.shard.Submit(unscaled)
	r.shard.Submit(scaledService(6))
	if err := r.shard.RollBack("shop", "", job.TableAccess{}, func(string) bool { return true }); err != nil {
		t.Fatal(err)
	}
	if counts := r.serve(time.Minute, map[int]time.Duration{}, func() job.CPU { return 36_000 }); len(counts) > 0 {
		t.Errorf("it went through %v", counts)
	}
}
