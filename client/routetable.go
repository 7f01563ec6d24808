package client

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/routecache"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A place is one copy of a span: a cell, and the ID of a table there.
type place struct {
	cell *cellState
	copy keyspace.TableID
}

// A span is a run of positions, and the newest that the client knows about which cells hold them. When the client
// learns of one half of a split, the other half keeps the parent's cells.
type span struct {
	first, last             keyspace.Position
	spanVersion             // Zero until a node has described the span.
	home, standby, incoming place

	standbyReplaced, hasKeeper bool // See wire.Span.
}

// A spanVersion orders the records of a span.
type spanVersion struct{ era, epoch, revision uint64 }

func (s *span) known() bool { return s.epoch != 0 }

func (s *span) places() [3]place { return [3]place{s.home, s.standby, s.incoming} }

func (s spanVersion) newerThan(other spanVersion) bool {
	return cmp.Or(
		cmp.Compare(s.era, other.era),
		cmp.Compare(s.epoch, other.epoch),
		cmp.Compare(s.revision, other.revision),
	) > 0
}

// A routeTable says where one table's keys are. It only ever gets newer, so it does not matter in what order answers
// arrive, or from which cells.
type routeTable struct {
	spans  []span // They cover every position, in order.
	routes map[place]routecache.Map
}

func newRouteTable() routeTable {
	return routeTable{spans: []span{{last: math.MaxUint64}}, routes: map[place]routecache.Map{}}
}

// known reports whether any node has described the table.
func (t *routeTable) known() bool { return len(t.spans) > 1 || t.spans[0].known() }

// findSpan returns the index of the span that holds p.
func (t *routeTable) findSpan(p keyspace.Position) int {
	return sort.Search(len(t.spans), func(i int) bool { return t.spans[i].last >= p })
}

// merge takes in whatever is new in a cell's answer. If anything was, it returns bounds that cover all the changes.
func (t *routeTable) merge(from *cellState, spans []span, ranges []wire.Route) (bounds keyspace.Bounds, changed bool) {
	bounds.First = math.MaxUint64
	for _, s := range spans {
		if t.mergeSpan(s) {
			bounds = keyspace.Whole(0)
			changed = true
		}
	}
	for _, route := range ranges {
		p := place{from, route.Bounds.Table}
		routes := t.routesOf(p)
		if !routes.Learn(route) {
			continue
		}
		t.routes[p] = routes
		for _, replica := range route.Replicas {
			from.node(replica.Addr)
		}
		bounds.First = min(bounds.First, route.Bounds.First)
		bounds.Last = max(bounds.Last, route.Bounds.Last)
		changed = true
	}
	if changed {
		t.forgetOldCopies()
	}
	return bounds, changed
}

func (t *routeTable) mergeSpan(s span) (changed bool) {
	for i := t.findSpan(s.first); i < len(t.spans) && t.spans[i].first <= s.last; i++ {
		if !s.newerThan(t.spans[i].spanVersion) {
			continue
		}
		if t.spans[i].first < s.first {
			t.splitSpan(i, s.first)
			i++
		}
		if t.spans[i].last > s.last {
			t.splitSpan(i, s.last+1)
		}
		piece := s
		piece.first, piece.last = t.spans[i].first, t.spans[i].last
		if was := t.spans[i]; was.home == s.home && was.epoch < s.epoch {
			t.forget(s.home, piece.first, piece.last) // It was adopted, so its ranges may be in earlier terms.
		}
		t.spans[i] = piece
		changed = true
	}
	return changed
}

// splitSpan makes two spans of the i-th. The second starts at p.
func (t *routeTable) splitSpan(i int, p keyspace.Position) {
	t.spans = slices.Insert(t.spans, i, t.spans[i])
	t.spans[i].last = p - 1
	t.spans[i+1].first = p
}

func (t *routeTable) forgetOldCopies() {
	current := map[place]bool{}
	for i := range t.spans {
		for _, p := range t.spans[i].places() {
			current[p] = true
		}
	}
	maps.DeleteFunc(t.routes, func(p place, _ routecache.Map) bool { return !current[p] })
}

// forget drops a copy's routes that overlap a run of positions.
func (t *routeTable) forget(p place, first, last keyspace.Position) {
	if routes := t.routes[p]; routes != nil {
		routes.Forget(first, last)
		t.routes[p] = routes
	}
}

func (t *routeTable) countRoutes() (count int) {
	for _, routes := range t.routes {
		count += len(routes)
	}
	return count
}

func (t *routeTable) routesOf(p place) routecache.Map {
	if routes := t.routes[p]; routes != nil {
		return routes
	}
	return routecache.NewMap()
}

// stretches yields the stretches of a copy that overlap a run of positions, in order. They are not cut to that run.
func (t *routeTable) stretches(p place, first, last keyspace.Position) iter.Seq[routecache.Stretch] {
	routes := t.routesOf(p)
	return slices.Values(routes[routes.Find(first) : routes.Find(last)+1])
}

// spansOf returns the spans in an answer, except for any that make no sense.
func spansOf(routes *wire.Routes, nodes *nodeSet) (spans []span) {
	if len(routes.Spans) == 0 && len(routes.Ranges) > 0 { // The cell is not part of a fleet.
		home := place{nodes.cellWithID(routes.CellID), routes.Ranges[0].Bounds.Table}
		return []span{{last: math.MaxUint64, spanVersion: spanVersion{epoch: 1}, home: home}}
	}
	placeOf := func(c wire.Copy) place {
		i := slices.IndexFunc(routes.Cells, func(cell wire.Cell) bool { return cell.Name == c.Cell })
		if i < 0 {
			return place{}
		}
		return place{nodes.cell(c.Cell, routes.Cells[i].ID), c.Table}
	}
	for _, s := range routes.Spans {
		home := placeOf(s.Home)
		if home.cell == nil || s.First > s.Last {
			continue
		}
		spans = append(spans, span{
			first: s.First, last: s.Last,
			spanVersion: spanVersion{s.Era, s.Epoch, s.Revision}, standbyReplaced: s.StandbyReplaced, hasKeeper: s.HasKeeper,
			home: home, standby: placeOf(s.Standby), incoming: placeOf(s.Incoming),
		})
	}
	return spans
}
