// Package cli is the cellstone command line.
//
// Scripts rely on its names, JSON fields and exit codes, which docs/reference/cli.md
// lists. With --json a command prints exactly one object on stdout, even when
// it fails. Everything that is only for people to watch goes to stderr.
package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/model/release"
)

const (
	defaultTimeout = 10 * time.Second
	defaultDir     = ".cellstone"
)

// An app is one run of the program: its global flags and its streams.
type app struct {
	json    bool
	timeout time.Duration // Zero leaves it to the command.
	addrs   []string
	token   string
	dir     string

	stdin  io.Reader
	stdout *checkedWriter
	stderr io.Writer

	parsed  bool // The command line made sense.
	printed bool // The one JSON object is out.
}

// Run runs a command line, without the program's name, and returns its exit code.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	a := &app{stdin: stdin, stdout: &checkedWriter{to: stdout}, stderr: stderr}
	root := a.rootCommand()
	root.SetArgs(append([]string{}, args...))
	root.SetOut(a.stdout)
	root.SetErr(stderr)
	cmd, err := root.ExecuteContextC(ctx)
	exit := exitDone
	if err != nil && !hasCode(err, codeOutputFailed) {
		if !a.parsed {
			// Parsing may have stopped before it came to --json.
			a.json = a.json || slices.Contains(args, "--json")
			err = badUsage("%v", err).advise("See `%s --help`.", cmd.CommandPath())
		}
		exit = a.report(cannot("run `"+cmd.CommandPath()+"`", err))
	}
	// This comes last, because the report of another failure is output too.
	if err := a.stdout.Err(); err != nil {
		return a.report(cannot("write the output of `"+cmd.CommandPath()+"`", err))
	}
	return exit
}

func (a *app) rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "cellstone",
		Short: "Replicated storage that keeps taking writes while machines fail",
		Long: `Cellstone is replicated storage that keeps taking writes while machines fail.
Try "cellstone demo", or start a local fleet with "cellstone dev up".

Exit codes: 0 done; 1 not found, or a condition or check failed; 2 bad usage or
input; 3 refused, and nothing changed; 4 outcome unknown; 5 the output could
not be written, though the command may have taken effect.`,
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: a.configure,
	}
	root.Version, _ = release.Build()
	flags := root.PersistentFlags()
	flags.BoolVar(&a.json, "json", false, "print one JSON object")
	flags.DurationVar(&a.timeout, "timeout", 0, "how long to wait (default 10s for a request)")
	flags.StringSliceVar(&a.addrs, "addr", nil, "`host:port` of one or more nodes [CELLSTONE_ADDR] (default: the local fleet)")
	flags.StringVar(&a.token, "token", "", "your token, which also says whether to speak TLS [CELLSTONE_TOKEN]")
	flags.StringVar(&a.dir, "dir", "", "the local fleet's `folder` [CELLSTONE_DIR] (default "+defaultDir+")")

	section(root, "Local fleets", a.demoCommand(), a.devCommand())
	section(root, "Keys", a.getCommand(), a.putCommand(), a.addCommand(), a.deleteCommand(), a.scanCommand(), a.txnCommand(), a.locateCommand(),
		a.exportCommand(), a.importCommand(), a.changesCommand())
	section(root, "Carts", a.cartCommand(), a.stockCommand())
	section(root, "Jobs", a.jobCommand(), a.poolCommand(), a.quotaCommand(), a.secretCommand())
	section(root, "Operating a fleet", a.deployCommand(), a.statusCommand(), a.spansCommand(), a.rangesCommand(), a.endpointsCommand(),
		a.tableCommand(), a.inventoryCommand(), a.nodeCommand(), a.cellCommand(), a.loanCommand(), a.backupCommand(), a.maintenanceCommand(), a.upgradeCommand())
	section(root, "Security", a.initCommand(), a.tokenCommand(), a.eventsCommand())
	section(root, "Measuring a fleet", a.benchCommand(), a.drillCommand())
	root.AddCommand(a.versionCommand())
	a.addCompletions(root)
	readNumbersAsDecimal(root)
	return root
}

// section adds commands under a heading in the help.
func section(parent *cobra.Command, title string, commands ...*cobra.Command) {
	parent.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, cmd := range commands {
		cmd.GroupID = title
		parent.AddCommand(cmd)
	}
}

// noun returns a command that only holds verbs. Cobra by itself would answer a
// misspelt verb with help and exit code 0.
func noun(name, short string, verbs ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, Run: func(*cobra.Command, []string) {}}
	cmd.AddCommand(verbs...)
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		var names []string
		for _, verb := range cmd.Commands() {
			names = append(names, verb.Name())
		}
		if len(args) > 0 {
			return fmt.Errorf("%q is not one of: %s", args[0], strings.Join(names, ", "))
		}
		return fmt.Errorf("it needs one of: %s", strings.Join(names, ", "))
	}
	return cmd
}

// configure ends the parsing, and lets the environment fill in for flags.
func (a *app) configure(cmd *cobra.Command, _ []string) error {
	if err := cmp.Or(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups(), checkNoFlagIsEmpty(cmd.Flags())); err != nil {
		return err
	}
	if a.timeout < 0 {
		return fmt.Errorf("--timeout cannot be %v", a.timeout)
	}
	if addrs := os.Getenv("CELLSTONE_ADDR"); a.addrs == nil && addrs != "" {
		a.addrs = strings.Split(addrs, ",")
	}
	if !cmd.Flags().Changed("token") {
		a.token = os.Getenv("CELLSTONE_TOKEN")
	}
	a.dir = cmp.Or(a.dir, os.Getenv("CELLSTONE_DIR"), defaultDir)
	a.parsed = true
	return cmp.Or(checkPathFlags(cmd.Flags()), checkLocalFolder("CELLSTONE_DIR", a.dir))
}

// within bounds a command by --timeout, or else by what suits it.
func (a *app) within(ctx context.Context, usual time.Duration) (context.Context, context.CancelFunc) {
	timeout := cmp.Or(a.timeout, usual)
	return context.WithTimeoutCause(ctx, timeout, timeoutError(timeout))
}

type timeoutError time.Duration

func (e timeoutError) Error() string { return fmt.Sprintf("timed out after %v", time.Duration(e)) }
func (e timeoutError) Unwrap() error { return context.DeadlineExceeded }
