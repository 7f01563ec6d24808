package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func (a *app) checkInventoryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "check NAME", Short: "Check that every item's stock agrees with the carts", Args: cobra.ExactArgs(1),
		Long: `Read every item and every cart, and exit with 1 if an item's stock is not the sum
of its units that are free, in transit and in carts. Sales can go on meanwhile,
but the items that they touch are not checked.

--repair REFUSES ALL CARTS WHILE IT RUNS. It keeps every cart, frees all other
units of each such item, and opens every shard. If it is interrupted, run it again.`,
	}
	repair := cmd.Flags().Bool("repair", false, "stop sales, make every item balance, and open every shard")
	acceptLoss := cmd.Flags().Bool("accept-loss", false, "with --repair, give up the orders that closed shards lack")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *acceptLoss && !*repair {
			return badUsage("--accept-loss goes with --repair")
		}
		c, err := a.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		if *repair {
			return cannot("repair inventory "+brief(args[0]), a.repairInventory(cmd.Context(), c.Inventory(args[0]), *acceptLoss))
		}
		return cannot("call inventory "+brief(args[0])+" balanced", a.checkInventory(cmd.Context(), c.Inventory(args[0])))
	}
	return cmd
}

func (a *app) checkInventory(ctx context.Context, inv *client.Inventory) error {
	audit, err := inv.Check(ctx)
	if err != nil {
		return err
	}
	wrong := len(audit.Imbalances)
	summary := fmt.Sprintf("Of %s, %d balance.", count(audit.Items, "item"), audit.Items-audit.Unchecked-wrong)
	if audit.Unchecked > 0 {
		summary += fmt.Sprintf(" %d could not be checked, because their units moved meanwhile or are in a closed shard.", audit.Unchecked)
	}
	err = a.printAudit(audit, fields{"balanced": wrong+len(audit.ClosedShards) == 0, "repaired": false}, summary)
	switch {
	case wrong > 0:
		return fail(exitFailed, "unbalanced", "the count of %s is wrong", count(wrong, "item")).advise("Add --repair, which stops sales while it runs.")
	case len(audit.ClosedShards) > 0:
		return fail(exitRefused, adminapi.CodeShardClosed, "these shards are closed: %s", strings.Join(audit.ClosedShards, ", ")).
			advise("`cellstone status` says why. If it does not, a restore or a repair has not finished.")
	}
	return err
}

func (a *app) repairInventory(ctx context.Context, inv *client.Inventory, acceptLoss bool) error {
	audit, err := inv.Repair(ctx, acceptLoss)
	if err != nil {
		if failure := classify(err); hasCode(failure, adminapi.CodeShardClosed) {
			return failure.advise("`cellstone status` says what it waits for. To give up the orders that it lacks, add --accept-loss.")
		}
		return err
	}
	summary := fmt.Sprintf("Repaired %d of %s. Every shard is open.", len(audit.Imbalances), count(audit.Items, "item"))
	return a.printAudit(audit, fields{"balanced": true, "repaired": true}, summary)
}

func (a *app) printAudit(audit client.Audit, object fields, summary string) error {
	object["items"], object["unchecked"] = audit.Items, audit.Unchecked
	object["imbalances"], object["closed_shards"] = list(audit.Imbalances), list(audit.ClosedShards)
	return a.print(object, func(w io.Writer) {
		for _, found := range audit.Imbalances {
			fmt.Fprintln(w, describeImbalance(found))
		}
		fmt.Fprintln(w, summary)
	})
}

func describeImbalance(found client.Imbalance) string {
	text := fmt.Sprintf("Item %q: %s.", found.Item, found.Reason)
	if found.Oversold > 0 {
		text += fmt.Sprintf(" Its carts had %s more than its stock, so count the goods.", count(found.Oversold, "unit"))
	}
	return text
}

// restoredInventories is a backup.Inventories.
type restoredInventories struct {
	*app
	client *client.Client
}

func (r restoredInventories) Close(ctx context.Context, name string, hasClaim func() bool) error {
	return r.client.Inventory(name).CloseForRestore(ctx, hasClaim)
}

func (r restoredInventories) Repair(ctx context.Context, name string, hasClaim func() bool) error {
	audit, err := r.client.Inventory(name).FinishRestore(ctx, hasClaim)
	for _, found := range audit.Imbalances {
		if found.Oversold > 0 { // The rest is routine: an increment leaves out the counters of every item that was sold.
			r.progress(fmt.Sprintf("Repaired in inventory %s. %s", name, describeImbalance(found)))
		}
	}
	return err
}
