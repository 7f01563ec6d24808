package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/deploy"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	settleTimeout   = 5 * time.Minute // For a cell to form.
	defaultReplicas = 3
)

func (a *app) cellCommand() *cobra.Command {
	return noun("cell", "Found, drain and fail over cells", a.cellInitCommand(), a.failoverCommand(), a.salvageCommand(), a.forgetCommand(),
		a.cellDrainCommand(), a.failbackCommand(), a.adoptCommand(), a.vouchCommand(), a.policyCommand())
}

func (a *app) cellInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "init", Short: "Found a cell on nodes that have been started", Args: cobra.NoArgs,
		Long: `Found a cell on the first node in --addr, and wait until the others have joined
and, if the cell stands alone, the table "default" serves. No node founds a cell by itself.
Every address in that node's --join must answer first, so that no second cell is founded.
This is safe to repeat, and waits up to 5 minutes unless --timeout says otherwise.`,
	}
	nodes := cmd.Flags().Int("nodes", defaultReplicas, "wait for this many nodes")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return cannot("found the cell", a.initCell(cmd.Context(), *nodes))
	}
	return cmd
}

func (a *app) initCell(ctx context.Context, nodes int) error {
	if nodes < defaultReplicas {
		return badUsage("a cell needs at least %d nodes, not %d", defaultReplicas, nodes)
	}
	finder, err := a.finder()
	if err != nil {
		return err
	}
	finder.Scope = adminapi.OwnCell
	ctx, cancel := a.within(ctx, settleTimeout)
	defer cancel()
	tried := attempts{changes: true}
	err = adminapi.Retry(ctx, a.progress, func(ctx context.Context) error {
		err := deploy.FoundOnce(ctx, finder)
		if err != nil && !neverSent(err) {
			tried.note(ctx, unanswered(exitUnknown, err))
		}
		return err
	})
	if err != nil && ctx.Err() == nil {
		return tried.endWith(err)
	}
	if err != nil {
		return err
	}
	return a.awaitCell(ctx, finder, nodes)
}

// awaitCell waits until a cell has settled and has joined its fleet. It does not wait for a directory that does not answer,
// which may be the next to be founded.
func (a *app) awaitCell(ctx context.Context, finder adminapi.Finder, nodes int) error {
	var status adminapi.Status
	var waitsFor string
	err := adminapi.Retry(ctx, a.progress, func(ctx context.Context) error {
		node, found, err := finder.Find(ctx)
		if err != nil {
			return err
		}
		status, waitsFor = found, adminapi.Settled(nodes)(found)
		i := slices.IndexFunc(status.Problems, func(p adminapi.Problem) bool { return p.Code == fleet.CodeUnregistered })
		if waitsFor == "" && i >= 0 {
			if waitsFor = status.Problems[i].Message; hasCode(node.PingDirectory(ctx), adminapi.CodeNoDirectory) {
				return nil
			}
		}
		if waitsFor != "" {
			return errors.New(waitsFor)
		}
		return nil
	})
	if err != nil {
		return afterChange("the cell is founded", err)
	}
	name, live := status.Cells[0].Name, status.Live()
	if waitsFor != "" {
		return a.say(fields{"cell": name, "nodes": live, "waits_for": waitsFor}, "Cell %s is founded, with %s; %s.", name, count(live, "node"), waitsFor)
	}
	return a.say(fields{"cell": name, "nodes": live}, "Cell %s is ready, with %s.", name, count(live, "node"))
}

func (a *app) maintenanceCommand() *cobra.Command {
	start := &cobra.Command{
		Use: "start [CELL/]DOMAIN --for DURATION", Short: "Move leaders off a domain, and hold back the repair of its nodes",
		Args: cobra.ExactArgs(1),
	}
	period := start.Flags().Duration("for", 0, "when the maintenance ends by itself")
	start.MarkFlagRequired("for")
	start.RunE = func(cmd *cobra.Command, args []string) error {
		if *period <= 0 {
			return badUsage("--for must be above zero")
		}
		return cannot("start the maintenance of "+args[0], a.maintain(cmd.Context(), args[0], *period))
	}
	end := &cobra.Command{
		Use: "end [CELL/]DOMAIN", Short: "End a domain's maintenance early", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return cannot("end the maintenance of "+args[0], a.maintain(cmd.Context(), args[0], 0))
		},
	}
	return noun("maintenance", "Take a domain away for a while", start, end)
}

func (a *app) maintain(ctx context.Context, domain string, period time.Duration) error {
	err := a.askCellOf(ctx, "domain", domain, func(n adminapi.NodeStatus) bool { return n.Domain == domain || n.Cell+"/"+n.Domain == domain },
		func(ctx context.Context, node contact) error {
			domain = strings.TrimPrefix(domain, node.cell()+"/")
			return node.Maintain(ctx, adminapi.MaintenanceRequest{Domain: domain, For: period})
		})
	if err != nil {
		return err
	}
	text := fmt.Sprintf("Domain %s is under maintenance for %v.", domain, period)
	if period == 0 {
		text = fmt.Sprintf("Domain %s is back in service.", domain)
	}
	return a.say(fields{"domain": domain, "for_ms": period.Milliseconds()}, "%s", text)
}
