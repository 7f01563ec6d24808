package client

import (
	"context"
	"errors"
	"iter"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// MaxCartsInPage is the highest limit of [Inventory.ListCarts].
const MaxCartsInPage = inventory.MaxListLimit

// A CartFilter chooses carts. Its zero value takes all.
type CartFilter struct {
	State        CartState
	Since, Until time.Time // A cart's time is that of its placing, or else of its id. Until is not included.
}

// A CartPage is part of a listing. It can be empty before the end.
type CartPage struct {
	Carts  []Cart
	Cursor string // Of the next page, for the same filter. It is empty after the last, and never expires.
}

// ListCarts returns up to limit carts, archived ones included. The first page has an empty cursor. A cart that exists throughout
// is listed exactly once, in no promised order, so the whole is not a snapshot.
//
// It is batch work, and reads every cart, whatever the filter. It fails while a shard is closed or out of reach.
func (inv *Inventory) ListCarts(ctx context.Context, filter CartFilter, cursor string, limit int) (CartPage, error) {
	return inv.CustomerOrShop(nil).ListCarts(ctx, filter, cursor, limit)
}

// Carts yields every page of [Inventory.ListCarts], and stops after an error.
func (inv *Inventory) Carts(ctx context.Context, filter CartFilter) iter.Seq2[Cart, error] {
	return inv.CustomerOrShop(nil).Carts(ctx, filter)
}

// ListCarts is [Inventory.ListCarts] for the customer's carts.
func (c Customer) ListCarts(ctx context.Context, filter CartFilter, cursor string, limit int) (page CartPage, err error) {
	plain := inventory.Filter{Customer: c.name, Since: boundOf(filter.Since), Until: boundOf(filter.Until)}
	if filter.State != "" {
		if plain.State, err = inventory.ParseState(string(filter.State)); err != nil {
			return page, inventoryError(err)
		}
	}
	listed, next, err := c.inventory.list(ctx, plain, cursor, limit)
	for _, cart := range listed {
		page.Carts = append(page.Carts, cartOf(cart.ID.String(), inventory.Cart{Record: cart.Record}))
	}
	page.Cursor = next
	return page, err
}

func boundOf(t time.Time) kv.Timestamp {
	if t.IsZero() {
		return 0
	}
	return max(kv.TimestampOf(t), 1)
}

// Carts is [Inventory.Carts] for the customer's carts.
func (c Customer) Carts(ctx context.Context, filter CartFilter) iter.Seq2[Cart, error] {
	return func(yield func(Cart, error) bool) {
		for cursor, more := "", true; more; more = cursor != "" {
			page, err := c.ListCarts(ctx, filter, cursor, MaxCartsInPage)
			if err != nil {
				yield(Cart{}, err)
				return
			}
			for _, cart := range page.Carts {
				if !yield(cart, nil) {
					return
				}
			}
			cursor = page.Cursor
		}
	}
}

func (inv *Inventory) list(ctx context.Context, filter inventory.Filter, cursor string, limit int) ([]inventory.ListedCart, string, error) {
	mark := markOf(inv.name, 1).String() // An inventory is never dropped.
	place, isOurs := strings.CutPrefix(cursor, mark)
	if cursor != "" && (!isOurs || place == "") {
		return nil, "", invalid(errors.New("the cursor is not one that a listing of this inventory gave"))
	}
	d, err := inv.begin(ctx, "")
	if err == nil {
		err = d.confirmLayout() // The carts of a cell that the client had not heard of would be left out.
	}
	if err != nil {
		return nil, "", err
	}
	d.batch = true
	page, next, err := d.state.protocol.List(d, filter, place, limit)
	if err != nil {
		return nil, "", d.explain(err)
	} else if next != "" {
		next = mark + next
	}
	return page, next, nil
}
