package membership

import (
	"context"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// readiness asks only the nodes that share a range with this one.
func (m *Member) readiness(ctx context.Context, _ none) (adminapi.Readiness, error) {
	current, err := m.Refresh(ctx)
	if err != nil {
		return adminapi.Readiness{}, err
	}
	addrs := []string{m.cfg.Addr}
	for _, p := range current.Ranges {
		if _, holds := p.ReplicaOn(m.self); holds {
			for _, id := range p.Voters() {
				n, _ := current.Node(id.Node())
				addrs = append(addrs, n.Addr)
			}
		}
	}
	reports := map[cell.NodeID]controller.Report{}
	for r := range gather(ctx, addrs, func(ctx context.Context, addr string) (r controller.Report, err error) {
		err = m.peers.call(ctx, 4*greetTimeout, addr, inCell(current.CellID, "status-report"), nil, &r)
		return r, err
	}) {
		reports[r.Node] = r
	}
	return adminapi.Readiness{Node: m.cfg.Name, WaitsFor: controller.Unready(current, m.self, reports)}, nil
}
