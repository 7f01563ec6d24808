package shardkeeper

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// maps says where inventories are: by the fleet's map, or by the map of a cell that stands alone.
type maps struct {
	fleet *fleet.Map
	alone *cell.Map
}

func (m maps) layout(name string) (layout inventory.Layout) {
	if m.alone != nil {
		layout, _ = m.alone.InventoryLayout(name)
	} else {
		layout, _ = m.fleet.InventoryLayout(name)
	}
	return layout
}

// HomedIn returns a cell's shards by the fleet's map, or by its own if it stands alone. The other map is nil.
func HomedIn(cellName string, m *fleet.Map, alone *cell.Map) []fleet.PlacedShard {
	return maps{m, alone}.shardsHomedIn(cellName)
}

func (m maps) shardsHomedIn(cellName string) (shards []fleet.PlacedShard) {
	if m.alone == nil {
		return slices.DeleteFunc(m.fleet.Shards(), func(s fleet.PlacedShard) bool { return s.Span.Home.Cell != cellName })
	}
	for _, table := range m.alone.Tables {
		if name, part, _ := inventory.SplitTableName(table.Name); part == inventory.Carts {
			span := fleet.Span{Home: fleet.Copy{Cell: cellName, Table: table.ID}}
			for _, shard := range m.layout(name).Shards() {
				shards = append(shards, fleet.PlacedShard{Inventory: name, Shard: shard, Span: span})
			}
		}
	}
	return shards
}

// homeOf returns the copy that serves a position of a table.
func (m maps) homeOf(table string, p keyspace.Position) (fleet.Copy, bool) {
	if m.alone != nil {
		own, exists := m.alone.Table(table)
		return fleet.Copy{Cell: m.alone.Name, Table: own.ID}, exists
	}
	span, exists := m.fleet.SpanAt(table, p)
	return span.Home, exists
}
