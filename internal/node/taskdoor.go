package node

import (
	"context"

	"github.com/cellstone/cellstone/internal/kv"
	"github.com/cellstone/cellstone/internal/permit"
	"github.com/cellstone/cellstone/internal/replica"
)

// A taskDoor puts the fence of one lease on every write of a session.
type taskDoor struct {
	clientDoor
	holder permit.Holder
	fence  func() kv.Code
}

// Submit waits for a permit only so that the writes will find one. The check that
// counts is the leader's, as it runs each.
func (d *taskDoor) Submit(ctx context.Context, requests []replica.Request) {
	var fence func() kv.Code
	for i := range requests {
		cmd := &requests[i].Command
		if cmd.Batch = cmd.Batch || d.holder.Batch; !cmd.Writes() {
			continue
		}
		if fence == nil {
			fence = d.currentFence(ctx)
		}
		requests[i].Fence = fence
	}
	d.clientDoor.Submit(ctx, requests)
}

func (d *taskDoor) currentFence(ctx context.Context) func() kv.Code {
	if d.fence == nil || d.fence() == kv.NoPermit {
		p := d.plane.fleet.permit(ctx, d.holder)
		// The turn's own time will not do: the node may have been paused since it began.
		d.fence = func() kv.Code { return p.Check(d.plane.now().Mono) }
	}
	return d.fence
}
