package engine

import (
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
)

func (r *rig) submitImage(name string, count int) []*task {
	req := specOf(name, cell.PoolBatch, count)
	req.Spec.Image = "registry.example.com/shop@sha256:" + strings.Repeat("0", 64)
	r.shard.Submit(req)
	return r.shard.parts[name].tasks
}

func TestAnImageMayTakeLongToFetch(t *testing.T) {
	r := newRig(1, largeNode)
	shop, c := r.submitImage("shop", 1)[0], r.calls[0]
	r.Place()
	if !starts(r.answer(r.CheckIn(c))) {
		t.Fatal("the task was not granted")
	}
	c.Reports = []job.Report{{Task: shop.id(), Epoch: shop.Epoch, State: job.Preparing}}
	for r.now < time.Minute {
		r.At(r.now+job.CheckInEvery, r.wall.Add(job.CheckInEvery)).Tick()
		if orders := r.answer(r.CheckIn(c)).Orders; len(orders) != 1 || orders[0].Stop {
			t.Fatalf("after %v, the node was told %+v", r.now, orders)
		}
	}
	if r.shard.Submit(specOf("other", cell.PoolBatch, 1)); r.Place() != 1 {
		t.Error("the node takes no other job meanwhile")
	}
}

func TestImagesGoOnlyToNodesThatCanRunThem(t *testing.T) {
	const lack = "crun is not installed"
	r := newRig(3, largeNode)
	for i := range r.calls {
		r.calls[i].Fitness.NoImages = lack
	}
	r.visit(r.calls)
	shop := r.submitImage("a-shop", 2)
	r.shard.Submit(specOf("plain", cell.PoolBatch, 1))
	if started := r.placeAll(r.calls); started != 1 {
		t.Errorf("%d tasks started, and only the plain one can", started)
	}
	demand := shop[0].demand()
	if why := r.explain(shop[0].line); !strings.Contains(why, "3 unable to run images (n2: "+lack) {
		t.Errorf("the status says: %s", why)
	}
	room := r.Rooms([]Want{{Demand: demand, Count: 1}})[0]
	if reserved := r.Reserve("west-1", []Reservation{{Demand: demand}}, nil, 0); room.Count > 0 || reserved != nil {
		t.Errorf("another cell is offered %+v and %+v", room, reserved)
	}

	r.calls[1].Fitness.NoImages = ""
	r.visit(r.calls)
	r.placeAll(r.calls)
	for _, task := range shop {
		if task.Node != "n1" {
			t.Errorf("task %d is on %q, and only n1 runs images", task.index, task.Node)
		}
	}
}
