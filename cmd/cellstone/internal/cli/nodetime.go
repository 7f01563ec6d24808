package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func (a *app) nodeAcceptTimeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "accept-time NODE --clocks-are-right", Short: "Say that a cell's wall clocks are right, when its time is in doubt",
		Long: `A cell does not follow its clocks more than a minute ahead until another cell
confirms the time. Meanwhile status reports time_in_doubt, and requests that
depend on a ttl are refused. If the clocks are wrong, put them right instead.

Name any node that status names. The rest of its cell follows within seconds.
Keys whose ttls have passed by those clocks then expire for good.`,
		Args: cobra.ExactArgs(1),
	}
	confirmed := cmd.Flags().Bool("clocks-are-right", false, "confirm that most wall clocks of the node's cell have the true time")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		name := args[0]
		return cannot("accept the time of "+name, a.askAbout(cmd.Context(), name, func(ctx context.Context, via contact) error {
			if !*confirmed {
				return fail(exitRefused, "not_confirmed", "accepting clocks that are ahead expires keys early; nothing was changed").
					advise("If most clocks of the cell have the true time, add --clocks-are-right.")
			}
			node, err := via.clientOf(name)
			if err != nil {
				return err
			}
			accepted, err := adminapi.MethodAcceptTime.Call(ctx, node, adminapi.TrustRequest{Node: via.ownName(name), CellID: via.status.Cells[0].ID})
			if err != nil {
				return err
			}
			return a.say(fields{"node": name, "time": accepted.Time}, "The time of %s is now %s. The rest of its cell follows within seconds.",
				name, accepted.Time.Format(time.RFC3339))
		}))
	}
	return cmd
}
