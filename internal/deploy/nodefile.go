package deploy

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/cellstone/cellstone/internal/model/cell"
)

const (
	// JoinAddrs is how many nodes of its cell each node is told of.
	JoinAddrs = 5

	// DirectorySilence suits peers that are regions apart.
	DirectorySilence = time.Second

	// loneSigners is how many nodes of a cell that stands alone sign certificates.
	loneSigners = 3

	installedAuthority = "/etc/cellstone/" + authorityDir
	defaultDataDir     = "/var/lib/cellstone"
)

// derivedSettings follow from the description, or would undo its TLS.
var derivedSettings = []string{
	"name", "cell", "region", "domain", "pool", "advertise", "join", "directory", "authority", "join-token", "insecure", "token", "node-secret",
}

func (s Settings) checkNoneIsDerived() error {
	for _, name := range derivedSettings {
		if value, given := s[name]; given {
			return fmt.Errorf("line %d: %s cannot be among the settings, because the description decides it", value.Line, name)
		}
	}
	return nil
}

// isSigner reports whether the ith node of a cell gets the authority.
func isSigner(cells []Cell, c Cell, i int) bool {
	return c.isDirectory() || len(cells) == 1 && i < loneSigners
}

// nodeFile returns the configuration file of the ith node of a cell.
func nodeFile(cells []Cell, c Cell, i int, joinToken string) ([]byte, error) {
	node := c.Nodes[i]
	lines := map[string]any{
		"name": node.Name, "cell": c.Name, "region": node.Region, "domain": node.Domain, "pool": node.Pool,
		"listen": node.Addr, "advertise": node.Addr, "data-dir": defaultDataDir, "join": Addrs(c)[:min(JoinAddrs, len(c.Nodes))],
	}
	if c.isDirectory() {
		lines["silence"], lines["join"] = DirectorySilence.String(), Addrs(c)
	} else if directory := slices.IndexFunc(cells, Cell.isDirectory); directory >= 0 {
		lines["directory"] = Addrs(cells[directory])
	}
	if isSigner(cells, c, i) {
		lines["authority"] = installedAuthority
	} else {
		lines["join-token"] = joinToken
	}
	for name, value := range c.Settings {
		lines[name] = textOf(&value)
	}
	if c.isDirectory() || node.Pool != cell.PoolCheckout {
		delete(lines, "processes") // It holds no tables, and would refuse to run several.
	}
	text, err := yaml.Marshal(lines)
	return append([]byte("# `cellstone fleet prepare` wrote this file. Change the fleet's description, and run it again.\n"), text...), err
}

// textOf returns a setting's text, or a list of texts, which is all that a node reads of it. An alias would mean nothing in another file.
func textOf(value *yaml.Node) any {
	value = cmp.Or(value.Alias, value)
	if value.Kind != yaml.SequenceNode {
		return value.Value
	}
	var items []any
	for _, item := range value.Content {
		items = append(items, cmp.Or(item.Alias, item).Value)
	}
	return items
}
