package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// dutyRequestTimeout bounds the request that starts a drain or a failback. The command's own timeout is meant for the
// wait that follows, and may be a day. A request that was repeated so long could take effect when nobody expects it.
const dutyRequestTimeout = 3 * defaultTimeout

// A dutyCall starts or watches a drain or a failback.
type dutyCall func(adminapi.Client, context.Context, adminapi.CellRequest) (adminapi.Progress, error)

func (a *app) cellDrainCommand() *cobra.Command {
	return a.dutyCommand("drain", adminapi.Client.DrainCell, &cobra.Command{
		Use: "drain CELL", Short: "Move a cell's spans away, and lose nothing",
		Long: `Move every span's home, and every standby that has somewhere else to go, off a
cell. Each span's writes stall briefly as it moves. The directory does the work,
so Ctrl-C and --timeout end only the waiting. "cell failback" undoes it.`,
	})
}

func (a *app) failbackCommand() *cobra.Command {
	return a.dutyCommand("fail back to", adminapi.Client.Failback, &cobra.Command{
		Use: "failback CELL", Short: "Give a drained or failed cell its spans back, and lose nothing",
		Long: `Make a cell active again, and move back the spans that a drain or a failover took
from it. Writes that a failover dropped stay dropped. The directory does the work,
so Ctrl-C and --timeout end only the waiting.`,
	})
}

func (a *app) dutyCommand(action string, call dutyCall, cmd *cobra.Command) *cobra.Command {
	detach := cmd.Flags().Bool("detach", false, "do not wait")
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, cancel := a.within(cmd.Context(), drainTimeout)
		defer cancel()
		asking, stopAsking := context.WithTimeoutCause(ctx, dutyRequestTimeout, timeoutError(dutyRequestTimeout))
		defer stopAsking()
		var progress adminapi.Progress
		err := a.insist(asking, true, func(ctx context.Context, node contact) (err error) {
			progress, err = call(node.Client, ctx, adminapi.CellRequest{Cell: args[0]})
			return err
		})
		if err == nil && !*detach {
			progress, err = a.awaitDuty(ctx, args[0], call, progress)
		}
		if err != nil {
			return cannot(action+" "+args[0], err)
		}
		return a.sayProgress(args[0], progress)
	}
	return cmd
}

// awaitDuty watches until nothing is left to wait for. By then the duty has
// changed, so no failure may say that nothing has.
func (a *app) awaitDuty(ctx context.Context, cellName string, call dutyCall, progress adminapi.Progress) (adminapi.Progress, error) {
	for said := ""; !progress.Done(); {
		if progress.WaitsFor != said {
			said = progress.WaitsFor
			a.progress(said)
		}
		pause(ctx, insistEvery)
		err := a.insist(ctx, false, func(ctx context.Context, node contact) (err error) {
			progress, err = call(node.Client, ctx, adminapi.CellRequest{Cell: cellName, Watch: true})
			return err
		})
		switch {
		case err == nil:
		case ctx.Err() != nil:
			return progress, classify(fmt.Errorf("%w; last seen: %s", context.Cause(ctx), said)).advise("The spans go on moving. Run this again to watch.")
		case mayPass(err):
			progress.WaitsFor = classify(err).detail
		default:
			return progress, fail(exitFailed, classify(err).code, "%s", classify(err).detail)
		}
	}
	return progress, nil
}

func (a *app) sayProgress(cellName string, p adminapi.Progress) error {
	text := fmt.Sprintf("%s is home to %s, and standby for %d.", cellName, count(p.Homes, "span"), p.Standbys)
	if !p.Done() {
		text += " " + sentence(p.WaitsFor)
	}
	return a.say(fields{"cell": cellName, "done": p.Done(), "homes": p.Homes, "standbys": p.Standbys}, "%s", text)
}
