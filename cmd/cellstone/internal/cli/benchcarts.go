package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/cmd/cellstone/internal/outfile"
	"github.com/cellstone/cellstone/internal/lab/workload/carts"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// cartsBench holds what `bench checkout --carts` adds to the flags of that command.
type cartsBench struct {
	carts.Config
	wanted bool
	shards int
}

func addCartsFlags(cmd *cobra.Command) *cartsBench {
	b, flags := &cartsBench{Config: carts.DefaultConfig()}, cmd.Flags()
	flags.BoolVar(&b.wanted, "carts", false, "place whole carts in an inventory, from callers in every cell; the rate is then of carts (default 1000)")
	flags.StringVar(&b.Inventory, "inventory", b.Inventory, "with --carts, the inventory's `name`; it is created if there is none")
	flags.IntVar(&b.shards, "shards", 0, "with --carts, its shards in each cell (default: those that it has, or 1)")
	flags.Float64Var(&b.Holds, "holds", 0, "with --carts, the `share` that are held first")
	flags.BoolVar(&b.DeepStock, "deep-stock", false, "with --carts, choose only among the 2% of items that have 50 units or more")
	flags.IntVar(&b.Lines, "lines", 0, "with --carts, the lines in each (default: 1 to 5)")
	for _, name := range []string{
		"mode", "ids", "processes", "retries", "find-max", "start-rate", "remote-reads", "table", "timeline",
		"probe", "p99-limit", "ramp", "depth", "preload", "preload-size", "uniform", "max-backlog",
	} {
		cmd.MarkFlagsMutuallyExclusive("carts", name)
	}
	return b
}

// complete takes the flags that both kinds of run have. Some have other defaults for carts.
func (b *cartsBench) complete(flags *pflag.FlagSet, plain checkout.Config) error {
	if !b.wanted && slices.ContainsFunc([]string{"inventory", "shards", "holds", "deep-stock", "lines"}, flags.Changed) {
		return badUsage("--inventory, --shards, --holds, --deep-stock and --lines go with --carts")
	}
	b.Duration, b.Patience, b.Seed, b.Callers = plain.Duration, plain.Patience, plain.Seed, plain.Clients
	b.Items, b.OrderSize, b.FlashStock = plain.Items, plain.OrderSize, plain.FlashStock
	b.Run, b.Copy, b.Copies = plain.Run, plain.Copy, plain.Copies
	b.WaitRemote, b.Duplicates = plain.WaitRemote, plain.Duplicates
	if flags.Changed("rate") {
		b.Rate = plain.Rate
	}
	if flags.Changed("deadline") {
		b.Deadline = plain.Deadline
	}
	if flags.Changed("flash-share") {
		b.Flash = plain.FlashShare
	}
	if plain.Hot {
		b.Flash = 1
	}
	return nil
}

func (a *app) benchCarts(ctx context.Context, b *cartsBench, file string) (err error) {
	if err := cmp.Or(b.Validate(), checkWritable(file)); err != nil {
		return err
	}
	if b.Cells, err = a.prepareInventory(ctx, adminapi.InventorySpec{Name: b.Inventory, Shards: b.shards}); err != nil {
		return err
	}
	if durable, err := a.isDurable(ctx, b.Inventory); err != nil {
		return err
	} else if durable {
		b.Failovers = a.failoverRecords
	}
	if b.Copies > 1 {
		b.Cells = a.cellOfCopy(b.Cells, b.Copy)
	}
	if err := a.placeCallers(ctx, b.Cells); err != nil {
		return err
	}
	target, err := a.dialTarget(ctx, inventory.Carts.Name(b.Inventory))
	if err != nil {
		return err
	}
	defer target.Close()
	defer debug.SetGCPercent(debug.SetGCPercent(checkout.GCPercent))
	var stopMeter func() float64
	var cpuSeconds float64
	b.Progress = a.progress
	b.OnSelling = func(selling bool) {
		if selling {
			stopMeter = checkout.MeterCPU(ctx, target)
		} else {
			cpuSeconds = stopMeter()
		}
	}
	result, checkErr := carts.Run(ctx, b.Config)
	if result == nil {
		return checkErr
	}
	result.CPUSeconds = cpuSeconds
	shown := *result
	shown.Timeline = nil
	err = a.print(shown, func(w io.Writer) { fmt.Fprint(w, result) })
	if file != "" {
		text, encodeErr := json.Marshal(result)
		err = errors.Join(err, encodeErr, outfile.Write(file, text, 0o644))
	}
	if !result.Correct {
		return cmp.Or(checkErr, cannot("call the run correct", fail(exitFailed, "not_correct", "%s", result.Findings[0])))
	}
	return err
}

// prepareInventory makes sure that an inventory exists, and returns the cells in which callers can use it.
func (a *app) prepareInventory(ctx context.Context, spec adminapi.InventorySpec) ([]carts.Cell, error) {
	finder, err := a.finder()
	if err != nil {
		return nil, err
	}
	var nodes []adminapi.NodeStatus
	err = a.createTables(ctx, func(ctx context.Context, node contact) error {
		status, err := node.fleetStatus(ctx)
		if err != nil {
			return err
		}
		nodes = status.Nodes
		return node.CreateInventory(ctx, spec)
	})
	if err != nil && (spec.Shards != 0 || !hasCode(err, "inventory_exists")) {
		return nil, err
	}
	return cellsOf(nodes, finder.Token), nil
}

func (a *app) isDurable(ctx context.Context, name string) (durable bool, err error) {
	err = a.ask(ctx, func(ctx context.Context, node contact) error {
		tables, err := node.Tables(ctx)
		durable = slices.ContainsFunc(adminapi.InventoriesOf(tables), func(s adminapi.InventorySpec) bool { return s.Name == name && s.WaitRemote })
		return err
	})
	return durable, err
}

func (a *app) failoverRecords(ctx context.Context) (records []adminapi.FailoverRecord, err error) {
	err = a.ask(ctx, func(ctx context.Context, node contact) error {
		status, err := node.fleetStatus(ctx)
		records = status.Failovers
		return err
	})
	return records, err
}

// cellOfCopy returns the cell of the first address. If none was given, the copies go round the cells.
func (a *app) cellOfCopy(cells []carts.Cell, copy int) []carts.Cell {
	i := slices.IndexFunc(cells, func(c carts.Cell) bool { return len(a.addrs) > 0 && slices.Contains(c.Client.Addrs, a.addrs[0]) })
	if i < 0 {
		i = (copy - 1) % len(cells)
	}
	return cells[i : i+1]
}

// placeCallers gives each cell's callers the links of that cell, if the fleet is the local one. Otherwise they would reach
// other regions with no delay.
func (a *app) placeCallers(ctx context.Context, cells []carts.Cell) error {
	local, err := a.localFleet()
	if local == nil || err != nil {
		return err
	}
	for i, c := range cells {
		nodes, err := local.Nodes(c.Name)
		if err == nil {
			cells[i].Client.Dial, err = local.DialFrom(ctx, nodes[0].Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func cellsOf(nodes []adminapi.NodeStatus, token string) (cells []carts.Cell) {
	for _, n := range nodes {
		if i := slices.IndexFunc(cells, func(c carts.Cell) bool { return c.Name == n.Cell }); i >= 0 {
			cells[i].Client.Addrs = append(cells[i].Client.Addrs, n.Addr)
		} else if n.Cell != fleet.DirectoryCell {
			cells = append(cells, carts.Cell{Name: n.Cell, Client: client.Config{Addrs: []string{n.Addr}, Token: token}})
		}
	}
	for i := range cells {
		for _, other := range slices.Concat(cells[i+1:], cells[:i]) {
			cells[i].OtherAddrs = append(cells[i].OtherAddrs, other.Client.Addrs[0])
		}
	}
	return cells
}
