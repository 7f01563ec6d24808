package eval_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store"
)

func putFor(key, value string, ttl time.Duration) kv.Op {
	op := put(key, value)
	op.TTL = ttl
	return op
}

// Pebble has the key's old expiry. The buffer that is being flushed removes it, and the newer buffer has a write that
// knows nothing of any expiry.
func TestAKeyWhoseTTLWasRemovedSurvivesASweepDuringAFlush(t *testing.T) {
	r := newRig(t)
	defer r.close()
	r.run(command(putFor("order", "reserved", time.Second)))
	r.catchUp()
	r.run(command(put("order", "paid")))
	r.buffer()
	flush := r.background.Start(r.store.Spill)
	if !flush.RunTo(store.BufferFrozen) {
		t.Fatal("there was nothing to flush")
	}
	r.run(command(put("order", "sent")))
	r.buffer()

	if keys := r.expiring(); len(keys) > 0 {
		t.Errorf("the expiry index lists %q, and no key has a ttl", keys)
	}
	r.wait(2 * time.Second)
	r.leader.Begin(r.now)
	_, err := r.leader.Sweep()
	r.must(err)
	r.seal()
	r.must(flush.Finish())
	r.catchUp()
	if results, _ := r.run(command(get("order"))); string(results[0].Items[0].Value) != "sent" {
		t.Errorf("after the sweep, the key holds %+v", results[0].Items[0])
	}
}

// A standby that is being backfilled gets rows that do not say whether they replace one with an expiry, so an index
// entry can outlive its row for a while. This test makes such an entry on purpose.
func TestTheSweepChecksTheRowAndNotOnlyTheIndex(t *testing.T) {
	r := newRig(t)
	defer r.close()
	r.run(command(putFor("kept", "old", time.Second)), command(putFor("expired", "old", time.Second)))
	r.catchUp()
	key := []byte("kept")
	row := eval.Row{Value: []byte("new"), Version: r.state.Meta.Clock}
	change := eval.Change{Position: keyspace.PositionOf(key), Key: key, Row: row}
	r.pending = [][]byte{eval.AppendEffects(nil, &eval.Effects{Meta: r.state.Meta, Changes: []eval.Change{change}})}
	r.catchUp()
	if !slices.Contains(r.expiring(), "kept") {
		t.Fatal("the test has failed to make a stale index entry")
	}

	r.wait(2 * time.Second)
	r.leader.Begin(r.now)
	stale, err := r.leader.Sweep()
	r.must(err)
	effects := r.seal()
	if stale != 1 || len(effects.Changes) != 1 || string(effects.Changes[0].Key) != "expired" {
		t.Errorf("the sweep reported %d stale entries, and made the changes %+v", stale, effects.Changes)
	}
}

func TestOnePageOfASweepReadsABoundedNumberOfBytes(t *testing.T) {
	const keys = 12
	r := newRig(t)
	defer r.close()
	value := string(bytes.Repeat([]byte{'v'}, kv.MaxValueSize))
	for i := range keys {
		r.run(command(putFor(fmt.Sprint("large-", i), value, time.Second)))
	}
	r.catchUp()
	r.wait(2 * time.Second)
	var deleted []int
	for due, effects := r.sweep(); due; due, effects = r.sweep() {
		deleted = append(deleted, len(effects.Changes))
	}
	deleted = slices.DeleteFunc(deleted, func(n int) bool { return n == 0 }) // The pass may find that the schedule has left it nothing.
	if want := []int{4, 4, 4}; !slices.Equal(deleted, want) {
		t.Errorf("the pages deleted %v keys, not %v", deleted, want)
	}
}
