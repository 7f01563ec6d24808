// Package routeserver gives a node's answers to questions about routes.
//
// A question about a few ranges costs a binary search, however large the cell's map is. Listings of many ranges are made
// one at a time, with a pause after each, so that no number of clients can take more than a part of one core with them.
package routeserver

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// A Node is what a Server answers from.
type Node interface {
	Map() *cell.Map

	// Leads describes the node's own replicas that overlap some bounds, in order.
	Leads(keyspace.Bounds) []multiraft.Lead
}

// A Server is safe for concurrent use.
type Server struct {
	// Other nodes ask about a table by its ID, and must not wait behind a crowd of clients.
	byName, byID lister
}

// New returns a Server for one node.
func New() *Server {
	return &Server{byName: lister{turn: make(chan struct{}, 1)}, byID: lister{turn: make(chan struct{}, 1)}}
}

const (
	// An answer with more routes than this is a listing.
	mostUnpaced = 64

	// A page of a listing has about this many routes at most, and so does the cache of a lister.
	pageRoutes = 10_000

	// After a listing, the next waits this long for each of its routes. Both are about four times what a route costs.
	pauseIfCached  = time.Microsecond
	pauseIfEncoded = 8 * time.Microsecond
)

// Fill gives an answer the routes that a question asks for. Held are the bounds, in order, that the question covers in
// the cell's own tables. A listing that may not wait for its turn gets the code that makes a client ask again.
func (s *Server) Fill(ctx context.Context, answer *wire.Routes, node Node, q *wire.Locate, held []keyspace.Bounds, mayWait bool) {
	m := node.Map()
	if q.Near != nil && countRanges(m, held) > wire.NearRoutes {
		held = blockAround(m, held, *q.Near)
	}
	if countRanges(m, held) <= mostUnpaced {
		for _, bounds := range held {
			for lead := range freshest(m.RangesIn(bounds), node.Leads(bounds)) {
				answer.Ranges = append(answer.Ranges, route(m, lead))
			}
		}
		return
	}
	l := &s.byName
	if q.Local != nil {
		l = &s.byID
	}
	if !l.takeTurn(ctx, mayWait) {
		*answer = wire.Routes{Call: answer.Call, Code: kv.NoQuorum, CellID: answer.CellID, Cell: answer.Cell}
		return
	}
	time.AfterFunc(l.list(answer, node, held), func() { <-l.turn })
}

// A lister makes listings in turn. It keeps their routes encoded, because a crowd of clients asks for the same ones.
type lister struct {
	turn chan struct{} // Guards the rest.

	nodes  []cell.Node // Those of the map from which the cached routes were made.
	cached map[cell.RangeID]*cachedRoute
}

type cachedRoute struct {
	lead    multiraft.Lead
	route   wire.Route
	encoded []byte
}

func (c *cachedRoute) describes(lead *multiraft.Lead) bool {
	have, want := &c.lead.Range, &lead.Range
	return c.lead.Leader == lead.Leader && c.lead.Term == lead.Term &&
		have.Generation == want.Generation && have.Bounds == want.Bounds && slices.Equal(have.Replicas, want.Replicas)
}

func (l *lister) takeTurn(ctx context.Context, mayWait bool) bool {
	select {
	case l.turn <- struct{}{}:
		return true
	default:
		if !mayWait {
			return false
		}
	}
	select {
	case l.turn <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// list fills in one page, and returns how long the next must wait.
func (l *lister) list(answer *wire.Routes, node Node, held []keyspace.Bounds) (pause time.Duration) {
	m := node.Map()
	sameEndpoint := func(a, b cell.Node) bool { return a.ID == b.ID && a.Name == b.Name && a.Addr == b.Addr }
	if l.cached == nil || len(l.cached) > pageRoutes || !slices.EqualFunc(l.nodes, m.Nodes, sameEndpoint) {
		l.nodes, l.cached = m.Nodes, map[cell.RangeID]*cachedRoute{}
	}
	count := min(countRanges(m, held), pageRoutes)
	answer.Ranges, answer.Encoded = make([]wire.Route, 0, count), make([][]byte, 0, count)
	for _, bounds := range held {
		for lead := range freshest(m.RangesIn(bounds), node.Leads(bounds)) {
			if answer.More = len(answer.Ranges) == pageRoutes; answer.More {
				return pause
			}
			c := l.cached[lead.Range.ID]
			if pause += pauseIfCached; c == nil || !c.describes(&lead) {
				c = &cachedRoute{lead: lead, route: route(m, lead)}
				c.encoded, _ = json.Marshal(&c.route) // Plain data always encodes.
				l.cached[lead.Range.ID] = c
				pause += pauseIfEncoded
			}
			answer.Ranges, answer.Encoded = append(answer.Ranges, c.route), append(answer.Encoded, c.encoded)
		}
	}
	return pause
}
