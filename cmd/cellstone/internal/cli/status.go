package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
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
	return a.askCommand("status", "Say how the fleet is, even without a quorum", "get the status", func(ctx context.Context, node contact) error {
		status, err := node.fleetStatus(ctx)
		if err != nil {
			return err
		}
		local, err := a.localNodes()
		if err != nil {
			return err
		}
		status.Cells, status.Problems = list(status.Cells), list(status.Problems)
		status.Nodes = withProcesses(status.Nodes, local, status.Cells)
		if d := status.Directory; d != nil {
			d.Nodes = withProcesses(d.Nodes, local, []adminapi.CellStatus{{Name: fleet.DirectoryCell, Silent: len(d.Nodes) == 0}})
		}
		return a.print(status, func(w io.Writer) { writeStatus(w, status, local) })
	})
}

// withProcesses adds what a local fleet knows of its nodes, which for a silent
// cell may be all that anybody does.
func withProcesses(nodes []adminapi.NodeStatus, local map[string]localfleet.Node, cells []adminapi.CellStatus) []adminapi.NodeStatus {
	for _, name := range slices.Sorted(maps.Keys(local)) {
		n := local[name]
		i := slices.IndexFunc(cells, func(c adminapi.CellStatus) bool { return c.Name == n.Cell && c.Silent })
		if i >= 0 && !slices.ContainsFunc(nodes, func(listed adminapi.NodeStatus) bool { return listed.Name == name }) {
			nodes = append(nodes, adminapi.NodeStatus{Name: name, Cell: n.Cell, Domain: n.Domain, Pool: n.Pool, Addr: n.Addr, State: cells[i].SilentState()})
		}
	}
	for i, node := range nodes {
		nodes[i].PID, nodes[i].DataDir = local[node.Name].Process.PID, local[node.Name].DataDir
	}
	return list(nodes)
}

// localNodes returns the nodes of a local fleet by name, and none of a real one.
func (a *app) localNodes() (map[string]localfleet.Node, error) {
	fleet, err := a.localFleet()
	if fleet == nil {
		return nil, err
	}
	nodes, err := fleet.Nodes()
	byName := map[string]localfleet.Node{}
	for _, node := range nodes {
		byName[node.Name] = node
	}
	return byName, err
}

func writeStatus(w io.Writer, status adminapi.Status, local map[string]localfleet.Node) {
	fmt.Fprintln(w, status.Verdict)
	for _, problem := range status.Problems {
		fmt.Fprintf(w, "  %s (%s)\n", problem.Message, problem.Code)
	}
	if !status.Settled && len(status.Problems) == 0 {
		fmt.Fprintln(w, "  No problem is known. Leaders and replicas take a while to spread evenly after a node starts, returns or recovers.")
	}
	fmt.Fprintln(w)
	writeCells(w, status)
	if len(status.Streams) > 0 {
		fmt.Fprintln(w)
		writeStreams(w, status.Streams)
	}
	if len(status.Backfills) > 0 {
		fmt.Fprintln(w)
		writeBackfills(w, status.Backfills)
	}
	writeFailovers(w, status)
	if status.Policy != nil {
		fmt.Fprintln(w)
		writePolicy(w, *status.Policy)
	}
	if len(status.StandingWords) > 0 {
		fmt.Fprintln(w)
		writeStandingWords(w, status.StandingWords)
	}
	writeHeadroom(w, status)
	fmt.Fprintln(w)
	writeNodes(w, status.AllNodes(), local)
	writeTaskExposures(w, status.Nodes)
	fmt.Fprintf(w, "\nSo far: %s, %s repaired.\n", count(status.Elections, "election"), size(status.RepairBytes))
}

func writeCells(w io.Writer, status adminapi.Status) {
	if status.Directory == nil {
		columns(w, "CELL REGION RANGES CAN-LOSE", status.Cells, func(c adminapi.CellStatus) []any {
			return []any{c.Name, c.Region, c.Ranges, margin(c)}
		})
		return
	}
	columns(w, "CELL REGION DUTY HOMES STANDBYS RANGES CAN-LOSE", status.Cells, func(c adminapi.CellStatus) []any {
		return []any{c.Name, c.Region, cmp.Or(c.Duty, "registering"), c.Homes, c.Standbys, c.Ranges, margin(c)}
	})
}

func writeNodes(w io.Writer, nodes []adminapi.NodeStatus, local map[string]localfleet.Node) {
	heading := "NODE DOMAIN POOL STATE REPLICAS LEADERS SIZE ADDR VERSION"
	if local != nil {
		heading += " PROCESS"
	}
	columns(w, heading, nodes, func(n adminapi.NodeStatus) []any {
		state := string(n.State)
		if n.Sick != "" {
			state += ", sick (" + string(n.Sick) + ")"
		}
		if n.Draining {
			state += ", draining"
		}
		pool := n.Pool
		if n.Loan != "" {
			pool += " (loan " + n.Loan + ")"
		}
		row := []any{n.Name, n.Cell + "/" + n.Domain, pool, state, n.Replicas, n.Leaders, size(n.Bytes), n.Addr, cmp.Or(n.Version, "-")}
		if node, ok := local[n.Name]; ok {
			row = append(row, describeProcess(node))
		}
		return row
	})
}

// writeTaskExposures names the nodes that do not keep their tasks apart, in one line for each reason.
func writeTaskExposures(w io.Writer, nodes []adminapi.NodeStatus) {
	names := map[string][]string{}
	for _, n := range nodes {
		if n.TaskExposure != "" {
			names[n.TaskExposure] = append(names[n.TaskExposure], n.Name)
		}
	}
	for _, exposure := range slices.Sorted(maps.Keys(names)) {
		where := names[exposure][0]
		if others := len(names[exposure]) - 1; others > 0 {
			where += " and " + count(others, "other node")
		}
		fmt.Fprintf(w, "\nTasks are not kept apart on %s: %s.\n", where, exposure)
	}
}

func margin(c adminapi.CellStatus) string {
	switch {
	case c.Silent:
		return "no answer"
	case !c.Quorum:
		return "no quorum"
	case c.CanLose < 0:
		return "a range has lost its majority"
	}
	return count(c.CanLose, "more node")
}
