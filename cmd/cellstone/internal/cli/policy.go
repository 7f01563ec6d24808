package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func (a *app) policyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "policy [--failover-after DURATION --max-loss DURATION --for DURATION | --off]",
		Short: "Give a standing order to fail silent cells over, or show it", Args: cobra.NoArgs,
		Long: fmt.Sprintf(`Have the directory fail a cell over by itself, once nobody has heard from it for
--failover-after. That can lose writes, just as "cell failover" can. The possible
loss is about the lag plus %v, so --max-loss must be more than that.

It leaves a cell alone if the loss is unknown or larger, if the cell still renews
its leases, or if the others have no room. "status" then says why.

An order fences each cell once at most, and only cells of one region. So give it
again after a failback. With no flags, this shows the present order.`, fleet.LeaseWait),
		Example: "  cellstone cell policy --failover-after 5s --max-loss 15s --for 48h\n  cellstone cell policy --off",
	}
	var req adminapi.PolicyRequest
	cmd.Flags().DurationVar(&req.After, "failover-after", 0, "how long a cell must have been silent; at least 5s")
	cmd.Flags().DurationVar(&req.MaxLoss, "max-loss", 0, "the longest run of acknowledged writes that may be lost")
	cmd.Flags().DurationVar(&req.For, "for", 0, "how long the order stands")
	cmd.Flags().BoolVar(&req.Off, "off", false, "withdraw the order; a failover that has begun goes on")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		given := cmd.Flags().Changed
		anyLimit := given("failover-after") || given("max-loss") || given("for")
		switch {
		case !anyLimit && !req.Off:
			return cannot("show the standing order", a.ask(cmd.Context(), a.showPolicy))
		case anyLimit && req.Off:
			return badUsage("--off takes no limits")
		case anyLimit && !(given("failover-after") && given("max-loss") && given("for")):
			return badUsage("a standing order needs all of --failover-after, --max-loss and --for")
		}
		return cannot("change the standing order", a.ask(cmd.Context(), func(ctx context.Context, node contact) error {
			policy, err := adminapi.MethodPolicy.Call(ctx, node, req)
			if err != nil {
				return err
			}
			return a.printPolicy(policy)
		}))
	}
	return cmd
}

func (a *app) showPolicy(ctx context.Context, node contact) error {
	policy, err := adminapi.MethodShowPolicy.Call(ctx, node, nil)
	if err != nil {
		return err
	}
	return a.printPolicy(policy)
}

func (a *app) printPolicy(policy adminapi.Policy) error {
	return a.print(policy, func(w io.Writer) {
		writePolicy(w, policy)
		for _, hold := range policy.Holds {
			fmt.Fprintf(w, "It does not fail %s over: %s.\n", hold.Cell, hold.Reason)
		}
	})
}

func writePolicy(w io.Writer, p adminapi.Policy) {
	if p.State == adminapi.PolicyOff {
		fmt.Fprintln(w, "There is no standing order, so only an operator fails a cell over.")
		return
	}
	fmt.Fprintf(w, "Standing order (%s), given by %s: until %s, fail over a cell that is silent for %v, if at most %v could be lost.\n",
		p.State, p.By, p.Expires.Format(time.RFC3339), p.After, p.MaxLoss)
	for _, f := range p.Fences {
		fmt.Fprintf(w, "It fenced %s at %s, with a possible loss of %s.\n", f.Cell, f.Time.Format(time.RFC3339), seconds(f.Loss))
	}
	if len(p.Fences) > 0 && p.State == adminapi.PolicyActive {
		fmt.Fprintf(w, "Until it is given again, it covers only the other cells of region %s.\n", p.Fences[0].Region)
	}
}
