package eval

import (
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Folder format 6 recorded a failed condition without the value that it found, so that the record seems to have an empty
// one. A value that really is empty is now recorded as its hash, or beside an expiry.

func (rec *record) mayLackItsValue() bool {
	if rec.expires != 0 || rec.answer.Code != kv.ConditionFailed || len(rec.answer.Items) != 1 {
		return false
	}
	item := rec.answer.Items[0]
	return item.Found && len(item.Value) == 0 && !isAbridged(item)
}

func (rec *record) markEmptyValue() {
	if rec.mayLackItsValue() {
		item := rec.answer.Items[0]
		item.Key = hashOfValue(nil)
		rec.answer.Items = []kv.Item{item}
	}
}

// readLackingValue completes such a record from its key, and reports whether that still has the version that it had.
func (e *Evaluator) readLackingValue(rec *record, ops []kv.Op, p keyspace.Position) (bool, error) {
	item := &rec.answer.Items[0]
	row, found, err := e.view.row(p, ops[rec.answer.FailedOp].Key)
	item.Value = row.Value
	return found && row.Version == item.Version, err
}
