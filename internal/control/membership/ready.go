package membership

import (
	"cmp"
	"context"
	"slices"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// readiness asks only the nodes that share a range with this machine. Its nodes stop together, so it answers for them all.
func (m *Member) readiness(ctx context.Context, _ none) (adminapi.Readiness, error) {
	current, err := m.Refresh(ctx)
	if err != nil {
		return adminapi.Readiness{}, err
	}
	own := m.ownNode()
	together, addrs := []cell.NodeID{m.self}, []string{m.cfg.Addr}
	for _, n := range current.Nodes {
		if n.ID != m.self && n.SharesMachineWith(&own) {
			together, addrs = append(together, n.ID), append(addrs, n.Addr)
		}
	}
	for _, p := range current.Ranges {
		if slices.ContainsFunc(p.Replicas, func(r cell.Replica) bool { return slices.Contains(together, r.ID.Node()) }) {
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
	readiness := adminapi.Readiness{Node: m.cfg.Name}
	for _, id := range together {
		readiness.WaitsFor = cmp.Or(readiness.WaitsFor, controller.Unready(current, id, reports))
	}
	if returning := m.cfg.ClientsAreReturning; readiness.WaitsFor == "" && returning != nil && returning() {
		readiness.WaitsFor = "clients are still connecting to " + m.cfg.Name // The next stop may make it their leader.
	}
	return readiness, nil
}
