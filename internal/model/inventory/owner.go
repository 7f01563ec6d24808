package inventory

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cellstone/cellstone/internal/model/codec"
)

// A cart's id says whose it is: the low bits of its Random are a hash of the rest and of the customer's name. So that is known
// before the cart has a row, and through any replay or restore. See journal/6702-a-cart-belongs-to-its-customer.md.
//
// Whoever may choose a name could find one with the same 40 bits. So if Layout.Owners is set, the row has 64 more.

const ownerMask = 1<<40 - 1

// For returns the id as one of a customer's.
func (id CartID) For(customer string) CartID {
	id, _ = id.boundTo(customer)
	return id
}

// boundTo returns the id as one of a customer's, and the Record.owner of its cart, which is never zero.
func (id CartID) boundTo(customer string) (_ CartID, owner uint64) {
	id.Random &^= ownerMask
	sum := sha256.Sum256(codec.AppendBytes(codec.AppendBytes(nil, id.String()), customer))
	id.Random |= binary.BigEndian.Uint64(sum[:]) & ownerMask
	return id, max(1, binary.BigEndian.Uint64(sum[8:]))
}

// isOwnedBy goes by the id alone if the row names nobody.
func (r Record) isOwnedBy(id CartID, customer string) bool {
	own, owner := id.boundTo(customer)
	return own == id && (r.owner == 0 || r.owner == owner)
}

// A Shopper makes the calls about carts that a customer may make. The shop's own has no name, and takes any cart.
type Shopper struct {
	inventory *Inventory
	name      *string
}

// ForCustomer returns the Shopper of a customer, or with nil the shop's.
func (inv *Inventory) ForCustomer(name *string) Shopper { return Shopper{inv, name} }

func (s Shopper) begin(d Driver) call {
	c := s.inventory.begin(d)
	c.customer = s.name
	return c
}

// checkOwns fails if the call is a customer's, and the cart is not.
func (c call) checkOwns(id CartID, r Record) error {
	if c.customer != nil && !r.isOwnedBy(id, *c.customer) {
		return errWrongCustomer(id, *c.customer)
	}
	return nil
}

// ownerAfter returns the Record.owner of a cart that the call writes.
func (c call) ownerAfter(id CartID, old Record) uint64 {
	if old.owner == 0 && c.customer != nil && c.layout.Owners {
		_, old.owner = id.boundTo(*c.customer)
	}
	return old.owner
}

func errWrongCustomer(id CartID, customer string) error {
	return failf(WrongCustomer, "cart %v was not made for customer %q", id, customer)
}

// CheckOwner fails unless the id was made for a customer.
func (id CartID) CheckOwner(customer string) error {
	if err := checkName("a customer's name", customer); err != nil {
		return err
	}
	if id.For(customer) != id {
		return errWrongCustomer(id, customer)
	}
	return nil
}
