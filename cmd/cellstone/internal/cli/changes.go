package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/cmd/cellstone/internal/outfile"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// maxListedBytes bounds the keys and values that one JSON object of changes holds.
const maxListedBytes = 32 << 20

// A changesRun is one run of `changes`.
type changesRun struct {
	app                           *app
	table, inventory              string
	after, cursorFile, shareOfAll string
	follow, scanFirst             bool
	since                         time.Time
}

func (a *app) changesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "changes", Short: "List the changes to a table or an inventory after a cursor", Args: cobra.NoArgs,
		Long: `Each key's changes come in order. With no cursor the list starts now, and without
--follow it does not wait. With --follow, --json prints a line for each batch.`,
		Example: "  cellstone table alter default --feed 24h\n  cellstone changes --since 10m --follow\n" +
			"  cellstone changes --scan-first --cursor-file orders.cursor --json >> orders.jsonl",
	}
	r, flags := &changesRun{app: a}, cmd.Flags()
	flags.StringVar(&r.table, "table", cell.DefaultTable, "the table's `name`")
	flags.StringVar(&r.inventory, "inventory", "", "list the changes to the carts of the inventory with this `name`")
	flags.StringVar(&r.after, "after", "", "go on from this `cursor`")
	flags.StringVar(&r.cursorFile, "cursor-file", "", "go on from the cursor in this `file`, if it exists, and store the next one there")
	flags.BoolVarP(&r.follow, "follow", "f", false, "wait for more changes, until interrupted")
	flags.BoolVar(&r.scanFirst, "scan-first", false, "if there is no cursor, list the table's rows or the inventory's carts first")
	flags.Func("since", "if there is no cursor, start at this `time`: RFC 3339, or a duration before now", setMoment(&r.since))
	flags.StringVar(&r.shareOfAll, "share", "", "list only one share of the tags, such as `0/4` for the first of four")
	cmd.MarkFlagsMutuallyExclusive("table", "inventory")
	cmd.MarkFlagsMutuallyExclusive("since", "scan-first")
	cmd.MarkFlagsMutuallyExclusive("after", "cursor-file")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cannot("list the changes", r.run(cmd.Context())) }
	return cmd
}

func (r *changesRun) run(ctx context.Context) error {
	options, err := r.options()
	if err != nil {
		return err
	}
	c, err := r.app.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	open := c.Table(r.table).Changes
	if r.inventory != "" {
		open = c.Inventory(r.inventory).Changes
	}
	feed, err := open(ctx, options)
	switch {
	case err != nil:
		return err
	case r.app.json && !r.follow:
		return r.printWhole(ctx, feed)
	}
	return r.printEach(ctx, feed)
}

func (r *changesRun) options() (client.FeedOptions, error) {
	options := client.FeedOptions{After: client.FeedCursor(r.after), ScanFirst: r.scanFirst, Since: r.since}
	if r.shareOfAll != "" {
		share, shares, _ := strings.Cut(r.shareOfAll, "/")
		var errShare, errShares error
		options.Share, errShare = strconv.Atoi(share)
		options.Shares, errShares = strconv.Atoi(shares)
		if errShare != nil || errShares != nil || options.Shares < 1 {
			return options, badUsage("--share is two numbers such as 0/4, and not %s", brief(r.shareOfAll))
		}
	}
	if r.cursorFile == "" {
		return options, nil
	}
	text, err := os.ReadFile(r.cursorFile)
	options.After = client.FeedCursor(strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff")))
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return options, badUsage("%v", err)
	case options.After == "":
		return options, badUsage("%s is empty; delete it to start with no cursor", r.cursorFile)
	}
	return options, nil
}

// printWhole prints one object.
func (r *changesRun) printWhole(ctx context.Context, feed *client.Feed) error {
	var whole client.ChangeBatch
	for size := 0; !whole.CaughtUp && whole.Stalled == nil && size < maxListedBytes; {
		batch, err := feed.Next(ctx)
		if err != nil {
			return err
		}
		whole.Append(batch)
		for _, c := range batch.Changes {
			const overhead = 128
			size += len(c.Key) + len(c.Value) + overhead
		}
	}
	return cmp.Or(r.print(whole, feed.Cursor()), whole.Stalled)
}

func (r *changesRun) printEach(ctx context.Context, feed *client.Feed) (err error) {
	printed := feed.Cursor()
	for stalled, done := false, false; !done && err == nil; {
		var batch client.ChangeBatch
		if batch, err = feed.Next(ctx); err == nil {
			err = r.print(batch, feed.Cursor())
		}
		switch {
		case err != nil:
			continue
		case !r.follow:
			done, err = batch.CaughtUp, batch.Stalled
		case batch.Stalled != nil && !stalled:
			r.app.progress("A part of the table does not answer, so its changes will come later: " + classify(batch.Stalled).detail + ".")
		}
		printed, stalled = feed.Cursor(), batch.Stalled != nil
	}
	if r.follow && ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		err = nil
	}
	if !r.app.json && r.cursorFile == "" && !errors.Is(err, client.ErrInvalid) {
		r.app.progress("Go on with --after " + string(printed))
	}
	return err
}

// print stores the cursor only once the changes before it are out.
func (r *changesRun) print(batch client.ChangeBatch, cursor client.FeedCursor) error {
	changes, dropped := []fields{}, []fields{}
	for i := 0; r.app.json && i < len(batch.Changes); i++ {
		changes = append(changes, changeFields(batch.Changes[i]))
	}
	for _, d := range batch.Dropped {
		dropped = append(dropped, fields{"first": d.First.String(), "last": d.Last.String(), "after_epoch": d.AfterEpoch, "after_version": d.AfterVersion})
	}
	object := fields{"changes": changes, "dropped": dropped, "cursor": cursor, "more": !batch.CaughtUp}
	if batch.Stalled != nil && !r.follow {
		f := classify(batch.Stalled)
		object["error"] = errorObject{f.code, f.outcome(), r.app.redact(f.detail), ""}
	}
	err := r.app.print(object, func(w io.Writer) { writeChanges(w, batch) })
	if err != nil || r.cursorFile == "" {
		return err
	}
	if err := r.app.stdout.Sync(); err != nil {
		return err
	}
	if err := outfile.Write(r.cursorFile, []byte(cursor+"\n"), 0o600); err != nil {
		return fail(exitOutput, "cursor_not_stored", "%v", err)
	}
	return nil
}

func changeFields(c client.Change) fields {
	if c.Cart != nil {
		c.Expires = c.Cart.Expires
	}
	object := keyedFields(c.Key, client.Item{Value: c.Value, Version: c.Version, Expires: c.Expires})
	delete(object, "found")
	object["deleted"], object["epoch"], object["position"] = c.Deleted, c.Epoch, c.Position.String()
	switch {
	case c.Expired:
		object["expired"] = true
	case c.Scanned:
		object["scanned"] = true
	}
	if c.Cart != nil {
		object["state"], object["lines"] = c.Cart.State, list(c.Cart.Lines)
		if !c.Cart.Placed.IsZero() {
			object["status"] = statusFields(*c.Cart)
		}
	}
	return object
}

func writeChanges(to io.Writer, batch client.ChangeBatch) {
	w := bufio.NewWriter(to)
	defer w.Flush()
	for _, d := range batch.Dropped {
		fmt.Fprintf(w, "dropped\tpositions %v to %v\tafter epoch %d, version %d\n", d.First, d.Last, d.AfterEpoch, d.AfterVersion)
	}
	for _, c := range batch.Changes {
		what := "put"
		switch {
		case c.Cart != nil:
			what = string(c.Cart.State)
		case c.Expired:
			what = "expired"
		case c.Deleted:
			what = "deleted"
		case c.Scanned:
			what = "scanned"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", what, listed(c.Key), listed(string(c.Value)))
	}
}
