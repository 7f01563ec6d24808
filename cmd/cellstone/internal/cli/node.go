package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// drainTimeout is long enough to move a full disk under the repair budget.
const drainTimeout = 24 * time.Hour

func (a *app) nodeCommand() *cobra.Command {
	return noun("node", "Run, restart, drain and remove nodes", a.runCommand(), a.nodeWaitCommand(), a.drainCommand(), a.removeCommand(), a.trustCommand(),
		a.nodeVouchCommand(), a.nodeAcceptTimeCommand(), a.nodeSalvageCommand())
}

func (a *app) drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "drain NODE", Short: "Move every replica off a node", Args: cobra.ExactArgs(1),
		Long: `Move every replica off a node, and wait until it holds none and runs no task. Its
services move, and its batch tasks run to their end. The cell does the
work, so Ctrl-C and --timeout end only the waiting. Run it again to watch.`,
	}
	cancel := cmd.Flags().Bool("cancel", false, "call the drain off, and let the node take replicas again")
	detach := cmd.Flags().Bool("detach", false, "do not wait")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		req := adminapi.DrainRequest{Node: args[0], Cancel: *cancel}
		var cellName string
		err := a.askAbout(cmd.Context(), req.Node, func(ctx context.Context, node contact) error {
			cellName, req.Node = node.cell(), node.ownName(req.Node)
			return node.Drain(ctx, req)
		})
		switch {
		case err != nil:
		case *cancel:
			err = a.say(fields{"node": req.Node, "draining": false}, "%s is no longer draining.", req.Node)
		case *detach:
			err = a.say(fields{"node": req.Node, "draining": true}, "%s is draining.", req.Node)
		default:
			err = afterChange("the node is draining", a.awaitDrain(cmd.Context(), cellName, req.Node))
		}
		return cannot("drain "+req.Node, err)
	}
	return cmd
}

func (a *app) awaitDrain(ctx context.Context, cellName, name string) error {
	finder, err := a.finder()
	if err != nil {
		return err
	}
	ctx, cancel := a.within(ctx, drainTimeout)
	defer cancel()
	if _, err := finder.Await(ctx, drained(cellName, name), a.progress); err != nil {
		return classify(err).advise("The drain goes on. Run this again to watch it, or add --cancel.")
	}
	return a.say(fields{"node": name, "draining": true, "replicas": 0}, "%s holds no replicas and runs no tasks. It can be stopped and removed.", name)
}

func drained(cellName, name string) adminapi.Goal {
	return func(status adminapi.Status) string {
		if !status.HasQuorumIn(cellName) {
			return "waiting for the metadata range"
		}
		node, _ := findNode(status, cellName+"/"+name)
		stopsWithIt := func(n adminapi.NodeStatus) bool { return n.Cell == cellName && n.Machine == name && n.Replicas > 0 }
		if i := slices.IndexFunc(status.AllNodes(), stopsWithIt); i >= 0 && node.Replicas == 0 {
			node = status.AllNodes()[i]
		}
		if node.Replicas == 0 {
			return awaitedTasks(status, cellName, node)
		}
		line := fmt.Sprintf("%s still holds %s", node.Name, count(node.Replicas, "replica"))
		if !node.Draining {
			return line + ", and is not draining"
		}
		for _, problem := range status.Problems {
			if problem.Code != "draining" && (status.Directory == nil || problem.Cell == cellName) { // That one only repeats the count.
				return line + "; " + problem.Message
			}
		}
		return line
	}
}

// awaitedTasks says why tasks keep a node from being stopped, or returns "".
func awaitedTasks(status adminapi.Status, cellName string, node adminapi.NodeStatus) string {
	schedulerIsSilent := slices.ContainsFunc(status.Cells, func(c adminapi.CellStatus) bool {
		return c.Name == cellName && c.Load != nil && c.Load.Pools == nil
	})
	switch {
	case node.Name == "" || cellName == fleet.DirectoryCell: // It has been removed, or never runs tasks.
		return ""
	case schedulerIsSilent:
		return "waiting for the scheduler to say whether " + node.Name + " runs any task"
	case !node.Draining:
		return node.Name + " is not draining"
	case node.Tasks > 0:
		return fmt.Sprintf("%s still runs %s; `cellstone job stop` ends a job sooner", node.Name, count(node.Tasks, "task"))
	case node.TakesTasks:
		return "waiting for the scheduler to learn of the drain"
	}
	return ""
}

func findNode(status adminapi.Status, name string) (adminapi.NodeStatus, bool) {
	nodes := status.AllNodes()
	i := slices.IndexFunc(nodes, named(name))
	if i < 0 {
		return adminapi.NodeStatus{}, false
	}
	return nodes[i], true
}

func (a *app) removeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "remove NODE", Short: "Forget a node that holds no replicas", Args: cobra.ExactArgs(1),
		Long: `Forget a node for good. Drain it first. In a local fleet, this also ends its process.

A node that is down may have writes that a trust gave up, if it had checkpoints
or there has been a trust since it last ran. Its removal then needs --accept-loss.`,
	}
	accept := cmd.Flags().Bool("accept-loss", false, "remove a node that is down, even if it may have writes that the cell lacks")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return cannot("remove "+args[0], a.remove(cmd.Context(), args[0], *accept))
	}
	return cmd
}

func (a *app) remove(ctx context.Context, name string, acceptLoss bool) error {
	err := a.askAbout(ctx, name, func(ctx context.Context, node contact) error {
		name = node.ownName(name)
		return node.otherThan(ctx, name).Remove(ctx, adminapi.RemoveRequest{Node: name, AcceptLoss: acceptLoss})
	})
	if err != nil {
		return err
	}
	if err := a.retire(name); err != nil {
		return afterChange("the node is removed", err)
	}
	return a.say(fields{"node": name, "removed": true}, "%s is no longer part of the cell.", name)
}

// retire keeps a local fleet from starting a removed node again.
func (a *app) retire(name string) error {
	local, err := a.localNodes()
	if _, ok := local[name]; !ok {
		return err
	}
	fleet, err := a.localFleet()
	if err != nil {
		return err
	}
	return fleet.Retire(name)
}
