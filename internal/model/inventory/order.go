package inventory

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// An order changes as any cart does, by a write of its whole row. One that has been archived returns to its shard for that, and
// is archived again. See journal/6800-an-order-changes.md.

// revised returns the next version of an order, for the caller to change.
func (r Record) revised(now kv.Timestamp) Record {
	r.Version = max(r.Version+1, now) // A version that a failover has dropped is not given out again.
	r.Waited, r.Sealed = r.Waited || r.Sealed, false
	return r
}

func checkWasPlaced(id CartID, r Record) error {
	switch {
	case r.State == 0:
		return errNoCart(id)
	case r.State == Held:
		return failf(BadRequest, "cart %v is held, and is not an order yet", id)
	case r.PlacedAt == 0:
		return failf(CartEnded, "cart %v is %v, and was never an order", id, r.State)
	}
	return nil
}

func errCanceled(id CartID) error { return failf(CartEnded, "order %v is canceled", id) }

// digestOfText is never zero.
func digestOfText(text []byte) uint64 {
	sum := sha256.Sum256(text)
	return binary.BigEndian.Uint64(sum[:]) | 1
}

func (r Record) wasPlacedWith(order []byte) bool {
	if r.firstText != 0 {
		return r.firstText == digestOfText(order)
	}
	return bytes.Equal(r.Order, order)
}

// A Return is some units that a customer has sent back.
type Return struct {
	RequestID string
	Lines     []Line
	NoRestock bool // They are not sold again.
}

// A returnRequest is what an order remembers of a Return, for ever.
type returnRequest struct {
	id     uint64
	digest uint64 // Of what it asked for.
}

func (r Return) request() returnRequest {
	asked := codec.AppendBool(nil, r.NoRestock)
	for _, line := range r.Lines {
		asked = codec.AppendInt(codec.AppendBytes(asked, line.Item), line.Quantity)
	}
	return returnRequest{digestOfText([]byte(r.RequestID)), digestOfText(asked)}
}

// Return takes back part of an order, once for each request ID. The order stands, and a later cancel frees only the rest.
// It waits for the standby when a cancel would.
func (s Shopper) Return(d Driver, id CartID, asked Return, waitRemote bool) (_ Cart, err error) {
	switch asked.Lines, err = checkLines(asked.Lines); {
	case err != nil:
		return Cart{}, err
	case len(asked.Lines) == 0:
		return Cart{}, failf(BadRequest, "a return needs a line")
	case asked.RequestID == "":
		return Cart{}, failf(BadRequest, "a return needs a request id")
	}
	request, now := asked.request(), d.Wall()
	return s.begin(d).update(id, change{revises: true, waitRemote: waitRemote, apply: func(old Record) (Record, error) {
		if slices.Contains(old.returns, request) {
			return old, nil
		}
		if err := cmp.Or(checkWasPlaced(id, old), checkReturn(id, old, request, asked.Lines)); err != nil {
			return old, err
		}
		next := old.revised(now)
		next.returns, next.Returned = append(slices.Clip(old.returns), request), plus(old.Returned, asked.Lines, 1)
		if asked.NoRestock {
			next.Scrapped = plus(old.Scrapped, asked.Lines, 1)
		}
		return next, nil
	}})
}

func checkReturn(id CartID, order Record, request returnRequest, lines []Line) error {
	switch {
	case slices.ContainsFunc(order.returns, func(earlier returnRequest) bool { return earlier.id == request.id }):
		return failf(RequestIDReused, "the request id was first used for another return of order %v", id)
	case order.State == Canceled:
		return errCanceled(id)
	case len(order.returns) == MaxReturns:
		return failf(BadRequest, "an order has at most %d returns", MaxReturns)
	}
	for _, line := range lines {
		ordered, returned := quantityOf(line.Item, order.Lines), quantityOf(line.Item, order.Returned)
		if line.Quantity > ordered-returned {
			return failf(BadRequest, "%d of %q cannot be returned: %d were ordered, and %d have been returned", line.Quantity, line.Item, ordered, returned)
		}
	}
	return nil
}

// An Update is a change of an order that moves no units.
type Update struct {
	Order     *[]byte     // If set, it replaces the text.
	Final     bool        // The order can no longer be canceled. It can still be returned, and have its text replaced.
	IfVersion *kv.Version // If set, the order must have this version.
}

// Update changes an order. A canceled one can only have its text replaced. It waits for the standby when a cancel would.
func (s Shopper) Update(d Driver, id CartID, asked Update, waitRemote bool) (Cart, error) {
	if asked.Order == nil && !asked.Final {
		return Cart{}, failf(BadRequest, "an update replaces an order's text, or makes it final, or both")
	} else if asked.Order != nil && len(*asked.Order) > MaxOrderSize {
		return Cart{}, errOrderTooLong(*asked.Order)
	}
	now := d.Wall()
	return s.begin(d).update(id, change{revises: true, overwrites: true, waitRemote: waitRemote, apply: func(old Record) (Record, error) {
		replacesText := asked.Order != nil && !bytes.Equal(*asked.Order, old.Order)
		isDone := !replacesText && (old.Final || !asked.Final)
		switch err := checkWasPlaced(id, old); {
		case err != nil:
			return old, err
		case asked.Final && old.State == Canceled:
			return old, errCanceled(id)
		case asked.IfVersion != nil && *asked.IfVersion != old.Version && !(isDone && old.replaced != 0 && *asked.IfVersion == old.replaced):
			return old, failf(VersionChanged, "order %v has version %d, and not %d", id, old.Version, *asked.IfVersion)
		case isDone:
			return old, nil
		}
		next := old.revised(now)
		next.replaced = old.Version
		if next.Final = old.Final || asked.Final; replacesText {
			next.Order, next.firstText = *asked.Order, cmp.Or(old.firstText, digestOfText(old.Order))
		}
		return next, nil
	}})
}
