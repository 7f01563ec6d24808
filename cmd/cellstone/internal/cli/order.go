package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/client"
)

const changeWaitsUsage = "wait until the standby has the change, even if the order did not wait"

func (a *app) cartReturnCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "return ID ITEM=N... --request-id R", Short: "Take back part of an order", Args: cobra.MinimumNArgs(2),
		Long:    "The order stays placed, and a later cancel frees only the rest.",
		Example: "  cellstone cart return $id mug=1 --request-id parcel-9\n  cellstone cart return $id mug=1 --request-id broken-2 --no-restock",
	}
	var asked client.Return
	cmd.Flags().StringVar(&asked.RequestID, "request-id", "", "any `text`; a repeat for the same order changes nothing, however late")
	cmd.Flags().BoolVar(&asked.NoRestock, "no-restock", false, "do not sell the units again")
	cmd.MarkFlagRequired("request-id")
	carts, waitRemote := customerFlag(cmd, ownerUsage), waitRemoteFlag(cmd, changeWaitsUsage)
	return a.onInventory(cmd, "return units of cart", func(ctx context.Context, inv *client.Inventory, args []string) (err error) {
		if asked.Lines, err = parseCartLines(args[1:]); err != nil {
			return err
		}
		cart, err := carts(inv).Return(ctx, args[0], asked, waitRemote())
		if cart.Duplicate {
			a.progress("This request id was used before, so nothing more was returned.")
		}
		return a.printCart(args[0], cart, err)
	})
}

func (a *app) cartUpdateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "update ID", Short: "Replace an order's text, or make it final", Args: cobra.ExactArgs(1),
		Example: "  cellstone cart update $id --order 'invoice 42, shipped' --if-version 1799576000000000 --final",
	}
	order := cmd.Flags().String("order", "", "the new `text`")
	final := cmd.Flags().Bool("final", false, "refuse any later cancel; the order can still be returned")
	version := decimalFlag(cmd, "if-version", "only if the order has this `version`")
	carts, waitRemote := customerFlag(cmd, ownerUsage), waitRemoteFlag(cmd, changeWaitsUsage)
	return a.onInventory(cmd, "update cart", func(ctx context.Context, inv *client.Inventory, args []string) error {
		asked := client.Update{Final: *final}
		if cmd.Flags().Changed("order") {
			asked.Order = []byte(*order)
		}
		if cmd.Flags().Changed("if-version") {
			asked.IfVersion = new(client.Version(*version))
		}
		cart, err := carts(inv).Update(ctx, args[0], asked, waitRemote())
		return a.printCart(args[0], cart, err)
	})
}
