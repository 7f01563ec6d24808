package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A Range is a part of a table, and the cells and nodes that hold it.
type Range struct {
	First, Last uint64 // It holds the keys whose [Position] is between these, both included.
	Cell        string // The home.
	Standby     string // Empty if there is none.
	Epoch       uint64

	// The rest are in the home.
	ID       uint64
	Leader   string   // The last node known to have been elected; empty if none is.
	Replicas []string // Node names.
}

// Position returns the hash of a key's tag, which decides the key's range.
func Position(key string) uint64 { return uint64(keyspace.PositionOf([]byte(key))) }

// Locate asks where a key lives: first any node, and then the key's replicas and
// its standby. It needs no quorum. If the home does not answer within a second,
// the Range has no ID, Leader or Replicas. Requests find their way without it.
func (t *Table) Locate(ctx context.Context, key string) (Range, error) {
	if key == "" {
		return Range{}, invalid(errors.New("the key is empty"))
	}
	query := t.router.newRouteQuery(t.name, new(keyspace.Position(Position(key))))
	ranges, err := query.run(ctx, query.locateKey)
	if err != nil {
		return Range{}, err
	}
	return ranges[0], nil
}

// Ranges asks each home for its ranges of the table, and returns them in order of
// position. They can be a second or two old. It also fills the client's route cache.
func (t *Table) Ranges(ctx context.Context) ([]Range, error) {
	query := t.router.newRouteQuery(t.name, nil)
	return query.run(ctx, query.listRanges)
}

// A routeQuery looks up routes for Locate or Ranges. The router's lock guards it.
type routeQuery struct {
	router *router
	lookup lookup
	news   chan struct{} // Signaled when a node has answered.

	askedAt     map[*cellState]time.Time
	answered    map[*node]bool
	firstAnswer time.Time
	noTable     bool
}

// newRouteQuery returns a query about one position, or with nil about the whole table.
func (r *router) newRouteQuery(table string, position *keyspace.Position) *routeQuery {
	r.mu.Lock()
	defer r.mu.Unlock()
	q := &routeQuery{
		router:   r,
		news:     make(chan struct{}, 1),
		askedAt:  map[*cellState]time.Time{},
		answered: map[*node]bool{},
	}
	q.lookup = lookup{
		table:    tableKey{name: table},
		locate:   wire.Locate{Call: r.newLookupID(), Position: position, Fresh: true},
		answered: q.noteAnswer,
	}
	return q
}

func (q *routeQuery) noteAnswer(n *node, code kv.Code) {
	switch code {
	case kv.UnknownTable:
		q.noTable = true
	case kv.OK:
		q.answered[n] = true
		if q.firstAnswer.IsZero() {
			q.firstAnswer = time.Now()
		}
	}
	select {
	case q.news <- struct{}{}:
	default:
	}
}

// run asks any node about the table. It then calls step, which may ask more nodes, until step is satisfied.
func (q *routeQuery) run(ctx context.Context, step func([]target, time.Time) (done bool)) ([]Range, error) {
	if err := checkNames(q.lookup.table.name, ""); err != nil {
		return nil, err
	}
	r := q.router
	var ranges []Range
	r.queries.Add(1)
	defer r.queries.Add(-1)
	err := r.poll(ctx, q.news, func(now time.Time) (done bool, err error) {
		if q.firstAnswer.IsZero() {
			if q.noTable {
				return false, reasonNoTable(q.lookup.table.name).as(ErrInvalid)
			}
			q.askCell(r.nodes.seeds, now)
			return false, nil
		}
		targets := slices.Collect(r.table(q.lookup.table).targets(homeRequest, q.lookup.locate.Bounds(0)))
		if !step(targets, now) {
			return false, nil
		}
		ranges = rangesOf(targets)
		return true, nil
	})
	return ranges, err
}

// askCell asks a cell's next node, unless it has just asked one.
func (q *routeQuery) askCell(c *cellState, now time.Time) {
	if now.Sub(q.askedAt[c]) >= minWidenInterval {
		q.askedAt[c] = now
		q.router.ask(q.router.nodes.nextIn(c, now), q.lookup, now)
	}
}

func (q *routeQuery) cellAnswered(c *cellState) bool {
	for n := range q.answered {
		if n.cell == c {
			return true
		}
	}
	return false
}

// listRanges asks until each home has answered, and its routes have no gap.
func (q *routeQuery) listRanges(targets []target, now time.Time) (done bool) {
	done = true
	for i := range targets {
		if t := &targets[i]; !t.exact() || !q.cellAnswered(t.cell) {
			q.askCell(t.cell, now)
			done = false
		}
	}
	return done
}

// locateKey waits a moment for a majority of the replicas, because one of those has seen any election. It also waits
// for the standby, which has seen any failover.
func (q *routeQuery) locateKey(targets []target, now time.Time) (done bool) {
	t := &targets[0]
	found := q.listRanges(targets, now)
	answers := 0
	for _, replica := range t.Route.Replicas {
		if n := t.cell.node(replica.Addr); q.answered[n] {
			answers++
		} else {
			q.router.ask(n, q.lookup, now)
		}
	}
	confirmed := answers > len(t.Route.Replicas)/2
	if standby := t.span.standby.cell; standby != nil && !q.cellAnswered(standby) {
		q.askCell(standby, now)
		confirmed = false
	}
	waited := now.Sub(q.firstAnswer)
	if found && (confirmed || waited >= widenAfter+t.cell.roundTrip.load()) {
		return true
	}
	return t.span.known() && waited >= time.Second
}

func rangesOf(targets []target) (ranges []Range) {
	for _, t := range targets {
		r := Range{
			First: uint64(t.First), Last: uint64(t.Last),
			Cell: t.cell.name, Epoch: t.span.epoch,
			ID: t.Route.Range, Leader: t.Route.Leader,
		}
		if t.span.standby.cell != nil {
			r.Standby = t.span.standby.cell.name
		}
		for _, replica := range t.Route.Replicas {
			r.Replicas = append(r.Replicas, replica.Name)
		}
		ranges = append(ranges, r)
	}
	return ranges
}

// awaitContacts asks one seed after another for the addresses of other nodes, and returns once any has answered.
func (r *router) awaitContacts(ctx context.Context) error {
	answered, noteAnswer := context.WithCancel(context.Background())
	defer noteAnswer()
	r.mu.Lock()
	l := lookup{locate: wire.LocateContacts(r.newLookupID()), answered: func(*node, kv.Code) { noteAnswer() }}
	r.mu.Unlock()
	return r.poll(ctx, answered.Done(), func(now time.Time) (done bool, err error) {
		if answered.Err() != nil {
			return true, nil
		}
		r.ask(r.nodes.nextInAnyCell(nil, now), l, now)
		return false, nil
	})
}

// poll calls try under the lock until it is done or fails, or until there is no point in going on. It calls try again
// whenever wake is ready, and at intervals, so that try can move on to another node without waiting for the last.
func (r *router) poll(ctx context.Context, wake <-chan struct{}, try func(time.Time) (done bool, err error)) error {
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.timeout)
		defer cancel()
	}
	tryOnce := func() (done bool, err error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.closed.Load() {
			return false, reasonClosed.as(ErrRefused)
		}
		if err := ctx.Err(); err != nil {
			return false, r.nodes.lastFailure.load().until(err).as(ErrRefused)
		}
		done, err = try(time.Now())
		if !done && err == nil && r.nodes.allReject() {
			return false, r.nodes.lastFailure.load().as(ErrRefused)
		}
		return done, err
	}
	ticker := time.NewTicker(minWidenInterval)
	defer ticker.Stop()
	for {
		if done, err := tryOnce(); done || err != nil {
			return err
		}
		select {
		case <-wake:
		case <-ticker.C:
		}
	}
}
