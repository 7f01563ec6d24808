package node

import (
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// describeInventory returns what a client must know of the inventory that a table belongs to, or nil if there is none.
func describeInventory(table string, layoutOf func(name string) (inventory.Layout, bool), cells []fleet.Cell) *wire.Inventory {
	name, _, _ := inventory.SplitTableName(table)
	layout, ok := layoutOf(name)
	if !ok {
		return nil
	}
	described := &wire.Inventory{
		Cells: layout.Cells, Regions: map[string]string{}, Shards: layout.ShardsPerCell,
		NoStandby: layout.NoStandby, Durable: layout.Durable, Kept: layout.Kept, Restored: layout.Restored, Owners: layout.Owners,
	}
	for _, c := range cells {
		described.Regions[c.Name] = c.Region
	}
	return described
}
