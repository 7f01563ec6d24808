package inventory

import "github.com/cellstone/cellstone/internal/model/kv"

// A shard is open while its row `open` holds its span's loss epoch, so a failover closes it at once. Its row `settled` is the
// latest loss epoch whose dropped writes have been replayed or given up. A shard opens only once its standby has that row.

// A Gate is what a shard's rows say about its reopening.
type Gate struct {
	Open bool // The other fields are for a shard that is not.

	Settled   uint64 // The latest loss epoch whose dropped writes have been replayed or given up.
	Replaying bool   // Some of the next one's have been replayed.
	Replayed  uint64 // At least so many.
	Mark      uint64 // Of the repair that has closed it, or zero.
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
	mark, _ := replayMarkIn(result.Items[1]) // The replay reports a damaged one.
	gate := Gate{Settled: uint64(settled), Replaying: result.Items[1].Found, Replayed: mark.writes}
	if open, _ := numberIn(result.Items[2]); isRepairMark(result.Items[2]) {
		gate.Mark = uint64(open)
	}
	return gate, err
}

// Reopen replays a closed shard's dropped writes, and opens it. The lossEpoch is its span's, as the caller's map has it,
// and the layout must be no older than that map. Only after Reopen or AcceptLoss has returned nil may the old cell's copy be freed.
//
// If every failover since the loss epoch `settled` was whole, a durable shard opens with no salvage.
//
// After an error, call it again with a fresh map. Any number of callers may run it at once. It passes on the salvage's errors.
func (inv *Inventory) Reopen(d Driver, shard Shard, lossEpoch uint64, wholeSince func(settled uint64) bool, salvage Salvage) error {
	assert(salvage != nil, "only AcceptLoss opens a shard without a salvage")
	return reopening{inv.begin(d), shard, int64(lossEpoch), wholeSince, salvage}.run()
}

// AcceptLoss opens a closed shard without its dropped writes, so the units of the dropped carts are sold again. It fails with
// Replaying if a replay has stopped within a page, which would not balance. After any other error it may have begun.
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
	replaying := result.Items[2]
	switch mark, damaged := replayMarkIn(replaying); {
	case settled == r.lossEpoch:
	case r.salvage == nil && (mark.torn || damaged != nil):
		return failf(Replaying, "some dropped carts of shard %v are half replayed, so the rest must follow; bring its old cell back", r.shard)
	case r.salvage == nil:
	case replaying.Found || !r.isPresentSetting(result.Items[3]) || !r.wholeSince(uint64(settled)):
		if replaying, err = r.replay(settled, stillSettled, replaying); err != nil {
			return err
		}
	}
	if err := r.settle(stillSettled, replaying); err != nil {
		return err
	}
	opening, notInRepair := r.shard.setToLossEpoch(rowOpen, r.lossEpoch), holdsLossEpoch(r.shard.key(rowSettled))
	switch result, err = r.exec(Carts, kv.Command{Ops: append(opening, notInRepair)}); {
	case result.Code != kv.ConditionFailed:
		return err
	case result.FailedOp == len(opening):
		return errInRepair(r.shard)
	}
	return r.layout.errClosed(r.shard)
}

// setToLossEpoch fails if there has been another failover since the reopening began.
func (s Shard) setToLossEpoch(row string, lossEpoch int64) []kv.Op {
	return []kv.Op{put(s.key(row), decimal(lossEpoch)), holdsLossEpoch(s.key(row))}
}

// settle writes `settled`, even if it is there already, and waits for the standby. It is given the row `replaying`.
func (r reopening) settle(stillSettled kv.Op, replaying kv.Item) error {
	const replayingOp = 1
	endReplay := kv.Op{Kind: kv.Delete, Key: r.shard.key(rowReplaying), If: unchanged(replaying)}
	result, err := r.exec(Carts, r.protected(append([]kv.Op{stillSettled, endReplay}, r.shard.setToLossEpoch(rowSettled, r.lossEpoch)...)...))
	switch {
	case err != nil || result.Code == kv.OK:
		return err
	case result.FailedOp <= replayingOp:
		return errChanged
	}
	return r.layout.errClosed(r.shard)
}
