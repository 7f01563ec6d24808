package node

import (
	"context"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/server/clientconn"
)

// A taskGuard lets a connection's requests run only while the lease of its task lasts.
type taskGuard struct {
	clientconn.Node // It checks the tables that the task may use.

	plane  *plane
	holder fence.Holder
	fence  func() kv.Code
}

// Submit refuses a read at once if the lease has no permit. It passes a write on in any case, because the range's
// leader has to check the permit again just before the write runs, and has to give a retry its first answer.
func (d *taskGuard) Submit(ctx context.Context, requests []replica.Request) {
	fence := d.currentFence(ctx)
	verdict := fence()
	passed := requests[:0]
	for _, req := range requests {
		req.Command.Batch = req.Command.Batch || d.holder.Batch
		if req.Command.Writes() {
			req.Fence = fence
		} else if verdict != kv.OK {
			d.plane.post(func() { req.End(verdict) })
			continue
		}
		passed = append(passed, req)
	}
	d.Node.Submit(ctx, passed)
}

// currentFence returns a function that checks the lease's permit. It waits for a permit if the node has none.
func (d *taskGuard) currentFence(ctx context.Context) func() kv.Code {
	if d.fence == nil || d.fence() == kv.NoPermit {
		p := d.plane.fleet.permit(ctx, d.holder)
		// The turn's own time will not do: the node may have been paused since it began.
		d.fence = func() kv.Code { return p.Check(d.plane.leaseTime()) }
	}
	return d.fence
}

// checkLease returns kv.OK if a task's lease lasts, and otherwise the reason to refuse the task's request.
func (p *plane) checkLease(ctx context.Context, holder fence.Holder) kv.Code {
	ctx, cancel := context.WithTimeout(ctx, fence.Term)
	defer cancel()
	held := p.fleet.permit(ctx, holder)
	return held.Check(p.leaseTime())
}
