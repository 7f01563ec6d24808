package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/kv"
	"github.com/cellstone/cellstone/internal/wire"
)

// This file is how the dispatcher finds leaders. pace.go says when.

// A node answers a Locate at once, so a connection on which one has waited this
// long is taken for dead. TCP could need minutes to find that out.
const questionTimeout = 3 * time.Second

var errSilent = errors.New("it has stopped answering")

// A question is a Locate that a node has yet to answer.
type question struct {
	locate  wire.Locate
	serial  uint64         // Requests up to this one were started before it was asked.
	replies chan<- kv.Code // Told of the answer, if it has room. May be nil.
}

// tend does whatever is due for a lane, and sets the alarm for what comes next.
func (d *dispatcher) tend(l *lane, now time.Time) {
	if l.idle() {
		return
	}
	l.pace.advance(now)
	if l.leader == nil {
		l.pace.lost(now)
	} else if d.connect(l.leader, now) == nil {
		l.trouble = l.leader.trouble
		l.pace.lost(now)
	}
	if !now.Before(l.askAt()) {
		d.search(l, now)
	}
	l.offer()
	d.ringBy(l.askAt(), now)
	if !l.pace.resume.IsZero() {
		d.ringBy(l.pace.resume, now)
	}
}

func (d *dispatcher) ringBy(at, now time.Time) {
	if d.alarmAt.IsZero() || at.Before(d.alarmAt) {
		d.alarmAt = at
		d.alarm.Reset(at.Sub(now))
	}
}

// ring tends every lane. Idle ones set no alarm, so an idle client never wakes.
func (d *dispatcher) ring() {
	d.mu.Lock()
	defer d.unlock()
	d.alarmAt = time.Time{}
	now := time.Now()
	for name, t := range d.tables {
		if t.unused() {
			delete(d.tables, name)
		}
		d.tendAll(t, now)
	}
}

func (d *dispatcher) tendAll(t *tableState, now time.Time) {
	for _, l := range t.lanes {
		d.tend(l, now)
	}
}

// search asks who leads a lane. A range's replicas know first; any other node
// knows only what the cell's map said a second or two ago.
func (d *dispatcher) search(l *lane, now time.Time) {
	if l.question == 0 {
		l.question = d.nextCall()
	}
	q := question{locate: wire.Locate{Call: l.question, Table: l.table.name}}
	if l.Known() {
		q.locate.Position = new(l.neediest())
	}
	widen := l.pace.ask(now, l.Known())
	for _, replica := range l.Route.Replicas {
		d.ask(d.nodes.at(replica.Addr), q, now)
	}
	if widen {
		d.ask(d.nodes.nextInTurn(now), q, now)
	}
}

func (d *dispatcher) nextCall() wire.CallID {
	d.lastQuestion++
	return d.lastQuestion
}

// ask puts a question to a node, unless the node still owes the answer to it.
func (d *dispatcher) ask(n *node, q question, now time.Time) {
	k := d.connect(n, now)
	if k == nil {
		return
	}
	if len(k.questions) == 0 {
		k.owingSince = now
	} else if now.Sub(k.owingSince) > questionTimeout {
		k.cancel(errSilent)
	}
	if _, owed := k.questions[q.locate.Call]; !owed {
		q.serial = d.requests.last
		k.ask(q)
	}
}

// learn acts on a node's answer to a question.
func (d *dispatcher) learn(k *link, answer *wire.Routes, now time.Time) error {
	q, ok := k.questions[answer.Call]
	if !ok {
		return nil
	}
	delete(k.questions, answer.Call)
	k.owingSince = now
	if err := d.pinCell(k, answer.CellID, now); err != nil {
		return err
	}
	t := d.table(q.locate.Table, now)
	switch answer.Code {
	case kv.OK:
		if t.learn(answer, d.nodes, now) {
			d.tendAll(t, now)
		}
	case kv.UnknownTable:
		d.endUnknownTable(t, q.serial)
	default:
		d.nodes.trouble = reasonNoMap
	}
	select {
	case q.replies <- answer.Code:
	default:
	}
	return nil
}

// pinCell keeps the client to the first cell that answers it, because ports
// get reused. Links that were opened before then have not been checked.
func (d *dispatcher) pinCell(k *link, cellID string, now time.Time) error {
	switch pinned := d.nodes.hello.CellID; {
	case cellID == "" || cellID == pinned:
		return nil
	case pinned != "":
		return errors.New("it belongs to another cell")
	}
	d.nodes.hello.CellID = cellID
	for _, n := range d.nodes.all {
		if n != k.node && n.link != nil {
			n.hangUp()
			d.recallFrom(n, now)
		}
	}
	return nil
}

var reasonNoMap = reason{code: kv.NoQuorum.String(), message: "the cell cannot tell where the table is"}

func reasonNoTable(name string) reason {
	return reason{code: kv.UnknownTable.String(), message: fmt.Sprintf("there is no table %q", name)}
}

// endUnknownTable spares the requests that were started after the question was
// asked: their table may have been created in between.
func (d *dispatcher) endUnknownTable(t *tableState, upTo uint64) {
	if l := t.lanes[0]; len(t.lanes) == 1 && !l.Known() {
		for l.fresh.front != nil && l.fresh.front.serial <= upTo {
			d.end(l.fresh.front, nil, reasonNoTable(t.name).as(ErrInvalid))
		}
	}
}

// linkFailed acts on the end of a connection, or of an attempt to make one.
func (d *dispatcher) linkFailed(k *link, err error) {
	d.mu.Lock()
	defer d.unlock()
	if k.node.link != k {
		return
	}
	now := time.Now()
	d.nodes.failed(k.node, err, now)
	if d.nodes.allReject() {
		d.endAll(k.node.trouble)
	}
	d.recallFrom(k.node, now)
}

// recallFrom takes back what was sent on a node's last link.
func (d *dispatcher) recallFrom(n *node, now time.Time) {
	for _, t := range d.tables {
		for _, l := range t.lanes {
			if l.leader == n && !l.idle() {
				l.recall()
				l.trouble = n.trouble
				l.pace.lost(now)
				d.tend(l, now)
			}
		}
	}
}
