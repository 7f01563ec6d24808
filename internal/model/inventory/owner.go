package inventory

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cellstone/cellstone/internal/model/codec"
)

// A cart's id says whose it is: the low bits of its Random are a hash of the rest and of the customer's name. So that is known
// before the cart has a row, and through any replay or restore. See journal/6702-a-cart-belongs-to-its-customer.md.

const ownerMask = 1<<40 - 1

// For returns the id as one of a customer's.
func (id CartID) For(customer string) CartID {
	id.Random &^= ownerMask
	sum := sha256.Sum256(codec.AppendBytes(codec.AppendBytes(nil, id.String()), customer))
	id.Random |= binary.BigEndian.Uint64(sum[:]) & ownerMask
	return id
}

// CheckOwner fails unless the id was made for a customer.
func (id CartID) CheckOwner(customer string) error {
	if err := checkName("a customer's name", customer); err != nil {
		return err
	}
	if id.For(customer) != id {
		return failf(WrongCustomer, "cart %v was not made for customer %q", id, customer)
	}
	return nil
}
