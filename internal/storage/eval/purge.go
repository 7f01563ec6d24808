package eval

import (
	"github.com/cellstone/cellstone/internal/model/sharedtable"
)

// This file deletes the keys of a shared table that has been dropped. It is a part of the sweep, and a new leader starts again.

func (e *Evaluator) purgeDue() bool {
	span := &e.batch.Meta.Span
	return span.Purge.Pending && span.PurgedAt == 0 && e.maySweepRows()
}

// purged reports whether the keys are gone from the range, and from every copy that could take its place.
func (e *Evaluator) purged() bool {
	span := &e.batch.Meta.Span
	return span.PurgedAt != 0 && (!span.Backlog.followed() || e.Copied(span.PurgedAt))
}

// purge deletes the keys in one page of the range's rows.
func (e *Evaluator) purge() error {
	meta, rest := &e.batch.Meta, e.bounds
	rest.First = max(rest.First, e.purgeFrom.Position)
	page, next, err := gather(untilOverdue(e.view.rows(rest, e.purgeFrom.Key), e.pageTimer()), nil, bulkPageSize)
	if err != nil {
		return err
	}
	for _, row := range page {
		if table, _, _ := sharedtable.ParseKey(row.Key); string(table) == meta.Span.Purge.Table {
			if e.straddles(itemOf(row.Row)) {
				e.keepRow(row)
			}
			e.write(Change{Position: row.Position, Key: row.Key, Row: Row{Version: meta.Clock + 1}, Deleted: true, WasExpiring: row.Expires != 0})
		}
	}
	switch meta.Clock++; {
	case next != nil:
		e.purgeFrom = *next
	case e.size == 0: // Otherwise the backlog has yet to count this batch.
		meta.Span.PurgedAt, e.stamp = max(1, meta.Span.Backlog.Last), true
	}
	return nil
}
