package client

import (
	"context"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Return is some units of an order that have come back.
type Return struct {
	RequestID string // Required. The order remembers it for ever.
	Lines     []Line
	NoRestock bool // The units are not sold again.
}

// Return takes back part of an order, however old, once for each request ID. The order stays placed, and a later cancel frees
// only the rest. It takes [WaitRemote], and waits anyway when [Inventory.Cancel] would.
func (inv *Inventory) Return(ctx context.Context, id string, r Return, opts ...Option) (Cart, error) {
	return inv.CustomerOrShop(nil).Return(ctx, id, r, opts...)
}

// An Update is a change of an order that moves no units.
type Update struct {
	Order []byte // Unless it is nil, it replaces the text.
	Final bool   // The order can no longer be canceled. It can still be returned, and have its text replaced.

	// IfVersion, if set, is the version that the order must have. Otherwise the call fails as "version_changed".
	// Without it, a repeat after [ErrUnknown] may replace a later text.
	IfVersion *Version
}

// Update changes an order, however old. It takes [WaitRemote], and waits anyway when [Inventory.Cancel] would.
func (inv *Inventory) Update(ctx context.Context, id string, u Update, opts ...Option) (Cart, error) {
	return inv.CustomerOrShop(nil).Update(ctx, id, u, opts...)
}

// Return is [Inventory.Return] for an order of the customer's.
func (c Customer) Return(ctx context.Context, id string, r Return, opts ...Option) (Cart, error) {
	if err := c.checkOwns(id); err != nil {
		return Cart{}, err
	}
	wait, err := onlyOption(opts, optionWaitRemote, "Return takes only the option WaitRemote")
	if err != nil {
		return Cart{}, err
	}
	asked := inventory.Return{RequestID: r.RequestID, Lines: plainLines(r.Lines), NoRestock: r.NoRestock}
	return c.inventory.onCart(ctx, id, func(d *inventoryDriver, id inventory.CartID) (inventory.Cart, error) {
		return d.state.protocol.ForCustomer(c.name).Return(d, id, asked, wait == WaitRemote())
	})
}

// Update is [Inventory.Update] for an order of the customer's.
func (c Customer) Update(ctx context.Context, id string, u Update, opts ...Option) (Cart, error) {
	if err := c.checkOwns(id); err != nil {
		return Cart{}, err
	}
	wait, err := onlyOption(opts, optionWaitRemote, "Update takes only the option WaitRemote")
	if err != nil {
		return Cart{}, err
	}
	asked := inventory.Update{Final: u.Final}
	if u.Order != nil {
		asked.Order = &u.Order
	}
	if u.IfVersion != nil {
		asked.IfVersion = new(kv.Version(*u.IfVersion))
	}
	return c.inventory.onCart(ctx, id, func(d *inventoryDriver, id inventory.CartID) (inventory.Cart, error) {
		return d.state.protocol.ForCustomer(c.name).Update(d, id, asked, wait == WaitRemote())
	})
}
