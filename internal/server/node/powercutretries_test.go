package node

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// Each entry has enough records for a retry file. The index of the first four is merged, and a later one clears their slot.
const clearingEntry, lastRetryEntry = 6, 7

func retriesOfEntry(index uint64) (retries []eval.Retry) {
	for n := range 200 {
		name := fmt.Append(nil, index, n)
		retries = append(retries, eval.Retry{Position: keyspace.PositionOf(name), ID: kv.ParseRequestID(string(name)), Record: name})
	}
	return retries
}

func TestAPowerCutLeavesTheRetryRecordsOfWholeEntries(t *testing.T) {
	c := newPowerCuts(t, checkRetriesAfterCut)
	var armed atomic.Bool
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if armed.Load() {
			return c.before(op)
		}
		return nil
	}))
	log, rows, err := openDisk(disk, c.cfg, func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	defer rows.Close()
	state := store.State{Range: cell.NewRange(1, keyspace.Whole(1), []cell.NodeID{1}), Term: 1}
	err = errors.Join(rows.Apply([]store.Update{{State: state, Reshaped: true}}), rows.Flush())
	for armed.Store(true); state.Index < lastRetryEntry && err == nil; {
		state.Index++
		effects := eval.AppendEffects(nil, &eval.Effects{Retries: retriesOfEntry(state.Index), ClearSlot: state.Index == clearingEntry})
		err = errors.Join(rows.Apply([]store.Update{{State: state, Effects: [][]byte{effects}}}), rows.Spill(), rows.CollectRetryFiles(t.Context()))
		if state.Index%2 == 1 {
			err = errors.Join(err, rows.Flush())
			c.flushed.Store(state.Index)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("the power was cut %d times", c.cuts)
}

func checkRetriesAfterCut(cfg Config, _, flushed uint64) error {
	log, rows, err := openDisk(vfs.Default, cfg, func(error) {})
	if err != nil {
		return err
	}
	defer log.Close()
	defer rows.Close()
	states, _, err := rows.Replicas()
	if err := errors.Join(err, rows.CollectRetryFiles(context.Background())); err != nil || len(states) != 1 || states[0].Index < flushed {
		return fmt.Errorf("entry %d was flushed, and the store has %+v: %v", flushed, states, err)
	}
	applied := states[0].Index
	for index := uint64(1); index <= lastRetryEntry; index++ {
		kept := index <= applied && (applied < clearingEntry || index >= clearingEntry)
		for _, want := range retriesOfEntry(index) {
			if record, found, err := rows.Retry(1, want.Position, want.ID); err != nil || found != kept || found && string(record) != string(want.Record) {
				return fmt.Errorf("after entry %d, the record %q reads as %q: %v", applied, want.Record, record, err)
			}
		}
	}
	return nil
}
