package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/client"
)

func (a *app) stockCommand() *cobra.Command {
	return noun("stock", "Add and count the units of an inventory's items", a.stockAddCommand(), a.stockGetCommand())
}

func (a *app) stockAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "add ITEM --by=N", Short: "Add units, or with a negative number remove some that are in no cart", Args: cobra.ExactArgs(1),
		Example: "  cellstone stock add mug --by 100 --request-id delivery-7",
	}
	by := decimalFlag(cmd, "by", "the `number` of units to add")
	cmd.MarkFlagRequired("by")
	options := optionFlags(cmd, "request-id")
	return a.onInventory(cmd, "add stock of", func(ctx context.Context, inv *client.Inventory, args []string) error {
		duplicate, err := inv.AddStock(ctx, args[0], *by, options()...)
		if err != nil {
			return a.printUnmet(fields{}, err)
		}
		if duplicate {
			a.progress("This request id was used before, so nothing more was added.")
		}
		return a.say(fields{"applied": true, "duplicate": duplicate}, "ok")
	})
}

func (a *app) stockGetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get ITEM", Short: "Count the units that are in no cart", Args: cobra.ExactArgs(1)}
	return a.onInventory(cmd, "count the stock of", func(ctx context.Context, inv *client.Inventory, args []string) error {
		stock, err := inv.Stock(ctx, args[0])
		switch {
		case err != nil:
			return err
		case len(stock.Unreachable) > 0:
			a.progress("This leaves out the units in " + strings.Join(stock.Unreachable, ", ") + ".")
		case !stock.Exact:
			a.progress("This is an estimate, because units moved during the count.")
		}
		return a.say(fields{"available": stock.Available, "exact": stock.Exact, "unreachable": list(stock.Unreachable)}, "%d", stock.Available)
	})
}
