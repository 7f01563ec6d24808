package eval

import (
	"bytes"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Any number of writes may find one large value and change nothing. Their records have only its hash, and the value has
// one record of its own in their slot.

// maxSharedValues bounds what a leader remembers of those. At the bound it stores them again.
const maxSharedValues = 4096

// sharingsPerWindow is how often a home stores a value again within a retry window. Its own slots may stand still while it is
// idle, but a follower's turn, and a follower can renew only a value that it still has.
const sharingsPerWindow = 10

// boundSharedValues must not be called between two attempts at one shipment, or renewShared might never finish.
func (e *Evaluator) boundSharedValues() {
	if len(e.sharedValues) >= maxSharedValues {
		e.sharedValues = nil
	}
}

// sharedValueID returns the ID of the record that has an abridged item's value.
func sharedValueID(item *kv.Item) kv.RequestID {
	return kv.RequestID{Session: codec.NewReader(item.Key).Word()}
}

// shareValues abridges a record, and stores each of its values that the slot does not have yet.
func (e *Evaluator) shareValues(rec *record, p keyspace.Position) {
	e.boundSharedValues()
	whole := rec.answer.Items
	rec.abridge()
	for i, item := range rec.answer.Items {
		if !isAbridged(item) {
			continue
		}
		key := retryKey{p, sharedValueID(&item)}
		if at, stored := e.sharedValues[key]; !stored || e.now.Mono-at > e.limits.RetryWindow/sharingsPerWindow {
			shared := record{answer: kv.Result{Items: []kv.Item{{Value: whole[i].Value}}}}
			e.keepShared(key, shared.encode())
		}
	}
}

func (e *Evaluator) keepShared(key retryKey, shared []byte) {
	if e.sharedValues == nil {
		e.sharedValues = map[retryKey]time.Duration{}
	}
	e.sharedValues[key] = e.now.Mono
	e.keep(Retry{Position: key.position, ID: key.id, Record: shared})
}

// renewShared stores again, in a follower's newest slot, the values that a shipment's records refer to. The follower's slots
// turn at other times than the home's, so it could otherwise drop a value before those records. It reports whether the
// batch had room for them all. If not, the next attempt skips those that did fit.
func (e *copyWriter) renewShared(shipped []Retry) (fit bool, _ error) {
	var brought map[retryKey]bool // Made when first needed, which for most shipments is never.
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
			if brought == nil {
				brought = keysOfRetries(shipped)
			}
			if _, stored := e.sharedValues[key]; stored || brought[key] {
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

func keysOfRetries(retries []Retry) map[retryKey]bool {
	keys := make(map[retryKey]bool, len(retries))
	for _, r := range retries {
		keys[retryKey{r.Position, r.ID}] = true
	}
	return keys
}

// restoreShared gives an abridged item its value back, if that still has a record.
func (e *Evaluator) restoreShared(item *kv.Item, p keyspace.Position) error {
	shared, _, err := e.findRecord(p, sharedValueID(item))
	for _, held := range shared.answer.Items {
		restore(item, held.Value)
	}
	return err
}
