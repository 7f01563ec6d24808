package node

import (
	"context"
	"errors"
	"net/http"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
	"github.com/cellstone/cellstone/internal/server/console"
	"github.com/cellstone/cellstone/internal/server/monitoring/health"
	"github.com/cellstone/cellstone/internal/server/monitoring/metrics"
)

// handleWatchers serves browsers, Prometheus and probes. What they see of the fleet
// is what this node would tell an operator.
func (d *listeners) handleWatchers(ctx context.Context, mux *http.ServeMux, self adminapi.Client) {
	console.Handle(ctx, mux, d.plane.cfg.Cell+"/"+d.plane.cfg.Name, self)
	metrics.Handle(mux, metrics.Sources{
		Node: d.statusReport, Traffic: &d.plane.traffic, Fleet: self, Expiry: d.credentialManager.Expiry, Now: d.plane.date,
		Iterations: &d.plane.iterations,
		Stages:     &d.plane.stages,
	})
	health.Handle(mux, d.examine)
}

func (d *listeners) statusReport(ctx context.Context) (cell.NodeID, cell.StatusReport, error) {
	if !d.plane.ready.Load() {
		return 0, cell.StatusReport{}, errors.New("the node has not joined its cell")
	}
	statusReport, err := d.plane.StatusReport(ctx)
	return d.plane.self, statusReport, err
}

// examine asks only the loop, because a question to a hung disk would not return.
func (d *listeners) examine(ctx context.Context) health.Vitals {
	vitals := health.Vitals{Joined: d.plane.ready.Load(), Stopping: d.member.IsLeaving(), OutOfTouch: d.member.IsOutOfTouch()}
	if vitals.Joined {
		statusReport, err := ask(ctx, d.plane.loop, (*multiraft.Host).StatusReport)
		vitals.StatusReport, vitals.Stuck = statusReport, err != nil
	}
	return vitals
}
