package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var poolStates = map[bool]string{true: "open", false: "closed"}

func (a *app) poolCommand() *cobra.Command {
	list := a.askCommand("list", "Show which pools are open to preemptible work", "list the pools", func(ctx context.Context, node contact) error {
		pools, err := adminapi.MethodPools.Call(ctx, node, nil)
		if err != nil {
			return err
		}
		return a.print(fields{"pools": pools}, func(w io.Writer) {
			columns(w, "POOL PREEMPTIBLE-WORK", pools, func(p adminapi.Pool) []any { return []any{p.Name, poolStates[p.Open]} })
		})
	})
	return noun("pool", "Say where preemptible work may run",
		setPoolCommand(a, "open", "Let preemptible tasks use a pool's idle room", true),
		setPoolCommand(a, "close", "Give notice to a pool's preemptible tasks, and start no more there", false), list)
}

func setPoolCommand(a *app, verb, short string, open bool) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " POOL", Short: short, Args: cobra.ExactArgs(1), ValidArgs: job.Pools}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return cannot(verb+" the pool "+brief(args[0]), a.ask(cmd.Context(), func(ctx context.Context, node contact) error {
			change, err := adminapi.MethodSetPool.Call(ctx, node, adminapi.Pool{Name: args[0], Open: open})
			if err != nil {
				return err
			}
			a.warnUnreached(change.Unreached, "will hear of it")
			return a.say(change, "The pool %s is %s to preemptible work.", change.Name, poolStates[open])
		}))
	}
	return cmd
}
