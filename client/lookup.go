package client

import (
	"errors"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// This file is how the router finds leaders and homes. A queue's leaderWatch decides when. Everything here except
// handleRoutes needs the router's lock, and a function that is given a queue needs that queue's lock too.

// A node answers a lookup within wire.MaxHold. So a connection is taken for dead if it has an unanswered lookup and
// brings no byte for lookupTimeout and a round trip. TCP could need minutes to find that out.
const lookupTimeout = 3 * time.Second

var errSilent = errors.New("it has stopped answering")

// A lookup is a request for routes.
type lookup struct {
	locate   wire.Locate
	table    tableKey
	answered func(*node, kv.Code) // Called under the router's lock. It may be nil.

	// These are set when the lookup is sent.
	serial uint64 // It counts the lookups that the client has sent, including this one.
	sentAt time.Time
}

// sentAfter reports whether the lookup was sent after a call had started. Only then can its answer show that the call
// has nowhere to go.
func (l *lookup) sentAfter(c *call) bool { return l.serial > c.lookupsBefore }

func (r *router) newLookupID() wire.CallID {
	r.lastLookupID++
	return r.lastLookupID
}

// lookUpLeader asks who leads a queue's range. The range's replicas know first. Any other node knows only what the
// cell's map said a second or two ago.
func (r *router) lookUpLeader(q *rangeQueue, now time.Time) {
	if q.rangeLookup == 0 {
		q.rangeLookup = r.newLookupID()
		q.spanLookup = r.newLookupID()
	}
	l := lookup{table: q.table.tableKey, locate: q.locateRange()}
	widen := q.watch.lookUp(now, q.usualWait(), q.Known(), q.unansweredSearches())
	for _, replica := range q.Route.Replicas {
		r.ask(q.cell.node(replica.Addr), l, now)
	}
	if widen {
		r.search(q, l, now)
	}
	if q.span.known() {
		r.lookUpSpan(q, now)
	}
}

// search asks a node that need not be a replica of a queue's range. The first question about keys that have no route goes to
// the node that answered the last one, since a new connection would cost far more than the question.
func (r *router) search(q *rangeQueue, l lookup, now time.Time) {
	cell := q.table.cellToAsk(&q.target)
	n := cell.informant
	if n == nil || n.conn == nil || q.Known() || q.searched {
		n = r.nodes.nextIn(cell, now)
	}
	q.searched = true
	if r.ask(n, l, now); n != nil && n.conn != nil && !slices.Contains(q.searches, n.conn) {
		q.searches = append(q.searches, n.conn)
	}
}

// unansweredSearches counts the nodes that search has asked, and that may yet answer.
func (q *rangeQueue) unansweredSearches() int {
	q.searches = slices.DeleteFunc(q.searches, func(c *conn) bool {
		_, unanswered := c.lookups[q.rangeLookup]
		return !unanswered || c.node.conn != c
	})
	return len(q.searches)
}

// locateRange returns the message that asks for the queue's route.
func (q *rangeQueue) locateRange() wire.Locate {
	// Calls are refused for having nowhere to go only on what the cell knows now.
	locate := wire.Locate{Call: q.rangeLookup, Fresh: !q.served() && (q.span.known() || q.table.onlyCell != "")}
	switch {
	case q.Known():
		locate.Position = new(q.lookupPosition())
		locate.Have = &wire.Have{Range: q.Route.Range, Generation: q.Route.Generation}
		if q.leader != nil {
			locate.Have.Term = q.Route.Term
		}
	case q.span.known():
		locate.Position = new(q.First)
		locate.Last = q.Last
		fallthrough
	default:
		locate.Near = new(q.lookupPosition())
	}
	return locate
}

// lookUpSpan asks whether a queue's span has moved. It asks the cells that have the span's other copies, and the
// queue's own cell if that has refused the span. One queue asks for all those of its span, so that a cell in trouble
// does not cause a flood of lookups.
func (r *router) lookUpSpan(q *rangeQueue, now time.Time) {
	key := spanInCell{q.cell, q.span.first}
	if !q.watch.spanLookupDue(q.table.spanLookedUpAt[key], now, q.usualWait()) {
		return
	}
	q.table.spanLookedUpAt[key] = now
	l := lookup{
		table:  q.table.tableKey,
		locate: wire.Locate{Call: q.spanLookup, Position: new(q.lookupPosition()), Fresh: true},
	}
	if q.watch.refusedByCell {
		r.ask(q.leader, l, now)
	}
	if q.table.onlyCell != "" {
		return
	}
	for _, other := range q.span.places() {
		if other.cell != nil && other.cell != q.cell {
			r.askOtherCopy(q, other, l, now)
		}
	}
	if now.Sub(q.watch.progressAt) >= widenAfter { // Those cells too may have left the fleet.
		r.ask(r.nodes.nextInAnyCell(q.cell, now), l, now)
	}
}

// askOtherCopy asks the cell that has another copy of a queue's span. That copy may be the next home, so the client
// also learns its routes around the queue's keys, and connects to their leaders.
func (r *router) askOtherCopy(q *rangeQueue, other place, l lookup, now time.Time) {
	routes := q.table.routesOf(other)
	at := routes.Find(q.lookupPosition())
	for _, stretch := range routes[max(at-wire.NearRoutes, 0):min(at+wire.NearRoutes, len(routes))] {
		if stretch.First <= q.span.last && q.span.first <= stretch.Last {
			r.connect(other.cell.node(stretch.LeaderAddr()), now)
		}
	}
	if unknown := &routes[at]; !unknown.Known() {
		l.locate.Near = l.locate.Position
		l.locate.Position = new(max(unknown.First, q.span.first))
		l.locate.Last = min(unknown.Last, q.span.last)
	}
	r.ask(other.cell.nextNode(now), l, now)
}

// ask sends a lookup to a node, unless the node has yet to answer one with the same ID. n may be nil.
func (r *router) ask(n *node, l lookup, now time.Time) {
	if n != nil {
		r.watchPath(n, now)
	}
	c := r.connect(n, now)
	if c == nil {
		return
	}
	if len(c.lookups) == 0 {
		c.lookupsFrom = now
	}
	silentSince := later(c.lookupsFrom, c.heardAt())
	if now.Sub(silentSince) > lookupTimeout+time.Duration(c.roundTrip.Load()) {
		c.cancel(errSilent)
	}
	if _, unanswered := c.lookups[l.locate.Call]; unanswered {
		return
	}
	l.locate.Table = l.table.name
	l.serial = r.lookups.Add(1)
	l.sentAt = now
	c.lookups[l.locate.Call] = l
	c.sendLocate(l.locate)
}

// handleRoutes acts on a node's answer to a lookup. An error ends the connection.
func (r *router) handleRoutes(c *conn, routes *wire.Routes) error {
	var done completions
	defer done.deliver()
	r.mu.Lock()
	defer r.mu.Unlock()
	l, ok := c.lookups[routes.Call]
	if !ok || c.node.conn != c {
		return nil
	}
	delete(c.lookups, routes.Call)
	now := time.Now()
	c.roundTrip.Store(min(c.roundTrip.Load(), int64(now.Sub(l.sentAt))))

	switch routes.Code {
	case kv.OK:
		if r.nodes.isFromOtherFleet(routes) {
			return errOtherFleet
		}
		if l.locate.AsksForContacts() {
			r.learnContacts(c, &l, routes, now)
			break
		}
		r.learnRoutes(c, &l, routes, now, &done)
		if next, more := routes.NextPage(l.locate); more && c.node.conn == c {
			l.locate = next
			r.ask(c.node, l, now)
		}
	case kv.UnknownTable:
		if r.nodes.isFromOtherFleet(routes) {
			return errOtherFleet
		}
		r.table(l.table).rejectIfUnknown(&l, reasonNoTable(l.table.name), now, &done)
	default:
		r.nodes.lastFailure.store(reasonNoMap)
	}
	if l.answered != nil {
		l.answered(c.node, routes.Code)
	}
	return nil
}

// learnContacts takes in the addresses that a node gives to a client that has just dialed. The next lookup goes to that
// node too, since it is connected and the others may be far away.
func (r *router) learnContacts(c *conn, l *lookup, routes *wire.Routes, now time.Time) {
	if len(routes.Cells) > 0 { // Otherwise the node does not know its fleet, whose other cells would seem to be strangers.
		r.nodes.makeNext(r.learnCells(c, l, routes, now).node(c.node.addr))
	}
}

// learnCells takes in the cells that an answer names, and returns the one that it came from.
func (r *router) learnCells(c *conn, l *lookup, routes *wire.Routes, now time.Time) *cellState {
	from := r.nodes.addCells(routes)
	if l.locate.Have == nil { // Otherwise the node may have held the lookup.
		from.roundTrip.observe(now.Sub(l.sentAt), now)
	}
	if c.node.cell == r.nodes.seeds {
		r.nodes.moveSeed(c.node, from)
	}
	return from
}

// learnRoutes takes in an answer that says where a table is.
func (r *router) learnRoutes(c *conn, l *lookup, routes *wire.Routes, now time.Time, done *completions) {
	from := r.learnCells(c, l, routes, now)
	if l.locate.Have == nil && len(routes.Ranges) > 0 {
		from.informant = c.node
	}
	t := r.table(l.table)
	t.trimRoutes(now)
	t.learn(from, routes, now)
	t.endUnserved(from, l, now, done)
}
