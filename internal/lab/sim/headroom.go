package sim

import (
	"github.com/cellstone/cellstone/internal/control/capacity"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// headroom is actorhost.Config.Headroom. The simulation measures no load, so a cell is overloaded only if a story says so.
func (d *actorLoop) headroom(done func([]adminapi.Forecast)) {
	var status adminapi.Status
	for _, s := range d.process.site.globe.cells {
		status.Cells = append(status.Cells, adminapi.CellStatus{Name: s.name, Load: &adminapi.Load{Refusing: s.overloaded}})
		if s.outgrown {
			status.Nodes = append(status.Nodes, adminapi.NodeStatus{Cell: s.name, Bytes: 1 << 30})
		}
	}
	d.post(func() { done(capacity.Forecast(d.fleet, status)) })
}
