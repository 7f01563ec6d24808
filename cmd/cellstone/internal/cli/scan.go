package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/client"
)

func (a *app) scanCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "scan PREFIX", Short: "List the keys that start with a prefix, in one {tag} or in all", Args: cobra.ExactArgs(1),
		Example: "  cellstone scan '{cart-7}:' --limit 50\n  cellstone scan '{cart-7}:' --limit 50 --after '{cart-7}:line-50'\n" +
			"  cellstone scan order: --all",
	}
	limit := cmd.Flags().Uint("limit", 0, "stop after this many keys (default: list them all)")
	after := cmd.Flags().String("after", "", "start with the first key after this `key`, or with --all, from this cursor")
	all := cmd.Flags().Bool("all", false, "go across tags and cells, in no promised order; the prefix may be anything, or ''")
	options := optionFlags(cmd, "remote", "max-lag", "min-watermark", "cell")
	return a.keyCommand(cmd, func(ctx context.Context, table *client.Table, args []string) error {
		items, last, from := []fields{}, "", client.After(*after)
		if *all {
			from = client.AcrossTags(client.Cursor(*after))
		}
		sum, err := scan(ctx, table, args[0], from, *limit, options(), func(item client.Item) {
			if last = item.Key; a.json {
				items = append(items, keyedFields(item.Key, item))
			} else {
				fmt.Fprintf(a.stdout, "%s\t%s\n", listed(item.Key), listed(string(item.Value)))
			}
		})
		if err != nil {
			return err
		}
		object := a.withSource(cmd, fields{"items": items, "more": sum.More}, sum)
		if *all {
			last, object["cursor"] = string(sum.Cursor), sum.Cursor
			for _, ofOneSpan := range []string{"cell", "epoch", "watermark"} {
				delete(object, ofOneSpan)
			}
		}
		return a.print(object, func(io.Writer) {
			if sum.More {
				a.progress(fmt.Sprintf("There are more. Go on with --after %q.", last))
			}
		})
	})
}

// scan visits up to limit keys, or all of them if limit is 0, a page at a time.
// It returns what holds for all the pages: the first one's source, and the worst lag.
func scan(
	ctx context.Context, table *client.Table, prefix string, from client.Option, limit uint, opts []client.Option, visit func(client.Item),
) (sum client.Result, err error) {
	table = table.Pinned()
	for seen := uint(0); limit == 0 || seen < limit; {
		size := uint(client.MaxScanLimit)
		if limit > 0 {
			size = min(size, limit-seen)
		}
		page, err := table.Scan(ctx, prefix, append(opts, from, client.Limit(int(size)))...)
		if err != nil {
			return sum, err
		}
		if !sum.More { // This is the first page.
			sum = page
		} else if sum.Lag != client.LagUnknown && (page.Lag > sum.Lag || page.Lag == client.LagUnknown) {
			sum.Lag = page.Lag
		}
		for _, item := range page.Items {
			visit(item)
			from, seen = client.After(item.Key), seen+1
		}
		if sum.Cursor = page.Cursor; page.Cursor != "" {
			from = client.AcrossTags(page.Cursor)
		}
		if sum.More = page.More; !page.More {
			break
		}
	}
	return sum, nil
}

func keyedFields(key string, item client.Item) fields {
	object := itemFields(item)
	setText(object, "key", []byte(key))
	return object
}
