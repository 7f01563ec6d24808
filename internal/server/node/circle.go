package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/auth/credentials"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/gossip"
)

// identity returns the name in a node's certificate. It has the cell's, because nothing
// keeps two cells from using one name.
func (c Config) identity(node string) string { return c.Cell + "/" + node }

// Circle implements credential manager.Fleet.
func (d *listeners) Circle() gossip.Circle {
	c := gossip.Circle{Directory: d.cfg.Directory, Cells: map[string][]string{}, NameOf: d.nameAt}
	for _, other := range d.operator.Cells() {
		if other.Name != d.cfg.Cell && other.Name != fleet.DirectoryCell && (!other.Retired || other.MayReturn) {
			c.Cells[other.Name] = other.Addrs
		}
	}
	c.CellsUnknown = !d.operator.KnowsCells()
	if d.cfg.Cell == fleet.DirectoryCell {
		c.Directory = nil
	}
	m := d.member.Map()
	if m == nil {
		c.UnmappedCell = d.cfg.Cell
		c.Cell = slices.DeleteFunc(slices.Clone(d.cfg.Join), func(addr string) bool { return addr == d.cfg.Advertise })
		return c
	}
	for _, n := range m.Nodes {
		_, inGroup := m.Group().ReplicaOn(n.ID)
		if n.Name == d.cfg.Name {
			c.InGroup = inGroup
			continue
		}
		if c.Cell = append(c.Cell, n.Addr); inGroup {
			c.Group = append(c.Group, n.Addr)
		}
	}
	return c
}

func (d *listeners) nameAt(addr string) string {
	if m := d.member.Map(); m != nil {
		if i := slices.IndexFunc(m.Nodes, func(n cell.Node) bool { return n.Addr == addr }); i >= 0 {
			return m.Nodes[i].Name
		}
	}
	return addr
}

// HasJoined implements credentials.Fleet.
func (d *listeners) HasJoined() bool { return d.member.HasIdentity() || d.member.Map() != nil }

// CellID implements credentials.Fleet.
func (d *listeners) CellID() string {
	if m := d.member.Map(); m != nil {
		return m.CellID
	}
	return ""
}

// Removals implements credential manager.Fleet. A node leaves its own removal to the others, so that
// it can still answer the operator who asked for it.
func (d *listeners) Removals() (removals []access.Removal) {
	m := d.member.Map()
	if m == nil {
		return nil
	}
	for _, r := range m.Removed {
		if r.Node != d.plane.self {
			removals = append(removals, access.Removal{Name: d.cfg.identity(r.Name), ID: fmt.Sprint(m.CellID, "/", r.Node)})
		}
	}
	return removals
}

// FindJob implements credentials.Fleet.
func (d *listeners) FindJob(ctx context.Context, name string) error {
	_, err := d.operator.Self().JobPage(ctx, adminapi.JobRequest{Name: name})
	return err
}

// FindNode implements credentials.Fleet. Nothing lists all certificates, so it never rules a name out.
func (d *listeners) FindNode(ctx context.Context, identity string) error {
	log, _ := d.events.List(ctx, adminapi.EventsRequest{})
	joined := func(e adminapi.Event) bool { return e.Action == credentials.ActionJoin && e.Subject == identity }
	if slices.ContainsFunc(log.Events, joined) {
		return nil
	}
	status, _ := d.operator.Self().Status(ctx)
	if status.Directory != nil {
		status.Nodes = append(status.Nodes, status.Directory.Nodes...)
	}
	if slices.ContainsFunc(status.Nodes, func(n adminapi.NodeStatus) bool { return n.Cell+"/"+n.Name == identity }) {
		return nil
	}
	return errors.New("neither `cellstone status` nor `cellstone events` shows such a node")
}
