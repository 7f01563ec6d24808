package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/workload/carts"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout/celltarget"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/server/console"
)

// The demo is sized for a laptop with two cores.
const (
	demoRate     = 2000
	demoItems    = 20_000
	demoDuration = 20 * time.Second
)

var demoShape = localfleet.Shape{Cells: 1, Nodes: 6, Domains: 3}

func (a *app) demoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "demo", Short: "Run a shop on a local fleet, kill a rack and then a cell, and check the books", Args: cobra.NoArgs,
		Long: "Run a shop on a local fleet, kill a rack, and check the books. Then place carts\nin a fleet of three cells, while one of them is dead.\nEach fleet lives in a temporary folder, and nothing is left behind.",
	}
	cfg := checkout.DefaultConfig()
	cfg.Items = demoItems
	cmd.Flags().Float64Var(&cfg.Rate, "rate", demoRate, "writes a second")
	cmd.Flags().DurationVar(&cfg.Duration, "duration", demoDuration, "how long the shop is open")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := cfg.Validate(); err != nil {
			return badUsage("%v", err)
		}
		err := a.runDemo(cmd.Context(), cfg)
		if cmd.Context().Err() != nil {
			err = fail(exitFailed, "canceled", "it was interrupted, and its fleet has been deleted")
		}
		return cannot("finish the demo", err)
	}
	return cmd
}

func (a *app) runDemo(ctx context.Context, cfg checkout.Config) error {
	d := &demo{cfg: cfg, tell: a.progress}
	d.tell(fmt.Sprintf("Starting %d nodes in %d racks, each a process with its own disk.", demoShape.Nodes, demoShape.Domains))
	if err := a.onDemoFleet(ctx, d, demoShape, d.run); err != nil {
		return err
	}
	d.tell(fmt.Sprintf("Next, a whole cell dies. Starting %d cells of %d nodes, and their directory.", cartsDemoShape.Cells, cartsDemoShape.Nodes))
	if err := a.onDemoFleet(ctx, d, cartsDemoShape, d.runCarts); err != nil {
		return err
	}
	err := a.print(d.outcome, func(w io.Writer) {
		d.outcome.write(w)
		d.outcome.writeCarts(w)
		fmt.Fprintln(w, "\nFor a fleet that stays up, run `cellstone dev up`.")
	})
	if err == nil && !(d.outcome.Correct && d.outcome.Carts.Correct) {
		err = fail(exitFailed, "incorrect", "the books do not balance")
	}
	return err
}

// onDemoFleet plays one part of the demo on a fleet of its own.
func (a *app) onDemoFleet(ctx context.Context, d *demo, shape localfleet.Shape, play func(context.Context) error) (err error) {
	dir, err := os.MkdirTemp("", "cellstone-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	starting, cancel := a.within(ctx, settleTimeout)
	defer cancel()
	d.fleet, err = localfleet.Up(starting, dir, localfleet.Spec{Shape: shape, Tethered: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.fleet.Down()) }()
	return play(ctx)
}

// A demo is checkout load, with the death of one rack two fifths of the way in.
type demo struct {
	fleet *localfleet.Fleet
	cfg   checkout.Config
	tell  func(string)

	killed  chan error // Nil until the shop opens.
	outcome demoOutcome
}

type demoOutcome struct {
	checkout.Report
	Rack    string   `json:"rack"`
	Killed  []string `json:"killed"`
	Console string   `json:"console"`

	DeadCell string        `json:"dead_cell"`
	Carts    *carts.Result `json:"carts"`
}

func (d *demo) run(ctx context.Context) error {
	if err := d.chooseRack(ctx); err != nil {
		return err
	}
	if err := d.announceConsole(); err != nil {
		return err
	}
	addrs, err := d.fleet.Addrs()
	if err != nil {
		return err
	}
	target, err := celltarget.Dial(ctx, client.Config{Addrs: addrs, Token: d.fleet.Token()}, cell.DefaultTable)
	if err != nil {
		return err
	}
	defer target.Close()
	d.cfg.OnProgress = func(p checkout.Progress) { d.narrate(ctx, p) }
	result, err := checkout.Run(ctx, target, d.cfg)
	if err != nil {
		return err
	}
	d.outcome.Report = result.Report
	return <-d.killed
}

// chooseRack picks the rack that leads the most ranges, whose loss hurts most.
func (d *demo) chooseRack(ctx context.Context) error {
	finder, err := d.fleet.Finder()
	if err != nil {
		return err
	}
	_, status, err := finder.Find(ctx)
	if err != nil {
		return err
	}
	leaders := map[string]int{}
	for _, node := range status.Nodes {
		rack := node.Cell + "/" + node.Domain
		if leaders[rack] += node.Leaders; leaders[rack] > leaders[d.outcome.Rack] {
			d.outcome.Rack = rack
		}
	}
	nodes, err := d.fleet.Nodes(d.outcome.Rack)
	d.outcome.Killed = localfleet.Names(nodes)
	return err
}

// announceConsole gives the address of a node that will outlive the rack.
func (d *demo) announceConsole() error {
	nodes, err := d.fleet.Nodes()
	if err != nil {
		return err
	}
	survivor := nodes[slices.IndexFunc(nodes, func(n localfleet.Node) bool { return !slices.Contains(d.outcome.Killed, n.Name) })]
	d.outcome.Console = console.URL("http://"+survivor.Addr, d.fleet.Token())
	d.tell("Watch it in a browser (--duration gives you longer): " + d.outcome.Console)
	return nil
}

func (d *demo) narrate(ctx context.Context, p checkout.Progress) {
	switch {
	case p.Stage == checkout.Loading:
		d.tell(fmt.Sprintf("Stocking the shelves with %d items.", d.cfg.Items))
	case p.Stage == checkout.Auditing:
		d.tell("The shop is closed. Reading back every order and every item, with the rack still dead.")
	case p.Stage == checkout.Selling && d.killed == nil:
		d.tell(fmt.Sprintf("The shop is open for %v.", d.cfg.Duration))
		d.killed = make(chan error, 1)
		go func() { d.killed <- d.killRack(ctx) }()
	case p.Stage == checkout.Selling:
		d.tell(p.String())
	}
}

func (d *demo) killRack(ctx context.Context) error {
	select {
	case <-time.After(d.cfg.Duration * 2 / 5):
	case <-ctx.Done():
		return ctx.Err()
	}
	err := d.fleet.Kill(d.outcome.Rack)
	d.tell(fmt.Sprintf("  >>> %s just died: kill -9 of %s.", d.outcome.Rack, strings.Join(d.outcome.Killed, " and ")))
	return err
}

func (o *demoOutcome) write(w io.Writer) {
	fmt.Fprintf(w, "\nThe shop took %d orders in %.0f s, and lost %d of its %d nodes on the way.\n", o.Counts.Orders, o.DurationS, len(o.Killed), demoShape.Nodes)
	fmt.Fprintf(w, "  The longest that any part of the store kept a write waiting was %.0f ms.\n", o.LongestStallMs)
	fmt.Fprintf(w, "  Half of the writes were on two disks within %.1f ms, and 99%% within %.1f ms.\n", o.P50Ms, o.P99Ms)
	fmt.Fprintf(w, "  Of %d writes, %d were refused, and %d were sent twice on purpose.\n", o.Counts.Writes, o.Counts.Refused, o.Counts.Duplicates)
	if !o.Correct {
		fmt.Fprintln(w, "The books DO NOT balance:")
		for _, finding := range o.Findings {
			fmt.Fprintf(w, "  %s (%d): %s\n", finding.Check, finding.Count, strings.Join(finding.Examples, "; "))
		}
		return
	}
	fmt.Fprintf(w, "The books balance: all %d orders read back intact, and their %d units are just what left the shelves.\n", o.Books.Orders, o.Books.Sold)
}
