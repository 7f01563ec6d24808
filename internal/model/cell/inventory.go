package cell

import "github.com/cellstone/cellstone/internal/model/inventory"

// InventoryLayout finds an inventory of a cell that stands alone.
func (m *Map) InventoryLayout(name string) (inventory.Layout, bool) {
	carts, exists := m.Table(inventory.Carts.Name(name))
	if !exists || carts.Copy {
		return inventory.Layout{}, false
	}
	cells := carts.RestoredCells.AddTo([]string{m.Name})
	return inventory.Layout{Cells: cells, ShardsPerCell: carts.Shards, Keep: carts.Keep, NoStandby: true, Owners: carts.Owners, Restored: carts.RestoredCells != ""}, true
}
