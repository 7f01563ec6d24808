package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/inventory"
)

func (a *app) cartCommand() *cobra.Command {
	return noun("cart", "Hold, place, change, read and list carts",
		a.cartNewCommand(), a.cartHoldCommand(), a.cartPlaceCommand(), a.cartCancelCommand(), a.cartReturnCommand(), a.cartUpdateCommand(),
		a.cartGetCommand(), a.cartListCommand(), a.cartExportCommand(), a.cartKeyCommand())
}

// onInventory completes a command that works on one inventory. Its action, such as "place cart", is for errors.
func (a *app) onInventory(cmd *cobra.Command, action string, run func(context.Context, *client.Inventory, []string) error) *cobra.Command {
	name := cmd.Flags().String("inventory", client.DefaultInventory, "the inventory's `name`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := a.connect()
		if err == nil {
			defer c.Close()
			err = run(cmd.Context(), c.Inventory(*name), args)
		}
		if len(args) > 0 {
			return cannot(action+" "+brief(args[0]), err)
		}
		return cannot(action, err)
	}
	return cmd
}

func (a *app) cartNewCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "new", Short: "Make an id for a cart in your own cell", Args: cobra.NoArgs}
	carts := customerFlag(cmd, "make a cart of the customer with this `name`")
	cell := cmd.Flags().String("cell", "", "make it in the shards of the cell with this `name`, whether or not they answer")
	return a.onInventory(cmd, "make a cart's id", func(ctx context.Context, inv *client.Inventory, _ []string) error {
		id, err := carts(inv).NewCartID(ctx, client.InCell(*cell))
		if err != nil {
			return err
		}
		return a.say(fields{"id": id}, "%s", id)
	})
}

func (a *app) cartHoldCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "hold ID ITEM=N...", Short: "Hold units for a time, in place of those that the cart holds", Args: cobra.MinimumNArgs(2),
		Example: "  id=$(cellstone cart new)\n  cellstone cart hold $id mug=2 tea=1 --for 15m",
	}
	holdFor := cmd.Flags().Duration("for", client.DefaultHold, "how long the hold lasts")
	carts := customerFlag(cmd, ownerUsage)
	return a.onInventory(cmd, "hold cart", func(ctx context.Context, inv *client.Inventory, args []string) error {
		lines, err := parseCartLines(args[1:])
		if err != nil {
			return err
		}
		cart, err := carts(inv).Hold(ctx, args[0], lines, *holdFor)
		return a.printCart(args[0], cart, err)
	})
}

func (a *app) cartPlaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "place ID [ITEM=N...]", Short: "Make a cart an order, of these lines or else of those that it holds", Args: cobra.MinimumNArgs(1),
		Example: "  id=$(cellstone cart new)\n  cellstone cart place $id mug=2 tea=1 --order 'invoice 42'\n\n" +
			"  id=$(cellstone cart new --customer 81 --cell east-1)\n" +
			"  cellstone cart place $id mug=1 --customer 81 --put-if-absent payment/77=auth-9 --add mugs=1 --max 2 --ttl 24h",
	}
	order := cmd.Flags().String("order", "", "your own `text`, to store with the order")
	waitRemote := waitRemoteFlag(cmd, "wait until the standby has the order")
	keys := cartKeyFlags(cmd)
	return a.onInventory(cmd, "place cart", func(ctx context.Context, inv *client.Inventory, args []string) error {
		lines, err := parseCartLines(args[1:])
		if err != nil {
			return err
		}
		ops, err := keys.ops()
		if err != nil {
			return err
		}
		cart, err := keys.carts(inv).Place(ctx, args[0], lines, []byte(*order), ops, waitRemote())
		return a.printCart(args[0], cart, err)
	})
}

func (a *app) cartCancelCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cancel ID", Short: "Free the units of a hold or an order", Args: cobra.ExactArgs(1)}
	cmd.Long = "The flags for a customer's keys take effect only if the cart was an order."
	keys := cartKeyFlags(cmd)
	waitRemote := waitRemoteFlag(cmd, "wait until the standby has the cancel, even if the order did not wait")
	return a.onInventory(cmd, "cancel cart", func(ctx context.Context, inv *client.Inventory, args []string) error {
		ops, err := keys.ops()
		if err != nil {
			return err
		}
		cart, err := keys.carts(inv).Cancel(ctx, args[0], ops, waitRemote())
		return a.printCart(args[0], cart, err)
	})
}

func (a *app) cartGetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get ID", Short: "Read a cart", Args: cobra.ExactArgs(1)}
	carts := customerFlag(cmd, ownerUsage)
	return a.onInventory(cmd, "get cart", func(ctx context.Context, inv *client.Inventory, args []string) error {
		cart, err := carts(inv).Cart(ctx, args[0])
		return a.printCart(args[0], cart, err)
	})
}

// parseCartLines splits each argument at its last equals sign, since an item's name may have one too.
func parseCartLines(args []string) (lines []client.Line, err error) {
	for _, arg := range args {
		at := strings.LastIndexByte(arg, '=')
		quantity, err := strconv.ParseInt(arg[at+1:], 10, 64)
		if at < 0 || err != nil {
			return nil, badUsage("a line is ITEM=N, where N is a whole number of 64 bits, and not %s", brief(arg))
		}
		lines = append(lines, client.Line{Item: arg[:at], Quantity: quantity})
	}
	return lines, nil
}

func (a *app) printCart(id string, cart client.Cart, err error) error {
	if err != nil {
		return a.printUnmet(fields{"id": id}, err)
	}
	object, text := cartFields(cart), string(cart.State)
	object["applied"], object["duplicate"] = true, cart.Duplicate
	if cart.Final {
		text += ", final"
	}
	if cart.State == client.CartHeld {
		text += " until " + cart.Expires.UTC().Format(time.RFC3339)
	}
	for _, line := range cart.Lines {
		text += fmt.Sprintf("\n  %s=%d", line.Item, line.Quantity)
	}
	if len(cart.Returned) > 0 {
		text += "\n  returned " + linesText(cart.Returned)
	}
	if len(cart.Scrapped) > 0 {
		text += "\n  not restocked " + linesText(cart.Scrapped)
	}
	if len(cart.Order) > 0 {
		text += fmt.Sprintf("\n  order %q", cart.Order)
	}
	if cart.Version != 0 {
		text += fmt.Sprintf("\n  version %d", cart.Version)
	}
	if cart.ShardClosed {
		object["shard_closed"] = true
		a.progress("The cart's cell was failed over. Later changes may be missing until its shard reopens.")
	}
	return a.say(object, "%s", text)
}

func cartFields(cart client.Cart) fields {
	object := fields{"id": cart.ID, "state": cart.State, "lines": list(cart.Lines)}
	setText(object, "order", cart.Order)
	if !cart.Expires.IsZero() {
		object["expires"] = timeText(cart.Expires)
	}
	if !cart.Placed.IsZero() {
		maps.Copy(object, statusFields(cart))
	}
	return object
}

// statusFields are those of a cart that has been placed.
func statusFields(cart client.Cart) fields {
	return fields{
		"placed": timeText(cart.Placed), "version": cart.Version, "final": cart.Final,
		"returned": list(cart.Returned), "scrapped": list(cart.Scrapped),
	}
}

func linesText(lines []client.Line) string {
	var texts []string
	for _, line := range lines {
		texts = append(texts, fmt.Sprintf("%s=%d", line.Item, line.Quantity))
	}
	return strings.Join(texts, " ")
}

// printUnmet prints the answer to an inventory's call whose condition failed. It returns any error as a failure.
func (a *app) printUnmet(object fields, err error) error {
	unmet, ok := errors.AsType[*client.Error](err)
	if !ok || unmet.Outcome != client.ErrConditionFailed {
		return err
	}
	object["applied"], object["reason"] = false, unmet.Code
	if errors.Is(err, client.ErrSoldOut) {
		object["item"], object["available"] = unmet.Item, unmet.Available
	} else if unmet.Code == string(inventory.ConditionFailed) {
		object["failed_op"] = unmet.FailedOp
	}
	return errors.Join(a.print(object, func(io.Writer) {}), classify(err))
}

// waitRemoteFlag declares the flag, and returns a function that gives its option once the flags are parsed.
func waitRemoteFlag(cmd *cobra.Command, usage string) func() client.Option {
	asked := cmd.Flags().Bool("wait-remote", false, usage)
	return func() (wait client.Option) {
		if *asked {
			wait = client.WaitRemote()
		}
		return wait
	}
}
