package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/transfer/rowfile"
)

const listingHelp = `Every cart that exists throughout comes once, archived ones included, in no
promised order. A cart's time is that of its placing, or else of its id.`

// cartFilterFlags declares the flags, and returns a function that lists the carts that they choose.
func cartFilterFlags(cmd *cobra.Command) func(context.Context, *client.Inventory) iter.Seq2[client.Cart, error] {
	var filter client.CartFilter
	cmd.Flags().StringVar((*string)(&filter.State), "state", "", "only those in this `state`: held, placed, canceled or expired")
	cmd.Flags().Func("since", "only those from this `time`: RFC 3339, a date in UTC, or a duration before now", setMoment(&filter.Since))
	cmd.Flags().Func("until", "only those before this `time`", setMoment(&filter.Until))
	carts := customerFlag(cmd, "only those of the customer with this `name`")
	return func(ctx context.Context, inv *client.Inventory) iter.Seq2[client.Cart, error] {
		return carts(inv).Carts(ctx, filter)
	}
}

func (a *app) cartListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "list", Short: "List carts by state, time and customer", Long: listingHelp, Args: cobra.NoArgs,
		Example: "  cellstone cart list --state placed --since 24h\n  cellstone cart list --customer 81",
	}
	chosen := cartFilterFlags(cmd)
	return a.onInventory(cmd, "list the carts", func(ctx context.Context, inv *client.Inventory, _ []string) error {
		out := bufio.NewWriter(a.stdout)
		write := writeCartLines
		if a.json {
			write = a.writeCartsObject
		}
		err := write(out, chosen(ctx, inv))
		if flushed := out.Flush(); err == nil {
			return flushed
		}
		return err
	})
}

func writeCartLines(out io.Writer, carts iter.Seq2[client.Cart, error]) error {
	for cart, err := range carts {
		if err == nil {
			_, err = fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", cart.ID, cart.State, timeText(cart.Placed), listed(linesText(cart.Lines)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeCartsObject prints one object as its carts arrive. After a failure, it ends what it has begun with that.
func (a *app) writeCartsObject(out io.Writer, carts iter.Seq2[client.Cart, error]) error {
	const opening = `{"carts":[`
	before := opening
	for cart, err := range carts {
		if err != nil && before == opening {
			return err
		} else if err != nil {
			f := classify(err)
			fmt.Fprintf(out, `],"error":%s}`+"\n", jsonText(errorObject{f.code, f.outcome(), a.redact(f.detail), ""}))
			return err
		}
		if _, err := fmt.Fprint(out, before, jsonText(cartFields(cart))); err != nil {
			return err
		}
		a.printed, before = true, ","
	}
	if a.printed = true; before == opening {
		fmt.Fprint(out, opening)
	}
	_, err := fmt.Fprintln(out, "]}")
	return err
}

// jsonText is for values that always have an encoding.
func jsonText(value any) string {
	text, _ := json.Marshal(value)
	return string(text)
}

func timeText(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(time.RFC3339Nano)
}

func (a *app) cartExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "export FILE", Short: "Write carts to a JSON Lines or CSV file", Args: cobra.ExactArgs(1),
		Long:    listingHelp + "\nFILE is replaced only once the export is whole, and - is the standard output.",
		Example: "  cellstone cart export orders.csv --state placed --since 2030-01-01 --until 2030-02-01",
	}
	chosen, formatOf := cartFilterFlags(cmd), formatFlag(cmd, new(string))
	return a.onInventory(cmd, "export the carts to", func(ctx context.Context, inv *client.Inventory, args []string) error {
		format, err := formatOf(args[0])
		if err != nil {
			return err
		}
		return a.exportTo(args[0], "cart", func(out io.Writer) (written int64, _ error) {
			write, flush := cartWriter(out, format)
			for cart, err := range chosen(ctx, inv) {
				if err == nil {
					err = write(cart)
				}
				if err != nil {
					return 0, err
				}
				written++
			}
			return written, flush()
		})
	})
}

func cartWriter(to io.Writer, format rowfile.Format) (write func(client.Cart) error, flush func() error) {
	if format == rowfile.JSONLines {
		lines := bufio.NewWriter(to)
		return func(cart client.Cart) error {
			_, err := fmt.Fprintln(lines, jsonText(cartFields(cart)))
			return err
		}, lines.Flush
	}
	sheet := format.NewColumnWriter(to, "id", "state", "placed", "version", "final", "lines", "returned", "scrapped", "order")
	return func(c client.Cart) error {
		return sheet.Write(c.ID, string(c.State), timeText(c.Placed), fmt.Sprint(c.Version), strconv.FormatBool(c.Final),
			jsonText(list(c.Lines)), jsonText(list(c.Returned)), jsonText(list(c.Scrapped)), string(c.Order))
	}, sheet.Flush
}
