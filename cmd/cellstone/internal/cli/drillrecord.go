package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/cmd/cellstone/internal/outfile"
	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/check/jobhistory"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const recordCallers = 6

// A recording is what `drill record` was asked for.
type recording struct {
	history.Config
	fleetRecording
	out                string
	duration, patience time.Duration
	light              bool
}

func (a *app) recordCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "record", Short: "Record clients of a running fleet while you make it fail, and check the record", Args: cobra.NoArgs,
		Long: `Send requests of every kind to a running fleet, and record what comes back.
Meanwhile, make the fleet fail in any way that you like, but not this machine.
At the end it waits for the fleet to return, reads every key back, saves the
record and checks it. It writes new keys only, and leaves them in the table.

The requests go through the Go client, JSON and Redis, and some are as large as
the limits allow. It also backs the fleet up again and again, into a folder beside
the record, and deletes each backup once it has checked it. That needs an admin's
token, and stops if a backup passes 1 GiB. --light leaves out the backups and the
large requests.

In a fleet of many cells it also reads from standbys, keeps asking each cell, and
records every lag that status reports. Anybody may fail a cell over meanwhile. With
--failover it does so itself, and can then check the loss that was stated. If its first
reply is lost, the retry's reply is a repeat, which could describe somebody else's
failover. A repeat's figures are therefore checked only with --sole-operator.`,
		Example: `  cellstone drill record --addr 10.0.0.1:7400 --duration 2m --out power-cut.jsonl
  cellstone drill record --addr 10.0.0.1:7400 --duration 2m --failover east-1 --after 1m --max-loss 90s`,
	}
	var r recording
	flags := cmd.Flags()
	flags.StringVar(&r.out, "out", "record.jsonl", "the `file` for the record")
	flags.StringVar(&r.Table, "table", cell.DefaultTable, "the table to write to")
	flags.DurationVar(&r.duration, "duration", time.Minute, "how long to send new requests")
	flags.DurationVar(&r.patience, "patience", 5*time.Minute, "how long the fleet then has to answer for all of them")
	flags.Float64Var(&r.Rate, "rate", history.DefaultRate, "`requests` a second")
	flags.BoolVar(&r.light, "light", false, "make no backups and no requests at the size limits")
	flags.Uint64Var(&r.Seed, "seed", 0, "decides the requests (default: random)")
	flags.StringVar(&r.failover.Cell, "failover", "", "fail this `cell` over, and ask again each second until that is done")
	flags.DurationVar(&r.after, "after", 30*time.Second, "when to begin the failover")
	flags.DurationVar(&r.failover.MaxLoss, "max-loss", 0, "what the failover may lose")
	flags.BoolVar(&r.SoleOperator, "sole-operator", false,
		"nobody else will fail a cell over, so no other failover may excuse a lost write")
	cmd.MarkFlagsRequiredTogether("failover", "max-loss")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if r.failover.Cell != "" && r.after >= r.duration {
			return badUsage("--after must be less than --duration")
		}
		if !(r.Rate >= 1) || r.duration <= 0 || r.patience <= 0 {
			return badUsage("the rate, the duration and the patience are above zero")
		}
		r.Seed = cmp.Or(r.Seed, 1+rand.Uint64N(1<<32))
		return cannot("pass the checks", a.record(cmd.Context(), r))
	}
	return cmd
}

func (a *app) record(ctx context.Context, r recording) error {
	out, err := outfile.Create(r.out, 0o644)
	if err != nil {
		return badUsage("%v", err)
	}
	defer out.Close()
	cfg, err := a.pollFor(ctx, &r)
	if err != nil {
		return err
	}
	for i := range recordCallers {
		c, err := client.New(cfg)
		if err != nil {
			return err
		}
		defer c.Close()
		r.Callers = append(r.Callers, history.Caller{Name: fmt.Sprint("client-", i+1), Store: history.Through(c)})
	}
	pinned, err := r.pinCallers(cfg.Token)
	for _, c := range pinned {
		defer c.Close()
	}
	if err != nil {
		return err
	}
	for _, addr := range cfg.Addrs[1:min(len(cfg.Addrs), 1+recordCallers)] {
		if pinned != nil {
			break // One node's routes lead only into its own cell.
		}
		node := history.AimAt(addr, cfg.Token, wire.DialTCP)
		defer node.Close()
		r.Aimed = append(r.Aimed, history.Caller{Name: "at " + addr, Store: node})
	}
	closeExtra, err := r.addExtraLoad(cfg)
	if err != nil {
		return err
	}
	defer closeExtra()
	record := a.takeRecord(ctx, r)
	if err := record.Encode(out); err != nil {
		return err
	}
	if err := out.Commit(); err != nil {
		return err
	}
	return a.judge(record)
}

// addExtraLoad adds a Go client, and callers for the JSON and Redis listeners of a few nodes.
func (r *recording) addExtraLoad(cfg client.Config) (closeAll func(), err error) {
	c, err := client.New(cfg)
	if err != nil {
		return nil, err
	}
	unchecked := history.AimAt(cfg.Addrs[0], cfg.Token, wire.DialTCP)
	opened := []io.Closer{c, unchecked}
	r.Extra.FullRate = true // Faults make answers slow, and that is when the record matters most.
	r.Extra.Callers = []history.Caller{{Name: "extra client", Store: history.Through(c)}}
	r.Extra.Unchecked = []history.Caller{{Name: "unchecked at " + cfg.Addrs[0], Store: unchecked}}
	for _, addr := range r.listenerAddrs(cfg) {
		listeners := history.ListenersAt(addr, addr, cfg.Token, wire.DialTCP)
		opened = append(opened, listeners)
		r.Extra.Callers = append(r.Extra.Callers, listeners.Callers...)
	}
	if !r.light {
		finder := func() (adminapi.Finder, error) { return adminapi.Finder{Addrs: cfg.Addrs, Token: cfg.Token}, nil }
		r.Extra.SizeLimits = true
		r.Extra.Backups = &history.Backups{Finder: finder, Dir: filepath.Dir(r.out)}
	}
	return func() {
		for _, c := range opened {
			c.Close()
		}
	}, nil
}

// listenerAddrs returns one node of each cell, or the first few nodes of a cell that stands alone.
func (r *recording) listenerAddrs(cfg client.Config) (addrs []string) {
	for _, nodes := range r.listeners {
		addrs = append(addrs, nodes[0].Addr)
	}
	if addrs == nil {
		return cfg.Addrs[1:min(len(cfg.Addrs), 1+recordCallers)]
	}
	return addrs
}

// pollFor counts the table's ranges, and returns the way to every node.
func (a *app) pollFor(ctx context.Context, r *recording) (cfg client.Config, err error) {
	err = a.ask(ctx, func(ctx context.Context, node contact) error {
		cfg = client.Config{Addrs: []string{node.Addr}, Token: node.Token}
		for _, n := range node.status.Nodes {
			cfg.Addrs = append(cfg.Addrs, n.Addr)
		}
		ranges, err := node.Ranges(ctx)
		for _, rng := range ranges {
			if rng.Table == r.Table {
				r.Ranges++
			}
		}
		if err == nil {
			err = r.learnCells(ctx, node)
		}
		if name := r.failover.Cell; err == nil && name != "" && (r.listeners[name] == nil || len(r.listeners) < 2) {
			return adminapi.Errorf(adminapi.Invalid, "unknown_cell", "the fleet has no cell %s that another could take over from", brief(name))
		}
		if err == nil && r.Ranges == 0 {
			return adminapi.Errorf(adminapi.Invalid, "unknown_table", "there is no table %s", brief(r.Table))
		}
		return err
	})
	return cfg, err
}

// takeRecord treats Ctrl-C as the end of the load, and still reads back.
func (a *app) takeRecord(ctx context.Context, r recording) *history.Record {
	recorder := history.NewRecorder(r.Config)
	a.progress(fmt.Sprintf("recording for %v, with seed %d", r.duration, r.Seed))
	loading, cancel := context.WithTimeout(ctx, r.duration)
	defer cancel()
	var operators sync.WaitGroup
	a.operate(loading, r, recorder, &operators)
	recorder.Run(loading)
	operators.Wait()
	a.progress("waiting for the last answers, and reading every key back")
	finishing, cancel := context.WithTimeout(context.WithoutCancel(ctx), r.patience)
	defer cancel()
	record := recorder.Finish(finishing)
	a.recordSalvage(finishing, r, recorder)
	return record
}

func (a *app) checkCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check FILE", Short: "Check a record against the promises", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			return a.checkFile(args[0])
		},
	}
}

// checkFile takes a record of calls, or one of jobs.
func (a *app) checkFile(path string) error {
	jobs, err := jobhistory.Load(path)
	if err == nil {
		return cannot("pass the checks", a.judgeJobs(jobs.Check()))
	}
	var record *history.Record
	if errors.Is(err, jobhistory.ErrOtherFile) {
		record, err = history.Load(path)
	}
	if err != nil {
		return cannot("read the record", badUsage("%v", err))
	}
	return cannot("pass the checks", a.judge(record))
}

func (a *app) judgeJobs(verdict jobhistory.Verdict) error {
	err := a.print(verdict, func(w io.Writer) {
		fmt.Fprintf(w, "%v\n%v%s\n", verdict.Counts, verdict.Findings, passOrFail(verdict.Passed))
	})
	return cmp.Or(brokenPromise(verdict.Findings), err)
}

func (a *app) judge(record *history.Record) error {
	verdict := record.Check()
	err := a.print(verdict, func(w io.Writer) {
		for _, loss := range verdict.Losses {
			fmt.Fprintln(w, loss)
		}
		fmt.Fprintf(w, "%v\n%v%s, seed %d\n", verdict.Counts, verdict.Findings, passOrFail(verdict.Passed), verdict.Seed)
	})
	return cmp.Or(brokenPromise(verdict.Findings), err)
}

func passOrFail(passed bool) string {
	if passed {
		return "PASSED"
	}
	return "FAILED"
}

func brokenPromise(findings history.Findings) error {
	if len(findings) == 0 {
		return nil
	}
	return fail(exitFailed, "check_failed", "the check %s failed", findings[0].Check)
}
