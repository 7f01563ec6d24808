package client

import (
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// This file ends the calls that a lookup has shown to have nowhere to go. It spares the calls that started after the
// lookup was sent, because their table or copy may have been created in between. It all needs the router's lock.

var (
	reasonNoMap     = reason{code: kv.NoQuorum.String(), message: "the cell cannot tell where the table is"}
	reasonNoStandby = reasonOfResult(&kv.Result{Code: kv.NoStandby})
)

func reasonNoTable(name string) reason {
	return reason{code: kv.UnknownTable.String(), message: fmt.Sprintf("there is no table %q", name)}
}

// rejectIfUnknown ends the table's calls as invalid, but for those with an attempt that is unanswered. A table that a
// node has described has been dropped since, which in a fleet is believed only of a fresh answer.
func (t *tableState) rejectIfUnknown(l *lookup, why reason, now time.Time, done *completions) {
	const seedsAndOneCell = 2
	if t.known() && !l.locate.Fresh && len(t.router.nodes.cells) > seedsAndOneCell {
		return
	}
	for q := range t.allQueues {
		q.mu.Lock()
		for c := range q.calls {
			if l.sentAfter(c) && c.attempts.open == 0 {
				q.end(completion{call: c, outcome: ErrInvalid, why: why}, done)
			}
		}
		q.advance(now)
		q.mu.Unlock()
	}
}

// endUnserved ends the calls that no copy will serve, if the answer to the lookup is fresh.
func (t *tableState) endUnserved(from *cellState, l *lookup, now time.Time, done *completions) {
	nodes := t.router.nodes
	switch {
	case !l.locate.Fresh:
	case t.onlyCell != "" && nodes.cellNamed(t.onlyCell) == nodes.seeds:
		if !t.known() {
			t.rejectIfUnknown(l, reason{code: codeUnknownCell, message: fmt.Sprintf("the fleet has no cell %q", t.onlyCell)}, now, done)
		}
	case t.mayUse(from):
		asked := l.locate.Bounds(0)
		for q := range t.allQueues {
			if q.First <= asked.Last && asked.First <= q.Last && q.span.known() && !q.served() {
				q.endUnserved(l, now, done)
			}
		}
	}
}

// endUnserved ends the calls of a queue that has no copy to send them to. An attempt that is still under way is given
// time to be refused, which is a more useful outcome than unknown.
func (q *rangeQueue) endUnserved(l *lookup, now time.Time, done *completions) {
	why := reasonNoStandby
	if name := q.table.onlyCell; name != "" {
		why.code = kv.NotHome.String()
		why.message = fmt.Sprintf("the key's home is %s, in epoch %d, and not %s", q.span.home.cell.name, q.span.epoch, name)
		if q.table.mayUse(q.span.standby.cell) {
			why.message += ", which is its standby and serves only remote reads"
		}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	for c := range q.calls {
		if l.sentAfter(c) && (!c.attempts.inDoubt() || now.Sub(c.sentAt) > lookupTimeout) {
			q.fail(c, why, done)
		}
	}
	q.advance(now)
}
