package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const nodeWaitTimeout = 30 * time.Minute

func (a *app) nodeWaitCommand() *cobra.Command {
	return &cobra.Command{
		Use: "wait NODE", Short: "Wait until a node is safe to stop, or is back from a restart", Args: cobra.ExactArgs(1),
		Long: `Wait until a node, and every node that shares a range with it, is up and has caught
up. Run it before you stop a node, and again once you have started it. It reserves
nothing, so restart one node of a cell at a time.`,
		Example: "  cellstone node wait a1 && ssh a1 systemctl restart cellstone && cellstone node wait a1",
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := a.awaitNode(cmd.Context(), args[0]); err != nil {
				return cannot("wait for "+args[0], err)
			}
			return a.say(fields{"node": args[0], "ready": true}, "%s and its peers are up to date.", args[0])
		},
	}
}

func (a *app) awaitNode(ctx context.Context, name string) error {
	finder, err := a.finder()
	if err != nil {
		return err
	}
	ctx, cancel := a.within(ctx, nodeWaitTimeout)
	defer cancel()
	err = adminapi.Retry(ctx, a.progress, func(ctx context.Context) error {
		node, err := locateNode(ctx, finder, name)
		if err != nil {
			return err
		}
		name = node.FullName()
		err = adminapi.Client{Addr: node.Addr, Token: finder.Token, HTTP: finder.HTTP}.Ready(ctx, node.Name)
		if hasCode(err, adminapi.CodeNotJoined) { // Its own advice is for a new cell.
			return errors.New(node.Name + " is starting")
		}
		return err
	})
	if err != nil && ctx.Err() != nil {
		return fail(exitFailed, adminapi.CodeNotReady, "%v", err).advise("Stop no other node of its cell. `cellstone status` says more.")
	}
	return err
}

// locateNode looks beyond the cell that answers unless the name has that cell in it, because any other may have a namesake.
func locateNode(ctx context.Context, finder adminapi.Finder, name string) (node adminapi.NodeStatus, _ error) {
	finder.Scope = adminapi.OwnCell
	via, status, err := finder.Find(ctx)
	if err != nil {
		return node, err
	}
	if node, found := findNode(status, name); found && node.Name != name {
		return node, nil
	}
	if status, err = via.Status(ctx); err != nil {
		return node, err
	}
	if _, err := cellWith(status, "node", name, named(name)); err != nil {
		return node, err
	}
	if node, found := findNode(status, name); found {
		return node, nil
	}
	if status.HasQuorum() && (status.Directory == nil || status.Directory.Quorum) {
		return node, adminapi.Errorf(adminapi.NotFound, "unknown_node", "the fleet has no node %q", name)
	}
	return node, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "no cell that answers has a node %q", name)
}
