package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/control/upgrade"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	finalizeTimeout = 5 * time.Minute

	// stepPatience is how long a step of the finalization is given to spread, before it is asked for again.
	stepPatience = 5 * time.Second
)

func (a *app) upgradeCommand() *cobra.Command {
	status := a.askCommand("status", "Show which builds the nodes run, and which formats they write", "get the status of the upgrade",
		func(ctx context.Context, node contact) error {
			u, err := adminapi.MethodUpgradeStatus.Call(ctx, node, nil)
			if err != nil {
				return err
			}
			return a.printUpgrade(u)
		})
	finalize := &cobra.Command{
		Use: "finalize", Short: "Let the nodes write the new release's formats; there is no way back", Args: cobra.NoArgs,
		Long: `Until this is run, upgraded nodes write only what the previous release can read, so
any node can be restarted with the old program. Afterwards the old program is refused.

Every node must be live and run the new program. If this is interrupted, run it again.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return cannot("finalize the upgrade", a.finalize(cmd.Context()))
		},
	}
	return noun("upgrade", "Follow and finish a rolling upgrade", status, finalize)
}

func (a *app) finalize(ctx context.Context) error {
	var u adminapi.Upgrade
	err := a.ask(ctx, func(ctx context.Context, node contact) (err error) {
		u, err = adminapi.MethodFinalize.Call(ctx, node, nil)
		return err
	})
	if err == nil && u.State != adminapi.UpgradeDone {
		u, err = a.awaitFinalized(ctx, u)
	}
	if err != nil {
		return err
	}
	return a.printUpgrade(u)
}

// awaitFinalized asks for each further step, given the state in which the first was taken.
func (a *app) awaitFinalized(ctx context.Context, u adminapi.Upgrade) (adminapi.Upgrade, error) {
	finder, err := a.finder()
	if err != nil {
		return u, err
	}
	finder.Scope = adminapi.OwnCell
	ctx, cancel := a.within(ctx, finalizeTimeout)
	defer cancel()
	askedIn, askedAt := u.State, time.Now()
	err = adminapi.Retry(ctx, a.progress, func(ctx context.Context) error {
		node, _, err := finder.Find(ctx)
		if err == nil {
			u, err = adminapi.MethodUpgradeStatus.Call(ctx, node, nil)
		}
		if err == nil {
			_, err = upgrade.Next(u)
		}
		if err != nil || u.State == adminapi.UpgradeDone {
			return err
		}
		if u.State != askedIn || time.Since(askedAt) > stepPatience {
			askedIn, askedAt = u.State, time.Now()
			if err := adminapi.MethodFinalize.Do(ctx, node, nil); err != nil {
				return err
			}
		}
		return errors.New(string(u.State) + " the nodes")
	})
	if err != nil {
		return u, fail(exitUnknown, "interrupted", "%v", err).advise("The fleet serves meanwhile. Start no node with the old program, and run this again.")
	}
	return u, nil
}

var upgradeAdvice = map[adminapi.UpgradeState]string{
	adminapi.UpgradeRolling:    "Some nodes do not know protocol %d yet. Restart them with the new program, or the others with the old one.",
	adminapi.UpgradeReady:      "The nodes know protocol %d, and can still go back. Run `cellstone upgrade finalize` to use it.",
	adminapi.UpgradeFencing:    "The upgrade to protocol %d is partly finalized, and cannot go back. `cellstone upgrade finalize` finishes it.",
	adminapi.UpgradeActivating: "The upgrade to protocol %d is nearly finalized. `cellstone upgrade finalize` finishes it.",
	adminapi.UpgradeDone:       "The nodes write protocol %d, the newest that they know.",
}

func (a *app) printUpgrade(u adminapi.Upgrade) error {
	return a.print(u, func(w io.Writer) {
		if len(u.Unheard) > 0 {
			fmt.Fprintf(w, "There is no report from %s.\n", upgrade.Summary(u.Unheard))
		}
		if len(u.Builds) == 0 {
			return
		}
		fmt.Fprintf(w, upgradeAdvice[u.State]+"\n\n", u.Target)
		columns(w, "VERSION PROTOCOL NODES", u.Builds, func(b adminapi.BuildStatus) []any {
			return []any{b.Version, b.Protocol, upgrade.Summary(b.Nodes)}
		})
	})
}
