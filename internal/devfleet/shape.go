package devfleet

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/cell"
)

const (
	firstCell   = "east-1"
	firstRegion = "east"

	replicas = 3 // Of the default table.
	maxNodes = 2000
)

// A Shape says how many of everything a fleet has.
type Shape struct {
	Cells   int `json:"cells"`
	Nodes   int `json:"nodes"`   // In each cell's checkout pool.
	Batch   int `json:"batch"`   // In each cell's batch pool.
	Domains int `json:"domains"` // In each cell.
}

// DefaultShape is the fleet that `dev up` starts with no flags.
var DefaultShape = Shape{Cells: 1, Nodes: 6, Batch: 2, Domains: 3}

func (s Shape) String() string {
	return fmt.Sprintf("--cells %d --nodes %d --batch %d --domains %d", s.Cells, s.Nodes, s.Batch, s.Domains)
}

func (s Shape) validate() error {
	switch {
	case s.Cells != 1:
		return invalid("this version runs one cell, not %d", s.Cells)
	case s.Nodes < replicas:
		return invalid("%d replicas need at least %[1]d nodes, not %d", replicas, s.Nodes)
	case s.Domains < replicas:
		return invalid("%d replicas need at least %[1]d domains, not %d", replicas, s.Domains)
	case s.Batch < 0:
		return invalid("the batch pool cannot have %d nodes", s.Batch)
	case s.Nodes > maxNodes-s.Batch:
		return invalid("a local fleet has at most %d nodes", maxNodes)
	}
	return nil
}

// grow appends count nodes to a pool. They go into the domain given, or else
// round the shape's domains. They have no addresses yet.
func (s *state) grow(pool, domain string, count int) {
	have := 0
	for _, node := range slices.Concat(s.Nodes, s.Retired) {
		if node.Pool == pool {
			have++
		}
	}
	letter := map[string]string{cell.PoolCheckout: "n", cell.PoolBatch: "b"}[pool]
	for i := have; i < have+count; i++ {
		node := Node{Name: fmt.Sprintf("%s-%s%d", firstCell, letter, i+1), Cell: firstCell, Region: firstRegion, Pool: pool, Domain: domain}
		if domain == "" {
			node.Domain = fmt.Sprintf("rack-%d", i%s.Shape.Domains+1)
		}
		s.Nodes = append(s.Nodes, node)
	}
}

// isIn reports whether a target names the node, its domain, its cell or its region.
func (n Node) isIn(target string) bool {
	return target == n.Name || target == n.Cell+"/"+n.Domain || target == n.Cell || target == n.Region
}

// resolve returns the nodes in any of the targets, each once.
func resolve(nodes []Node, targets []string) (found []Node, err error) {
	if len(targets) == 0 {
		return nil, invalid("no target was given")
	}
	for _, target := range targets {
		if !slices.ContainsFunc(nodes, func(n Node) bool { return n.isIn(target) }) {
			first := nodes[0]
			examples := []string{first.Name, first.Cell + "/" + first.Domain, first.Cell, first.Region}
			return nil, invalid("%q is no node, domain, cell or region of this fleet (such as %s)", target, strings.Join(examples, ", "))
		}
	}
	for _, node := range nodes {
		if slices.ContainsFunc(targets, node.isIn) {
			found = append(found, node)
		}
	}
	return found, nil
}

// Names returns the names of nodes.
func Names(nodes []Node) []string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = node.Name
	}
	return names
}
