package client

import (
	"context"
	"errors"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
)

// The limits on a [Customer]'s keys.
const (
	MaxCartOps         = inventory.MaxKeyOps
	MaxCustomerKeySize = inventory.MaxKeySize
	MaxCustomerKeyTTL  = inventory.MaxKeyTTL
)

// A Customer has carts. A call for a cart whose id was not made for that customer fails as "wrong_customer", and changes nothing.
// So a shop may take an id from a shopper. The methods of [Inventory] are the shop's own, and take any cart.
//
// A Customer also has keys that commit together with an order or its cancel, such as a payment's record, or a counter that limits
// what the customer may buy. Each cell has its own set of them, so make one customer's carts in one cell.
//
// A call takes up to [MaxCartOps] of [Check], [Put], [Delete] and [Add]. One that may create a key needs a [TTL] or [Until].
// If a condition fails, nothing changes, the error matches [ErrConditionFailed], and [Error.FailedOp] says which.
type Customer struct {
	inventory *Inventory
	name      *string // Nil for the shop itself.
}

// Customer returns a handle on a customer, whose name is any that an item could have. It stores nothing.
func (inv *Inventory) Customer(name string) Customer { return inv.CustomerOrShop(&name) }

// CustomerOrShop is [Inventory.Customer] for a name that is optional. With nil, the handle takes any cart, and has no keys.
func (inv *Inventory) CustomerOrShop(name *string) Customer { return Customer{inv, name} }

// NewCartID is [Inventory.NewCartID] for a cart of the customer's.
func (c Customer) NewCartID(ctx context.Context, opts ...Option) (string, error) {
	return c.inventory.newCartID(ctx, c.name, opts)
}

// Hold is [Inventory.Hold] for a cart of the customer's.
func (c Customer) Hold(ctx context.Context, id string, lines []Line, holdFor time.Duration) (Cart, error) {
	if err := c.checkOwns(id); err != nil {
		return Cart{}, err
	}
	return c.inventory.onCart(ctx, id, func(d *inventoryDriver, id inventory.CartID) (inventory.Cart, error) {
		if shard, err := d.state.layout().ShardOf(id); err == nil {
			d.meetHomeOf(shard)
		}
		return d.state.protocol.ForCustomer(c.name).Hold(d, id, plainLines(lines), holdFor)
	})
}

// Cart is [Inventory.Cart] for a cart of the customer's.
func (c Customer) Cart(ctx context.Context, id string) (Cart, error) {
	if err := c.checkOwns(id); err != nil {
		return Cart{}, err
	}
	return c.inventory.onCart(ctx, id, func(d *inventoryDriver, id inventory.CartID) (inventory.Cart, error) {
		return d.state.protocol.ForCustomer(c.name).Cart(d, id)
	})
}

// Place is [Inventory.Place] with operations on the customer's keys, which take effect once, with the order.
func (c Customer) Place(ctx context.Context, id string, lines []Line, order []byte, ops []Op, opts ...Option) (Cart, error) {
	keys, err := c.keyOps(id, ops)
	if err != nil {
		return Cart{}, err
	}
	return c.inventory.place(ctx, c.name, id, lines, order, keys, opts)
}

// Cancel is [Inventory.Cancel] with operations on the customer's keys. They take effect only if it cancels an order, so they can
// undo those of a Place whose outcome is unknown.
func (c Customer) Cancel(ctx context.Context, id string, ops []Op, opts ...Option) (Cart, error) {
	keys, err := c.keyOps(id, ops)
	if err != nil {
		return Cart{}, err
	}
	return c.inventory.cancel(ctx, c.name, id, keys, opts)
}

// Get reads one of the keys that the customer has in a cell. A cart's id begins with its cell and a slash.
func (c Customer) Get(ctx context.Context, cell, key string) (Item, error) {
	if c.name == nil {
		return Item{}, invalid(errNoCustomer)
	}
	d, err := c.inventory.begin(ctx, cell)
	if err != nil {
		return Item{}, err
	}
	row, err := d.state.protocol.Key(d, cell, *c.name, []byte(key))
	if err != nil {
		return Item{}, d.explain(err)
	}
	row.Key = []byte(key)
	return itemOf(row), nil
}

var errNoCustomer = errors.New("keys belong to a customer, so name one")

func (c Customer) checkOwns(text string) error {
	if c.name == nil {
		return nil
	}
	id, err := inventory.ParseCartID(text)
	if err == nil {
		err = id.CheckOwner(*c.name)
	}
	if err != nil {
		return inventoryError(err)
	}
	return nil
}

// keyOps checks a call that places or cancels a cart.
func (c Customer) keyOps(id string, ops []Op) (keys []inventory.KeyOp, _ error) {
	if err := c.checkOwns(id); err != nil {
		return nil, err
	}
	for _, op := range ops {
		if op.err != nil {
			return nil, invalid(op.err)
		} else if c.name == nil {
			return nil, invalid(errNoCustomer)
		}
		keys = append(keys, inventory.KeyOp{Customer: *c.name, Op: op.op})
	}
	return keys, nil
}
