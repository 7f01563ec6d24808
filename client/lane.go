package client

import (
	"time"

	"github.com/cellstone/cellstone/internal/keyspace"
	"github.com/cellstone/cellstone/internal/route"
	"github.com/cellstone/cellstone/internal/wire"
)

// A lane holds every pending request for one stretch of a table.
//
// Connections have no queues: a connection's writer takes requests from the
// lanes that its node leads, at the moment when it can write them. So nothing
// is ever stranded behind a dead node, and a request that ends unsent simply
// leaves its lane.
type lane struct {
	route.Stretch
	table  *tableState
	leader *node // Nil if none is known.
	listed *link // The link whose writer will next look here, if any.

	fresh queue // Never sent.
	again queue // To be sent again, ahead of the fresh.
	sent  queue // With the leader, oldest first.

	pace     pace
	trouble  reason      // The latest setback, for those who time out.
	question wire.CallID // Marks this lane's Locates; zero until the first.
}

func (l *lane) queues() [3]*queue { return [3]*queue{&l.again, &l.sent, &l.fresh} }

func (l *lane) idle() bool { return l.fresh.len+l.again.len+l.sent.len == 0 }

func (l *lane) bytes() int { return l.fresh.bytes + l.again.bytes + l.sent.bytes }

// next returns the request to send now, if any.
func (l *lane) next() *request {
	switch {
	case !l.pace.allows(l.sent.len):
		return nil
	case l.again.front != nil:
		return l.again.front
	}
	return l.fresh.front
}

// offer tells the leader's writer if there is something to send.
func (l *lane) offer() {
	if l.leader != nil && l.leader.link != nil && l.listed != l.leader.link && l.next() != nil {
		l.leader.link.list(l)
	}
}

// recall stops waiting for the answers of a leader that is gone.
func (l *lane) recall() {
	for req := range l.sent.all {
		l.again.push(req)
	}
}

func (l *lane) askAt() time.Time {
	if l.sent.front == nil {
		return l.pace.askAt(time.Time{})
	}
	return l.pace.askAt(l.sent.front.sentAt)
}

// neediest returns the position of the request that most needs a new route. If
// the range has split, that decides which side is asked about.
func (l *lane) neediest() keyspace.Position {
	for _, q := range l.queues() {
		if q.front != nil {
			return q.front.position
		}
	}
	return l.First
}

// splitOff returns a new lane with the requests from position first on.
func (l *lane) splitOff(first keyspace.Position) *lane {
	right := &lane{Stretch: l.Stretch, table: l.table, leader: l.leader, pace: l.pace, trouble: l.trouble}
	for i, q := range l.queues() {
		for req := range q.all {
			if req.position >= first {
				req.lane = right
				right.queues()[i].push(req)
			}
		}
	}
	return right
}

// follow takes up a new route. What was sent is sent again only if the leader
// is another node: one that is still there answers all that it was given.
func (l *lane) follow(s route.Stretch, leader *node, now time.Time) {
	old := l.Route
	l.Stretch = s
	if leader != l.leader {
		l.leader, l.listed = leader, nil
		l.recall()
	} else if leader == nil || old.Range == s.Route.Range && old.Generation == s.Route.Generation && old.Term == s.Route.Term {
		return
	}
	l.pace.restart(now)
}

// A home is the cell that holds a table's keys.
type home struct {
	cell  string
	epoch uint64
}

// A tableState is what the client knows of one table.
type tableState struct {
	name   string
	home   home
	routes route.Map
	lanes  []*lane // One for each of routes.
}

func newTableState(name string) *tableState {
	t := &tableState{name: name, routes: route.NewMap()}
	t.lanes = []*lane{{Stretch: t.routes[0], table: t}}
	return t
}

// unused reports whether dropping the state would lose nothing.
func (t *tableState) unused() bool {
	return len(t.lanes) == 1 && !t.lanes[0].Known() && t.lanes[0].idle()
}

// learn takes in a node's answer, and reports whether it held any news.
func (t *tableState) learn(answer *wire.Routes, nodes *nodeBook, now time.Time) (changed bool) {
	if answer.Epoch >= t.home.epoch {
		t.home = home{answer.Cell, answer.Epoch}
	}
	for _, heard := range answer.Ranges {
		if t.routes.Learn(heard) {
			changed = true
			for _, replica := range heard.Replicas {
				nodes.at(replica.Addr)
			}
		}
	}
	if changed {
		t.alignLanes(nodes, now)
	}
	return changed
}

// alignLanes cuts the lanes where the routes were cut, and points each at its leader.
func (t *tableState) alignLanes(nodes *nodeBook, now time.Time) {
	old, lanes := t.lanes, make([]*lane, 0, len(t.routes))
	for _, s := range t.routes {
		if len(old) > 0 && old[0].First == s.First {
			lanes, old = append(lanes, old[0]), old[1:]
		} else {
			lanes = append(lanes, lanes[len(lanes)-1].splitOff(s.First))
		}
	}
	for i, s := range t.routes {
		lanes[i].follow(s, nodes.at(s.LeaderAddr()), now)
	}
	t.lanes = lanes
}
