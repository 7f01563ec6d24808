package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/lab/drill"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload/canary"
)

func (a *app) drillCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "drill NAME", Short: "Make a fleet fail under load, and check every answer", Args: cobra.ExactArgs(1),
		Long: `Start a fleet of its own, make it fail under load, and check what its clients saw.
"cellstone drill list" names the drills. Each has its own defaults for the flags.

It exits with 1 if a promise was broken. A missed target for speed is reported,
and fails the drill only with --enforce-targets. Use that on a quiet machine.`,
		Example: `  cellstone drill partition
  cellstone drill chaos --seed 7 --duration 5m
  cellstone drill failover --nodes 30 --rate 50000 --rounds 10 --only kill,pause --light-record --enforce-targets`,
	}
	o, flags := drill.Options{Progress: a.progress}, cmd.Flags()
	flags.Uint64Var(&o.Seed, "seed", 0, "decides the load and the faults (default: random)")
	flags.StringSliceVar(&o.Only, "only", nil, "play only these `scenes`")
	flags.IntVar(&o.Rounds, "rounds", 0, "how many times to play each scene")
	flags.IntVar(&o.Cells, "cells", 0, "cells, in a drill between cells")
	flags.IntVar(&o.Nodes, "nodes", 0, "nodes in each cell")
	flags.IntVar(&o.Batch, "batch", 0, "more nodes in each cell, in pool batch, in a drill with jobs")
	flags.BoolVar(&o.PlainTasks, "plain-tasks", false, "run no containers in a drill with jobs")
	flags.IntVar(&o.Domains, "domains", 0, "domains in the cell")
	flags.IntVar(&o.Replicas, "replicas", 0, "replicas of the table under load: 3 or 5")
	flags.BoolVar(&o.Feed, "feed", false, "give the table under load a change feed, and check what its consumers get")
	flags.BoolVar(&o.SharedTable, "shared-table", false, "with many cells, put the load on a table that shares its spans")
	flags.Float64Var(&o.Rate, "rate", 0, "checkout `writes` a second")
	flags.Float64Var(&o.RecordRate, "record-rate", 0, "recorded `requests` a second")
	flags.BoolVar(&o.LightRecord, "light-record", false, "record no backups and no requests at the size limits, which disturb measurements")
	flags.DurationVar(&o.Duration, "duration", 0, "how long each fault is held, or chaos, churn and calm go on")
	flags.IntVar(&o.Cores, "cores", 0,
		"confine each cell to this many cores, and the load to the rest; -1 confines nothing (default: only drills of overload do)")
	flags.Float64Var(&o.Capacity, "capacity", 0, "`writes` a second that a cell can take, in a drill of overload (default: measure it)")
	flags.Var(&o.Data, "data", "how much to store on each node first")
	flags.DurationVar(&o.Patience, "patience", 0, "how long the cell may take over anything that it must do unaided")
	flags.StringArrayVar(&o.NodeFlags, "node-flag", nil, "a `flag` for every node, as in --node-flag=--silence=100ms")
	flags.BoolVar(&o.TLS, "tls", false, "let the fleet and its clients speak TLS")
	flags.StringVar(&o.Dir, "out", "", "a new `folder` for the fleet and the results (default: under drills)")
	enforce := flags.Bool("enforce-targets", false, "exit with 1 if a target for speed is missed, even a known miss")
	link := drill.UsualLink
	roundTrip := flags.Duration("round-trip", 2*link.Delay, "between regions")
	flags.Var(&link.Loss, "loss", "of packets between regions")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if link.Delay = *roundTrip / 2; link != drill.UsualLink {
			o.Link = &link
		}
		return cannot("pass the drill", a.runDrill(cmd.Context(), args[0], o, *enforce))
	}
	cmd.AddCommand(a.listDrillsCommand(), a.recordCommand(), a.checkCommand(), probeCommand())
	return cmd
}

func (a *app) runDrill(ctx context.Context, name string, o drill.Options, enforceTargets bool) error {
	if o.LightRecord { // This is a measurement, so collect garbage as seldom as the benchmark does.
		defer debug.SetGCPercent(debug.SetGCPercent(checkout.GCPercent))
	}
	d, err := drill.Named(name)
	var report *drill.Report
	if err == nil {
		report, err = d.Run(ctx, o)
	}
	switch {
	case errors.Is(err, drill.ErrBadOptions):
		return badUsage("%v", err)
	case ctx.Err() != nil:
		return fail(exitFailed, "canceled", "it was interrupted, and its fleet has been taken down")
	case report == nil:
		return fail(exitFailed, "failed", "%v", err)
	}
	printErr := a.print(report, func(w io.Writer) { fmt.Fprint(w, "\n", report) })
	err = cmp.Or(printErr, brokenPromise(report.Findings), err)
	if err == nil && enforceTargets && !report.TargetsMet {
		missed := fail(exitFailed, "target_missed", "targets were missed: %s", strings.Join(report.MissedTargets, "; "))
		return cannot("meet the drill's targets", missed)
	}
	return err
}

func (a *app) listDrillsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "Name the drills and their scenes", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return a.print(fields{"drills": drill.All}, func(w io.Writer) {
				for _, d := range drill.All {
					fmt.Fprintf(w, "%-14s %s.\n%-14s   scenes: %s\n", d.Name, d.Summary, "", strings.Join(d.SceneNames(), ", "))
				}
			})
		},
	}
}

func probeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "probe OBSERVER", Short: "Be a task of a drill", Args: cobra.ExactArgs(1), Hidden: true,
		RunE: func(_ *cobra.Command, args []string) error {
			if err := canary.Run(args[0]); err != nil {
				return cannot("finish", fail(exitFailed, "failed", "%v", err))
			}
			return nil
		},
	}
}
