package eval

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
)

// A table that was emptied still has the records of its requests, and a restore into it brings back only some of their writes.
// So a restore first disowns those records, and a repeat is then answered unknown. To forget them would apply a repeat twice
// if the backup has its write and not its ID, or if the step came late. See journal/6701-a-restore-into-an-emptied-table.md.
//
// Dated IDs are disowned up to a date. A caller's own ID gets another record, which the backup's record of it then replaces.

// isDisowned reports whether a record's write may have been undone by a restore.
func (e *Evaluator) isDisowned(id kv.RequestID, h recordHeader) bool {
	return id.Dated() && id.Born <= e.batch.Meta.Window.Disowned || h.isDisowned()
}

func (h recordHeader) isDisowned() bool { return h.restores%2 == 1 }

// disown deals with a page of the records. The step's key is a place in the store.
func (e backupServer) disown(s Step, bounds keyspace.Bounds, report *Report) error {
	w := &e.batch.Meta.Window
	if report.HasIDs = sum(w.Bytes[:]) > 0; !report.HasIDs {
		return nil
	}
	if newest := max(e.newestID(), 1); len(s.Key) == 0 && newest > w.Disowned {
		w.Disowned = newest
		e.keepNoAnswer(newest, bounds.First)
	}
	var salts []uint64
	for _, table := range s.SharedTables {
		salts = append(salts, sharedtable.Salt(table))
	}
	retries, next, err := e.view.reader.LastingRetries(bounds, s.Key, pageSize)
	if err != nil {
		return err
	}
	for _, retry := range retries {
		if e.Full() {
			report.Next = &Place{Position: bounds.First, Key: s.Key}
			return nil
		}
		h, _ := splitRecord(retry.Record)
		best, found, err := e.findRecord(retry.Position, retry.ID)
		if err != nil {
			return err
		}
		if found && best.isOfSameUse(h) && !best.isDisowned() && (len(salts) == 0 || slices.Contains(salts, h.salt)) {
			h.restores, h.clock = best.restores+1, 0
			retry.Record = (&record{h, kv.Result{Code: kv.TooOld}}).encode()
			e.keep(retry)
		}
	}
	if next != nil {
		report.Next = &Place{Position: bounds.First, Key: next}
	}
	return nil
}

// withoutStaleRetries leaves out the records that no longer count. In a copy, one could overwrite the record that does.
func (e *Evaluator) withoutStaleRetries(retries []Retry) (_ []Retry, failure error) {
	retries = slices.DeleteFunc(retries, func(retry Retry) bool {
		h, _ := splitRecord(retry.Record)
		if e.hasExpired(h) || e.batch.Meta.Window.Disowned == 0 || !retry.Lasting {
			return e.hasExpired(h)
		}
		best, _, err := e.findRecord(retry.Position, retry.ID)
		if err != nil {
			failure = err
		}
		return best.restores > h.restores
	})
	return retries, failure
}
