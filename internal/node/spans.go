package node

import (
	"context"
	"slices"

	"github.com/cellstone/cellstone/internal/fleet"
	"github.com/cellstone/cellstone/internal/keyspace"
	"github.com/cellstone/cellstone/internal/kv"
	"github.com/cellstone/cellstone/internal/wire"
)

// A fleetView is what a node knows of the other cells.
type fleetView interface {
	Map() *fleet.Map             // Nil until the node has been briefed.
	Refresh(ctx context.Context) // Gets one brief, unless ctx ends first.
}

// findSpans fills in an answer's code, spans and cells, and returns the parts of
// those spans that this cell holds.
func (d clientDoor) findSpans(ctx context.Context, q *wire.Locate, mayWait bool, routes *wire.Routes) (held []keyspace.Bounds) {
	m, code := d.fleetMap(ctx, q, mayWait)
	if routes.Code = code; code != kv.OK {
		return nil
	}
	self := d.member.Map().Name
	named := map[string]bool{}
	for _, s := range m.Spans {
		asked := q.Bounds(0)
		if s.Table != q.Table || s.Last < asked.First || asked.Last < s.First {
			continue
		}
		span := describeSpan(s)
		routes.Spans = append(routes.Spans, span)
		for _, c := range []wire.Copy{span.Home, span.Standby, span.Incoming} {
			if named[c.Cell] = true; c.Cell == self {
				held = append(held, keyspace.Bounds{Table: c.Table, First: max(s.First, asked.First), Last: min(s.Last, asked.Last)})
			}
		}
	}
	for _, c := range m.Cells {
		if q.Position == nil || named[c.Name] {
			routes.Cells = append(routes.Cells, wire.Cell{Name: c.Name, ID: c.CellID, Addrs: c.Addrs})
		}
	}
	return held
}

// fleetMap returns a map that has the table, or says why there is none.
func (d clientDoor) fleetMap(ctx context.Context, q *wire.Locate, mayWait bool) (*fleet.Map, kv.Code) {
	hasTable := func(m *fleet.Map) bool {
		return m != nil && slices.ContainsFunc(m.Spans, func(s fleet.Span) bool { return s.Table == q.Table })
	}
	wait := freshWait
	if m := d.fleet.Map(); !hasTable(m) {
		wait = unknownWait
	} else if !q.Fresh || !mayWait {
		return m, kv.OK
	}
	if !mayWait {
		return nil, kv.NoQuorum
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	d.fleet.Refresh(ctx)
	switch m := d.fleet.Map(); {
	case hasTable(m):
		return m, kv.OK
	case m == nil || len(m.Tables) == 0 || ctx.Err() != nil:
		return nil, kv.NoQuorum
	}
	return nil, kv.UnknownTable
}

func describeSpan(s fleet.Span) wire.Span {
	span := wire.Span{First: s.First, Last: s.Last, Epoch: uint64(s.Epoch), Revision: uint64(s.Revision), Home: wire.Copy(s.Home)}
	if s.Standby != nil {
		span.Standby = wire.Copy(s.Standby.Copy)
	}
	if s.Incoming != nil {
		span.Incoming = wire.Copy(s.Incoming.Copy)
	}
	return span
}
