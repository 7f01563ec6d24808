package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
)

// cartScanMark follows the place in the feed, in a cursor whose first scan has yet to end. The listing's cursor comes next.
const cartScanMark = "~"

// A cartScan is the first scan of an inventory's feed: a listing that begins once the feed has found its place.
type cartScan struct {
	inventory *Inventory
	cursor    string
}

// scanCarts returns the next page of the first scan. That shows only what no failover can drop, since no notice would cover it.
func (f *Feed) scanCarts(ctx context.Context) (batch ChangeBatch, _ error) {
	page, next, err := f.carts.inventory.list(ctx, inventory.Filter{Confirmed: true}, f.carts.cursor, MaxCartsInPage)
	if failure, ok := errors.AsType[*Error](err); ok && failure.Outcome != ErrInvalid && !endsForGood(failure) {
		select {
		case <-ctx.Done():
			return batch, refusedByContext(ctx.Err())
		case <-time.After(feedRetryPause):
			return ChangeBatch{Stalled: err}, nil
		}
	} else if err != nil {
		return batch, err
	}
	for _, found := range page {
		position := found.Shard.Position()
		if slices.ContainsFunc(f.parts, func(p *feedPart) bool { return p.Segment().First <= position && position <= p.Segment().Last }) {
			cart := cartOf(found.ID.String(), inventory.Cart{Record: found.Record})
			batch.Changes = append(batch.Changes, Change{Key: cart.ID, Value: cart.Order, Scanned: true, Cart: &cart, Position: TagHash(position)})
		}
	}
	if f.carts.cursor = next; next == "" {
		f.carts = nil
	}
	return batch, nil
}
