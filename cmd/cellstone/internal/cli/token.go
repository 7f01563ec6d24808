package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

func (a *app) tokenCommand() *cobra.Command {
	return noun("token", "Create, list and revoke tokens", a.createTokenCommand(), a.listTokensCommand(), a.revokeTokenCommand())
}

func (a *app) createTokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "create NAME --role ROLE...", Short: "Make a token, and print it, once", Args: cobra.ExactArgs(1),
		Long: `Make a token, and print it. The fleet keeps only its hash. The roles are:

  read:TABLE    read a table; read:* is every table
  write:TABLE   read and write it
  look          see status, metrics and events, as every role but join can
  jobs          run and stop jobs, and read their logs; a task has at most this token's tables
  jobs:TEAM     the same, for one team's jobs only
  backup        make backups, which hold every key, and not restore them
  admin         everything that a client can do
  join          give new nodes their certificates; it has no other role, and expires`,
		Example: `  cellstone token create shop --role write:orders --role read:prices
  cellstone token create prometheus --role look
  cellstone token create search --role jobs:search --pool batch
  cellstone token create rack-9 --role join --ttl 1h`,
	}
	var req adminapi.TokenRequest
	cmd.Flags().StringSliceVar(&req.Roles, "role", nil, "what it may do; may be repeated")
	cmd.Flags().DurationVar(&req.TTL, "ttl", 0, "how long it lasts (default: for ever, or 24h for a join token)")
	pools := cmd.Flags().StringSlice("pool", nil, "a `pool` that its jobs may use; may be repeated (default: all)")
	cmd.MarkFlagRequired("role")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if req.Name = args[0]; req.TTL < 0 {
			return badUsage("--ttl cannot be %v", req.TTL)
		}
		for _, pool := range *pools {
			req.Roles = append(req.Roles, string(access.InPool(pool)))
		}
		if cmd.Flags().Changed("pool") && len(*pools) == 0 {
			return badUsage("--pool cannot be empty")
		}
		if req.TTL == 0 && slices.Contains(req.Roles, string(access.RoleJoin)) {
			req.TTL = usualJoinTTL
		}
		return cannot("create the token "+brief(req.Name), a.ask(cmd.Context(), func(ctx context.Context, node contact) error {
			return a.createToken(ctx, node, req)
		}))
	}
	return cmd
}

// createToken prints nothing but the token on stdout, so that a shell can take it.
func (a *app) createToken(ctx context.Context, node contact, req adminapi.TokenRequest) (err error) {
	var made struct {
		adminapi.TokenChange
		Secret      string `json:"token"`
		JoinCommand string `json:"join_command,omitempty"`
	}
	made.Secret = access.Mint(rand.Text(), wire.PinIn(node.Token))
	req.Hash = access.Hash(made.Secret)
	if made.TokenChange, err = node.CreateToken(ctx, req); err != nil {
		return err
	}
	if slices.Contains(req.Roles, string(access.RoleJoin)) {
		made.JoinCommand = joinCommand(made.Secret, made.Signers, node.directoryAddrs(ctx))
		fmt.Fprintf(a.stderr, "Until %s, or until a node is removed, a node joins with:\n  %s\n", made.Expires.Format(time.RFC3339), made.JoinCommand)
	}
	a.warnUnreached(made.Unreached, "will accept it")
	return a.say(made, "%s", made.Secret)
}

// directoryAddrs returns none for a cell that stands alone.
func (c contact) directoryAddrs(ctx context.Context) (addrs []string) {
	if status, _ := c.fleetStatus(ctx); status.Directory != nil {
		for _, n := range status.Directory.Nodes {
			addrs = append(addrs, n.Addr)
		}
	}
	return addrs
}

func (a *app) warnUnreached(names []string, then string) {
	if len(names) > 0 {
		a.progress(fmt.Sprintf("No answer came from %s. They %s within seconds of being back in touch.", strings.Join(names, ", "), then))
	}
}

func (a *app) revokeTokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NAME|ID|TOKEN", Short: "End a token, and the connections that use it", Args: cobra.ExactArgs(1)}
	ofJob := cmd.Flags().Bool("job", false, "NAME is a job's: end the tokens that its tasks have been given so far, even if they still run")
	ofNode := cmd.Flags().Bool("node", false, `NAME is CELL/NODE: end its certificates, for a node that "node remove" cannot find; one that runs exits`)
	cmd.MarkFlagsMutuallyExclusive("job", "node")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		revoke, what, name := adminapi.Client.RevokeToken, "the token ", strings.TrimSpace(args[0])
		if *ofJob {
			revoke, what = adminapi.Client.RevokeTasks, "the tokens of job "
		} else if *ofNode {
			revoke, what = adminapi.Client.RevokeNode, "the certificates of "
		} else if access.IsToken(name) && wire.Redact(name) != name { // A name may begin as a token does.
			name = access.Record{Hash: access.Hash(name)}.ID()
		}
		return cannot("revoke "+what+brief(name), a.ask(cmd.Context(), func(ctx context.Context, node contact) error {
			change, err := revoke(node.Client, ctx, name)
			if err != nil {
				return err
			}
			a.warnUnreached(change.Unreached, "will hear of it")
			return a.say(change, "Revoked %s%s.", what, change.Name)
		}))
	}
	return cmd
}

func (a *app) listTokensCommand() *cobra.Command {
	return a.askCommand("list", "List the tokens", "list the tokens", func(ctx context.Context, node contact) error {
		tokens, err := node.Tokens(ctx)
		if err != nil {
			return err
		}
		return a.print(fields{"tokens": list(tokens)}, func(w io.Writer) {
			columns(w, "ID NAME ROLES CREATED EXPIRES STATE", tokens, func(t adminapi.Token) []any {
				expires := "never"
				if !t.Expires.IsZero() {
					expires = t.Expires.Format(time.RFC3339)
				}
				return []any{t.ID, t.Name, strings.Join(t.Roles, ","), t.Created.Format(time.RFC3339), expires, t.State}
			})
		})
	})
}
