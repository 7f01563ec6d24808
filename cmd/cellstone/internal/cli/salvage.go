package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const salvageTimeout = 10 * time.Minute

func (a *app) salvageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "salvage CELL", Short: "List the writes and jobs that a failover dropped from a cell", Args: cobra.ExactArgs(1),
		Long: `List every write that a cell committed and the new homes lack. The cell must be
up, and so must the homes of its standbys. It keeps those writes, and a whole
copy of each span, until --forget. That deletes only what this run has listed,
and only once the list is written out.

It also lists each job that the fleet lacks, or whose update, scaling or stop it
lacks. A job's "spec" is a file for "job run".`,
		Example: "  cellstone cell salvage east-1 --json > dropped.json\n  cellstone cell salvage east-1 --json --forget > forgotten.json",
	}
	forget := cmd.Flags().Bool("forget", false, "list the writes one last time, and then delete them")
	uncertain := cmd.Flags().Bool("allow-uncertain", false,
		"list what may have been dropped, even if a home or the directory cannot confirm it")
	cmd.MarkFlagsMutuallyExclusive("forget", "allow-uncertain")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, cancel := a.within(cmd.Context(), salvageTimeout)
		defer cancel()
		all, err := a.salvage(ctx, adminapi.SalvageRequest{Cell: args[0], AllowUncertain: *uncertain})
		if err == nil {
			err = a.printSalvage(all)
		}
		if err != nil || !*forget {
			return cannot("salvage "+args[0], err)
		}
		// The list is about to be the only copy of these writes.
		if err := a.stdout.Sync(); err != nil {
			return err
		}
		_, err = a.forget(ctx, adminapi.ForgetRequest{Cell: args[0], RetiredCopies: all.RetiredCopies})
		if err != nil && classify(err).exit == exitUnknown {
			return classify(err).
				advise("Keep the list above, which is complete. If the writes were deleted, a repeat lists none.")
		}
		return err
	}
	return cmd
}

// salvage joins all the pages into one.
func (a *app) salvage(ctx context.Context, req adminapi.SalvageRequest) (adminapi.SalvagePage, error) {
	listing := salvageListing{request: req}
	err := a.insist(ctx, false, func(ctx context.Context, node contact) error { return listing.finish(ctx, node.Salvage) })
	return listing.all, err
}

// A salvageListing collects the pages of a salvage, and survives a failure to get one.
type salvageListing struct {
	request  adminapi.SalvageRequest // For the next page.
	all      adminapi.SalvagePage
	complete bool // All has the last page.
}

// finish gets the remaining pages. A failover or another operator's --forget may change the cell's retired copies
// between two pages, which would leave the list with a part of one. So the listing starts again unless they are the
// same after the last page as before the first.
func (l *salvageListing) finish(ctx context.Context,
	getPage func(context.Context, adminapi.SalvageRequest) (adminapi.SalvagePage, error)) error {
	for {
		page, err := getPage(ctx, l.request)
		if err != nil {
			return err
		}
		if l.complete && slices.Equal(page.RetiredCopies, l.all.RetiredCopies) {
			l.dropRepeats()
			return nil
		}
		if l.request.Cursor == nil {
			l.all = adminapi.SalvagePage{RetiredCopies: page.RetiredCopies}
		}
		l.all.Writes = append(l.all.Writes, page.Writes...)
		l.all.MaybeDeleted = append(l.all.MaybeDeleted, page.MaybeDeleted...)
		l.all.Jobs = append(l.all.Jobs, page.Jobs...)
		l.all.Partial = l.all.Partial || page.Partial
		l.all.LacksRemoved = l.all.LacksRemoved || page.LacksRemoved
		l.all.Uncertain = l.all.Uncertain || page.Uncertain
		l.request.Cursor = page.Next
		l.complete = page.Next == nil
	}
}

// dropRepeats leaves each write once. If a range splits between two pages, its second half is listed from the start
// again. And a delete that a backlog has listed is found again when the copies are compared.
func (l *salvageListing) dropRepeats() {
	type key struct {
		table, name string
		epoch       uint64
	}
	type write struct {
		key
		version int64
	}
	var writes []adminapi.DroppedWrite
	index, deleted := map[write]int{}, map[key]bool{}
	for _, w := range l.all.Writes {
		id := write{key{w.Table, string(w.Key), w.Epoch}, w.Version}
		if i, listed := index[id]; listed {
			writes[i] = w // A transaction's changes share a version, and only its last of a key was ever visible.
		} else {
			index[id], writes = len(writes), append(writes, w)
		}
		deleted[id.key] = w.Deleted
	}
	l.all.Writes = writes
	l.all.MaybeDeleted = slices.DeleteFunc(l.all.MaybeDeleted, func(w adminapi.DroppedWrite) bool {
		return deleted[key{w.Table, string(w.Key), w.Epoch}]
	})
	slices.SortStableFunc(l.all.Jobs, func(a, b adminapi.DroppedJob) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.Epoch, b.Epoch))
	})
	l.all.Jobs = slices.CompactFunc(l.all.Jobs, func(a, b adminapi.DroppedJob) bool { return reflect.DeepEqual(a, b) })
}

func (a *app) printSalvage(all adminapi.SalvagePage) error {
	switch {
	case all.Uncertain:
		a.progress("A home or the directory could not confirm this list, a cell has gone back to older data, " +
			"or a span was given up. " +
			"The list may have writes that were kept, have only the last value of a key, " +
			"or lack what a later failover dropped.")
	case all.Partial:
		a.progress("The backlog had overflowed, or a home went back to older data, " +
			"so values of that time that were overwritten are not listed.")
	}
	if all.LacksRemoved {
		a.progress("The log of deletes does not reach back far enough, so some keys that were written and then deleted, " +
			"or that expired, are not listed.")
	}
	if len(all.MaybeDeleted) > 0 {
		a.progress("The home may have lost the deletes of the keys that are listed as maybe deleted. But those keys can " +
			"be new, if its clocks went back with its disks or had once run ahead, or if this cell is an old home that " +
			"was restored. So check each one.")
	}
	if len(all.Jobs) > 0 {
		a.progress("The fleet lacks " + count(len(all.Jobs), "listed job") + ", or a change to them. " +
			"Submit the spec of each that has no outcome again, and stop each that was stopped. " +
			"One that is swept may have been stopped, so check whether it should run.")
	}
	return a.printDropped(all, fields{"jobs": list(all.Jobs)})
}

// printDropped prints a salvage. As JSON, that is added to the fields of result.
func (a *app) printDropped(all adminapi.SalvagePage, result fields) error {
	result["writes"], result["partial"], result["uncertain"] = droppedFields(all.Writes), all.Partial, all.Uncertain
	if all.LacksRemoved {
		result["lacks_removed"] = true
	}
	if len(all.MaybeDeleted) > 0 {
		result["maybe_deleted"] = droppedFields(all.MaybeDeleted)
	}
	return a.print(result, func(out io.Writer) {
		for _, w := range all.Writes {
			value := unambiguous(w.Value)
			if w.Deleted {
				value = "(deleted)"
			}
			fmt.Fprintf(out, "%s\t%s\t%s", w.Table, unambiguous(w.Key), value)
			if !w.Expires.IsZero() {
				fmt.Fprintf(out, "\t(expires %s)", w.Expires.Format(time.RFC3339))
			}
			fmt.Fprintln(out)
		}
		for _, w := range all.MaybeDeleted {
			fmt.Fprintf(out, "%s\t%s\t(maybe deleted)\n", w.Table, unambiguous(w.Key))
		}
		for _, j := range all.Jobs {
			spec, _ := json.Marshal(j.Spec) // Plain data.
			fmt.Fprintf(out, "%s\t%s\t%s", fleet.JobsTable, j.Name, spec)
			if j.Outcome != "" {
				fmt.Fprintf(out, "\t(%s)", j.Outcome)
			}
			fmt.Fprintln(out)
		}
		if all.Uncertain {
			a.progress(count(len(all.Writes)+len(all.MaybeDeleted), "write") + " may have been dropped.")
		} else {
			a.progress(count(len(all.Writes), "dropped write") + ".")
		}
	})
}

// unambiguous quotes a key or a value that could be taken for another field, another line or a note in parentheses.
// After --forget, the text may be the only copy of the write.
func unambiguous(b []byte) string {
	if bytes.HasPrefix(b, []byte("(")) {
		return strconv.Quote(string(b))
	}
	return listed(string(b))
}

func droppedFields(dropped []adminapi.DroppedWrite) []fields {
	writes := make([]fields, len(dropped))
	for i, w := range dropped {
		writes[i] = fields{"table": w.Table, "deleted": w.Deleted, "version": w.Version, "epoch": w.Epoch}
		setText(writes[i], "key", w.Key)
		setText(writes[i], "value", w.Value)
		if !w.Expires.IsZero() {
			writes[i]["expires"] = w.Expires
		}
		if w.Incarnation != 0 {
			writes[i]["incarnation"] = w.Incarnation
		}
	}
	return writes
}

func (a *app) forget(ctx context.Context, req adminapi.ForgetRequest) (forgotten adminapi.Forgotten, _ error) {
	err := a.insist(ctx, true, func(ctx context.Context, node contact) (err error) {
		forgotten, err = node.Forget(ctx, req)
		return err
	})
	if req.All {
		return forgotten, cannot("forget "+req.Cell, err)
	}
	return forgotten, cannot("forget the dropped writes of "+req.Cell, err)
}

const leftBehindAdvice = `One with no other copy waits for a cell that may hold its table: found %s again, or add another cell and run this again.
For any other, fail %[1]s over again once the span's other cell answers, or forget that cell too. Then run this again.
`

func (a *app) forgetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "forget CELL --accept-loss", Short: "Give up, unseen, all that only a lost cell holds", Args: cobra.ExactArgs(1),
		Long: `Give up the dropped writes of a cell that is gone for good. A new cell can then
take its name. For a cell that has returned, use "cell salvage --forget".

The cell is also retired. A restarted directory, a restarted cell and a new cell
then no longer wait for it. Stop it and fail it over first, or this is refused.
With TLS, its nodes' certificates end, and so does every join token.
A cell that is active and running only loses its dropped writes.

This also gives up the spans that a failover left behind because they have no
other copy. ALL THEIR KEYS ARE LOST, and they start again, empty, in other cells.
Make sure that the cell has stopped: if it is only cut off, it goes on serving
those spans until it is reconnected. Then "cell salvage" lists their keys.`,
	}
	accept := cmd.Flags().Bool("accept-loss", false, "accept the loss of the dropped writes, and of the spans that have no other copy")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*accept {
			return cannot("forget "+args[0], fail(exitRefused, "loss_not_accepted",
				"the writes that a failover dropped could never be listed, and spans with no other copy would lose all their keys").
				advise("If %s can return, wait and run `cellstone cell salvage`. If not, add --accept-loss.", args[0]))
		}
		ctx, cancel := a.within(cmd.Context(), defaultTimeout)
		defer cancel()
		forgotten, err := a.forget(ctx, adminapi.ForgetRequest{Cell: args[0], All: true})
		if err != nil {
			return err
		}
		if awaited := forgotten.WaitsFor; len(awaited) > 0 {
			return fail(exitUnknown, "unconfirmed", "%s is retired, so nothing waits for it, but the restarted directory frees no copy until it has heard from %s",
				args[0], strings.Join(awaited, ", ")).
				advise("Bring %s back, or if it is gone for good, forget it too. Then run this again.", awaited[0])
		}
		result := fields{
			"cell": args[0], "forgotten": true, "retired": forgotten.Retired,
			"given_up": list(forgotten.GivenUp), "left_behind": list(forgotten.LeftBehind),
		}
		return a.print(result, func(w io.Writer) {
			fmt.Fprintf(w, "Nothing is kept for salvage in %s.\n", args[0])
			if !forgotten.Retired {
				fmt.Fprintln(w, "It is active and running, so it stays in the fleet. Do not switch it off.")
			}
			if len(forgotten.GivenUp) > 0 {
				fmt.Fprintln(w, "These spans had no standby. They have lost all their keys, and start again in other cells:")
				writeSpans(w, forgotten.GivenUp)
			}
			if slices.ContainsFunc(forgotten.GivenUp, func(s adminapi.SpanStatus) bool { return len(s.RetiredCopies) > 0 }) {
				fmt.Fprintln(w, "Other cells keep older copies of some. `cellstone cell salvage` lists all the keys of those.")
			}
			if len(forgotten.LeftBehind) > 0 {
				fmt.Fprintf(w, "These spans still have their home or their standby in %s:\n", args[0])
				writeSpans(w, forgotten.LeftBehind)
				fmt.Fprintf(w, leftBehindAdvice, args[0])
			}
		})
	}
	return cmd
}
