package client

import (
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"sync/atomic"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A name can pass from a table that is dropped to a new one, and a [Table] follows it. This file keeps work that takes many
// requests with the table that it began on.

// Pinned returns a handle that stays with the first table that answers it. Once that table has been dropped, its calls fail
// with the code "unknown_table", even if another table has the name by then.
func (t *Table) Pinned() *Table {
	if t.pin != nil {
		return t
	}
	return &Table{name: t.name, router: t.router, pin: new(pin)}
}

// An incarnation tells apart the tables that have had one name. They count from 1.
type incarnation uint32

func (s *span) incarnation() incarnation { return incarnation(wire.DropsInEra(s.era)) + 1 }

// A pin holds the incarnation that some calls are for, or zero until one of them has been answered.
type pin struct{ held atomic.Uint32 }

func (p *pin) load() incarnation { return incarnation(p.held.Load()) }

// take reports whether the pin holds an incarnation, which it does from now on if it held none.
func (p *pin) take(i incarnation) bool { return p.held.CompareAndSwap(0, uint32(i)) || p.load() == i }

// aimAt reports whether a call may be sent to an incarnation. An earlier one than the pin's will refuse it, and so have the
// client look for newer routes.
func (c *call) aimAt(to incarnation) bool {
	if c.pin == nil {
		return true
	}
	if pinned := c.pin.load(); pinned != 0 && pinned < to {
		return false
	}
	c.sentToOthers = c.sentToOthers || c.attempts.open > 0 && c.sentTo != to
	c.sentTo = to
	return true
}

// endAsDropped ends a call whose table is not the one that it was pinned to.
func (q *rangeQueue) endAsDropped(c *call, mayHaveWritten bool, done *completions) {
	outcome := ErrInvalid
	if mayHaveWritten {
		outcome = ErrUnknown
	}
	q.end(completion{call: c, outcome: outcome, why: reasonDropped(q.table.name)}, done)
}

func reasonDropped(table string) reason {
	return reason{code: kv.UnknownTable.String(), message: fmt.Sprintf("the table %q that this began on has been dropped, and another has its name", table), cause: errReplaced}
}

// errReplaced is the cause of an error of reasonDropped.
var errReplaced = errors.New("the table has been replaced")

// A tableMark is the start of a cursor, and says which table that is of. The zero tableMark stands for any.
type tableMark struct {
	nameHash    uint32
	incarnation incarnation
}

const tableMarkFormat = "%08x-%d."

func markOf(table string, i incarnation) tableMark {
	return tableMark{crc32.ChecksumIEEE([]byte(table)), i}
}

func (m tableMark) String() string {
	if m == (tableMark{}) {
		return ""
	}
	return fmt.Sprintf(tableMarkFormat, m.nameHash, m.incarnation)
}

// cutTableMark returns a cursor's mark, if it has one, and the rest of it.
func cutTableMark(cursor string) (m tableMark, rest string) {
	_, err := fmt.Sscanf(cursor, tableMarkFormat, &m.nameHash, &m.incarnation)
	rest, found := strings.CutPrefix(cursor, m.String())
	if err != nil || !found || m.incarnation == 0 {
		return tableMark{}, cursor
	}
	return m, rest
}

// pinFor returns the pin for work that goes on from a cursor. It reports false if the cursor is of another table.
func (t *Table) pinFor(m tableMark) (_ *pin, ok bool) {
	p := t.pin
	if p == nil {
		p = new(pin)
	}
	return p, m == tableMark{} || m == markOf(t.name, m.incarnation) && p.take(m.incarnation)
}
