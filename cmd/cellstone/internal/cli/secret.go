package cli

import (
	"cmp"
	"context"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func (a *app) secretCommand() *cobra.Command {
	list := a.askCommand("list", "List the secrets, without their values", "list the secrets", func(ctx context.Context, node contact) error {
		secrets, err := adminapi.MethodSecrets.Call(ctx, node, nil)
		if err != nil {
			return err
		}
		return a.print(fields{"secrets": secrets}, func(w io.Writer) {
			columns(w, "SECRET CHANGED JOBS SUBMITTERS", secrets, func(s adminapi.Secret) []any {
				return []any{s.Name, s.Changed.Format(time.RFC3339), cmp.Or(strings.Join(s.Jobs, ","), "-"), cmp.Or(strings.Join(s.Submitters, ","), "-")}
			})
		})
	})
	return noun("secret", "Store passwords and keys for jobs", a.putSecretCommand(), list, a.deleteSecretCommand())
}

func (a *app) putSecretCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "put NAME [FILE]", Short: "Store a secret from a file or standard input, or replace it", Args: cobra.RangeArgs(1, 2),
		Long: `Store a secret, encrypted, and grant it to some jobs. Without --job, one that exists
keeps its grants. Tasks that are running keep the value that they started with.`,
		Example: "  cellstone secret put payments-key key.pem --job checkout",
	}
	var req adminapi.SecretRequest
	cmd.Flags().StringSliceVar(&req.Jobs, "job", nil, "the `names` of the jobs that may have it")
	cmd.Flags().StringSliceVar(&req.Submitters, "submitter", nil, "the `names` of the tokens that may submit those jobs (default: only admins)")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		req.Name = args[0]
		action := "put the secret " + brief(req.Name)
		if req.Value.Bytes, err = a.readFile(append(args, "-")[1], adminapi.MaxSecretSize); err != nil {
			return cannot(action, err)
		}
		return cannot(action, a.ask(cmd.Context(), func(ctx context.Context, node contact) error {
			change, err := adminapi.MethodPutSecret.Call(ctx, node, req)
			if err != nil {
				return err
			}
			a.warnUnreached(change.Unreached, "will have it")
			return a.say(change, "The secret %s is stored, for %s.", req.Name, cmp.Or(strings.Join(change.Jobs, ", "), "no job yet; --job grants it"))
		}))
	}
	return cmd
}

func (a *app) deleteSecretCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete NAME", Short: "Delete a secret; tasks that are running keep it", Args: cobra.ExactArgs(1)}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return cannot("delete the secret "+brief(args[0]), a.ask(cmd.Context(), func(ctx context.Context, node contact) error {
			change, err := adminapi.MethodDeleteSecret.Call(ctx, node, adminapi.SecretName{Name: args[0]})
			if err != nil {
				return err
			}
			a.warnUnreached(change.Unreached, "will delete it")
			return a.say(change, "The secret %s is deleted.", args[0])
		}))
	}
	return cmd
}
