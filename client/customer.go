package client

import (
	"context"

	"github.com/cellstone/cellstone/internal/model/inventory"
)

// The limits on a [Customer]'s keys.
const (
	MaxCartOps         = inventory.MaxKeyOps
	MaxCustomerKeySize = inventory.MaxKeySize
	MaxCustomerKeyTTL  = inventory.MaxKeyTTL
)

// A Customer has keys that commit together with an order or its cancel, such as a payment's record, or a counter that limits
// what the customer may buy. Each cell has its own set of them, so make one customer's carts in one cell.
//
// A call takes up to [MaxCartOps] of [Check], [Put], [Delete] and [Add]. One that may create a key needs a [TTL] or [Until].
// If a condition fails, nothing changes, the error matches [ErrConditionFailed], and [Error.FailedOp] says which.
type Customer struct {
	inventory *Inventory
	name      string
}

// Customer returns a handle on a customer, whose name is any that an item could have. It stores nothing.
func (inv *Inventory) Customer(name string) Customer { return Customer{inv, name} }

// NewCartID is [Inventory.NewCartID] for a cart that can use the customer's keys.
func (c Customer) NewCartID(ctx context.Context, opts ...Option) (string, error) {
	return c.inventory.newCartID(ctx, &c.name, opts)
}

// Place is [Inventory.Place] with operations on the customer's keys, which take effect once, with the order.
func (c Customer) Place(ctx context.Context, id string, lines []Line, order []byte, ops []Op, opts ...Option) (Cart, error) {
	keys, err := c.keyOps(ops)
	if err != nil {
		return Cart{}, err
	}
	return c.inventory.place(ctx, id, lines, order, keys, opts)
}

// Cancel is [Inventory.Cancel] with operations on the customer's keys. They take effect only if it cancels an order, so they can
// undo those of a Place whose outcome is unknown.
func (c Customer) Cancel(ctx context.Context, id string, ops []Op, opts ...Option) (Cart, error) {
	keys, err := c.keyOps(ops)
	if err != nil {
		return Cart{}, err
	}
	return c.inventory.cancel(ctx, id, keys, opts)
}

// Get reads one of the keys that the customer has in a cell. A cart's id begins with its cell and a slash.
func (c Customer) Get(ctx context.Context, cell, key string) (Item, error) {
	d, err := c.inventory.begin(ctx, cell)
	if err != nil {
		return Item{}, err
	}
	row, err := d.state.protocol.Key(d, cell, c.name, []byte(key))
	if err != nil {
		return Item{}, d.explain(err)
	}
	row.Key = []byte(key)
	return itemOf(row), nil
}

func (c Customer) keyOps(ops []Op) (keys []inventory.KeyOp, _ error) {
	for _, op := range ops {
		if op.err != nil {
			return nil, invalid(op.err)
		}
		keys = append(keys, inventory.KeyOp{Customer: c.name, Op: op.op})
	}
	return keys, nil
}
