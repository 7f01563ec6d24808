package adminserver

import (
	"context"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// taskNodes returns what the cell's scheduler knows of each node, or nil if it does not answer.
func (d *Server) taskNodes(ctx context.Context) []engine.NodeStatus {
	if d.cfg.Name == fleet.DirectoryCell {
		return nil
	}
	nodes, err := call[[]engine.NodeStatus](ctx, d, statusPatience, d.cfg.Name, scheduler.MethodNodes, nil)
	if err != nil {
		return nil
	}
	return nodes
}

// noteTasks adds what the scheduler knows of each node.
func noteTasks(nodes []adminapi.NodeStatus, taskNodes []engine.NodeStatus) {
	byName := map[string]engine.NodeStatus{}
	for _, n := range taskNodes {
		byName[n.Name] = n
	}
	for i := range nodes {
		known := byName[nodes[i].Name]
		nodes[i].TaskExposure = known.Exposure
		nodes[i].Tasks = known.Tasks + known.Leaving
		nodes[i].TakesTasks = known.Live && !known.Draining
	}
}

func poolLoads(nodes []engine.NodeStatus) map[string]adminapi.PoolLoad {
	if nodes == nil {
		return nil
	}
	pools := map[string]adminapi.PoolLoad{}
	for _, n := range nodes {
		p := pools[n.Pool]
		p.Used.CPU, p.Used.Memory = p.Used.CPU+n.Used.CPU, p.Used.Memory+n.Used.Memory
		if n.Live && !n.Draining && n.Problem == "" {
			p.Free.CPU += n.Offers.CPU - min(n.Used.CPU, n.Offers.CPU)
			p.Free.Memory += n.Offers.Memory - min(n.Used.Memory, n.Offers.Memory)
		}
		pools[n.Pool] = p
	}
	return pools
}
