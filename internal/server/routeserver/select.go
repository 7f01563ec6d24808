package routeserver

import (
	"iter"
	"slices"
	"sort"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

func countRanges(m *cell.Map, held []keyspace.Bounds) (count int) {
	for _, bounds := range held {
		count += len(m.RangesIn(bounds))
	}
	return count
}

// blockAround cuts the bounds that contain a position to a block of wire.NearRoutes ranges, and drops the others. Blocks
// are counted from the start of the bounds, so a client that asks about what it lacks is never sent a route twice.
func blockAround(m *cell.Map, held []keyspace.Bounds, at keyspace.Position) (blocks []keyspace.Bounds) {
	for _, bounds := range held {
		if !bounds.Contains(bounds.Table, at) {
			continue
		}
		ranges := m.RangesIn(bounds)
		holder := max(0, sort.Search(len(ranges), func(i int) bool { return ranges[i].Bounds.First > at })-1)
		first := holder - holder%wire.NearRoutes
		if first > 0 {
			bounds.First = ranges[first].Bounds.First
		}
		if next := first + wire.NearRoutes; next < len(ranges) {
			bounds.Last = ranges[next].Bounds.First - 1
		}
		blocks = append(blocks, bounds)
	}
	return blocks
}

// freshest lays what the local replicas know over some of the map's ranges. Both are in order, and so is the result.
func freshest(mapped []cell.Placement, local []multiraft.Lead) iter.Seq[multiraft.Lead] {
	return func(yield func(multiraft.Lead) bool) {
		for i := range mapped {
			p := &mapped[i]
			for ; len(local) > 0 && local[0].Range.Bounds.Last < p.Bounds.First; local = local[1:] {
				if !yield(local[0]) {
					return
				}
			}
			overlapping := local[:0]
			for len(overlapping) < len(local) && local[len(overlapping)].Range.Bounds.First <= p.Bounds.Last {
				overlapping = local[:len(overlapping)+1]
			}
			if slices.ContainsFunc(overlapping, func(l multiraft.Lead) bool { return l.Range.Generation >= p.Generation }) {
				continue
			}
			lead := multiraft.Lead{Range: p.Range, Leader: p.Leader}
			for _, l := range overlapping {
				if l.Range.ID == p.ID {
					lead.Leader, lead.Term = l.Leader, l.Term
				}
			}
			if local = local[len(overlapping):]; !yield(lead) {
				return
			}
		}
		slices.Values(local)(yield)
	}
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
