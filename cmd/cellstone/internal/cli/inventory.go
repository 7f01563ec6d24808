package cli

import (
	"context"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func (a *app) inventoryCommand() *cobra.Command {
	return noun("inventory", "Create and look after inventories, which hold stock and carts",
		a.createInventoryCommand(),
		a.alterInventoryCommand(),
		a.askCommand("list", "List the inventories", "list the inventories", a.listInventories),
		a.reopenCommand(),
		a.checkInventoryCommand(),
	)
}

func (a *app) createInventoryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "create NAME", Short: "Create an inventory, unless the same one exists", Args: cobra.ExactArgs(1),
		Example: "  cellstone inventory create default\n  cellstone inventory create festival --shards 4 --keep 30m",
	}
	spec := adminapi.InventorySpec{}.WithDefaults()
	cmd.Flags().IntVar(&spec.Shards, "shards", spec.Shards, "shards in each cell, 1 to 32; more take more carts a second, and spread the stock thinner")
	keep := cmd.Flags().Duration("keep", spec.Keep.Duration(), "move a finished cart to the archive after this long")
	cmd.Flags().IntVar(&spec.Replicas, "replicas", spec.Replicas, "copies of each row in a cell, 3 or 5")
	cmd.Flags().BoolVar(&spec.NoStandby, "no-standby", false, "never keep a copy in a second cell; losing a cell then loses its orders and its part of the stock")
	durableFlag(cmd, &spec.WaitRemote)
	cmd.Flags().Lookup("wait-remote").Usage += " (default: in a fleet of three regions)"
	feedFlag(cmd, &spec.Feed)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if spec.Shards <= 0 || *keep <= 0 || spec.Replicas <= 0 {
			return badUsage("--shards, --keep and --replicas must be above zero")
		}
		spec.Name, spec.Keep = args[0], adminapi.MillisOf(*keep)
		spec.ChooseWait = !cmd.Flags().Changed("wait-remote")
		var tables []adminapi.TableSpec
		err := a.createTables(cmd.Context(), func(ctx context.Context, node contact) (err error) {
			if err = node.CreateInventory(ctx, spec); err == nil && spec.ChooseWait {
				tables, err = node.Tables(ctx)
			}
			return err
		})
		if err != nil {
			return cannot("create inventory "+brief(spec.Name), err)
		}
		carts, state := inventory.Carts.Name(spec.Name), "ready"
		if spec.ChooseWait = false; spec.WaitRemote || slices.ContainsFunc(tables, func(t adminapi.TableSpec) bool { return t.Name == carts && t.Durable }) {
			spec.WaitRemote, state = true, "ready and durable"
		}
		return a.say(spec, "Inventory %s is %s, with %s in each cell.", spec.Name, state, count(spec.Shards, "shard"))
	}
	return cmd
}

func durableFlag(cmd *cobra.Command, durable *bool) {
	cmd.Flags().BoolVar(durable, "wait-remote", false, "make it durable: every order and cancel waits for a second cell, and shards reopen at once after a failover")
}

func (a *app) listInventories(ctx context.Context, node contact) error {
	tables, err := node.Tables(ctx)
	if err != nil {
		return err
	}
	specs := adminapi.InventoriesOf(tables)
	return a.print(fields{"inventories": list(specs)}, func(w io.Writer) {
		columns(w, "INVENTORY SHARDS-PER-CELL KEEP REPLICAS STANDBY FEED", specs, func(s adminapi.InventorySpec) []any {
			standby := "yes"
			if s.NoStandby || node.status.Directory == nil {
				standby = "no"
			}
			if s.WaitRemote {
				standby += ", and orders wait"
			}
			return []any{s.Name, s.Shards, s.Keep, s.Replicas, standby, feedCell(s.Feed)}
		})
	})
}
