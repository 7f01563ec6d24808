package cli

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cellstone/cellstone/internal/platform/proc"
	"github.com/cellstone/cellstone/internal/server/node"
)

func (a *app) runCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "run", Short: "Run one node, until SIGTERM or Ctrl-C", Args: cobra.NoArgs,
		Long: `Run one node. On SIGTERM or Ctrl-C it hands its leaderships over and exits.

Each flag can also be given as a variable (--data-dir is CELLSTONE_DATA_DIR), or
as a line of the --config file (data-dir: /var/lib/cellstone).
Flags beat variables, which beat the file.

A node uses about three cores. On a larger machine, give --processes auto.

Nodes speak TLS. A new one needs a --join-token, or the --authority that
"cellstone init" makes. See docs/operations/deploy.md.`,
		Example: "  cellstone node run --name a1 --cell east-1 --region east --domain rack-1 \\\n" +
			"    --data-dir /var/lib/cellstone --listen 10.0.0.1:7400 --join 10.0.0.2:7400,10.0.0.3:7400 --join-token TOKEN",
	}
	var cfg node.Config
	var logging logSettings
	var processes processSettings
	settings := nodeFlags(&cfg, &logging, &processes)
	cmd.Flags().AddFlagSet(settings)
	processes.addNumberFlag(cmd.Flags())
	file := cmd.Flags().String("config", "", "a YAML or JSON `file` of settings [CELLSTONE_CONFIG]")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		outliveTheTerminalAndLog()
		settings.AddFlag(cmd.Flag("token"))
		config := cmp.Or(*file, os.Getenv("CELLSTONE_CONFIG"))
		err := a.fillSettings(settings, config)
		if info, err := os.Stat(config); err == nil && info.Mode().IsRegular() {
			cfg.Tasks.Secrets = []string{config}
		}
		if err == nil {
			err = checkPathFlags(settings) // Variables and the config file have set more of them.
		}
		if cfg.Access.AdminToken = a.token; err == nil {
			err = processes.apply(&cfg, settings.Changed("memory"))
		}
		if err == nil {
			logging.secrets = []string{a.token, cfg.Access.NodeSecret}
			cfg.Logger, err = logging.apply(a.unblockOutput(), cfg.Name, cfg.Cell)
		}
		if err == nil && processes.supervises() {
			err = superviseProcesses(cmd.Context(), cfg, processes.count)
		} else if err == nil {
			cfg.ExitHelper = true
			node.EnsureThreads()
			cfg.TuneCollector()
			err = node.Run(cmd.Context(), cfg)
		}
		if errors.Is(err, node.ErrDisk) && processes.number == 0 { // Otherwise its supervisor starts it again.
			err = startAfresh(cmd.Context(), err)
		}
		if needsAPerson(err) {
			err = processes.explain(err, cfg)
		}
		if err != nil {
			return cannot("run the node", err)
		}
		return a.say(fields{"node": cfg.Name, "stopped": true}, "%s has stopped.", cfg.Name)
	}
	return cmd
}

// nodeFlags returns the flags that a node's configuration file may also set.
func nodeFlags(cfg *node.Config, logging *logSettings, processes *processSettings) *pflag.FlagSet {
	settings := pflag.NewFlagSet("node", pflag.ContinueOnError)
	cfg.AddFlags(settings)
	logging.addFlags(settings)
	processes.addFlags(settings)
	settings.VisitAll(func(flag *pflag.Flag) {
		if flag.DefValue == "0 B" { // The usage gives the real default, and pflag leaves out only a zero that it knows.
			flag.DefValue = "0"
		}
	})
	return settings
}

// outliveTheTerminalAndLog keeps the node running when its terminal hangs up or the reader of its log goes away. The
// signals are caught and dropped, because a signal that is ignored would be ignored by the node's tasks too.
func outliveTheTerminalAndLog() {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGPIPE)
}

// passingErrors say that the machine is short of something, or that a disk is failing or not yet writable.
var passingErrors = []syscall.Errno{
	syscall.EIO, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS, syscall.ESTALE,
	syscall.ENOMEM, syscall.EMFILE, syscall.ENFILE, syscall.EAGAIN, syscall.ETIMEDOUT,
}

// needsAPerson reports whether a restart cannot cure an error. It decides on exit code 2, after which systemd leaves the
// node down. A file of the node's that cannot be read or made counts as bad configuration, unless the cause may pass.
func needsAPerson(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errors.Is(err, node.ErrBadConfig) && !slices.Contains(passingErrors, errno)
}

// startAfresh replaces this process by a new one with the same pid, so that a
// node gets over a disk that was full or briefly failing without a supervisor.
func startAfresh(ctx context.Context, cause error) error {
	slog.Error("starting afresh in a second", "error", cause)
	select {
	case <-ctx.Done():
		return cause
	case <-time.After(time.Second):
		return errors.Join(cause, proc.Replace())
	}
}
