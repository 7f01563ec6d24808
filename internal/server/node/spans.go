package node

import (
	"cmp"
	"context"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// findSpans fills in an answer's code, spans and cells, and returns the parts of
// those spans that this cell holds. If it returns a shared table, the whole answer must then be given to useAliases.
func (d sessionNode) findSpans(ctx context.Context, q *wire.Locate, mayWait bool, routes *wire.Routes) (held []keyspace.Bounds, shared fleet.SharedTable) {
	m, code := d.plane.fleet.mapWith(ctx, q, mayWait)
	if routes.Code = code; code != kv.OK {
		return nil, shared
	}
	shared, _ = m.SharedTable(q.Table)
	stored := cmp.Or(shared.Group, q.Table)
	self := d.member.Map().Name
	named := map[string]bool{}
	for _, s := range m.Spans {
		asked := q.Bounds(0)
		if s.Table != stored || s.Last < asked.First || asked.Last < s.First {
			continue
		}
		span := describeSpan(s).AfterDrops(m.DropsOf(q.Table))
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
	if q.Inventory {
		routes.Inventory = describeInventory(q.Table, m.InventoryLayout, m.Cells)
	}
	return held, shared
}

// useAliases replaces the IDs of a group's copies with those by which a shared table's clients know them.
func useAliases(routes *wire.Routes, shared fleet.SharedTable) {
	for i := range routes.Spans {
		s := &routes.Spans[i]
		s.Revision += shared.Revision.Count() // Clients must take in a new Number too.
		for _, c := range []*wire.Copy{&s.Home, &s.Standby, &s.Incoming} {
			if c.Cell != "" {
				c.Table = shared.Alias(c.Table)
			}
		}
	}
	for i := range routes.Ranges {
		bounds := &routes.Ranges[i].Bounds
		bounds.Table = shared.Alias(bounds.Table)
	}
}

// ResolveAlias implements clientconn.Node. The client may have a later map, so a miss has the node ask for that.
func (d sessionNode) ResolveAlias(alias keyspace.TableID, p keyspace.Position) (fleet.Resolved, keyspace.TableID, bool) {
	table, groupCopy, found := d.plane.fleet.aliases.Load().Resolve(alias, p)
	if !found {
		d.plane.fleet.hurry()
	}
	return table, groupCopy, found
}

// mapWith returns a map that has a table, or says why there is none. Only for a
// table that its cell has not heard of does a node ask the directory.
func (d *actorLoop) mapWith(ctx context.Context, q *wire.Locate, mayWait bool) (*fleet.Map, kv.Code) {
	if q.Table == fleet.JobsTable || sharedtable.IsGroup(q.Table) {
		return nil, kv.UnknownTable
	}
	_, known := d.Map().StoredIn(q.Table)
	if mayWait && (q.Fresh || !known) {
		ctx, cancel := context.WithTimeout(ctx, freshWait)
		defer cancel()
		d.Refresh(ctx)
	}
	m := d.Map()
	if _, known = m.StoredIn(q.Table); !known && mayWait {
		m = d.consultDirectory(ctx, q.Table)
		_, known = m.StoredIn(q.Table)
	}
	switch {
	case known:
		return m, kv.OK
	case !mayWait || m == nil || len(m.Tables) == 0: // A new fleet has yet to make its first.
		return nil, kv.NoQuorum
	}
	return nil, kv.UnknownTable
}

// consultDirectory returns the directory's word on a table, or nil. The node's own map cannot show that a table does not
// exist, because the cell may have been cut off while it was created.
func (d *actorLoop) consultDirectory(ctx context.Context, table string) *fleet.Map {
	ctx, cancel := context.WithTimeout(ctx, unknownWait)
	defer cancel()
	to, m := actor.CellLeader(fleet.DirectoryCell), new(fleet.Map)
	if actor.ParseReply(to, d.rangeClient.Do(ctx, to.Cell, actor.CallCommand(to, directory.MethodLocate, table)), m) != nil {
		return nil
	}
	return m
}

func describeSpan(s fleet.Span) wire.Span {
	span := wire.Span{First: s.First, Last: s.Last, Era: uint64(s.Revision.Era()), Epoch: uint64(s.Epoch), Revision: uint64(s.Revision), Home: wire.Copy(s.Home)}
	if s.Standby != nil {
		span.Standby = wire.Copy(s.Standby.Copy)
		span.StandbyReplaced = s.Standby.Replaces
	}
	span.HasKeeper = s.Keeper != nil
	if s.Incoming != nil {
		span.Incoming = wire.Copy(s.Incoming.Copy)
	}
	return span
}
