package console

import (
	"reflect"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestEachSpanIsCountedByTheCellsThatServeIt(t *testing.T) {
	var fleet fleetView
	fleet.Cells = []adminapi.CellStatus{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "full", LogFill: 100}, {Name: "dead", Silent: true}, {Name: "stopped", CanLose: -1, StoppedRanges: 2}}
	closed := adminapi.ShardStatus{Inventory: "shop", State: adminapi.ShardClosed}
	fleet.ClosedShards = []adminapi.ShardStatus{{Inventory: "other"}, closed}
	fleet.spans = []adminapi.SpanStatus{
		{Table: "shop:carts", Home: "a", Standby: "b", Keeper: "c"},
		{Table: "shop:carts", Home: "a", Standby: "dead", Keeper: "c"},
		{Table: "shop:carts", Home: "dead", Standby: "b", Keeper: "c"},
		{Table: "group", Home: "a", Standby: "b"},
		{Table: "refunds", Home: "a", Standby: "stopped", Keeper: "full"},
		{Table: "plain", Home: "dead"},
	}
	for i, s := range fleet.spans {
		up := func(name string) bool { return len(name) == 1 }
		fleet.spans[i].Serves = &adminapi.SpanService{Home: up(s.Home), Standby: up(s.Standby), Keeper: up(s.Keeper)}
	}
	got := keptViewOf(fleet, []adminapi.TableSpec{
		{Name: "payments", Group: "group", WaitRemote: true}, {Name: "plain"}, {Name: "refunds", Keeper: true}, {Name: "shop:carts", Shards: 2, Durable: true},
	})
	want := keptView{
		Inventories: []inventoryRow{{
			adminapi.InventorySpec{Name: "shop", Shards: 2, WaitRemote: true},
			cover{Both: 1, One: 1, Homeless: 1, LostHomes: []string{"dead"}},
			[]adminapi.ShardStatus{closed},
		}},
		Tables: []tableRow{{"refunds", cover{Neither: 1}}, {"payments", cover{One: 1}}},
		Total:  2, Keeps: map[string]int{"c": 3, "full": 1},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}

	alone := fleetView{Status: adminapi.Status{Cells: fleet.Cells[len(fleet.Cells)-1:]}}
	if got := keptViewOf(alone, []adminapi.TableSpec{{Name: "shop:carts"}}); len(got.Inventories[0].Cover.LostHomes) != 1 {
		t.Errorf("a cell that stands alone has stopped, and has %+v", got)
	}
}

// After a failover in a fleet of three, the loss of that one cell stops orders.
func TestAKeeperInItsStandbysCellIsNotCountedAsASecond(t *testing.T) {
	var fleet fleetView
	fleet.Cells = []adminapi.CellStatus{{Name: "a"}, {Name: "b"}}
	fleet.spans = []adminapi.SpanStatus{{Table: "shop:carts", Home: "a", Standby: "b", Keeper: "b", Serves: &adminapi.SpanService{Home: true, Standby: true, Keeper: true}}}
	view := keptViewOf(fleet, []adminapi.TableSpec{{Name: "shop:carts", Shards: 2, Durable: true}})
	if got := view.Inventories[0].Cover; got.Both != 0 {
		t.Errorf("the page gives the all-clear to a span whose standby and keeper share a cell: %+v", got)
	}
}
