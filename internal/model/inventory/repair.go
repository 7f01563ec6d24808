package inventory

import (
	"bytes"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A repair closes every shard, takes the carts as the truth, and sends home all other units of each item that does not
// balance. Running totals only rise, so a transfer that is delivered late changes nothing.

// firstRepairMark is above every loss epoch. A repair puts a number of its own, from here up, in `open` and `settled`. That
// stops sales, replays and earlier repairs, and no reopening undoes it. A mark in `open` alone is no longer a repair's: a failover
// may have dropped the write that opened the shard, and orders after it.
const firstRepairMark = 1 << 62

// repairPatience replaces stepPatience once shards are being closed, because to give up then leaves them closed. A restore waits
// as long for each page.
const repairPatience = 2 * time.Minute

// A repair is one call of Repair.
type repair struct {
	call
	claim      Claim // Nil unless it is a restore's.
	mark       []byte
	shards     []Shard
	lossEpochs []int64 // Of each shard, when the repair closed it.
}

func (inv *Inventory) newRepair(d Driver, claim Claim) *repair {
	c := inv.begin(d)
	c.patience = repairPatience
	shards := c.layout.Shards()
	return &repair{c, claim, decimal(firstRepairMark + int64(d.Wall())), shards, make([]int64, len(shards))}
}

// A lossRule says, from a shard's row `open`, whether to give up the carts that a failover has dropped.
type lossRule func(open kv.Item) bool

// Repair makes every item balance, and opens every shard. Carts are refused meanwhile. If an item's carts exceed its stock,
// the stock is raised to match them. It returns what it found.
//
// Unless acceptLoss is set, it fails with ShardClosed if a shard is closed for another reason than a repair. After Unknown the
// shards may stay closed until it is called again.
func (inv *Inventory) Repair(d Driver, list Lister, acceptLoss bool) (Report, error) {
	return inv.newRepair(d, nil).checkAndRun(list, func(kv.Item) bool { return acceptLoss })
}

// itemProbes is how many positions, for each cell, stand for the table of items. A repair does not know its spans.
const itemProbes = 8

// probeTimeout is short, since a span of items that awaits this repair answers nothing.
const probeTimeout = time.Second

// probeStandbys fails unless the writes of a repair would now be confirmed. It deletes rows that never exist.
func (c call) probeStandbys(shards []Shard) error {
	var itemsClosed atomic.Bool
	err := c.inRounds(len(shards)+itemProbes*len(c.layout.Cells), func(c call, i int) error {
		table, key := Items, homeKey(strconv.Itoa(i), rowProbe)
		if i < len(shards) {
			table, key = Carts, shards[i].key(rowProbe)
		} else if itemsClosed.Load() {
			return nil
		} else if _, err := c.exec(Items, kv.Command{Ops: []kv.Op{get(key)}, Timeout: probeTimeout}); err != nil {
			itemsClosed.Store(true)
			return nil
		}
		_, err := c.exec(table, c.protected(kv.Op{Kind: kv.Delete, Key: key}))
		return err
	})
	if CodeOf(err) == Unavailable {
		return failf(Unavailable, "no shard was closed, because a standby confirms no write, and the repair could not finish; see `cellstone status` (%v)", err)
	}
	return err
}

func (r *repair) checkAndRun(list Lister, rule lossRule) (Report, error) {
	// Sales are not stopped for a repair that could not finish.
	selling := make([]bool, len(r.shards))
	err := r.inventory.begin(r.Driver).inRounds(len(r.shards), func(c call, i int) error {
		_, _, err := c.mayClose(r.shards[i], rule)
		selling[i] = err == nil && !r.layout.NoStandby && CodeOf(c.inventory.CheckOpen(c.Driver, r.shards[i])) != ShardClosed
		return err
	})
	if err == nil && r.claim == nil && slices.Contains(selling, true) { // A restore has closed the shards already.
		err = r.inventory.begin(r.Driver).probeStandbys(r.shards)
	}
	if err != nil {
		return Report{}, err
	}
	report, err := r.run(list, rule)
	if err != nil {
		return report, failf(Unknown, "the repair did not finish, and carts may be refused until it is run again: %v", err)
	}
	return report, nil
}

func (r *repair) run(list Lister, acceptLoss lossRule) (report Report, _ error) {
	if err := r.closeShards(acceptLoss); err != nil {
		return report, err
	}
	b, err := r.readBooks(list, r.stillMarked)
	if err != nil {
		return report, err
	}
	if closed := b.closedShards(); len(closed) > 0 {
		return report, errInRepair(closed[0])
	}
	accounts := b.unbalanced()
	report = Report{Items: len(b.accounts), Imbalances: make([]Imbalance, len(accounts))}
	err = r.inRounds(len(accounts), func(c call, i int) error { return r.repairHome(c, accounts[i], &report.Imbalances[i]) })
	if err != nil {
		return report, err
	}
	for _, a := range accounts {
		b.shards[0].repairing = append(b.shards[0].repairing, a.item)
	}
	report.Imbalances = slices.DeleteFunc(report.Imbalances, func(found Imbalance) bool { return found.Reason == "" })
	err = r.each(len(r.shards), func(c call, i int) error {
		return c.writeAll(r.shards[i], r.stillMarked(r.shards[i]), b.shards[i].corrections(accounts))
	})
	if err != nil {
		return report, err
	}
	return report, r.inRounds(len(r.shards), r.open)
}

func errInRepair(shard Shard) error {
	return failf(ShardClosed, "shard %v is closed until a restore of a backup, or `cellstone inventory check --repair`, has finished", shard)
}

func isRepairMark(open kv.Item) bool {
	n, _ := numberIn(open)
	return n >= firstRepairMark
}

func (r *repair) stillMarked(s Shard) kv.Op {
	return kv.Op{Kind: kv.Check, Key: s.key(rowOpen), If: kv.Condition{Test: kv.IfValue, Value: r.mark}}
}

// hasVersion is the condition that a row has not been written since it was read. The version of a missing row is zero.
func hasVersion(version kv.Version) kv.Condition {
	if version == 0 {
		return kv.Condition{Test: kv.IfAbsent}
	}
	return kv.Condition{Test: kv.IfVersion, Version: version}
}

// mayClose returns the highest loss epoch that a shard can have, and the guards of a write that closes it. They test the
// version of `open`, so that a late write of a repair that has died cannot close a shard which another has opened.
func (c call) mayClose(shard Shard, acceptLoss lossRule) (guards []kv.Op, epoch int64, _ error) {
	key, settledKey := shard.key(rowOpen), shard.key(rowSettled)
	result, err := c.exec(Carts, kv.Command{Ops: []kv.Op{get(key), get(settledKey)}})
	if err != nil {
		return nil, 0, err
	}
	open, settled := result.Items[0], result.Items[1]
	guards = []kv.Op{{Kind: kv.Check, Key: key, If: hasVersion(open.Version)}}
	switch epoch = int64(result.Epoch); {
	case acceptLoss(open):
		return guards, epoch, nil
	case isRepairMark(settled):
		return append(guards, kv.Op{Kind: kv.Check, Key: settledKey, If: unchanged(settled)}), epoch, nil
	case isRepairMark(open):
		noLossSince := holdsLossEpoch(settledKey)
		_, err := c.execInShard(shard, kv.Command{Ops: []kv.Op{noLossSince}})
		return append(guards, noLossSince), epoch, err
	}
	return shard.whileOpen(guards...), epoch, c.inventory.CheckOpen(c.Driver, shard)
}

func (r *repair) closeShards(acceptLoss lossRule) error {
	return r.inRounds(len(r.shards), func(c call, i int) error {
		shard := r.shards[i]
		marks := []kv.Op{put(shard.key(rowSettled), r.mark), put(shard.key(rowOpen), r.mark)}
		guards, epoch, err := c.mayClose(shard, acceptLoss)
		if err != nil {
			return err
		}
		fence, err := r.fence(c, shard) // It must follow the read of the guards.
		if err != nil {
			return err
		}
		guards = append(guards, fence...)
		// Only the range knows its loss epoch, so this tries each in turn.
		for ; ; epoch-- {
			result, err := c.exec(Carts, c.protected(slices.Concat(guards, shard.setToLossEpoch(rowSettled, epoch), marks)...))
			if result.Code != kv.ConditionFailed || result.FailedOp < len(guards) || epoch == 0 {
				r.lossEpochs[i] = epoch
				return mustHold(result, err)
			}
		}
	})
}

// repairHome writes an item's home, and leaves in the account what its shards must have. The home still takes changes of
// stock, and the transfers of callers who have yet to find their shard closed, so every write is guarded.
func (r *repair) repairHome(c call, a *account, first *Imbalance) error {
	if _, err := c.rereadHome(a); err != nil {
		return err
	}
	if first.Reason == "" {
		*first, _ = a.imbalance()
	}
	if err := r.announce(c, a.item); err != nil {
		return err
	}
	// Sales can bring `free` back to the value that was read. So this tests its version, or a late attempt would make units.
	setFree := kv.Op{Kind: kv.Put, Key: homeKey(a.item, rowFree), If: hasVersion(a.freeAt), Value: decimal(a.free)}
	if first.Reason == "" {
		return mustHold(c.exec(Items, c.protected(setFree))) // No failover can then undo what made it balance.
	}
	var ops []kv.Op
	repaired := slices.Clone(a.holdings)
	for i, h := range a.holdings {
		inCarts := a.inCarts[h.shard]
		sent := max(h.granted, h.received, max(h.returned, h.reclaimed)+inCarts)
		repaired[i].share = share{received: sent, returned: sent - inCarts}
		ops = append(ops,
			raise(homeKey(a.item, rowGranted+h.shard.String()), h.granted, sent),
			raise(homeKey(a.item, rowReclaimed+h.shard.String()), h.reclaimed, sent-inCarts))
	}
	stocked := max(a.stocked, a.totalInCarts())
	setFree.Value = decimal(stocked - a.totalInCarts())
	ops = append(ops, raise(homeKey(a.item, rowStocked), a.stocked, stocked), setFree)
	for batch := range slices.Chunk(ops, maxBatchRows) {
		if err := mustHold(c.exec(Items, c.protected(batch...))); err != nil {
			return err
		}
	}
	a.holdings = repaired
	return nil
}

// announce comes between the read of a home and its write, and tells any later repair of that write. It fails if one has begun,
// because the account would lack the carts that came after it. Every repair marks all shards first, so one is enough to ask.
func (r *repair) announce(c call, item string) error {
	shard := r.shards[0]
	result, err := c.exec(Carts, c.protected(r.stillMarked(shard), put(shard.key(rowRepairing+item), nil)))
	if err == nil && result.Code != kv.OK {
		return failf(Rejected, "another repair has begun since")
	}
	return err
}

// corrections returns the writes that make a shard agree with some repaired accounts, with its holds, and with the archive.
func (s *shardRows) corrections(accounts []*account) (ops []kv.Op) {
	for _, a := range accounts {
		if i := a.indexOf(s.Shard); i >= 0 {
			for n, name := range []string{rowFree, rowReceived, rowReturned} {
				ops = append(ops, put(s.itemKey(a.item, name), decimal(a.holdings[i].counters()[n])))
			}
		}
	}
	for _, item := range s.repairing {
		ops = append(ops, kv.Op{Kind: kv.Delete, Key: s.key(rowRepairing + item)})
	}
	for id, value := range s.sealed {
		ops = append(ops, put(s.cartKey(id), value))
	}
	if s.latestArchived > s.horizon {
		ops = append(ops, put(s.key(rowHorizon), decimal(s.latestArchived)))
	}
	wanted := map[string]bool{}
	for id, record := range s.carts {
		if record.State == Held {
			wanted[string(s.dueKey(id, record.Expires))] = true
		}
	}
	for key := range wanted {
		if !s.due[key] {
			ops = append(ops, put([]byte(key), nil))
		}
	}
	for key := range s.due {
		if !wanted[key] {
			ops = append(ops, kv.Op{Kind: kv.Delete, Key: []byte(key)})
		}
	}
	slices.SortFunc(ops, func(a, b kv.Op) int { return bytes.Compare(a.Key, b.Key) })
	return ops
}

func (c call) writeAll(shard Shard, guard kv.Op, ops []kv.Op) error {
	all := batches(ops, func(op kv.Op) int { return len(op.Value) })
	return c.inRounds(len(all), func(c call, i int) error {
		return mustHold(c.execInShard(shard, kv.Command{Ops: append([]kv.Op{guard}, all[i]...)}))
	})
}

// open fails if the shard has been failed over since it was closed, because that may have dropped corrections.
func (r *repair) open(c call, i int) error {
	shard, guard := r.shards[i], []kv.Op{r.stillMarked(r.shards[i])}
	endReplay := []kv.Op{{Kind: kv.Delete, Key: shard.key(rowReplaying)}}
	for _, row := range []string{rowSettled, rowOpen} {
		result, err := c.exec(Carts, c.protected(slices.Concat(guard, endReplay, shard.setToLossEpoch(row, r.lossEpochs[i]))...))
		if result.Code == kv.ConditionFailed {
			return c.inventory.CheckOpen(c.Driver, shard) // An attempt whose answer was lost may have opened it.
		} else if err != nil {
			return err
		}
	}
	return nil
}
