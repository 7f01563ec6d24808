package engine

import (
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The update is a bad one, whose first task never becomes healthy. It must take no other task out of service.
func TestALookupFindsTheOldTasksWhileAnUpdateChangesThePorts(t *testing.T) {
	for name, ports := range map[string][]string{"renamed": {"web"}, "added": {"admin", "http"}, "removed": nil} {
		r, req := reopen(t, nil, 1, 0), specOf("shop", cell.PoolBatch, 3)
		req.Spec.Kind, req.Spec.Ports = job.Service, []string{"http"}
		r.shard.Submit(req)
		r.pass(2 * TickEvery)
		for i := range r.calls[0].Reports {
			report := &r.calls[0].Reports[i]
			report.Healthy, report.Ports = true, map[string]int{"http": 8000 + report.Task.Index}
		}
		r.CheckIn(r.calls[0])
		req.Spec.Ports = ports
		if _, err := r.shard.Submit(req); err != nil {
			t.Fatal(err)
		}
		r.shard.Roll("shop", r.Account("shop", 0).Tasks)
		for _, port := range []string{"", "http"} {
			found, err := r.Lookup(adminapi.LookupRequest{Name: "shop", Port: port})
			var addrs []string
			for _, endpoint := range found {
				addrs = append(addrs, endpoint.Addr)
			}
			if !slices.Equal(addrs, []string{":8001", ":8002"}) {
				t.Errorf("with a port %s, a lookup of %q gave %q, %v", name, port, addrs, err)
			}
		}
		if _, err := r.Lookup(adminapi.LookupRequest{Name: "shop", Port: "other"}); err == nil {
			t.Errorf("with a port %s, a port that no version has was no error", name)
		}
	}
}

// An operator scales a harmful version to zero, runs the corrected file, and scales that up.
func TestAnUpdateOfAServiceWithNoTasksStartsOnlyTheNewVersion(t *testing.T) {
	r, req := reopen(t, nil, 1, 0), specOf("shop", cell.PoolBatch, 3)
	req.Spec.Kind = job.Service
	r.shard.Submit(req)
	if err := r.shard.Scale("shop", 0); err != nil {
		t.Fatal(err)
	}
	req.Spec.Command = job.Command{"corrected"}
	r.shard.Submit(req)
	r.shard.Scale("shop", 3)
	r.pass(2 * TickEvery)
	status, _ := r.shard.Status(adminapi.JobRequest{Name: "shop"}, nil, Reach{})
	if status.Counts.Running != 3 {
		t.Fatalf("the tasks are %+v", status.Tasks)
	}
	for _, task := range status.Tasks {
		if task.Version != status.Version {
			t.Errorf("task %d was started with the old version", task.Index)
		}
	}
}

// The cell that runs the tasks hears of the scale to zero only with the corrected file, and then gets an old handoff again.
func TestACellThatMissedAScaleToZeroStartsOnlyTheNewVersion(t *testing.T) {
	head, req := reopen(t, nil, 1, 0), specOf("shop", cell.PoolBatch, 3)
	req.Spec.Kind = job.Service
	head.shard.Submit(req)
	head.shard.Deal("shop", []string{"west-1"}, toShard(2))
	first := head.shard.HandoffFor(2)
	head.shard.Sending(first)
	head.shard.Delivered(first)

	west := reopen(t, nil, 1, 0)
	guest, err := west.Open(2, 1, 0, nil)
	if err != nil {
		t.Fatal(err)
	}
	guest.Receive(first)
	west.pass(2 * TickEvery)

	head.shard.Scale("shop", 0)
	req.Spec.Command = job.Command{"corrected"}
	head.shard.Submit(req)
	head.shard.Scale("shop", 3)
	guest.Receive(head.shard.HandoffFor(2))
	guest.Receive(first)
	p := guest.parts["shop"]
	if len(p.tasks) != 3 {
		t.Fatalf("the cell has %d tasks", len(p.tasks))
	}
	for _, task := range p.tasks {
		if task.lease == nil || task.lease.notice == "" {
			t.Errorf("task %d never ran, or is left to run the old version", task.index)
		}
		if p.versionFor(task.index).digest != req.Spec.Digest() {
			t.Errorf("task %d would start again with the old version", task.index)
		}
	}
}
