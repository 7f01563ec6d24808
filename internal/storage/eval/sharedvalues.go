package eval

import (
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Any number of writes may find one large value and change nothing. Their records have only its hash, and the value has
// one record of its own in their slot.

// maxSharedValues bounds what a leader remembers of those. At the bound it stores them again.
const maxSharedValues = 4096

// sharedValueID returns the ID of the record that has an abridged item's value.
func sharedValueID(item *kv.Item) kv.RequestID {
	return kv.RequestID{Session: codec.NewReader(item.Key).Word()}
}

// shareValues abridges a record, and stores each of its values that the slot does not have yet.
func (e *Evaluator) shareValues(rec *record, p keyspace.Position) {
	whole := rec.answer.Items
	rec.abridge()
	for i, item := range rec.answer.Items {
		if !isAbridged(item) {
			continue
		}
		key := retryKey{p, sharedValueID(&item)}
		if e.sharedValues[key] {
			continue
		}
		if e.sharedValues == nil || len(e.sharedValues) == maxSharedValues {
			e.sharedValues = map[retryKey]bool{}
		}
		e.sharedValues[key] = true
		shared := record{answer: kv.Result{Items: []kv.Item{{Value: whole[i].Value}}}}
		e.keep(Retry{Position: p, ID: key.id, Record: shared.encode()})
	}
}

// restoreShared gives an abridged item its value back, if that still has a record.
func (e *Evaluator) restoreShared(item *kv.Item, p keyspace.Position) error {
	shared, _, err := e.findRecord(p, sharedValueID(item))
	for _, held := range shared.answer.Items {
		restore(item, held.Value)
	}
	return err
}
