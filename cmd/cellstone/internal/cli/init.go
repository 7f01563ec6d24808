package cli

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/auth/ca"
)

const usualJoinTTL = 24 * time.Hour

func (a *app) initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "init", Short: "Make the authority of a new fleet, and its first tokens", Args: cobra.NoArgs,
		Long: `Make the authority that signs the certificates of a fleet's nodes, a token for its
admin, and a token with which nodes join. This talks to no node. See docs/operations/deploy.md.

On a folder that has an authority, it keeps that and makes new tokens. A signer
takes them when it next starts, within a day. That is the way back in if every
admin token is lost.`,
		Example: `  cellstone init --join 10.0.1.1:7400,10.0.2.1:7400,10.0.3.1:7400        # a lone cell
  cellstone init --directory 10.0.9.1:7400,10.1.9.1:7400,10.2.9.1:7400   # a fleet`,
	}
	flags := cmd.Flags()
	dir := flags.String("authority", "cellstone-authority", "the `folder` to make")
	ttl := flags.Duration("ttl", usualJoinTTL, "how long the join token lasts")
	join := flags.StringSlice("join", []string{"HOST:PORT"}, "for the join command: where a lone cell's signers will listen")
	directory := flags.StringSlice("directory", nil, "for the join command: where the directory's nodes will listen")
	cmd.MarkFlagsMutuallyExclusive("join", "directory")
	cmd.RunE = func(*cobra.Command, []string) error {
		if *ttl <= 0 {
			return badUsage("--ttl must be above zero")
		}
		keys, err := makeAuthority(*dir, time.Now(), *ttl)
		if err != nil {
			return cannot("make the authority", fail(exitInvalid, "bad_authority", "%v", err))
		}
		keys.JoinCommand = joinCommand(keys.JoinToken, *join, *directory)
		return a.print(keys, keys.write)
	}
	return cmd
}

// firstKeys are what init hands over.
type firstKeys struct {
	Dir         string    `json:"authority"`
	New         bool      `json:"new"`
	Hash        string    `json:"authority_hash"`
	Token       string    `json:"token"`
	JoinToken   string    `json:"join_token"`
	JoinExpires time.Time `json:"join_expires"`
	JoinCommand string    `json:"join_command"`
}

func makeAuthority(dir string, now time.Time, ttl time.Duration) (keys firstKeys, err error) {
	ca, made, err := ca.Init(dir, now)
	if err != nil {
		return keys, err
	}
	keys = firstKeys{Dir: dir, New: made, Hash: string(ca.Pin()), JoinExpires: now.Add(ttl).UTC().Truncate(time.Millisecond)}
	if keys.Token, err = ca.AdminToken(dir, now); err != nil {
		return keys, err
	}
	keys.JoinToken, err = ca.JoinToken(dir, now, keys.JoinExpires)
	return keys, err
}

func joinCommand(token string, join, directory []string) string {
	where := "--join " + strings.Join(join, ",")
	if len(directory) > 0 {
		where = "--cell CELL --region REGION --join ITS-FIRST-NODES --directory " + strings.Join(directory, ",")
	}
	return "cellstone node run --name NAME --domain DOMAIN --data-dir /var/lib/cellstone --listen HOST:7400 " + where + " --join-token " + token
}

func (k firstKeys) write(w io.Writer) {
	verb := "Kept"
	if k.New {
		verb = "Made"
	}
	fmt.Fprintf(w, `%s the authority in %s. Its hash, with which every token ends, is
  %s

Within a day, start the signers with a copy of that folder and --authority FOLDER:
the directory's nine nodes, or the first three of a lone cell.
Keep the folder secret, and keep a copy.
Only %s is public.

Until %s, any other node joins with:
  %s

This is the admin's token. It is stored nowhere.
  export CELLSTONE_TOKEN=%s
`, verb, k.Dir, k.Hash, filepath.Join(k.Dir, ca.CertFile), k.JoinExpires.Format(time.RFC3339), k.JoinCommand, k.Token)
}
