package inventory

import (
	"bytes"
	"cmp"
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
	r.mayNotCreate = r.checkNotRestoring()
	if err := r.persist(r.attempt); err != nil {
		return false, r.doubt.qualify(err)
	}
	if r.mayNotCreate == nil {
		inv.hasStock.Store(true)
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

	mayNotCreate error // Why the item must exist already, if it must.

	reclaims  []credit
	doubt     doubt
	duplicate bool
}

func (r *restock) attempt() error {
	const requestOp, stockedOp = 0, 1
	stocked := kv.Op{Kind: kv.Add, Key: homeKey(r.item, rowStocked), By: r.by, Guard: kv.Guard{HasMax: true, Max: MaxStock}}
	if r.by < 0 || r.mayNotCreate != nil {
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
	case result.FailedOp == stockedOp && !result.Items[0].Found && r.mayNotCreate != nil:
		r.mayNotCreate = r.checkNotRestoring()
		return cmp.Or(r.mayNotCreate, error(errChanged))
	case result.FailedOp == stockedOp && r.by < 0:
		return errUnknownItem(r.item)
	case result.FailedOp == stockedOp:
		return errTooMuchStock(r.item)
	}
	need := Line{r.item, -r.by}
	if err := r.knownShortage(need, sent); err != nil {
		return err
	}
	n, err := r.count(r.item)
	if err == nil {
		err = r.checkEnough(n, need)
	}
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
