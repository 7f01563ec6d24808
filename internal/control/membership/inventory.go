package membership

import (
	"context"
	"slices"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// createInventory makes an inventory in a cell that stands alone, one table at a time. A repeat finishes one that was interrupted.
func (m *Member) createInventory(ctx context.Context, spec adminapi.InventorySpec) (none, error) {
	spec, err := spec.WithDefaults().WithOwners()
	if err != nil {
		return nil, err
	}
	spec.NoStandby, spec.ChooseWait = false, false // The cell's tables do not record these.
	tables, err := spec.Tables()
	if err != nil {
		return nil, err
	}
	if spec.WaitRemote {
		return nil, adminapi.Errorf(adminapi.Invalid, adminapi.CodeStandsAlone, "cell %s stands alone, so its orders have no standby to wait for", m.cfg.Cell)
	}
	for _, table := range tables {
		if _, err := m.provideTable(ctx, "ensure-table", table); hasCode(err, "table_exists") {
			return nil, spec.ErrExists()
		} else if err != nil {
			return nil, err
		}
	}
	// The check comes last, so that it also finds a rival request. An inventory that existed has not been changed.
	current, err := m.Refresh(ctx)
	if err != nil {
		return nil, adminapi.Errorf(adminapi.Unknown, "not_started", "inventory %s exists, but its settings could not be read; run this again", spec.Name)
	}
	spec.RestoredCells, spec.RestoreRun = "", 0 // They are not settings.
	isSame := func(existing adminapi.InventorySpec) bool {
		existing.Owners = spec.Owners // The request had no say in it.
		return existing == spec
	}
	if !slices.ContainsFunc(adminapi.InventoriesOf(specsOf(current)), isSame) {
		return nil, spec.ErrExists()
	}
	return nil, nil
}
