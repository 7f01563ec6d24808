package client

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

func TestACartStopsWaitingOnlyForACellThatIsDead(t *testing.T) {
	const timeout = 10 * time.Second
	silence, noMajority := func(c *fleetCell) { c.silent = true }, func(c *fleetCell) { c.refusal = kv.NoQuorum }
	for name, test := range map[string]struct {
		table                   inventory.Table
		fault                   func(*fleetCell)
		oldID, noOther, givesUp bool
	}{
		"a new cart":                {table: inventory.Carts, fault: silence, givesUp: true},
		"an older cart":             {table: inventory.Carts, fault: silence, oldID: true},
		"no other cell takes carts": {table: inventory.Carts, fault: silence, noOther: true},
		"a shard with no majority":  {table: inventory.Carts, fault: noMajority},
		"a fetch":                   {table: inventory.Items, fault: silence, oldID: true, givesUp: true},
		"a home with no majority":   {table: inventory.Items, fault: noMajority},
	} {
		fleetStory(t, func(t *testing.T, f *fakeFleet) {
			c := f.client(Config{}, "east/1")
			table := c.Table("default")
			state := inventoryState{router: c.router, tables: map[inventory.Table]*Table{inventory.Carts: table, inventory.Items: table}}
			cells := []string{"east", "west"}
			state.described.Store(&wire.Inventory{Cells: cells})
			state.cells.init(func() []string { return cells }, func(cell string) ([]inventory.Shard, *Error) {
				if cell == "east" || test.noOther {
					time.Sleep(probeTimeout)
					return nil, reasonSilence.as(ErrRefused)
				}
				return []inventory.Shard{{Cell: cell}}, nil
			})
			defer time.Sleep(timeout)
			exec := func() time.Duration {
				began, d := time.Now(), state.backgroundDriver(timeout)
				d.cart.Cell, d.cartIsNew = "east", !test.oldID
				d.Exec(test.table, kv.Command{Ops: []kv.Op{{Kind: kv.Add, Key: []byte(leftKey), By: 1}}, Timeout: timeout})
				return time.Since(began)
			}
			exec()
			f.with("east", test.fault)
			if waited := exec(); test.givesUp {
				wantAtMost(t, "the wait of "+name, waited, time.Second)
			} else {
				want(t, "the wait of "+name, waited, timeout)
			}
		})
	}
}
