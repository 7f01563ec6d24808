package node

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/cellstone/cellstone/internal/control/membership"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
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
	var shared fleet.SharedTable
	switch {
	case q.Local != nil:
		held = append(held, q.Bounds(*q.Local))
	case d.plane.cfg.inFleet():
		held, shared = d.findSpans(ctx, &q, mayWait, &routes)
	default:
		held, routes.Code = d.findTable(ctx, &q, mayWait, &routes)
		if q.Inventory {
			routes.Inventory = describeInventory(q.Table, d.member.Map().InventoryLayout, nil)
		}
	}
	m := d.member.Map()
	routes.CellID, routes.Cell = m.CellID, m.Name
	if q.AsksForContacts() {
		routes.Cells = d.contacts(m)
	}
	d.plane.routes.Fill(ctx, &routes, d, &q, held, mayWait)
	if shared.Name != "" {
		useAliases(&routes, shared)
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
func (d sessionNode) findTable(ctx context.Context, q *wire.Locate, mayWait bool, routes *wire.Routes) ([]keyspace.Bounds, kv.Code) {
	m := d.member.Map()
	table, known := m.Table(q.Table)
	if !known && !mayWait {
		return nil, kv.NoQuorum
	} else if !known {
		ctx, cancel := context.WithTimeout(ctx, unknownWait)
		defer cancel()
		var err error
		if m, err = d.member.Refresh(ctx); err != nil {
			return nil, kv.NoQuorum
		}
		if table, known = m.Table(q.Table); !known {
			return nil, kv.UnknownTable
		}
	}
	outrankDropped(routes, m, &table)
	return []keyspace.Bounds{q.Bounds(table.ID)}, kv.OK
}

// outrankDropped gives a table of a cell that stands alone a span, if it has the name of one that was dropped. A client
// that knew the dropped table gives it up only for a newer span. Table IDs are in no order, so the drops are counted.
func outrankDropped(routes *wire.Routes, m *cell.Map, table *cell.Table) {
	var drops uint64
	for i := range m.Tables {
		if m.Tables[i].Name == table.Name && m.Tables[i].ID != table.ID {
			drops++
		}
	}
	if drops > 0 {
		routes.Spans = []wire.Span{wire.Span{Last: math.MaxUint64, Epoch: 1, Home: wire.Copy{Cell: m.Name, Table: table.ID}}.AfterDrops(drops)}
		routes.Cells = []wire.Cell{{Name: m.Name, ID: m.CellID}}
	}
}

func (d sessionNode) Map() *cell.Map { return d.member.Map() }

func (d sessionNode) Leads(bounds keyspace.Bounds) []multiraft.Lead { return d.plane.leads(bounds) }
