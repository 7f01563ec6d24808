package cli

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// anyRegion lifts a table's limit on its regions, or on where its homes are.
const anyRegion = "any"

func (a *app) alterTableCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "alter NAME", Short: "Change a table's policy", Args: cobra.ExactArgs(1),
		Long: `Only what you name changes. Replicas and spans then move in the background, until
status says that the fleet has settled. Give "any" to lift --regions or --home.`,
		Example: "  cellstone table alter default --feed 24h\n  cellstone table alter orders --home east --wait-remote\n" +
			"  cellstone table alter orders --home any --wait-remote=false",
	}
	var spec adminapi.TableSpec
	policyFlags(cmd, &spec, 0)
	cmd.MarkFlagsOneRequired("replicas", "regions", "home", "no-standby", "lag-limit", "wait-remote", "keeper", "feed")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if slices.Equal(spec.Regions, []string{anyRegion}) {
			spec.Regions = []string{}
		}
		if spec.Home == anyRegion {
			spec.Home = ""
		}
		altered, err := a.alter(cmd.Context(), adminapi.TableChange{
			Name: args[0], Replicas: ifGiven(cmd, "replicas", spec.Replicas), Feed: ifGiven(cmd, "feed", spec.Feed),
			Regions: ifGiven(cmd, "regions", spec.Regions), Home: ifGiven(cmd, "home", spec.Home),
			NoStandby: ifGiven(cmd, "no-standby", spec.NoStandby), LagLimit: ifGiven(cmd, "lag-limit", spec.LagLimit),
			WaitRemote: ifGiven(cmd, "wait-remote", spec.WaitRemote), Keeper: ifGiven(cmd, "keeper", spec.Keeper),
		})
		if err != nil {
			return cannot("alter table "+brief(args[0]), err)
		}
		return a.say(altered, "Table %s has its new policy.", args[0])
	}
	return cmd
}

func (a *app) dropTableCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "drop NAME --yes", Short: "Delete a table and all its keys, in every cell", Args: cobra.ExactArgs(1)}
	yes := cmd.Flags().Bool("yes", false, "confirm that the keys are to be lost for good")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var err error = badUsage("this deletes every key of the table for good").advise("Add --yes if you mean that.")
		if *yes {
			err = a.createTables(cmd.Context(), func(ctx context.Context, node contact) error { return node.DropTable(ctx, args[0]) })
		}
		if err != nil {
			return cannot("drop table "+brief(args[0]), err)
		}
		return a.say(fields{"name": args[0], "dropped": true}, "Table %s is gone.", args[0])
	}
	return cmd
}

func (a *app) alterInventoryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "alter NAME", Short: "Change an inventory's feed, or whether it is durable or stores owners", Args: cobra.ExactArgs(1),
		Example: "  cellstone inventory alter default --feed 24h\n  cellstone inventory alter default --wait-remote",
	}
	var feed adminapi.Millis
	var durable bool
	feedFlag(cmd, &feed)
	durableFlag(cmd, &durable)
	owners := cmd.Flags().Bool("owners", false, "store with each customer's cart whose it is; an earlier release's Go client cannot read such a cart")
	cmd.MarkFlagsOneRequired("feed", "wait-remote", "owners")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		carts, err := a.alter(cmd.Context(), adminapi.TableChange{
			Name: inventory.Carts.Name(args[0]), Feed: ifGiven(cmd, "feed", feed), Durable: ifGiven(cmd, "wait-remote", durable),
			Owners: ifGiven(cmd, "owners", *owners),
		})
		for _, part := range []inventory.Table{inventory.Items, inventory.Archive} { // Only backups read these feeds.
			if err == nil && cmd.Flags().Changed("feed") {
				if _, failure := a.alter(cmd.Context(), adminapi.TableChange{Name: part.Name(args[0]), Feed: &feed}); failure != nil {
					err = fail(exitUnknown, "not_finished", "the carts have the new feed, but %s may not: %v", part.Name(args[0]), failure).advise("Run this again.")
				}
			}
		}
		if err != nil {
			return cannot("alter inventory "+brief(args[0]), err)
		}
		return a.say(adminapi.InventoriesOf([]adminapi.TableSpec{carts})[0], "Inventory %s has its new policy.", args[0])
	}
	return cmd
}

func (a *app) alter(ctx context.Context, change adminapi.TableChange) (altered adminapi.TableSpec, err error) {
	err = a.createTables(ctx, func(ctx context.Context, node contact) (err error) {
		altered, err = node.AlterTable(ctx, change)
		return err
	})
	return altered, err
}

func ifGiven[T any](cmd *cobra.Command, flag string, value T) *T {
	if cmd.Flags().Changed(flag) {
		return &value
	}
	return nil
}

func feedFlag(cmd *cobra.Command, retention *adminapi.Millis) {
	cmd.Flags().Var((*millisFlag)(retention), "feed", "keep a feed of the changes for this long; 0 keeps none")
}

// A millisFlag is a duration that cannot be negative.
type millisFlag adminapi.Millis

func (f *millisFlag) Type() string   { return "duration" }
func (f *millisFlag) String() string { return strconv.FormatInt(int64(*f), 10) }

func (f *millisFlag) Set(text string) error {
	d, err := time.ParseDuration(text)
	if d < 0 {
		return errors.New("it cannot be negative")
	}
	*f = millisFlag(adminapi.MillisOf(d))
	return err
}
