package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/workload/carts"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var cartsDemoShape = localfleet.Shape{Cells: 3, Nodes: 3, Domains: 3}

// runCarts is the demo's second part, in which a whole cell dies a quarter of the way in.
func (d *demo) runCarts(ctx context.Context) error {
	finder, err := d.fleet.Finder()
	if err != nil {
		return err
	}
	node, status, err := finder.Find(ctx)
	if err != nil {
		return err
	}
	cfg := carts.DefaultConfig()
	cfg.Cells, cfg.DeepStock = cellsOf(status.Nodes, finder.Token), true
	cfg.Rate, cfg.Duration = max(1, d.cfg.Rate/40), min(max(time.Second, d.cfg.Duration/2), time.Minute)
	d.tell("Stocking an inventory, which keeps a share of each item in every cell.")
	if err := node.CreateInventory(ctx, adminapi.InventorySpec{Name: cfg.Inventory}); err != nil {
		return err
	}
	victim, killed := cfg.Cells[0].Name, make(chan error, 1)
	var faultErr error
	cfg.OnSelling = func(selling bool) {
		if selling {
			d.tell(fmt.Sprintf("Shoppers in every cell place carts for %v.", cfg.Duration))
			go func() {
				pause(ctx, cfg.Duration/4)
				d.tell(fmt.Sprintf("  >>> All of %s just died, and nobody fails it over.", victim))
				killed <- d.fleet.Kill(victim)
			}()
		} else if faultErr = <-killed; faultErr == nil && ctx.Err() == nil {
			d.tell(fmt.Sprintf("The shop is closed. Restarting %s, and reading back every cart and every item.", victim))
			faultErr = d.fleet.Restart(victim)
		}
	}
	d.outcome.DeadCell = victim
	d.outcome.Carts, err = carts.Run(ctx, cfg)
	return errors.Join(faultErr, err)
}

func (o *demoOutcome) writeCarts(w io.Writer) {
	r := o.Carts
	fmt.Fprintf(w, "\nWith %s dead for most of the sale, shoppers placed %d of their %d carts.\n", o.DeadCell, r.All.Placed, r.All.Carts)
	fmt.Fprintf(w, "  Its own shoppers moved to another cell. No cell's shoppers went without an order for more than %.0f ms.\n", r.LongestStall)
	if r.Correct {
		fmt.Fprintln(w, "The books balance: every cart has all its lines or none, and no unit was made or lost.")
	}
	for _, finding := range r.Findings {
		fmt.Fprintln(w, "The books DO NOT balance:", finding)
	}
}
