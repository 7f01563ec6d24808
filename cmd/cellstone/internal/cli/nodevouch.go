package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func (a *app) nodeVouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "vouch NODE... --not-restored", Short: "Say that restarted nodes have the disks that they stopped with",
		Long: `After a crash or a power cut, a node cannot tell its disk from an old copy, so it
waits for its peers. This command ends the wait for a peer that has not come back.

It gives nothing up. Each range still needs a majority, and the missing nodes may
return with their data. Name only nodes, all of one cell, whose data folders have
not been restored, copied back or emptied since they last served. For any other,
the command can lose acknowledged writes.`,
		Args: cobra.MinimumNArgs(1),
	}
	notRestored := cmd.Flags().Bool("not-restored", false, "confirm that none of these nodes has an older copy of its data folder")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		return cannot("vouch for "+strings.Join(names, ", "), a.askAbout(cmd.Context(), names[0], func(ctx context.Context, via contact) error {
			if !*notRestored {
				return fail(exitRefused, "not_confirmed", "vouching for an old copy of a disk loses acknowledged writes; nothing was changed").
					advise("If each of these nodes has the data folder that it stopped with, add --not-restored.")
			}
			return a.vouchForDisks(ctx, via, names)
		}))
	}
	return cmd
}

func (a *app) vouchForDisks(ctx context.Context, via contact, names []string) (err error) {
	targets := make([]adminapi.Client, len(names))
	for i, name := range names {
		if targets[i], err = via.clientOf(name); err != nil {
			return err
		}
	}
	for i, name := range names {
		if err := vouchOnceStarted(ctx, targets[i], adminapi.TrustRequest{Node: via.ownName(name), CellID: via.status.Cells[0].ID}); err != nil {
			if i == 0 {
				return err
			}
			return fail(exitUnknown, "partly_vouched", "%s took the vouch, but %s did not: %v", strings.Join(names[:i], ", "), name, err).
				advise("It is safe to run the command again.")
		}
	}
	return a.say(fields{"nodes": names}, "Vouched for %s. Their ranges serve once a majority of each is up and waits for nobody.", strings.Join(names, ", "))
}

// vouchOnceStarted waits for a node that is still starting, since a vouch often follows a restart.
func vouchOnceStarted(ctx context.Context, node adminapi.Client, req adminapi.TrustRequest) error {
	for {
		err := adminapi.MethodVouchForDisk.Do(ctx, node, req)
		if !hasCode(err, adminapi.CodeNotJoined) {
			return err
		}
		if pause(ctx, insistEvery); ctx.Err() != nil {
			return err
		}
	}
}
