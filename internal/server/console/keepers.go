package console

import (
	"cmp"
	"context"
	"slices"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const maxKeptTables = 50

// A keptView describes the inventories, and the other tables whose writes may wait for a second cell.
type keptView struct {
	Inventories []inventoryRow `json:"inventories"`
	Tables      []tableRow     `json:"tables"` // Those in most trouble.
	Total       int            `json:"total"`  // Of tables.
	Keeps       map[string]int `json:"keeps"`  // The spans whose keeper each cell is.
}

type inventoryRow struct {
	adminapi.InventorySpec
	Cover  cover                  `json:"cover"` // Of its carts.
	Closed []adminapi.ShardStatus `json:"closed,omitempty"`
}

type tableRow struct {
	Name  string `json:"name"`
	Cover cover  `json:"cover"`
}

// A cover counts some spans by which of their cells serve. A write that waits needs the home, and the standby or the keeper.
type cover struct {
	Both     int `json:"both"`
	One      int `json:"one"` // Or both, in one cell.
	Neither  int `json:"neither"`
	Homeless int `json:"homeless"` // Their home does not serve. They are in no other count.

	LostHomes []string `json:"lost_homes,omitempty"`
}

func (c *console) viewKept(ctx context.Context) (keptView, error) {
	tables, err := c.node.Tables(ctx)
	if err != nil {
		return keptView{}, err
	}
	fleet, err := c.fleet.value(ctx)
	return keptViewOf(fleet, tables), err
}

func keptViewOf(fleet fleetView, tables []adminapi.TableSpec) keptView {
	view, covers := keptView{Keeps: map[string]int{}}, map[string]cover{}
	for _, span := range fleet.spans {
		covers[span.Table] = covers[span.Table].with(span)
		if span.Keeper != "" {
			view.Keeps[span.Keeper]++
		}
	}
	for _, spec := range adminapi.InventoriesOf(tables) {
		closed := slices.DeleteFunc(slices.Clone(fleet.ClosedShards), func(s adminapi.ShardStatus) bool { return s.Inventory != spec.Name })
		row := inventoryRow{spec, covers[inventory.Carts.Name(spec.Name)], closed}
		if fleet.Directory == nil && len(fleet.Cells) == 1 && fleet.Cells[0].StoppedRanges > 0 && fleet.Cells[0].CanLose < 0 { // It has no spans.
			row.Cover.LostHomes = []string{fleet.Cells[0].Name}
		}
		view.Inventories = append(view.Inventories, row)
	}
	for _, table := range tables {
		if _, _, ofInventory := inventory.SplitTableName(table.Name); !ofInventory && (table.WaitRemote || table.Keeper) {
			view.Tables = append(view.Tables, tableRow{table.Name, covers[table.StoredIn()]})
		}
	}
	slices.SortStableFunc(view.Tables, func(a, b tableRow) int {
		return cmp.Or(b.Cover.Homeless+b.Cover.Neither-a.Cover.Homeless-a.Cover.Neither, b.Cover.One-a.Cover.One)
	})
	view.Total, view.Tables = len(view.Tables), view.Tables[:min(len(view.Tables), maxKeptTables)]
	return view
}

// with goes by the verdict of status, and works out none of its own.
func (c cover) with(span adminapi.SpanStatus) cover {
	switch serves := cmp.Or(span.Serves, new(adminapi.SpanService)); {
	case !serves.Home:
		c.Homeless++
		if !slices.Contains(c.LostHomes, span.Home) {
			c.LostHomes = append(c.LostHomes, span.Home)
		}
	case serves.Standby && serves.Keeper && span.Standby != span.Keeper:
		c.Both++
	case serves.Standby || serves.Keeper:
		c.One++
	default:
		c.Neither++
	}
	return c
}
