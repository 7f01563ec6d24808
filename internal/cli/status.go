package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/devfleet"
)

// askCommand returns a command that takes no argument and changes nothing.
func (a *app) askCommand(name, short, action string, run func(context.Context, contact) error) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return cannot(action, a.ask(cmd.Context(), func(ctx context.Context, node contact) error {
				return unanswered(exitRefused, run(ctx, node))
			}))
		},
	}
}

func (a *app) statusCommand() *cobra.Command {
	return a.askCommand("status", "Say how the fleet is, even without a quorum", "get the status", func(_ context.Context, node contact) error {
		status := node.status
		status.Cells, status.Nodes, status.Problems = list(status.Cells), list(status.Nodes), list(status.Problems)
		local, err := a.localNodes()
		if err != nil {
			return err
		}
		for i, node := range status.Nodes {
			status.Nodes[i].PID, status.Nodes[i].DataDir = local[node.Name].Process.PID, local[node.Name].DataDir
		}
		return a.print(status, func(w io.Writer) { writeStatus(w, status, local) })
	})
}

// localNodes returns the nodes of a local fleet by name, and none of a real one.
func (a *app) localNodes() (map[string]devfleet.Node, error) {
	fleet, err := a.localFleet()
	if fleet == nil {
		return nil, err
	}
	nodes, err := fleet.Nodes()
	byName := map[string]devfleet.Node{}
	for _, node := range nodes {
		byName[node.Name] = node
	}
	return byName, err
}

func writeStatus(w io.Writer, status admin.Status, local map[string]devfleet.Node) {
	fmt.Fprintln(w, status.Verdict)
	for _, problem := range status.Problems {
		fmt.Fprintf(w, "  %s (%s)\n", problem.Message, problem.Code)
	}
	fmt.Fprintln(w)
	columns(w, "CELL REGION RANGES CAN-LOSE", status.Cells, func(c admin.CellStatus) []any {
		return []any{c.Name, c.Region, c.Ranges, margin(c)}
	})
	fmt.Fprintln(w)
	heading := "NODE DOMAIN POOL STATE REPLICAS LEADERS SIZE ADDR"
	if local != nil {
		heading += " PROCESS"
	}
	columns(w, heading, status.Nodes, func(n admin.NodeStatus) []any {
		state := string(n.State)
		if n.Draining {
			state += ", draining"
		}
		row := []any{n.Name, n.Cell + "/" + n.Domain, n.Pool, state, n.Replicas, n.Leaders, size(n.Bytes), n.Addr}
		if node, ok := local[n.Name]; ok {
			row = append(row, fmt.Sprintf("%d %s", node.Process.PID, node.Process.State()))
		}
		return row
	})
	fmt.Fprintf(w, "\nSo far: %s, %s repaired.\n", count(status.Elections, "election"), size(status.RepairBytes))
}

func margin(c admin.CellStatus) string {
	switch {
	case !c.Quorum:
		return "no quorum"
	case c.CanLose < 0:
		return "a range has lost its majority"
	}
	return count(c.CanLose, "more node")
}

func (a *app) rangesCommand() *cobra.Command {
	var table string
	cmd := a.askCommand("ranges", "List the ranges and the nodes that hold them", "list the ranges", func(ctx context.Context, node contact) error {
		ranges, err := node.Ranges(ctx)
		if err != nil {
			return err
		}
		if table != "" {
			if ranges = slices.DeleteFunc(ranges, func(r admin.RangeStatus) bool { return r.Table != table }); len(ranges) == 0 {
				return fail(exitInvalid, "unknown_table", "there is no table %q", table)
			}
		}
		return a.print(fields{"ranges": list(ranges)}, func(w io.Writer) { writeRanges(w, ranges) })
	})
	cmd.Flags().StringVar(&table, "table", "", "only the ranges of the table with this `name`")
	return cmd
}

func writeRanges(w io.Writer, ranges []admin.RangeStatus) {
	columns(w, "RANGE TABLE FIRST LAST SIZE LEADER REPLICAS", ranges, func(r admin.RangeStatus) []any {
		replicas := strings.Join(r.Replicas, " ")
		if len(r.Learners) > 0 {
			replicas += " (learning: " + strings.Join(r.Learners, " ") + ")"
		}
		return []any{r.ID, cmp.Or(r.Table, "(cell group)"), r.First, r.Last, size(r.Bytes), cmp.Or(r.Leader, "none"), replicas}
	})
}

func (a *app) endpointsCommand() *cobra.Command {
	return a.askCommand("endpoints", "Show how programs reach a live node", "find a live node", func(_ context.Context, node contact) error {
		url := "http://" + node.Addr
		return a.say(fields{"http": url, "grpc": node.Addr, "token": node.Token}, "http   %s\ngrpc   %s\ntoken  %s", url, node.Addr, node.Token)
	})
}
