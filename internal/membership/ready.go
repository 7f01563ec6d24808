package membership

import (
	"context"

	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/cell"
	"github.com/cellstone/cellstone/internal/steward"
)

// readiness asks only the nodes that share a range with this one.
func (m *Member) readiness(ctx context.Context, _ none) (admin.Readiness, error) {
	current, err := m.Refresh(ctx)
	if err != nil {
		return admin.Readiness{}, err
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
	reports := map[cell.NodeID]steward.Report{}
	for r := range gather(ctx, addrs, func(ctx context.Context, addr string) (r steward.Report, err error) {
		err = m.peers.call(ctx, 4*greetTimeout, addr, inCell(current.CellID, "survey"), nil, &r)
		return r, err
	}) {
		reports[r.Node] = r
	}
	return admin.Readiness{Node: m.cfg.Name, WaitsFor: steward.Unready(current, m.self, reports)}, nil
}
