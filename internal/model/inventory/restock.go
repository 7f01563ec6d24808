package inventory

import (
	"bytes"
	"math/bits"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// RequestLifetime is how long the request ID of an AddStock protects against a repeat.
const RequestLifetime = 7 * 24 * time.Hour

// AddStock adds units of an item, once for each request ID, and waits for the home's standby. Adding 0 creates the item.
// A negative number removes units that are in no cart, wherever they are, or else fails with SoldOut.
func (inv *Inventory) AddStock(d Driver, item string, by int64, requestID string) (duplicate bool, err error) {
	switch err := checkItem(item); {
	case err != nil:
		return false, err
	case requestID == "":
		return false, failf(BadRequest, "a change of stock needs a request id")
	case by < -MaxStock || by > MaxStock:
		return false, errTooMuchStock(item)
	}
	r := restock{call: inv.begin(d), item: item, by: by, request: requestKey(item, requestID)}
	if err := r.persist(r.attempt); err != nil {
		return false, r.doubt.qualify(err)
	}
	inv.shortages.forget(item)
	if !r.duplicate {
		r.shareOut(item, by)
	}
	return r.duplicate, nil
}

func errTooMuchStock(item string) error {
	return failf(Overflow, "the stock of %q, sold or not, can be at most %d units", item, int64(MaxStock))
}

// A restock is one call of AddStock. It keeps its own row for the request ID, because the store's retry record would also
// remember an attempt that failed before the units were recalled.
type restock struct {
	call
	item    string
	by      int64
	request []byte

	reclaims  []credit
	doubt     doubt
	duplicate bool
}

func (r *restock) attempt() error {
	const requestOp, stockedOp = 0, 1
	stocked := kv.Op{Kind: kv.Add, Key: homeKey(r.item, rowStocked), By: r.by, Guard: kv.Guard{HasMax: true, Max: MaxStock}}
	if r.by < 0 {
		stocked.If.Test = kv.IfPresent
	}
	sent := r.Now()
	result, err := r.execWithCredits(nil, r.reclaims, r.protected(
		kv.Op{Kind: kv.Put, Key: r.request, If: kv.Condition{Test: kv.IfAbsent}, Value: decimal(r.by), TTL: RequestLifetime},
		stocked,
		take(homeKey(r.item, rowFree), -r.by),
	))
	r.doubt.note(err)
	r.reclaims = nil
	switch {
	case err != nil || result.Code == kv.OK:
		return err
	case result.FailedOp == requestOp:
		return r.repeatAnswer(result.Items[0])
	case result.FailedOp == stockedOp && r.by < 0:
		return errUnknownItem(r.item)
	case result.FailedOp == stockedOp:
		return errTooMuchStock(r.item)
	}
	need := Line{r.item, -r.by}
	if err := r.knownShortage(need, sent); err != nil {
		return err
	}
	n, err := r.countFor(need)
	if err != nil {
		return err
	}
	r.reclaims, _ = r.recall(n, need.Quantity, nil)
	return errChanged
}

// repeatAnswer waits until the standby has the change that an earlier attempt made.
func (r *restock) repeatAnswer(first kv.Item) error {
	if !bytes.Equal(first.Value, decimal(r.by)) {
		return failf(RequestIDReused, "the request id was first used to add %s units of %q", first.Value, r.item)
	}
	r.doubt = true
	check := kv.Op{Kind: kv.Check, Key: r.request, If: unchanged(first)}
	err := mustHold(r.exec(Items, r.protected(check, add(homeKey(r.item, rowStocked), 0))))
	r.duplicate = err == nil
	return err
}

// largestUnsharedRestock leaves the long tail of a catalogue at its homes, where any shard can fetch it with one grant.
const largestUnsharedRestock = 50

// shareOut gives half of a restock to the shards, equally. A shard that fails goes without, and fetches units as it needs them.
func (c call) shareOut(item string, added int64) {
	shards := c.layout.Shards()
	each := added / 2 / int64(len(shards))
	if added <= largestUnsharedRestock || each == 0 {
		return
	}
	_ = c.each(len(shards), func(c call, i int) error {
		// The read also keeps units from being sent to a shard that is closed or dead.
		shares, err := c.readShares(shards[i], farReadTimeout, item)
		if err == nil {
			_, err = c.supply(shards[i], item, shares[0], each)
		}
		return err
	})
}

// supply moves n units from an item's home to a shard, if the home has them.
func (c call) supply(shard Shard, item string, have share, n int64) (safeTotal, error) {
	granted, err := c.grant(shard, item, n)
	if err != nil {
		return safeTotal{}, err
	}
	return granted.total, c.receive(shard, []credit{receiveCredit(shard, item, have.received, granted.total)})
}

// topUpIfLow follows a cart. Only one that takes a share below a power of two asks, so a share of n units costs log n reads.
func (c call) topUpIfLow(shard Shard, item string, before, after int64) {
	if bits.Len64(uint64(before)) == bits.Len64(uint64(after)) {
		return
	}
	inv := c.inventory
	c.Go(func(d Driver) {
		id := shareID{shard, item}
		if running, began, _ := inv.fetches.join(id, 0); began {
			defer inv.fetches.finish(id)
			running.granted, _ = inv.begin(d).topUp(shard, item) // Without it, a later cart fetches for itself.
		}
	})
}

// topUp raises a share to an equal part of the home's free units, if it has at most half of that.
func (c call) topUp(shard Shard, item string) (safeTotal, error) {
	result, err := c.exec(Items, kv.Command{Ops: []kv.Op{get(homeKey(item, rowFree))}})
	if err != nil {
		return safeTotal{}, err
	}
	atHome, err := numberIn(result.Items[0])
	target := atHome / int64(len(c.layout.Cells)*c.layout.ShardsPerCell)
	if err != nil || target == 0 {
		return safeTotal{}, err
	}
	shares, err := c.readShares(shard, 0, item)
	if err != nil || shares[0].free > target/2 {
		return safeTotal{}, err
	}
	return c.supply(shard, item, shares[0], target-shares[0].free)
}
