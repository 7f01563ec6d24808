// Command bench compares Cellstone, etcd and Redis under the same checkout load,
// one after another on the same cores. internal/lab/workload/README.md explains the method.
//
//	go run -C bench .
//	go run -C bench . --case all
//	go run -C bench . plot result-sweep.json
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/cellstone/cellstone/bench/internal/etcd"
	"github.com/cellstone/cellstone/bench/internal/rig"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
	"github.com/cellstone/cellstone/internal/model/bytesize"
)

// options are the command line.
type options struct {
	workload checkout.Config
	flags    *pflag.FlagSet

	cases    []*benchCase
	rate     float64            // Zero lets each case choose.
	topRates map[string]float64 // By system; the empty name stands for every Cellstone.
	memory   bytesize.Size
	cgroups  bool
	tls      bool
	enforce  bool

	systems, binaries, faults []string
	modes                     []string
	etcdFlags, nodeFlags      []string
	loadCores, nodes          int
	repeats, serverCores      int
	dir, out                  string
	json                      bool
}

func main() {
	etcd.BecomeMember()
	rig.BecomeEcho()
	debug.SetGCPercent(checkout.GCPercent)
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
	if len(args) > 0 && args[0] == "plot" {
		return drawPlots(args[1:])
	}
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

func parse(args []string) (o *options, err error) {
	flags := pflag.NewFlagSet("bench", pflag.ContinueOnError)
	o = &options{workload: checkout.DefaultConfig(), flags: flags, memory: 1 << 30}
	names := flags.StringSlice("case", []string{"top"}, "what to measure: all, or any of"+describeCases())
	topRates := flags.StringSlice("top-rate", nil, "a highest `[SYSTEM=]RATE` that is known, for the cases that offer a share of it")
	o.addFlags()
	if err := flags.Parse(args); err != nil {
		return nil, fmt.Errorf("%w: %w", checkout.ErrBadConfig, err)
	}
	if o.cases, err = chooseCases(*names); err != nil {
		return nil, err
	}
	if o.topRates, err = parseRates(*topRates); err != nil {
		return nil, err
	}
	if o.out == "" {
		o.out = "result-" + strings.Join(*names, "-") + ".json"
	}
	return o, o.validate()
}

func (o *options) addFlags() {
	flags := o.flags
	o.workload.AddFlags(flags)
	flags.StringSliceVar(&o.systems, "systems", nil, "any of cellstone, etcd and redis (default: those that the case names)")
	flags.StringArrayVar(&o.binaries, "binary", nil, "a cellstone `[NAME=]PROGRAM` to measure; may be repeated (default: build this checkout)")
	flags.StringSliceVar(&o.modes, "modes", []string{string(checkout.Blocking), string(checkout.Async)},
		"how Cellstone's client is driven; a second mode is measured as NAME-MODE, in cases top, hot and sweep")
	flags.BoolVar(&o.enforce, "enforce-targets", false, "exit with 1 if a target is missed")
	flags.IntVar(&o.loadCores, "load-cores", 0, "the most cores for the load (default: all that the servers leave)")
	flags.IntVar(&o.nodes, "nodes", 3, "nodes in each of Cellstone's cells, except in case scale")
	flags.IntVar(&o.repeats, "repeats", 1, "how many times to go round the systems")
	flags.IntVar(&o.serverCores, "server-cores", 12, "cores for all servers together; the load runs on the rest")
	flags.Float64Var(&o.workload.Rate, "start-rate", 10_000, "the `rate` at which each search begins")
	flags.Float64Var(&o.rate, "rate", 0, "offer this many `writes` a second, and do not search")
	flags.StringSliceVar(&o.faults, "faults", nil, "in case top, also measure the stall when a leader gets a kill, or a pause")
	flags.Var(&o.memory, "memory", "in case big, each node's limit")
	flags.BoolVar(&o.cgroups, "cgroups", true, "in case big, hold each node to its limit with a cgroup too, if one can be made")
	flags.StringArrayVar(&o.etcdFlags, "etcd-flag", nil, "a `flag` for each etcd member, as in --etcd-flag=--election-timeout=200")
	flags.StringArrayVar(&o.nodeFlags, "node-flag", nil, "a `flag` for each Cellstone node")
	flags.BoolVar(&o.tls, "tls", false, "measure each Cellstone with TLS too, as NAME-tls")
	flags.StringVar(&o.dir, "dir", ".", "a `folder` on the disk to measure, in which data is kept for a while")
	flags.StringVar(&o.out, "out", "", "the `file` for the JSON (default result-CASE.json)")
	flags.BoolVar(&o.json, "json", false, "print one JSON object, and the tables on stderr")
}

func (o *options) validate() error {
	if o.flags.NArg() > 0 || o.repeats < 1 || o.serverCores < 1 || o.nodes < 1 || o.flags.Changed("rate") && o.rate < 1 {
		return fmt.Errorf("%w: there are no arguments, and --repeats, --server-cores, --nodes and --rate are at least 1", checkout.ErrBadConfig)
	}
	if len(o.modes) == 0 || o.loadCores < 0 {
		return fmt.Errorf("%w: there is at least one mode, and --load-cores is not negative", checkout.ErrBadConfig)
	}
	for _, mode := range o.modes {
		workload := o.workload
		workload.Mode = checkout.Mode(mode)
		if err := workload.Validate(); err != nil {
			return err
		}
	}
	for _, name := range o.faults {
		if _, ok := faultSignals[fault(name)]; !ok {
			return fmt.Errorf("%w: a fault is kill or pause, not %q", checkout.ErrBadConfig, name)
		}
	}
	return nil
}

func parseRates(list []string) (map[string]float64, error) {
	rates := map[string]float64{}
	for _, text := range list {
		name, number, named := strings.Cut(text, "=")
		if !named {
			name, number = "", text
		}
		if rates[name], _ = strconv.ParseFloat(number, 64); !(rates[name] >= 1) {
			return nil, fmt.Errorf("%w: %q is no rate", checkout.ErrBadConfig, text)
		}
	}
	return rates, nil
}

// publish prints the tables and the goals last, whatever else is asked for.
func (o *options) publish(result outcome) error {
	text, err := json.Marshal(result)
	if err == nil {
		err = os.WriteFile(o.out, text, 0o644)
	}
	table := os.Stdout
	if o.json {
		fmt.Printf("%s\n", text)
		table = os.Stderr
	}
	result.write(table)
	if o.enforce {
		err = errors.Join(err, result.missedGoals())
	}
	return errors.Join(err, result.verdict())
}
