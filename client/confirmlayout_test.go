package client

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// West is home to nothing, and was cut off before south joined.
func TestOnlyAServingHomeCanDenyACellOfAnInventory(t *testing.T) {
	for name, test := range map[string]struct {
		stopped []string
		cell    string
		outcome error
	}{
		"a new cell":                              {cell: "south"},
		"a new cell beside a dead home":           {stopped: []string{"east"}, cell: "south"},
		"no such cell":                            {cell: "mars", outcome: ErrInvalid},
		"a cell that only the store has heard of": {cell: "venus", outcome: ErrRefused},
		"no home serves":                          {stopped: []string{"east", "north"}, cell: "south", outcome: ErrRefused},
	} {
		t.Run(name, func(t *testing.T) {
			fleetStory(t, func(t *testing.T, f *fakeFleet) {
				for _, cell := range []string{"east", "west", "north"} {
					f.with(cell, func(c *fleetCell) {
						c.inventory = &wire.Inventory{Cells: []string{"east", "north", "west", "south"}, Regions: map[string]string{"east": "east"}, Shards: 1}
						if cell == "west" {
							c.inventory.Cells = c.inventory.Cells[:3]
						}
						c.refuse = func(cmd kv.Command) *kv.Result { // Every row of the other cells is missing.
							if slices.Contains(test.stopped, cell) {
								return &kv.Result{Code: kv.NoLease}
							}
							items := make([]kv.Item, len(cmd.Ops))
							items[0].Found = strings.HasPrefix(string(cmd.Ops[0].Key), "{venus/")
							return &kv.Result{Items: items}
						}
					})
				}
				defer time.Sleep(time.Minute)
				id := inventory.CartID{Cell: test.cell, Born: kv.TimestampOf(time.Now()), Random: 1}
				_, err := f.client(Config{}, "west/1").Inventory("shop").Cart(t.Context(), id.String())
				switch failure, _ := err.(*Error); {
				case failure == nil:
					t.Errorf("the read ended in %v", err)
				case test.outcome == nil && failure.Code != string(inventory.CartNotFound), test.outcome != nil && failure.Outcome != test.outcome:
					t.Errorf("the read ended in %s: %v", failure.Code, err)
				}
			})
		})
	}
}
