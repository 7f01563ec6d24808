package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func (a *app) adoptCommand() *cobra.Command {
	var req adminapi.AdoptRequest
	cmd := &cobra.Command{
		Use: "adopt CELL", Short: "Let a cell that went back to older data serve from that data", Args: cobra.ExactArgs(1),
		Long: `A cell that was restored from old disks may lack writes that it had confirmed.
It then answers no client for those spans, and status reports "went_back".

This command begins a new epoch from the cell's own, older copy. The writes that
it lacks disappear for clients. The standbys' copies are kept, and "cell salvage"
of their cells lists those writes. The spans have no standby until new ones are
backfilled.

To keep those writes, use "cell failover", which goes on from the standbys' copies.
Adopt a cell if you restored it on purpose, for example to undo bad writes, or if
its spans have no standby to go on from.

With --not-restored, it opens a cell that has only restarted, and that waits for a
standby that is down. That drops no write, and the standby is not failed over.

Jobs go on from a later copy instead, if their old standby or old home has kept
one. They stay closed until that cell has reported, or has been retired.

If an adopted cell is lost before its spans have new standbys, "cell failover" with
--accept-unknown-loss goes on from the old standbys' copies.

This is safe to repeat, and exits 0 only once the cell serves the spans.`,
		Example: "  cellstone cell adopt east-1\n  cellstone cell salvage west-1",
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx, cancel := a.within(cmd.Context(), failoverTimeout)
			defer cancel()
			req.Cell = args[0]
			var outcome adminapi.Adopted
			err := a.insist(ctx, true, func(ctx context.Context, node contact) (err error) {
				outcome, err = adminapi.MethodAdopt.Call(ctx, node, req)
				return err
			})
			if err != nil {
				return cannot("adopt "+args[0], err)
			}
			if !outcome.Serving && outcome.WaitsFor != "" {
				err = fail(exitUnknown, "not_serving", "the spans that are known to be behind are adopted, but %s", outcome.WaitsFor).
					advise("`cellstone status` says what ends that wait. Then run this again.")
			} else if !outcome.Serving {
				err = fail(exitUnknown, "not_serving", "the spans are adopted, but not yet served by %s", args[0]).
					advise("They open by themselves once that cell can; `cellstone status` shows what they wait for.")
			}
			return errors.Join(err, a.print(outcome, func(w io.Writer) { writeAdoption(w, outcome) }))
		},
	}
	cmd.Flags().BoolVar(&req.NotRestored, "not-restored", false, "the cell has only restarted; open the spans that wait for a standby that is down")
	cmd.Flags().BoolVar(&req.OthersStopped, "others-stopped", false, "open the spans although no other cell answers; some silent cell must really have stopped")
	return cmd
}

func writeAdoption(w io.Writer, outcome adminapi.Adopted) {
	if outcome.Repeat {
		fmt.Fprintf(w, "%s had been adopted already, so nothing was changed.\n", outcome.Cell)
	}
	if len(outcome.Spans) > 0 {
		fmt.Fprintf(w, "%s goes on from its own copy of %s, in a new epoch.\n", outcome.Cell, count(len(outcome.Spans), "span"))
	}
	if len(outcome.KeptIn) > 0 {
		fmt.Fprintln(w, "Until the spans have new standbys, a failover would drop every write from now on.")
	}
	for _, name := range outcome.KeptIn {
		fmt.Fprintf(w, "%s keeps any writes that it lacks. List them with `cellstone cell salvage %[1]s`.\n", name)
	}
	for _, name := range outcome.JobsMovedTo {
		fmt.Fprintf(w, "Jobs go on from the later copy in %s. Submit again any that `cellstone job list` lacks.\n", name)
	}
	if slices.ContainsFunc(outcome.Spans, func(s adminapi.SpanStatus) bool { return s.Table == fleet.JobsTable }) {
		fmt.Fprintln(w, "It may lack accepted jobs. A salvage lists those that a kept copy has. Submit again any that `cellstone job list` lacks.")
	}
}
