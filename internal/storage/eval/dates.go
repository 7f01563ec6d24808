package eval

import (
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A range's time never goes back, so that an expired key stays expired. If most of a cell's clocks were ahead and are
// put right, the range's time therefore stays ahead of the cell time. Rows store their expiries in the range's time,
// and everybody else counts in the cell time: clients, backups and standbys. This file converts expiries as they enter
// and leave a range. Without that, a key that is to expire in an hour would be deleted at once by a range that is a day
// ahead. See journal/bugs/820-dated-expiries-after-clocks-were-ahead.md.

// leadOver returns how far the range's time is ahead of a clock. A lead that slowing down will remove counts as none,
// so that a date normally reads back exactly as it was given.
func (e *Evaluator) leadOver(clock kv.Timestamp) kv.Timestamp {
	if e.batch.Meta.Time.Sub(clock) <= maxSlowedLead {
		return 0
	}
	return e.batch.Meta.Time - clock
}

// lead returns how far the range's time is ahead of the cell time.
func (e *Evaluator) lead() kv.Timestamp { return e.leadOver(e.now.Wall) }

// date returns the range's time as clients count it.
func (e *Evaluator) date() kv.Timestamp { return e.batch.Meta.Time - e.lead() }

// shiftExpiry moves an expiry. Zero means never, so it is neither moved nor ever the result of a move.
// A tombstone stays one, and no other row becomes one.
func shiftExpiry(expires, by kv.Timestamp) kv.Timestamp {
	if expires == 0 || expires == tombstoneExpiry || by == 0 {
		return expires
	}
	return max(expires+by, tombstoneExpiry+1)
}

// inRangeTime converts the date that a client's operation gives, if it gives one.
func (e *Evaluator) inRangeTime(op *kv.Op) *kv.Op {
	if op.Until == 0 || e.lead() == 0 {
		return op
	}
	converted := *op
	converted.Until = shiftExpiry(op.Until, e.lead())
	return &converted
}

// inCellTime converts the expiry of an item that a client will see.
func (e *Evaluator) inCellTime(item kv.Item) kv.Item {
	item.Expires = shiftExpiry(item.Expires, -e.lead())
	return item
}

// readTimeFor returns the time by which a command judges expiries. A standby's rows are as old as its lag, and the home may
// have renewed a ttl since, so a remote read goes by the time up to which they are known to be complete.
func (e *Evaluator) readTimeFor(cmd *kv.Command) kv.Timestamp {
	meta := &e.batch.Meta
	if !cmd.Remote || !cmd.Vouched {
		return meta.Time
	}
	complete := max(cmd.Seen, meta.Span.Through) + meta.Span.KeptLead
	return min(max(complete, meta.Span.ShownExpired), e.latest())
}

// leadSeenByBoth returns what to subtract from the expiries that go to a standby or a backup. The receiver keeps those
// dates, so its clock must agree that the range is ahead. If this cell's clocks are behind, the range's time is the
// right one.
func (e *Evaluator) leadSeenByBoth(receiversClock kv.Timestamp) kv.Timestamp {
	return e.leadOver(max(e.now.Wall, receiversClock))
}

// A conversion takes the dates in effects from a range's clocks to the cell time of a standby.
type conversion struct {
	rows    kv.Timestamp // What to add to their expiries.
	records recordShift
}

func (e *Evaluator) conversionFor(receiversClock kv.Timestamp) conversion {
	return conversion{rows: -e.leadSeenByBoth(receiversClock), records: e.shiftIntoStream(receiversClock)}
}

func (c conversion) apply(effects *Effects) {
	for i := range effects.Changes {
		row := &effects.Changes[i].Row
		row.Expires = shiftExpiry(row.Expires, c.rows)
	}
	for i := range effects.Retries {
		effects.Retries[i] = c.records.apply(effects.Retries[i])
	}
}

// leadToKeepAs returns the Span.KeptLead of a range that is about to begin an epoch in some mode. After a planned move the
// old home may become the standby, with the rows that it has. Their expiries include its lead, so it keeps that lead,
// and adds it to the expiries that it is sent.
func (e *Evaluator) leadToKeepAs(next Mode) kv.Timestamp {
	span := &e.batch.Meta.Span
	switch {
	case next != Following:
		return 0
	case span.Role.Mode == Home || span.Role.Mode == Frozen:
		return e.lead()
	}
	return span.KeptLead
}

// dropStandbyLead sets a following range's time back to what its rows are dated by. Such a range deletes nothing by its
// own time. If it kept any further lead, it would expire all its rows early once it was promoted.
func (e *Evaluator) dropStandbyLead() {
	if !e.Following() || e.now.Unconfirmed && e.isInDoubt() {
		return
	}
	meta := &e.batch.Meta
	rowsTime := e.now.Wall + meta.Span.KeptLead
	switch {
	case e.leadOver(rowsTime) != 0:
		meta.setTime(rowsTime)
		e.deadStretches = nil
		e.vouched, e.logged = confirmations{}, confirmation{} // They were measured on the time that has just been given up.
	case rowsTime.Sub(meta.Time) > maxSlowedLead:
		// The cell time has stepped forward, so the lead may have come from clocks that were behind.
		meta.Span.KeptLead = e.lead()
	}
}
