package client

import (
	"context"
	"errors"
	"time"

	"github.com/cellstone/cellstone/internal/keyspace"
	"github.com/cellstone/cellstone/internal/kv"
	"github.com/cellstone/cellstone/internal/route"
	"github.com/cellstone/cellstone/internal/wire"
)

// A Range is a part of a table, and the nodes that hold it.
type Range struct {
	ID          uint64
	First, Last uint64   // It holds the keys whose [Position] is between these, both included.
	Leader      string   // The last node known to have been elected; empty if none is.
	Replicas    []string // Node names.
	Cell        string
	Epoch       uint64
}

// Position returns the hash of a key's tag, which decides the key's range.
func Position(key string) uint64 { return uint64(keyspace.PositionOf([]byte(key))) }

// Locate asks where a key lives, first any node and then the range's replicas.
// It needs no quorum. Requests do not need it: they find their own way.
func (t *Table) Locate(ctx context.Context, key string) (Range, error) {
	if key == "" {
		return Range{}, invalid(errors.New("the key is empty"))
	}
	s := t.dispatcher.newSurvey(t.name, new(keyspace.Position(Position(key))))
	ranges, err := s.run(ctx)
	if err != nil {
		return Range{}, err
	}
	s.askReplicas(ctx)
	if newer, ok := s.ranges(); ok {
		ranges = newer
	}
	return ranges[0], nil
}

// Ranges asks a node for all of the table's ranges, in order of position. The
// answer can be a second or two old. It also fills the client's route cache.
func (t *Table) Ranges(ctx context.Context) ([]Range, error) {
	return t.dispatcher.newSurvey(t.name, nil).run(ctx)
}

// A survey asks for routes on a caller's behalf.
type survey struct {
	d       *dispatcher
	locate  wire.Locate
	replies chan kv.Code
}

func (d *dispatcher) newSurvey(table string, position *keyspace.Position) *survey {
	d.mu.Lock()
	defer d.unlock()
	const mostReplicas = 10 // Two sets of five, in mid move.
	return &survey{d, wire.Locate{Call: d.nextCall(), Table: table, Position: position}, make(chan kv.Code, mostReplicas)}
}

// run asks one node after another until the routes have no gap.
func (s *survey) run(ctx context.Context) ([]Range, error) {
	round := s.d.startRound(ctx)
	defer round.stop()
	for {
		if err := round.visit(s.ask); err != nil {
			return nil, err
		}
		for waiting := true; waiting; {
			select {
			case code := <-s.replies:
				if code == kv.UnknownTable {
					return nil, reasonNoTable(s.locate.Table).as(ErrInvalid)
				}
				if ranges, ok := s.ranges(); ok && code == kv.OK {
					return ranges, nil
				}
			case <-round.ticker.C:
				waiting = false
			}
		}
	}
}

func (s *survey) ask(n *node, now time.Time) {
	s.d.ask(n, question{locate: s.locate, replies: s.replies}, now)
}

// askReplicas waits a moment for a majority, one of which has seen any election.
func (s *survey) askReplicas(ctx context.Context) {
	replies := make(chan kv.Code, cap(s.replies))
	s.d.mu.Lock()
	now := time.Now()
	replicas := s.stretches(now)[0].Route.Replicas
	q := question{locate: s.locate, replies: replies}
	q.locate.Call = s.d.nextCall()
	for _, replica := range replicas {
		s.d.ask(s.d.nodes.at(replica.Addr), q, now)
	}
	s.d.unlock()

	ctx, cancel := context.WithTimeout(ctx, widenAfter)
	defer cancel()
	for range len(replicas)/2 + 1 {
		select {
		case <-replies:
		case <-ctx.Done():
		}
	}
}

func (s *survey) stretches(now time.Time) []route.Stretch {
	routes := s.d.table(s.locate.Table, now).routes
	if s.locate.Position == nil {
		return routes
	}
	return routes[routes.Find(*s.locate.Position):][:1]
}

// ranges returns what the client knows, unless that has a gap.
func (s *survey) ranges() (ranges []Range, ok bool) {
	s.d.mu.Lock()
	defer s.d.unlock()
	now := time.Now()
	home := s.d.table(s.locate.Table, now).home
	for _, st := range s.stretches(now) {
		if !st.Exact() {
			return nil, false
		}
		r := Range{ID: st.Route.Range, First: uint64(st.First), Last: uint64(st.Last), Leader: st.Route.Leader, Cell: home.cell, Epoch: home.epoch}
		for _, replica := range st.Route.Replicas {
			r.Replicas = append(r.Replicas, replica.Name)
		}
		ranges = append(ranges, r)
	}
	return ranges, true
}

// A round tries one node after another, for a caller that any node can serve.
type round struct {
	d      *dispatcher
	ctx    context.Context
	cancel func()
	ticker *time.Ticker // Says when to try the next without waiting for the last.
}

func (d *dispatcher) startRound(ctx context.Context) round {
	cancel := func() {}
	if _, ok := ctx.Deadline(); !ok {
		ctx, cancel = context.WithTimeout(ctx, d.cohorts.timeout)
	}
	return round{d, ctx, cancel, time.NewTicker(widenPause)}
}

func (r round) stop() {
	r.ticker.Stop()
	r.cancel()
}

// visit calls try with the next node, under the lock, or says why to give up.
func (r round) visit(try func(*node, time.Time)) error {
	r.d.mu.Lock()
	defer r.d.unlock()
	if r.d.closed {
		return reasonClosed.as(ErrRefused)
	}
	if err := r.ctx.Err(); err != nil {
		return r.d.nodes.trouble.until(err).as(ErrRefused)
	}
	now := time.Now()
	try(r.d.nodes.nextInTurn(now), now)
	if r.d.nodes.allReject() {
		return r.d.nodes.trouble.as(ErrRefused)
	}
	return nil
}

// awaitWelcome returns once any node has accepted a connection.
func (d *dispatcher) awaitWelcome(ctx context.Context) error {
	round := d.startRound(ctx)
	defer round.stop()
	for {
		if err := round.visit(func(n *node, now time.Time) { d.connect(n, now) }); err != nil {
			return err
		}
		select {
		case <-d.nodes.welcomed:
			return nil
		case <-round.ticker.C:
		}
	}
}
