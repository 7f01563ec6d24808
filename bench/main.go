// Command bench compares Cellstone, etcd and Redis under the same checkout load,
// one after another on the same cores. docs/benchmark.md explains the method.
//
//	go run -C bench .
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/cellstone/cellstone/bench/internal/etcd"
	"github.com/cellstone/cellstone/internal/checkout"
)

// options are the command line.
type options struct {
	workload      checkout.Config
	workloadFlags *pflag.FlagSet

	systems, binaries, faults []string
	etcdFlags, nodeFlags      []string
	repeats, serverCores      int
	dir, out                  string
	json                      bool
}

func main() {
	etcd.BecomeMember()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:])
	stop()
	if err != nil && !errors.Is(err, pflag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "error:", err)
		if errors.Is(err, checkout.ErrBadConfig) {
			os.Exit(2)
		}
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	o, err := parse(args)
	if err != nil {
		return err
	}
	c, err := newComparison(ctx, o)
	if err != nil {
		return err
	}
	err = c.run(ctx)
	return errors.Join(err, c.close(), o.publish(c.outcome()))
}

func parse(args []string) (*options, error) {
	o := &options{workload: checkout.DefaultConfig(), workloadFlags: pflag.NewFlagSet("", pflag.ContinueOnError)}
	o.workload.AddFlags(o.workloadFlags)
	flags := pflag.NewFlagSet("bench", pflag.ContinueOnError)
	flags.AddFlagSet(o.workloadFlags)
	flags.StringSliceVar(&o.systems, "systems", []string{"cellstone", "etcd", "redis"}, "what to measure")
	flags.StringArrayVar(&o.binaries, "binary", nil, "a cellstone `[NAME=]PROGRAM` to measure; may be repeated (default: build this checkout)")
	flags.IntVar(&o.repeats, "repeats", 1, "how many times to go round the systems")
	flags.IntVar(&o.serverCores, "server-cores", 12, "cores for the three servers together; the load runs on the rest")
	flags.Float64Var(&o.workload.Rate, "start-rate", 10_000, "the `rate` at which each search begins")
	rate := flags.Float64("rate", 0, "offer this many `writes` a second, and do not search")
	flags.StringSliceVar(&o.faults, "faults", nil, "also measure the stall when a leader gets a kill, or a pause")
	flags.StringArrayVar(&o.etcdFlags, "etcd-flag", nil, "a `flag` for each etcd member, as in --etcd-flag=--election-timeout=200")
	flags.StringArrayVar(&o.nodeFlags, "node-flag", nil, "a `flag` for each Cellstone node")
	flags.StringVar(&o.dir, "dir", ".", "a `folder` on the disk to measure, in which data is kept for a while")
	flags.StringVar(&o.out, "out", "", "also write the JSON to this `file`")
	flags.BoolVar(&o.json, "json", false, "print one JSON object, and the table on stderr")
	if err := flags.Parse(args); err != nil {
		return nil, fmt.Errorf("%w: %w", checkout.ErrBadConfig, err)
	}
	if o.workload.FindMax = !flags.Changed("rate"); !o.workload.FindMax {
		o.workload.Rate = *rate
	}
	if flags.NArg() > 0 || o.repeats < 1 || o.serverCores < 1 {
		return nil, fmt.Errorf("%w: there are no arguments, and --repeats and --server-cores are at least 1", checkout.ErrBadConfig)
	}
	for _, name := range o.faults {
		if _, ok := faultSignals[fault(name)]; !ok {
			return nil, fmt.Errorf("%w: a fault is kill or pause, not %q", checkout.ErrBadConfig, name)
		}
	}
	return o, o.workload.Validate()
}

// publish prints the table last, whatever else is asked for.
func (o *options) publish(result outcome) error {
	text, err := json.Marshal(result)
	if err == nil && o.out != "" {
		err = os.WriteFile(o.out, text, 0o644)
	}
	table := os.Stdout
	if o.json {
		fmt.Printf("%s\n", text)
		table = os.Stderr
	}
	result.writeTable(table)
	return errors.Join(err, result.verdict())
}
