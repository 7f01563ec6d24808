package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/control/membership"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/admission"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/server/clientconn"
)

// A sessionNode is the node as a client's session sees it.
type sessionNode struct {
	plane  *plane
	member *membership.Member
}

func (d sessionNode) Submit(ctx context.Context, requests []replica.Request) {
	d.plane.prefetcher.submit(ctx, d.plane.fleet.divert(requests))
}

func (d sessionNode) Shedders() admission.Shedders { return d.plane.gate.Shedders() }

func (d sessionNode) Traffic() *stats.Meter { return &d.plane.traffic }

func (d sessionNode) Replies() *clientconn.ReplyMemory { return &d.plane.replies }

func (d sessionNode) Frames() *clientconn.FrameMemory { return d.plane.frames }

func (d sessionNode) AgreedTime() kv.Timestamp {
	if now, agreed := d.plane.CellTime(); agreed {
		return kv.TimestampOf(now)
	}
	return 0
}

func (d sessionNode) AfterTurn(f func()) { d.plane.afterTurn = append(d.plane.afterTurn, f) }

// How long a Locate waits for news of a table that is unknown, or of one that is known.
const (
	unknownWait = time.Second
	freshWait   = 50 * time.Millisecond
)

func (d sessionNode) Locate(ctx context.Context, q wire.Locate, mayWait bool) (wire.Routes, error) {
	if q.Have != nil && mayWait {
		ctx, cancel := context.WithTimeout(ctx, wire.MaxHold)
		d.plane.board.awaitNews(ctx, *q.Have, d.plane.doubt)
		cancel()
	}
	routes := wire.Routes{Call: q.Call}
	var held []keyspace.Bounds
	switch {
	case q.Local != nil:
		held = append(held, q.Bounds(*q.Local))
	case d.plane.cfg.inFleet():
		held = d.findSpans(ctx, &q, mayWait, &routes)
	default:
		held, routes.Code = d.findTable(ctx, &q, mayWait)
	}
	m := d.member.Map()
	routes.CellID, routes.Cell = m.CellID, m.Name
	if q.AsksForContacts() {
		routes.Cells = d.contacts(m)
	}
	for _, bounds := range held {
		for _, lead := range freshest(m, bounds, d.plane.leads(bounds)) {
			routes.Ranges = append(routes.Ranges, route(m, lead))
		}
	}
	return routes, cmp.Or(ctx.Err(), d.plane.ctx.Err())
}

// contacts returns a few addresses of each cell, or none if the node has yet to learn of its fleet's cells.
func (d sessionNode) contacts(own *cell.Map) (cells []wire.Cell) {
	if d.plane.cfg.inFleet() {
		m := d.plane.fleet.Map()
		if m == nil || len(m.Cells) == 0 {
			return nil
		}
		for _, c := range m.Cells {
			if c.CellID != own.CellID {
				cells = append(cells, wire.Cell{Name: c.Name, ID: c.CellID, Addrs: c.Addrs})
			}
		}
	}
	return append(cells, wire.Cell{Name: own.Name, ID: own.CellID, Addrs: own.Contacts()})
}

// findTable calls a table unknown only on the metadata range's word.
func (d sessionNode) findTable(ctx context.Context, q *wire.Locate, mayWait bool) ([]keyspace.Bounds, kv.Code) {
	table, known := d.member.Map().Table(q.Table)
	if !known && !mayWait {
		return nil, kv.NoQuorum
	} else if !known {
		ctx, cancel := context.WithTimeout(ctx, unknownWait)
		defer cancel()
		m, err := d.member.Refresh(ctx)
		if err != nil {
			return nil, kv.NoQuorum
		}
		if table, known = m.Table(q.Table); !known {
			return nil, kv.UnknownTable
		}
	}
	return []keyspace.Bounds{q.Bounds(table.ID)}, kv.OK
}

// freshest lays what the local replicas know over the map, within bounds.
func freshest(m *cell.Map, bounds keyspace.Bounds, local []multiraft.Lead) []multiraft.Lead {
	var mapped []multiraft.Lead
	for _, p := range m.Ranges {
		if !p.Bounds.Overlaps(bounds) || slices.ContainsFunc(local, func(l multiraft.Lead) bool {
			return l.Range.Bounds.Overlaps(p.Bounds) && l.Range.Generation >= p.Generation
		}) {
			continue
		}
		lead := multiraft.Lead{Range: p.Range, Leader: p.Leader}
		local = slices.DeleteFunc(local, func(l multiraft.Lead) bool {
			if l.Range.ID == p.ID {
				lead.Leader, lead.Term = l.Leader, l.Term
			}
			return l.Range.Bounds.Overlaps(p.Bounds)
		})
		mapped = append(mapped, lead)
	}
	leads := append(mapped, local...)
	slices.SortFunc(leads, func(a, b multiraft.Lead) int { return cmp.Compare(a.Range.Bounds.First, b.Range.Bounds.First) })
	return leads
}

func route(m *cell.Map, lead multiraft.Lead) wire.Route {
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
