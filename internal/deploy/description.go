// Package deploy brings a fleet up from one description. It turns the description into each node's settings, keeps the
// fleet's secrets in a folder on the operator's workstation, and founds the cells. docs/operations/deploy.md is the guide.
package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
)

const (
	defaultPort = "7400"
	replicas    = 3 // Of the default table, and so the fewest domains that a cell can have.
)

// A Description is the file that an operator writes.
type Description struct {
	Settings  Settings                   `yaml:"settings"`
	Directory *CellDescription           `yaml:"directory"` // Its domains are regions. Nil for a cell that stands alone.
	Cells     map[string]CellDescription `yaml:"cells"`
}

// A CellDescription lists the machines of one cell.
type CellDescription struct {
	Region   string   `yaml:"region"`
	Settings Settings `yaml:"settings"`
	Nodes    Domains  `yaml:"nodes"`
	Batch    Domains  `yaml:"batch"`
}

// Domains gives the address of each node, by its domain and then by its name.
type Domains map[string]map[string]string

// Settings are lines of a node's configuration file.
type Settings map[string]yaml.Node

// A Cell is a cell of a fleet, or its directory.
type Cell struct {
	Name     string
	Nodes    []Node   // The first few are checkout nodes in different domains.
	Settings Settings // The cell's own, and the fleet's where it has none.
}

// A Node is one process of a cell.
type Node struct {
	Name, Region, Domain, Pool, Addr string
}

func (c Cell) isDirectory() bool { return c.Name == fleet.DirectoryCell }

// Addrs returns the addresses of all the nodes of some cells.
func Addrs(cells ...Cell) (addrs []string) {
	for _, c := range cells {
		for _, node := range c.Nodes {
			addrs = append(addrs, node.Addr)
		}
	}
	return addrs
}

// Seeds returns the addresses to give a client: three of the first cell, which is where its carts go, and one of each other cell.
// So a client can still start when any one machine, cell or region is lost.
func Seeds(cells []Cell) []string {
	addrs := Addrs(cells[0])[:replicas]
	for _, c := range cells[1:] {
		if !c.isDirectory() {
			addrs = append(addrs, c.Nodes[0].Addr)
		}
	}
	return addrs
}

// Plan checks a description, and returns its cells in order of name, followed by the directory.
func (d Description) Plan() (cells []Cell, err error) {
	switch _, reserved := d.Cells[fleet.DirectoryCell]; {
	case len(d.Cells) == 0:
		return nil, errors.New("it has no cells")
	case reserved:
		return nil, errors.New("no cell may be named directory; describe the directory beside cells, and not under it")
	case len(d.Cells) > 1 && d.Directory == nil:
		return nil, errors.New("a fleet of several cells needs a directory")
	case d.Directory != nil && (d.Directory.Region != "" || len(d.Directory.Batch) > 0):
		return nil, errors.New("the directory has no region and no batch nodes; list its nodes by region, under nodes")
	}
	described, names := maps.Clone(d.Cells), slices.Sorted(maps.Keys(d.Cells))
	if d.Directory != nil {
		described[fleet.DirectoryCell] = *d.Directory
		names = append(names, fleet.DirectoryCell)
	}
	for _, name := range names {
		c, err := described[name].plan(name, d.Settings)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		cells = append(cells, c)
	}
	return cells, checkUnique(cells)
}

func (d CellDescription) plan(name string, common Settings) (Cell, error) {
	c := Cell{Name: name, Settings: Settings{}}
	maps.Copy(c.Settings, common)
	maps.Copy(c.Settings, d.Settings)
	storageDomains := map[string]bool{}
	for _, node := range slices.Concat(d.Nodes.interleave(cell.PoolCheckout), d.Batch.interleave(cell.PoolBatch)) {
		node.Region = d.Region
		if c.isDirectory() {
			node.Region = node.Domain
		}
		var err error
		node.Addr, err = completeAddr(node)
		if err := cmp.Or(checkName("cell", name), checkName("region", node.Region), checkName("domain", node.Domain), checkName("node", node.Name), err); err != nil {
			return c, err
		}
		if node.Pool == cell.PoolCheckout {
			storageDomains[node.Domain] = true
		}
		c.Nodes = append(c.Nodes, node)
	}
	if len(storageDomains) < replicas {
		return c, fmt.Errorf("it needs nodes in at least %d domains, and has them in %d", replicas, len(storageDomains))
	}
	return c, c.Settings.checkNoneIsDerived()
}

// interleave takes a node from each domain in turn, so that the first few do not fail together.
func (d Domains) interleave(pool string) (nodes []Node) {
	turn := map[Node]int{}
	for _, domain := range slices.Sorted(maps.Keys(d)) {
		for i, name := range slices.Sorted(maps.Keys(d[domain])) {
			node := Node{Name: name, Domain: domain, Pool: pool, Addr: d[domain][name]}
			nodes, turn[node] = append(nodes, node), i
		}
	}
	slices.SortStableFunc(nodes, func(a, b Node) int { return turn[a] - turn[b] })
	return nodes
}

var (
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`) // A node's name is also that of a folder.
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9._-]*[A-Za-z][A-Za-z0-9._-]*$`)
)

func checkName(kind, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("a %s needs a name of 1 to 63 letters, digits, dots, dashes and underscores that begins with a letter or a digit, and %q is none", kind, name)
	}
	return nil
}

// completeAddr adds the default port to an address that has none.
func completeAddr(node Node) (string, error) {
	host, port, err := net.SplitHostPort(node.Addr)
	if err != nil {
		host, port = node.Addr, defaultPort
	}
	ip, _ := netip.ParseAddr(host)
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil || number == 0 || ip.IsUnspecified() || !ip.IsValid() && !hostPattern.MatchString(host) {
		return "", fmt.Errorf("%s needs the host, or the host:port, at which others reach it, and %q is neither", node.Name, node.Addr)
	}
	return net.JoinHostPort(strings.ToLower(host), strconv.FormatUint(number, 10)), nil
}

func checkUnique(cells []Cell) error {
	names, owners := map[string]bool{}, map[string]string{}
	for _, c := range cells {
		for _, node := range c.Nodes {
			if names[node.Name] {
				return fmt.Errorf("two nodes are named %s, and a name must be unique in the fleet", node.Name)
			}
			if owner, taken := owners[node.Addr]; taken {
				return fmt.Errorf("%s and %s both have the address %s", owner, node.Name, node.Addr)
			}
			names[node.Name], owners[node.Addr] = true, node.Name
		}
	}
	return nil
}
