package inventory

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A shard is open while its row `open` holds its span's loss epoch, so a failover closes it at once. Its row `settled` is the
// latest loss epoch whose dropped writes have been replayed or given up. A shard opens only once its standby has that row.

// A Gate is what a shard's rows say about its reopening.
type Gate struct {
	Open bool // The other fields are for a shard that is not.

	Settled   uint64 // The latest loss epoch whose dropped writes have been replayed or given up.
	Replaying bool   // Some of the next one's have been replayed.
	Marked    bool   // A repair has closed it.
}

// ReadGate makes one attempt to read a shard's Gate.
func (inv *Inventory) ReadGate(d Driver, shard Shard) (Gate, error) {
	if err := inv.CheckOpen(d, shard); CodeOf(err) != ShardClosed {
		return Gate{Open: err == nil}, err
	}
	rows := []kv.Op{get(shard.key(rowSettled)), get(shard.key(rowReplaying)), get(shard.key(rowOpen))}
	result, err := inv.begin(d).exec(Carts, kv.Command{Ops: rows})
	if err != nil {
		return Gate{}, err
	}
	settled, err := numberIn(result.Items[0])
	return Gate{Settled: uint64(settled), Replaying: result.Items[1].Found, Marked: isRepairMark(result.Items[2])}, err
}

// A DroppedWrite is a write that a failover left in the old cell.
type DroppedWrite struct {
	Key, Value []byte
	Deleted    bool
	Expires    kv.Timestamp // Of a customer's key.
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
// If every failover since the loss epoch `settled` was whole, a durable shard opens with no salvage.
//
// After an error, call it again with a fresh map. Any number of callers may run it at once. It passes on the salvage's errors.
func (inv *Inventory) Reopen(d Driver, shard Shard, lossEpoch uint64, wholeSince func(settled uint64) bool, salvage Salvage) error {
	assert(salvage != nil, "only AcceptLoss opens a shard without a salvage")
	return reopening{inv.begin(d), shard, int64(lossEpoch), wholeSince, salvage}.run()
}

// AcceptLoss opens a closed shard without its dropped writes, so the units of the dropped carts are sold again. It fails with
// Replaying once a replay has written, because half a replay would not balance. After any other error it may have begun.
func (inv *Inventory) AcceptLoss(d Driver, shard Shard, lossEpoch uint64) error {
	return reopening{inv.begin(d), shard, int64(lossEpoch), nil, nil}.run()
}

type reopening struct {
	call
	shard      Shard
	lossEpoch  int64
	wholeSince func(settled uint64) bool
	salvage    Salvage // Nil to accept the loss.
}

func (r reopening) run() error { return r.persist(r.attempt) }

func (r reopening) attempt() error {
	rows := []kv.Op{get(r.shard.key(rowSettled)), get(r.shard.key(rowOpen)), get(r.shard.key(rowReplaying)), get(r.shard.key(rowDurable))}
	result, err := r.exec(Carts, kv.Command{Ops: rows})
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
	case open >= r.lossEpoch && open < firstRepairMark || settled > r.lossEpoch:
		// This loss has been dealt with, or a repair is under way. There may have been a later loss.
		return r.inventory.CheckOpen(r.Driver, r.shard)
	}
	stillSettled := kv.Op{Kind: kv.Check, Key: r.shard.key(rowSettled), If: unchanged(settledRow)}
	replays := settled < r.lossEpoch && r.salvage != nil
	if replays && !result.Items[2].Found && bytes.Equal(result.Items[3].Value, durableOn) {
		replays = !r.wholeSince(uint64(settled))
	}
	if replays {
		if err := r.replay(settled, stillSettled, result.Items[2]); err != nil {
			return err
		}
	}
	if err := r.settle(stillSettled, replays); err != nil {
		return err
	}
	notInRepair := holdsLossEpoch(r.shard.key(rowSettled))
	result, err = r.exec(Carts, kv.Command{Ops: append(r.shard.setToLossEpoch(rowOpen, r.lossEpoch), notInRepair)})
	if result.Code == kv.ConditionFailed {
		return errClosed(r.shard)
	}
	return err
}

// setToLossEpoch fails if there has been another failover since the reopening began.
func (s Shard) setToLossEpoch(row string, lossEpoch int64) []kv.Op {
	return []kv.Op{put(s.key(row), decimal(lossEpoch)), holdsLossEpoch(s.key(row))}
}

// replay writes each key's last dropped value. Nothing needs merging, because the shard has been closed since.
//
// The row `replaying` has the last key that has been written. So no later attempt, nor another caller, writes a cart again, which
// would repeat it in the change feed.
func (r reopening) replay(settled int64, stillSettled kv.Op, progress kv.Item) error {
	dropped, err := r.salvage(r.Driver, uint64(settled))
	if err != nil {
		return err
	}
	writes := slices.DeleteFunc(r.lastWrites(dropped), func(op kv.Op) bool { return bytes.Compare(op.Key, progress.Value) <= 0 })
	for _, batch := range batches(writes, func(op kv.Op) int { return len(op.Value) }) {
		advance := kv.Op{Kind: kv.Put, Key: r.shard.key(rowReplaying), If: unchanged(progress), Value: batch[len(batch)-1].Key}
		if err := mustHold(r.exec(Carts, kv.Command{Ops: slices.Concat([]kv.Op{stillSettled, advance}, batch)})); err != nil {
			return err
		}
		progress = kv.Item{Found: true, Value: advance.Value}
	}
	return nil
}

// lastWrites returns one write for each of the shard's keys, in order.
//
// The feed leaves out a seal, so one that was dropped together with its cart's last change gives way to that change. Nothing
// has relied on it, since it never reached the standby. But it stays if the order's cancel follows, which is then the feed's last word.
func (r reopening) lastWrites(dropped []DroppedWrite) []kv.Op {
	prefix := r.shard.key("")
	last, unsealed := map[string]kv.Op{}, map[CartID]kv.Op{}
	for _, w := range dropped {
		row, ours := bytes.CutPrefix(w.Key, prefix)
		if !ours || slices.Contains([]string{rowOpen, rowSettled, rowReplaying, rowDurable}, string(row)) {
			continue
		}
		op := kv.Op{Kind: kv.Put, Key: w.Key, Value: w.Value, Until: w.Expires}
		if w.Deleted {
			op = kv.Op{Kind: kv.Delete, Key: w.Key}
		}
		if last[string(w.Key)] = op; !DescribesCart(w.Key) {
			continue
		}
		switch id, _, changed, err := CartOfChange(w.Key, w.Value); {
		case w.Deleted || err != nil || bytes.HasPrefix(row, []byte(rowCanceled)):
			delete(unsealed, id)
		case changed:
			unsealed[id] = op
		}
	}
	for _, op := range unsealed {
		last[string(op.Key)] = op
	}
	return slices.SortedFunc(maps.Values(last), func(a, b kv.Op) int { return bytes.Compare(a.Key, b.Key) })
}

// settle writes `settled`, even if it is there already, and waits for the standby.
func (r reopening) settle(stillSettled kv.Op, replayed bool) error {
	const settledOp, replayingOp = 0, 1
	endReplay := kv.Op{Kind: kv.Delete, Key: r.shard.key(rowReplaying)}
	if !replayed {
		endReplay.If.Test = kv.IfAbsent
	}
	result, err := r.exec(Carts, r.protected(append([]kv.Op{stillSettled, endReplay}, r.shard.setToLossEpoch(rowSettled, r.lossEpoch)...)...))
	switch {
	case err != nil || result.Code == kv.OK:
		return err
	case result.FailedOp == settledOp:
		return errChanged
	case result.FailedOp == replayingOp && r.salvage != nil:
		return errChanged // Another caller has begun a replay, which this one must finish.
	case result.FailedOp == replayingOp:
		return failf(Replaying, "some dropped carts of shard %v have been replayed, so the rest must follow; bring its old cell back", r.shard)
	}
	return errClosed(r.shard)
}
