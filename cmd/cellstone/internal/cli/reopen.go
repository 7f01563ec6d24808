package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	reopenTimeout = time.Minute

	// reopenPatience is how long the command watches a shard that is closed. A shard tries to reopen once a second.
	reopenPatience = 5 * time.Second
)

func (a *app) reopenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "reopen NAME CELL", Short: "Reopen a cell's shards after a failover", Args: cobra.ExactArgs(2),
		Long: `A failover closes an inventory's shards, because it may have dropped their last
carts. They reopen by themselves once the old cell is back. This waits a few
seconds for that, and otherwise says what holds them up.

If the old cell is gone for good, --accept-loss opens them without the dropped
carts. THOSE ORDERS ARE LOST, and their units are sold again. Orders that were
placed with --wait-remote are never among them.`,
		Example: "  cellstone inventory reopen default east-1 --accept-loss",
	}
	var req adminapi.ReopenRequest
	cmd.Flags().BoolVar(&req.AcceptLoss, "accept-loss", false, "give up the dropped carts, unless the old cell can give them back now")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		req.Inventory, req.Cell = args[0], args[1]
		ctx, cancel := a.within(cmd.Context(), reopenTimeout)
		defer cancel()
		shards, err := a.reopen(ctx, req)
		if err != nil {
			return cannot("reopen the shards of "+brief(req.Cell), err)
		}
		return a.print(fields{"shards": shards}, func(w io.Writer) {
			for _, s := range shards {
				fmt.Fprintf(w, "The %v.\n", s)
			}
		})
	}
	return cmd
}

// reopen fails unless all the shards are open in the end.
func (a *app) reopen(ctx context.Context, req adminapi.ReopenRequest) (shards []adminapi.ShardStatus, _ error) {
	for began := time.Now(); ; pause(ctx, insistEvery) {
		err := a.insist(ctx, req.AcceptLoss, func(ctx context.Context, node contact) (err error) {
			shards, err = adminapi.MethodReopen.Call(ctx, node, req)
			return err
		})
		i := slices.IndexFunc(shards, func(s adminapi.ShardStatus) bool { return s.State != adminapi.ShardOpen })
		if err != nil || i < 0 {
			return shards, err
		}
		if !req.AcceptLoss && time.Since(began) < reopenPatience {
			continue
		}
		if slices.ContainsFunc(shards, func(s adminapi.ShardStatus) bool { return s.LossAccepted }) {
			return nil, fail(exitUnknown, adminapi.CodeShardClosed, "some were opened without their dropped carts, but %v", shards[i])
		}
		refusal := fail(exitRefused, adminapi.CodeShardClosed, "%v", shards[i])
		if shards[i].State == adminapi.ShardClosed {
			return nil, refusal.advise("To give up the dropped carts, add --accept-loss.")
		}
		return nil, refusal
	}
}
