package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func (a *app) quotaCommand() *cobra.Command {
	list := a.askCommand("list", "Show each team's quota, and what its tasks have", "list the quotas", func(ctx context.Context, node contact) error {
		all, err := adminapi.MethodQuotas.Call(ctx, node, nil)
		if err != nil {
			return err
		}
		a.warnOfSilence(all.Silent)
		return a.print(all, func(w io.Writer) {
			columns(w, "TEAM CPU-USED CPU-QUOTA MEMORY-USED MEMORY-QUOTA MAX-PRIORITY", all.Quotas, func(q adminapi.QuotaUse) []any {
				return []any{q.Team, q.Used.CPU, describeLimit(q.CPU), q.Used.Memory, describeLimit(q.Memory), describeLimit(q.MaxPriority)}
			})
		})
	})
	remove := &cobra.Command{Use: "delete TEAM", Short: "Lift all of a team's limits", Args: cobra.ExactArgs(1)}
	remove.RunE = func(cmd *cobra.Command, args []string) error {
		return changeQuota(cmd.Context(), a, adminapi.MethodDeleteQuota, args[0], adminapi.TeamName{Team: args[0]})
	}
	return noun("quota", "Limit what each team's jobs may take", setQuotaCommand(a), list, remove)
}

func describeLimit[T any](limit *T) string {
	if limit == nil {
		return "-"
	}
	return fmt.Sprint(*limit)
}

func setQuotaCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use: "set TEAM [--cpu N] [--memory SIZE] [--max-priority P]", Short: "Set some of a team's limits, and keep the others", Args: cobra.ExactArgs(1),
		Long: `Set some of a team's limits, and keep the others. They hold for the whole fleet.
Tasks beyond the quota wait. A lower quota stops no task that runs already.`,
		Example: "  cellstone quota set search --cpu 4000 --memory 16TiB --max-priority 60",
	}
	var all job.Resources
	flags := cmd.Flags()
	flags.Var(&all.CPU, "cpu", "the cores that may be set aside for its tasks")
	flags.Var(&all.Memory, "memory", "the memory that may be set aside for its tasks")
	priority := flags.Int("max-priority", 0, "the highest priority that it may submit, from 0 to 100")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		req := adminapi.Quota{Team: args[0]}
		if flags.Changed("cpu") {
			req.CPU = &all.CPU
		}
		if flags.Changed("memory") {
			req.Memory = &all.Memory
		}
		if flags.Changed("max-priority") {
			req.MaxPriority = priority
		}
		return changeQuota(cmd.Context(), a, adminapi.MethodSetQuota, req.Team, req)
	}
	return cmd
}

func changeQuota[Request any](ctx context.Context, a *app, method adminapi.Method[Request, adminapi.QuotaChange], team string, req Request) error {
	return cannot("change the quota of "+brief(team), a.ask(ctx, func(ctx context.Context, node contact) error {
		change, err := method.Call(ctx, node, req)
		if err != nil {
			return err
		}
		a.warnUnreached(change.Unreached, "will hear of it")
		return a.say(change, "Team %s has %v.", change.Team, change.Quota.Quota)
	}))
}
