package inventory

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// Units move in two writes. The debit waits for its standby, and answers with a running total. The credit raises the other
// side's total to match, and frees the difference, so it can be repeated, reordered or left to somebody else.
//
//	to a shard:   grant, at the home      then receive, in the shard
//	to the home:  giveBack, in the shard  then reclaim, at the home

// A safeTotal is a running total that its standby has. Only grant and giveBack make one. A total that was merely read must
// never be delivered: a failover could still undo its debit, and the units would then exist twice.
type safeTotal struct {
	units int64
	left  int64 // The free units that the debit left behind.
}

// A credit is the second half of a transfer.
type credit struct {
	counter, free []byte // The keys of the receiving side.
	known         int64  // What the counter is thought to hold. A wrong guess costs one more command.
	total         safeTotal
}

func receiveCredit(shard Shard, item string, received int64, granted safeTotal) credit {
	return credit{shard.itemKey(item, rowReceived), shard.itemKey(item, rowFree), received, granted}
}

func reclaimCredit(shard Shard, item string, reclaimed int64, returned safeTotal) credit {
	return credit{homeKey(item, rowReclaimed+shard.String()), homeKey(item, rowFree), reclaimed, returned}
}

func (cr credit) isDelivered() bool { return cr.known >= cr.total.units }

// execWithCredits runs a command in a shard, or with nil at a home, and delivers credits in the same transaction, ahead of its
// operations. If one of those fails, it delivers the credits alone. The result is as if the command had run by itself.
func (c call) execWithCredits(shard *Shard, credits []credit, cmd kv.Command) (result kv.Result, err error) {
	credits = slices.Clone(credits)
	for {
		credits = slices.DeleteFunc(credits, credit.isDelivered)
		if len(credits) == 0 && len(cmd.Ops) == 0 {
			return kv.Result{}, nil
		}
		whole := cmd
		whole.Ops = make([]kv.Op, 0, 1+2*len(credits)+len(cmd.Ops))
		if shard != nil {
			whole.Ops = append(whole.Ops, shard.isOpen())
		}
		firstCredit := len(whole.Ops)
		for _, cr := range credits {
			whole.Ops = append(whole.Ops, raise(cr.counter, cr.known, cr.total.units), add(cr.free, cr.total.units-cr.known))
		}
		firstOwn := len(whole.Ops)
		whole.Ops = append(whole.Ops, cmd.Ops...)

		if shard != nil {
			result, err = c.execInShard(*shard, whole)
		} else {
			result, err = c.exec(Items, whole)
		}
		switch {
		case err != nil:
			return result, err
		case result.Code == kv.OK:
			result.Items = result.Items[firstOwn:]
			return result, nil
		case result.FailedOp >= firstOwn:
			// If this fails, the units stay in transit until somebody needs them.
			_, _ = c.execWithCredits(shard, credits, kv.Command{})
			result.FailedOp -= firstOwn
			return result, nil
		}
		// Somebody else has delivered some of a credit.
		if credits[(result.FailedOp-firstCredit)/2].known, err = numberIn(result.Items[0]); err != nil {
			return result, err
		}
		if shard == nil && len(credits) > 1 {
			c.reclaimEach(credits) // The others may have changed too, and each attempt would wait for the standby to learn of one.
			credits = nil
		}
	}
}

// reclaimEach delivers credits to a home, in parallel. If one fails, its units stay in transit until somebody needs them.
func (c call) reclaimEach(credits []credit) {
	_ = c.each(len(credits), func(c call, i int) error {
		_, err := c.execWithCredits(nil, credits[i:i+1], kv.Command{})
		return err
	})
}

func (c call) receive(shard Shard, credits []credit) error {
	_, err := c.execWithCredits(&shard, credits, kv.Command{})
	return err
}

// A debit is the answer to the first half of a transfer.
type debit struct {
	done  bool
	total safeTotal // If it is done.
	free  int64     // Otherwise: the units that there are.
}

// debitOf reads the result of a command that ends by taking free units and adding them to a total.
func debitOf(result kv.Result) (d debit, err error) {
	last := result.Items[len(result.Items)-1]
	if d.done = result.Code == kv.OK; d.done {
		d.total.left, _ = numberIn(result.Items[len(result.Items)-2])
		d.total.units, err = numberIn(last)
	} else {
		d.free, err = numberIn(last)
	}
	return d, err
}

// grant debits n units at an item's home, for a shard, after it has reclaimed some. With 0 it only obtains the total.
func (c call) grant(shard Shard, item string, n int64, reclaims ...credit) (debit, error) {
	assert(n >= 0, "a grant is never undone")
	result, err := c.execWithCredits(nil, reclaims, c.protected(
		mustBeStocked(item),
		take(homeKey(item, rowFree), n),
		add(homeKey(item, rowGranted+shard.String()), n),
	))
	switch {
	case err != nil:
		return debit{}, err
	case result.Code == kv.ConditionFailed && result.FailedOp == 0:
		return debit{}, errUnknownItem(item)
	}
	return debitOf(result)
}

func mustBeStocked(item string) kv.Op {
	return kv.Op{Kind: kv.Check, Key: homeKey(item, rowStocked), If: kv.Condition{Test: kv.IfPresent}}
}

// giveBack debits n units in a shard, for the item's home, after it has received some. With 0 it only obtains the total.
// It allows for the lag that the shard's standby was seen to have.
func (c call) giveBack(shard Shard, item string, n int64, lag time.Duration, receipts ...credit) (debit, error) {
	assert(n >= 0, "a return is never undone")
	cmd := c.protected(take(shard.itemKey(item, rowFree), n), add(shard.itemKey(item, rowReturned), n))
	cmd.Timeout = commandTimeout + max(0, lag)
	result, err := c.execWithCredits(&shard, receipts, cmd)
	if err != nil {
		return debit{}, err
	}
	return debitOf(result)
}
