package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/fleet"
)

const (
	failoverTimeout = 2 * time.Minute
	anyLoss         = time.Duration(math.MaxInt64)
)

func (a *app) failoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "failover CELL --max-loss DURATION", Short: "Promote the standbys of a cell's spans, which can lose writes", Args: cobra.ExactArgs(1),
		Long: fmt.Sprintf(`Fence a cell, wait %[1]v for its leases to run out, and make each of its spans'
standbys the home, in a new epoch. Writes that had not reached a standby are
dropped; "cell salvage" lists them if the cell returns.

A cell that cannot be reached may go on taking writes until its lease ends, so
the possible loss is about the lag plus %[1]v. If it is over --max-loss, nothing
is changed. For a cell that is up, "cell drain" loses nothing.

This is safe to repeat. Once the cell is fenced, Ctrl-C ends only the waiting.`, fleet.LeaseWait),
		Example: "  cellstone cell failover east-1 --dry-run\n  cellstone cell failover east-1 --max-loss 30s",
	}
	var req admin.FailoverRequest
	cmd.Flags().DurationVar(&req.MaxLoss, "max-loss", 0, "the longest run of acknowledged writes that may be lost")
	cmd.Flags().BoolVar(&req.DryRun, "dry-run", false, "only state each stream's cut-off and possible loss, and where the load would land")
	cmd.Flags().BoolVar(&req.Partial, "partial", false, "leave behind the spans that have no standby, or whose standby does not answer")
	cmd.Flags().BoolVar(&req.AcceptUnknown, "accept-unknown-loss", false, "go ahead with streams whose lag nobody can tell; --max-loss holds for the others")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		req.Cell = args[0]
		switch limited := cmd.Flags().Changed("max-loss"); {
		case !limited && !req.DryRun:
			return cannot("fail over "+req.Cell, badUsage("--max-loss is required").advise("See what could be lost with --dry-run."))
		case req.MaxLoss < 0:
			return cannot("fail over "+req.Cell, badUsage("--max-loss cannot be %v", req.MaxLoss))
		case !limited:
			req.MaxLoss = anyLoss
		}
		ctx, cancel := a.within(cmd.Context(), failoverTimeout)
		defer cancel()
		if req.DryRun {
			return cannot("fail over "+req.Cell, a.rehearseFailover(ctx, req))
		}
		return cannot("fail over "+req.Cell, a.failover(ctx, req))
	}
	return cmd
}

func (a *app) askFailover(ctx context.Context, req admin.FailoverRequest) (outcome admin.Failover, err error) {
	err = a.insist(ctx, !req.DryRun, func(ctx context.Context, node contact) (err error) {
		outcome, err = node.Failover(ctx, req)
		return err
	})
	outcome.Streams = list(outcome.Streams)
	return outcome, err
}

// rehearseFailover states the streams even if the real thing would be refused for
// their loss, and then ends as that would.
func (a *app) rehearseFailover(ctx context.Context, req admin.FailoverRequest) error {
	forecast := a.forecast(ctx, req.Cell) // First, since it may wait for a silent cell, and the loss grows.
	outcome, refusal := a.askFailover(ctx, req)
	err := refusal
	if hasCode(refusal, admin.CodeTooMuchLoss) || hasCode(refusal, admin.CodeUnknownLoss) {
		req.MaxLoss, req.AcceptUnknown = anyLoss, true
		outcome, err = a.askFailover(ctx, req)
	}
	if err != nil {
		return err
	}
	object := struct {
		admin.Failover
		Allowed  bool            `json:"allowed"`
		Headroom *admin.Forecast `json:"headroom,omitempty"`
	}{outcome, refusal == nil, forecast}
	return errors.Join(refusal, a.print(object, func(w io.Writer) {
		if writeFailover(w, outcome); forecast != nil {
			writeForecast(w, *forecast)
		}
	}))
}

func (a *app) failover(ctx context.Context, req admin.FailoverRequest) error {
	rehearsal := req
	rehearsal.DryRun = true
	plan, err := a.askFailover(ctx, rehearsal)
	if err != nil {
		return err
	}
	if plan.Spans > 0 {
		writeStreams(a.stderr, plan.Streams)
		a.progress(fmt.Sprintf("Fencing %s, and waiting %v for its leases to run out.", req.Cell, fleet.LeaseWait))
	}
	outcome, err := a.askFailover(ctx, req)
	if err != nil && classify(err).exit == exitUnknown {
		return classify(err).advise("Once the cell is fenced, the failover goes on by itself. Run this again to see it through.")
	} else if err != nil {
		return err
	}
	return a.print(outcome, func(w io.Writer) { writeFailover(w, outcome) })
}

func writeFailover(w io.Writer, f admin.Failover) {
	switch {
	case f.Spans == 0:
		fmt.Fprintf(w, "%s is home to no span that can be promoted.\n", f.Cell)
	case f.DryRun:
		fmt.Fprintf(w, "A failover of %s would promote %s. Nothing was changed.\n", f.Cell, count(f.Spans, "span"))
	default:
		fmt.Fprintf(w, "Promoted %s of %s. If it returns, `cellstone cell salvage %[2]s` lists the writes that were dropped.\n", count(f.Spans, "span"), f.Cell)
	}
	if len(f.Streams) > 0 {
		writeStreams(w, f.Streams)
	}
	if len(f.Opening) > 0 {
		fmt.Fprintf(w, "Not serving them yet: %s. See `cellstone status`.\n", strings.Join(f.Opening, ", "))
	}
	if len(f.LeftBehind) > 0 {
		fmt.Fprintln(w, "Left behind:")
		writeSpans(w, f.LeftBehind)
	}
}

func (a *app) vouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "vouch CELL --accept-loss", Short: "DANGEROUS: let a restarted directory go on without hearing from a cell", Args: cobra.ExactArgs(1),
		Long: `When all of the directory's nodes have been down at once, their disks may be old
copies. The directory then renews and changes nothing for a span until the span's
standby has confirmed it. If that cell is gone for good, this ends the wait. If
the disks are old and the cell is only cut off, a span can have two homes until
the cell returns. What that one wrote is then set aside for "cell salvage".`,
	}
	accept := cmd.Flags().Bool("accept-loss", false, "accept that acknowledged writes may be lost")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*accept {
			return cannot("vouch for "+args[0], fail(exitRefused, "loss_not_accepted", "if the directory's disks are old copies, this can give a span two homes").
				advise("Bring %s back, or if it is gone for good, add --accept-loss.", args[0]))
		}
		if err := a.ask(cmd.Context(), func(ctx context.Context, node contact) error {
			return node.Vouch(ctx, admin.CellRequest{Cell: args[0]})
		}); err != nil {
			return cannot("vouch for "+args[0], err)
		}
		return a.say(fields{"cell": args[0], "vouched": true}, "The directory no longer waits for %s.", args[0])
	}
	return cmd
}
