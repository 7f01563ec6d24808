package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/transfer/rowfile"
)

func (a *app) stockCommand() *cobra.Command {
	return noun("stock", "Add, import and count the units of an inventory's items", a.stockAddCommand(), a.stockImportCommand(), a.stockGetCommand())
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

func (a *app) stockImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "import FILE --request-id R", Short: "Add the units of a CSV file with the columns item and units", Args: cobra.ExactArgs(1),
		Long: `The file is checked whole before anything is added, and - is the standard input.
After a failure, run it again with the same request id.`,
		Example: "  cellstone stock import stock.csv --request-id delivery-7",
	}
	requestID := cmd.Flags().String("request-id", "", "any `text`; for 7 days, a repeat of the import adds nothing twice")
	cmd.MarkFlagRequired("request-id")
	return a.onInventory(cmd, "import the stock of", func(ctx context.Context, inv *client.Inventory, args []string) error {
		source := a.stdin
		if args[0] != "-" {
			file, err := os.Open(args[0])
			if err != nil {
				return badUsage("%v", err)
			}
			defer file.Close()
			source = file
		}
		var lines []client.Line
		for line, err := range rowfile.ReadColumns(source, []string{"item", "units"}, parseDelivery) {
			if err != nil {
				return fail(exitInvalid, "bad_file", "%v", err)
			}
			lines = append(lines, line)
		}
		duplicate, err := inv.ImportStock(ctx, lines, *requestID)
		if err != nil {
			return err
		}
		if duplicate {
			a.progress("This request id was used before, so no item was added again.")
		}
		return a.say(fields{"items": len(lines), "duplicate": duplicate}, "The units of %s are in stock.", count(len(lines), "item"))
	})
}

func parseDelivery(texts []string) (client.Line, error) {
	units, err := strconv.ParseInt(strings.TrimSpace(texts[1]), 10, 64)
	if err != nil {
		return client.Line{}, fmt.Errorf("units is a whole number, and not %.40q", texts[1])
	}
	line := inventory.Line{Item: texts[0], Quantity: units}
	if bad, isBad := errors.AsType[*inventory.Error](inventory.CheckDelivery(line)); isBad {
		return client.Line{}, errors.New(bad.Detail)
	}
	return client.Line(line), nil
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
