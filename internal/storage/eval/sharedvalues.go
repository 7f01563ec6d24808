package eval

import (
	"bytes"
	"slices"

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
		if key := (retryKey{p, sharedValueID(&item)}); !e.sharedValues[key] {
			shared := record{answer: kv.Result{Items: []kv.Item{{Value: whole[i].Value}}}}
			e.keepShared(key, shared.encode())
		}
	}
}

func (e *Evaluator) keepShared(key retryKey, shared []byte) {
	if e.sharedValues == nil || len(e.sharedValues) == maxSharedValues {
		e.sharedValues = map[retryKey]bool{}
	}
	e.sharedValues[key] = true
	e.keep(Retry{Position: key.position, ID: key.id, Record: shared})
}

// renewShared stores again, in a follower's newest slot, the values that a shipment's records refer to. The follower's slots
// turn at other times than the home's, so it could otherwise drop a value before those records. It reports whether the
// batch had room for them all.
func (e *Evaluator) renewShared(shipped []Retry) (fit bool, _ error) {
	for _, retry := range shipped {
		if header, _ := splitRecord(retry.Record); header.changed {
			continue
		}
		rec, err := parseRecord(retry.Record)
		if err != nil {
			return false, err
		}
		for _, item := range rec.answer.Items {
			if !isAbridged(item) {
				continue
			}
			key := retryKey{retry.Position, sharedValueID(&item)}
			if e.sharedValues[key] || slices.ContainsFunc(shipped, func(r Retry) bool { return retryKey{r.Position, r.ID} == key }) {
				continue
			}
			shared, found, err := e.view.retry(key.position, key.id)
			if err != nil || found && !e.hasRoomFor(retrySize(shared)) {
				return false, err
			}
			if found { // If not, a backfill has yet to bring it.
				e.keepShared(key, bytes.Clone(shared))
			}
		}
	}
	return true, nil
}

// restoreShared gives an abridged item its value back, if that still has a record.
func (e *Evaluator) restoreShared(item *kv.Item, p keyspace.Position) error {
	shared, _, err := e.findRecord(p, sharedValueID(item))
	for _, held := range shared.answer.Items {
		restore(item, held.Value)
	}
	return err
}
