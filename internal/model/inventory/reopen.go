package inventory

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A shard is open while its row `open` holds its span's loss epoch, so a failover closes it at once. Its row `settled` is the
// latest loss epoch whose dropped writes have been replayed or given up. A shard opens only once its standby has that row.

// A DroppedWrite is a write that a failover left in the old cell.
type DroppedWrite struct {
	Key, Value []byte
	Deleted    bool
}

// A Salvage returns the dropped writes of a shard's first failover that began an epoch later than settled, oldest first.
// Those of later failovers are not needed, because the shard was closed by then. It may include other shards' writes.
//
// It must fail unless its list is whole. A cell that is silent, or that cannot list every delete, has not shown that
// nothing else was dropped.
type Salvage func(d Driver, settled uint64) ([]DroppedWrite, error)

// Reopen replays a closed shard's dropped writes, and opens it. The lossEpoch is its span's, as the caller's map has it.
// Only after Reopen or AcceptLoss has returned nil may the old cell's copy be freed.
//
// After an error, call it again with a fresh map. Any number of callers may run it at once. It passes on the salvage's errors.
func (inv *Inventory) Reopen(d Driver, shard Shard, lossEpoch uint64, salvage Salvage) error {
	assert(salvage != nil, "only AcceptLoss opens a shard without a salvage")
	return reopening{inv.begin(d), shard, int64(lossEpoch), salvage}.run()
}

// AcceptLoss opens a closed shard without its dropped writes, so the units of the dropped carts are sold again. It fails with
// Replaying once a replay has written, because half a replay would not balance. After any other error it may have begun.
func (inv *Inventory) AcceptLoss(d Driver, shard Shard, lossEpoch uint64) error {
	return reopening{inv.begin(d), shard, int64(lossEpoch), nil}.run()
}

type reopening struct {
	call
	shard     Shard
	lossEpoch int64
	salvage   Salvage // Nil to accept the loss.
}

func (r reopening) run() error { return r.persist(r.attempt) }

func (r reopening) attempt() error {
	result, err := r.exec(Carts, kv.Command{Ops: []kv.Op{get(r.shard.key(rowSettled)), get(r.shard.key(rowOpen))}})
	if err != nil {
		return err
	}
	settledRow := result.Items[0]
	settled, err := numberIn(settledRow)
	if err != nil {
		return err
	}
	switch open, err := numberIn(result.Items[1]); {
	case err != nil:
		return err
	case open >= r.lossEpoch || settled > r.lossEpoch:
		// This loss has been dealt with. There may have been a later one.
		return r.inventory.CheckOpen(r.Driver, r.shard)
	}
	stillSettled := kv.Op{Kind: kv.Check, Key: r.shard.key(rowSettled), If: unchanged(settledRow)}
	if settled < r.lossEpoch && r.salvage != nil {
		if err := r.replay(settled, stillSettled); err != nil {
			return err
		}
	}
	if err := r.settle(stillSettled, settled < r.lossEpoch && r.salvage != nil); err != nil {
		return err
	}
	result, err = r.exec(Carts, kv.Command{Ops: r.setToLossEpoch(rowOpen)})
	if result.Code == kv.ConditionFailed {
		return errClosed(r.shard)
	}
	return err
}

// setToLossEpoch fails if there has been another failover since the reopening began.
func (r reopening) setToLossEpoch(row string) []kv.Op {
	return []kv.Op{{Kind: kv.Put, Key: r.shard.key(row), Value: decimal(r.lossEpoch)}, holdsLossEpoch(r.shard.key(row))}
}

// replay writes each key's last dropped value. Nothing needs merging, because the shard has been closed since.
func (r reopening) replay(settled int64, stillSettled kv.Op) error {
	dropped, err := r.salvage(r.Driver, uint64(settled))
	if err != nil {
		return err
	}
	prefix := r.shard.key("")
	last := map[string]kv.Op{}
	for _, w := range dropped {
		row, ours := bytes.CutPrefix(w.Key, prefix)
		switch {
		case !ours || slices.Contains([]string{rowOpen, rowSettled, rowReplaying}, string(row)):
		case w.Deleted:
			last[string(row)] = kv.Op{Kind: kv.Delete, Key: w.Key}
		default:
			last[string(row)] = kv.Op{Kind: kv.Put, Key: w.Key, Value: w.Value}
		}
	}
	writes := slices.SortedFunc(maps.Values(last), func(a, b kv.Op) int { return bytes.Compare(a.Key, b.Key) })
	guards := []kv.Op{stillSettled, {Kind: kv.Put, Key: r.shard.key(rowReplaying)}}
	for _, batch := range batches(writes, func(op kv.Op) int { return len(op.Value) }) {
		if err := mustHold(r.exec(Carts, kv.Command{Ops: slices.Concat(guards, batch)})); err != nil {
			return err
		}
	}
	return nil
}

// settle writes `settled`, even if it is there already, and waits for the standby.
func (r reopening) settle(stillSettled kv.Op, replayed bool) error {
	const settledOp, replayingOp = 0, 1
	endReplay := kv.Op{Kind: kv.Delete, Key: r.shard.key(rowReplaying)}
	if !replayed {
		endReplay.If.Test = kv.IfAbsent
	}
	result, err := r.exec(Carts, r.protected(append([]kv.Op{stillSettled, endReplay}, r.setToLossEpoch(rowSettled)...)...))
	switch {
	case err != nil || result.Code == kv.OK:
		return err
	case result.FailedOp == settledOp:
		return errChanged
	case result.FailedOp == replayingOp:
		return failf(Replaying, "some dropped carts of shard %v have been replayed, so the rest must follow; bring its old cell back", r.shard)
	}
	return errClosed(r.shard)
}
