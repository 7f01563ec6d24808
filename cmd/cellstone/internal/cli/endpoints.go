package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/server/console"
	"github.com/cellstone/cellstone/internal/server/monitoring/metrics"
)

// An endpoint is a node, which serves every protocol at one address.
type endpoint struct {
	Name  string             `json:"name"`
	Cell  string             `json:"cell"`
	Addr  string             `json:"addr"`
	State adminapi.NodeState `json:"state"`
}

func (a *app) endpointsCommand() *cobra.Command {
	return a.askCommand("endpoints", "Show how browsers and programs reach a live node, and list every node", "find a live node", a.showEndpoints)
}

func (a *app) showEndpoints(ctx context.Context, node contact) error {
	status, err := node.fleetStatus(ctx)
	if err != nil {
		return err
	}
	var nodes []endpoint
	for _, n := range status.Nodes {
		nodes = append(nodes, endpoint{Name: n.Name, Cell: n.Cell, Addr: n.Addr, State: n.State})
	}
	addr := node.Addr
	if node.cell() == fleet.DirectoryCell { // Its nodes serve no keys.
		i := slices.IndexFunc(nodes, func(n endpoint) bool { return n.State == adminapi.Live })
		if i < 0 {
			return fail(exitRefused, "unreachable", "only the directory answers")
		}
		addr = nodes[i].Addr
	}
	url := adminapi.URL(addr, node.Token)
	page := console.URL(url, node.Token)
	object := fields{"console": page, "http": url, "grpc": addr, "redis": addr, "metrics": url + metrics.Path, "token": node.Token, "nodes": list(nodes)}
	return a.print(object, func(w io.Writer) {
		for _, name := range []string{"console", "http", "grpc", "redis", "metrics", "token"} {
			fmt.Fprintf(w, "%-8s %s\n", name, object[name])
		}
		fmt.Fprintln(w)
		columns(w, "NODE CELL ADDR STATE", nodes, func(n endpoint) []any { return []any{n.Name, n.Cell, n.Addr, n.State} })
	})
}
