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

// retryEntries are a range's. One of the last clears the slot of those before it.
type retryEntries struct {
	records        int // In each.
	lasting        bool
	clearing, last uint64
}

func (e retryEntries) retriesOf(index uint64) (retries []eval.Retry) {
	for n := range e.records {
		name := fmt.Append(nil, index, n)
		retries = append(retries, eval.Retry{Position: keyspace.PositionOf(name), ID: kv.ParseRequestID(string(name)), Record: name, Lasting: e.lasting})
	}
	return retries
}

func TestAPowerCutLeavesTheRetryRecordsOfWholeEntries(t *testing.T) {
	retryEntries{records: 200, clearing: 6, last: 7}.cutPower(t)
}

// Each entry has enough records for a run, and the first eight runs are merged.
func TestAPowerCutLeavesTheRunsOfOwnIDsOfWholeEntries(t *testing.T) {
	retryEntries{records: 2100, lasting: true, clearing: 10, last: 11}.cutPower(t)
}

func (e retryEntries) cutPower(t *testing.T) {
	c := newPowerCuts(t, e.checkAfterCut)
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
	for armed.Store(true); state.Index < e.last && err == nil; {
		state.Index++
		clears := state.Index == e.clearing
		effects := eval.AppendEffects(nil, &eval.Effects{Retries: e.retriesOf(state.Index), ClearSlot: clears, ClearOwnIDSlot: clears && e.lasting})
		err = errors.Join(
			rows.Apply([]store.Update{{State: state, Effects: [][]byte{effects}}}),
			rows.Spill(), rows.MergeOwnIDs(t.Context()), rows.CollectRetryFiles(t.Context()),
		)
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

func (e retryEntries) checkAfterCut(cfg Config, _, flushed uint64) error {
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
	for index := uint64(1); index <= e.last; index++ {
		kept := index <= applied && (applied < e.clearing || index >= e.clearing)
		for _, want := range e.retriesOf(index) {
			if record, found, err := rows.Retry(1, want.Position, want.ID); err != nil || found != kept || found && string(record) != string(want.Record) {
				return fmt.Errorf("after entry %d, the record %q reads as %q: %v", applied, want.Record, record, err)
			}
		}
	}
	return nil
}
