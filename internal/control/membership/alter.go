package membership

import (
	"context"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// alterTable changes a table of a cell that stands alone. A range's leader goes by its own node's map, so every node that
// answers is made to fetch that.
func (m *Member) alterTable(ctx context.Context, change adminapi.TableChange) (spec adminapi.TableSpec, _ error) {
	if err := m.askForChange(ctx, adminapi.MethodAlterTable.Name, change, adminapi.CodeNotReady); err != nil {
		return spec, err
	}
	current, err := m.Refresh(ctx)
	if err != nil {
		return spec, adminapi.Errorf(adminapi.Unknown, "not_started", "table %s was altered, but its nodes may not know that yet; run this again", change.Name)
	}
	m.refreshEveryNode(ctx)
	table, _ := current.Table(change.Name)
	return adminapi.SpecOfCellTable(table), nil
}

// FenceDrops follows the claim of a restore. See controller.Core.BeginRestore.
func (m *Member) FenceDrops(ctx context.Context) error {
	return m.askForChange(ctx, "begin-restore", nil)
}

// OvertakeRuns fences the creation of tables. See controller.Core.OvertakeRuns.
func (m *Member) OvertakeRuns(ctx context.Context, least uint64) error {
	return m.askForChange(ctx, "overtake-runs", least)
}

// SetFills begins some tables' fills, or with no tables ends all. See controller.Core.SetFills.
func (m *Member) SetFills(ctx context.Context, run uint64, tables []string) error {
	err := m.askForChange(ctx, "set-fills", controller.Fills{Run: run, Tables: tables})
	if err == nil {
		m.refreshEveryNode(ctx)
	}
	return err
}

// dropTable frees the table's name once the nodes that have not heard of the drop are too few to serve any range.
func (m *Member) dropTable(ctx context.Context, req adminapi.DropRequest, checkNotRestoring func() error) (adminapi.None, error) {
	var drop controller.Drop
	switch err := m.askController(ctx, patiently, "table-to-drop", req.Name, &drop); {
	case err != nil:
		return nil, errNoController // Nothing has been asked that could change the cell.
	case drop.Table == 0:
		return nil, adminapi.ErrUnknownTable(req.Name)
	}
	if err := checkNotRestoring(); err != nil {
		return nil, err
	}
	if err := m.askForChange(ctx, adminapi.MethodDropTable.Name, drop); err != nil {
		return nil, err
	}
	silent := m.refreshEveryNode(ctx)
	if i := slices.IndexFunc(silent, func(n cell.Node) bool { return n.Domain != silent[0].Domain }); i >= 0 {
		return nil, adminapi.Errorf(adminapi.Unknown, "not_finished", "table %s is being dropped, but %s and %s do not answer, and may still serve it",
			req.Name, silent[0].Name, silent[i].Name).Advise("Run this again once the nodes that are down are all in one domain.")
	}
	if m.askController(ctx, patiently, "free-table-name", drop.Table, nil) != nil {
		return nil, adminapi.Errorf(adminapi.Unknown, "not_finished", "table %s is dropped, but its name may not be free yet", req.Name).Advise("Run this again.")
	}
	return nil, nil
}

// refreshEveryNode returns the nodes that may lack the latest map.
func (m *Member) refreshEveryNode(ctx context.Context) []cell.Node {
	current := m.Map()
	var addrs []string
	for _, n := range current.Nodes {
		addrs = append(addrs, n.Addr)
	}
	refreshed := slices.Collect(gather(ctx, addrs, func(ctx context.Context, addr string) (string, error) {
		return addr, m.peers.call(ctx, 3*greetTimeout, addr, inCell(current.CellID, "refresh-map"), nil, nil)
	}))
	return slices.DeleteFunc(slices.Clone(current.Nodes), func(n cell.Node) bool { return slices.Contains(refreshed, n.Addr) })
}

// refreshMap returns once the plane follows the latest map. It gives up ranges only for one that is confirmed.
func (m *Member) refreshMap(ctx context.Context, _ none) (none, error) {
	latest, err := m.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	for !m.hasConfirmed(latest) {
		m.unconfirmed.raise()
		select {
		case <-time.After(20 * time.Millisecond):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	_, err = m.plane.StatusReport(ctx) // It is answered after all that the plane was given before.
	return nil, err
}

func (m *Member) hasConfirmed(known *cell.Map) bool {
	m.learning.Lock()
	defer m.learning.Unlock()
	return m.confirmed != nil && m.confirmed.Version >= known.Version
}
