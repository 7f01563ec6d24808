package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/cmd/cellstone/internal/outfile"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout/celltarget"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// benchOutput says what to show and save besides the report.
type benchOutput struct {
	file     string
	timeline bool
}

func (o *benchOutput) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&o.file, "out", "", "write the whole result, with its timeline, histograms and ledger, to this `file`")
	flags.BoolVar(&o.timeline, "timeline", false, "also show completions, latency and errors for every 100 ms")
}

func (a *app) benchCommand() *cobra.Command {
	return noun("bench", "Measure a fleet under checkout load, and check every answer", a.checkoutCommand(), a.mergeCommand())
}

func (a *app) checkoutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "checkout", Short: "Run checkout load, and check the books", Args: cobra.NoArgs,
		Long: `Load a shop's items, offer checkouts on a fixed schedule, and then read every
order and item back. Each run writes new keys, and leaves them in the table.
It exits with 1 if an answer was wrong, or if --find-max held no rate.`,
		Example: `  cellstone bench checkout --rate 20000 --duration 10s
  cellstone bench checkout --mode blocking --rate 20000 --duration 10s --timeline
  cellstone bench checkout --ids own --processes 4 --rate 200000
  cellstone bench checkout --find-max
  cellstone bench checkout --clients 2000
  cellstone bench checkout --hot --rate 100000
  cellstone bench checkout --carts --rate 2000 --duration 10s
  cellstone bench checkout --rate 100000 --run friday --copy 2 --copies 8 --out friday-2.json`,
	}
	cfg, flags := checkout.DefaultConfig(), cmd.Flags()
	cfg.AddFlags(flags)
	flags.Float64Var(&cfg.Rate, "rate", cfg.Rate, "`writes` a second that this copy offers, with as many reads")
	flags.StringVar((*string)(&cfg.Mode), "mode", string(cfg.Mode),
		"blocking (one client, a goroutine and a deadline for each call, as in an application server) or async")
	flags.StringVar((*string)(&cfg.IDs), "ids", "", "the `kind` of request ids: dated, from the client, or the caller's own (default: own in blocking mode, and otherwise dated)")
	flags.DurationVar(&cfg.Deadline, "deadline", cfg.Deadline, "the deadline of each call in blocking mode")
	flags.IntVar(&cfg.Retries, "retries", cfg.Retries, "how many `times` a failed call is repeated in blocking mode")
	flags.BoolVar(&cfg.FindMax, "find-max", false, "search for the highest rate that can be held")
	startRate := flags.Float64("start-rate", cfg.Rate, "the `rate` at which --find-max or --ramp begins")
	flags.StringVar(&cfg.Run, "run", "", "a new `name` for this run's keys, which its copies share (default: random)")
	flags.IntVar(&cfg.Copy, "copy", 1, "which copy this is, from 1 to --copies")
	flags.IntVar(&cfg.Copies, "copies", 1, "how many copies run together against the same items")
	flags.Float64Var(&cfg.WaitRemote, "wait-remote", cfg.WaitRemote, "`share` of orders that wait for the standby")
	flags.Float64Var(&cfg.RemoteReads, "remote-reads", cfg.RemoteReads, "`share` of orders that are looked for at the standby, to sample its lag")
	processes := flags.Int("processes", 1, "divide the rate among this many processes, and merge their results")
	table := flags.String("table", cell.DefaultTable, "the table to write to")
	var out benchOutput
	out.addFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("rate", "find-max")
	cmd.MarkFlagsMutuallyExclusive("rate", "start-rate")
	for _, name := range []string{"copy", "copies", "find-max", "ramp", "clients"} {
		cmd.MarkFlagsMutuallyExclusive("processes", name)
	}
	carts := addCartsFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		switch err := carts.complete(flags, cfg); {
		case err != nil:
			return err
		case carts.wanted:
			return cannot("run the benchmark", benchFailure(a.benchCarts(cmd.Context(), carts, out.file)))
		case flags.Changed("rate") && flags.Changed("clients"):
			return badUsage("give --rate or --clients, but not both")
		case *processes != 1:
			load := loadProcesses{count: *processes, flags: flags, token: a.token, progress: a.stderr}
			return cannot("run the benchmark", benchFailure(a.benchInProcesses(cmd.Context(), load, cfg, out)))
		}
		if cfg.FindMax || flags.Changed("start-rate") && cfg.Ramp > 0 {
			cfg.Rate = *startRate
		}
		return cannot("run the benchmark", benchFailure(a.benchCheckout(cmd.Context(), cfg, *table, out)))
	}
	return cmd
}

func (a *app) benchCheckout(ctx context.Context, cfg checkout.Config, table string, out benchOutput) error {
	if err := cmp.Or(cfg.Validate(), checkWritable(out.file)); err != nil {
		return err
	}
	if cfg.Copies > 1 && out.file == "" {
		return badUsage("a copy needs --out, or its books can never be balanced")
	}
	target, err := a.dialTarget(ctx, table)
	if err != nil {
		return err
	}
	defer target.Close()
	if cfg.WaitRemote > 0 && !target.HasStandbys() {
		return fail(exitRefused, "no_standby", "--wait-remote needs a standby for every key of table %s", table)
	}
	defer debug.SetGCPercent(debug.SetGCPercent(checkout.GCPercent))
	cfg.OnProgress = func(p checkout.Progress) { a.progress(p.String()) }
	result, err := checkout.Run(ctx, target, cfg)
	if err != nil {
		return err
	}
	if err := a.publish(result, out); err != nil || !cfg.FindMax || result.Held {
		return err
	}
	return cannot("hold any rate", fail(exitFailed, "not_held", "at the last one tried, %s", result.NotHeld))
}

func (a *app) benchInProcesses(ctx context.Context, load loadProcesses, cfg checkout.Config, out benchOutput) error {
	if err := checkWritable(out.file); err != nil {
		return err
	}
	folder, err := os.MkdirTemp("", "cellstone-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	files, err := load.run(ctx, cfg, folder)
	if err != nil {
		return err
	}
	return a.benchMerge(files, out)
}

func (a *app) dialTarget(ctx context.Context, table string) (*celltarget.Target, error) {
	finder, err := a.finder()
	if err != nil {
		return nil, err
	}
	ctx, cancel := a.within(ctx, defaultTimeout)
	defer cancel()
	cfg := client.Config{Addrs: finder.Addrs, Token: finder.Token, Timeout: cmp.Or(a.timeout, defaultTimeout)}
	target, err := celltarget.Dial(ctx, cfg, table)
	if _, explained := errors.AsType[*client.Error](err); explained {
		return nil, err
	}
	return target, unanswered(exitRefused, err)
}

func (a *app) mergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "merge FILE...", Short: "Join the results of a run's copies, and balance their books", Args: cobra.MinimumNArgs(1),
	}
	var out benchOutput
	out.addFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, files []string) error {
		return cannot("merge the results", benchFailure(a.benchMerge(files, out)))
	}
	return cmd
}

func (a *app) benchMerge(files []string, out benchOutput) error {
	copies := make([]*checkout.Result, len(files))
	for i, file := range files {
		text, err := os.ReadFile(file)
		if copies[i] = new(checkout.Result); err == nil {
			err = json.Unmarshal(text, copies[i])
		}
		if err != nil {
			return badUsage("%s is not a result: %v", file, err)
		}
	}
	merged, err := checkout.Merge(copies)
	if err != nil {
		return err
	}
	return a.publish(merged, out)
}

// publish prints a result and saves it, and fails unless it is correct.
func (a *app) publish(result *checkout.Result, out benchOutput) error {
	shown := struct {
		checkout.Report
		Timeline []checkout.Sample `json:"timeline,omitempty"`
	}{Report: result.Report}
	if out.timeline {
		shown.Timeline = result.Timeline
	}
	err := a.print(shown, func(w io.Writer) {
		if out.timeline {
			fmt.Fprint(w, result.TimelineTable())
		}
		fmt.Fprint(w, result.String())
	})
	if out.file != "" {
		text, encodeErr := json.Marshal(result)
		err = errors.Join(err, encodeErr, outfile.Write(out.file, text, 0o644))
	}
	if !result.Correct {
		return cannot("call the run correct", fail(exitFailed, "not_correct", "the first finding is %s", result.Findings[0].Check))
	}
	return err
}

// checkWritable finds a bad --out before the run, and not after it.
func checkWritable(path string) error {
	if path == "" {
		return nil
	}
	file, err := outfile.Create(path, 0o644)
	if err != nil {
		return badUsage("%v", err)
	}
	file.Close()
	return nil
}

func benchFailure(err error) error {
	switch {
	case errors.Is(err, checkout.ErrBadConfig):
		return badUsage("%v", err)
	case errors.Is(err, checkout.ErrNoAnswer):
		return fail(exitUnknown, "timeout", "%v", err).advise("`cellstone status` shows what is stuck, and --patience waits longer.")
	}
	return err
}
