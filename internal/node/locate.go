package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/cell"
	"github.com/cellstone/cellstone/internal/host"
	"github.com/cellstone/cellstone/internal/keyspace"
	"github.com/cellstone/cellstone/internal/kv"
	"github.com/cellstone/cellstone/internal/membership"
	"github.com/cellstone/cellstone/internal/replica"
	"github.com/cellstone/cellstone/internal/wire"
)

const (
	// firstEpoch is the epoch of a span that has never failed over.
	firstEpoch = 1

	refreshTimeout = time.Second
)

// A clientDoor is the node as a client's session sees it.
type clientDoor struct {
	plane  *plane
	member *membership.Member
}

func (d clientDoor) Submit(ctx context.Context, requests []replica.Request) {
	put(ctx, d.plane.loop, d.plane.requests, requests)
}

func (d clientDoor) AfterTurn(f func()) { d.plane.afterTurn = append(d.plane.afterTurn, f) }

func (d clientDoor) Locate(ctx context.Context, q wire.Locate) (wire.Routes, error) {
	m, table, code := d.findTable(ctx, q)
	routes := wire.Routes{Call: q.Call, Code: code, CellID: m.CellID, Cell: m.Name, Epoch: firstEpoch}
	if code != kv.OK {
		return routes, nil
	}
	bounds := keyspace.Whole(table.ID)
	if q.Position != nil {
		bounds.First, bounds.Last = *q.Position, *q.Position
	}
	local, err := ask(ctx, d.plane.loop, func(h *host.Host) []host.Lead { return h.Locate(bounds) })
	for _, lead := range freshest(m, bounds, local) {
		routes.Ranges = append(routes.Ranges, route(m, lead))
	}
	return routes, err
}

// findTable calls a table unknown only on the cell group's word.
func (d clientDoor) findTable(ctx context.Context, q wire.Locate) (*cell.Map, cell.Table, kv.Code) {
	cached, name := d.member.Map(), q.Table
	if q.Local != nil {
		return cached, cell.Table{ID: *q.Local}, kv.OK
	}
	if table, ok := cached.Table(name); ok {
		return cached, table, kv.OK
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	m, err := d.member.Refresh(ctx)
	if err != nil {
		return cached, cell.Table{}, kv.NoQuorum
	}
	if table, ok := m.Table(name); ok {
		return m, table, kv.OK
	}
	return m, cell.Table{}, kv.UnknownTable
}

// freshest lays what the local replicas know over the map, within bounds.
func freshest(m *cell.Map, bounds keyspace.Bounds, local []host.Lead) []host.Lead {
	var mapped []host.Lead
	for _, p := range m.Ranges {
		if !p.Bounds.Overlaps(bounds) || slices.ContainsFunc(local, func(l host.Lead) bool {
			return l.Range.Bounds.Overlaps(p.Bounds) && l.Range.Generation >= p.Generation
		}) {
			continue
		}
		lead := host.Lead{Range: p.Range, Leader: p.Leader}
		local = slices.DeleteFunc(local, func(l host.Lead) bool {
			if l.Range.ID == p.ID {
				lead.Leader, lead.Term = l.Leader, l.Term
			}
			return l.Range.Bounds.Overlaps(p.Bounds)
		})
		mapped = append(mapped, lead)
	}
	leads := append(mapped, local...)
	slices.SortFunc(leads, func(a, b host.Lead) int { return cmp.Compare(a.Range.Bounds.First, b.Range.Bounds.First) })
	return leads
}

func route(m *cell.Map, lead host.Lead) wire.Route {
	r := wire.Route{Range: uint64(lead.Range.ID), Bounds: lead.Range.Bounds, Generation: uint64(lead.Range.Generation), Term: lead.Term}
	for _, id := range lead.Range.Voters() {
		if node, ok := m.Node(id.Node()); ok {
			r.Replicas = append(r.Replicas, wire.Endpoint{Name: node.Name, Addr: node.Addr})
			if node.ID == lead.Leader {
				r.Leader = node.Name
			}
		}
	}
	return r
}
