package saga

import (
	"context"
	"errors"

	"github.com/cellstone/cellstone/client"
)

// An item's stock and its reservations share a tag, so one transaction can
// change both. A reservation is never deleted: it is what makes a repeat
// harmless, even long after a request ID would have been forgotten.

func stockKey(item string) string { return "{" + item + "}/stock" }

func reservationKey(item, orderID string) string { return "{" + item + "}/reservations/" + orderID }

// The values of a reservation.
var held, released = []byte("held"), []byte("released")

// reserve takes a line's stock, unless the order has been here before. A line
// that was released counts as in stock: its order is canceled in any case.
func (s shop) reserve(ctx context.Context, orderID string, l line) (inStock bool, err error) {
	res, err := s.store.Txn(ctx, []client.Op{
		client.Put(reservationKey(l.Item, orderID), held, client.IfAbsent()),
		client.Add(stockKey(l.Item), -l.Quantity, client.Min(0)),
	})
	if errors.Is(err, client.ErrConditionFailed) {
		return res.FailedOp == 0, nil
	}
	return err == nil, err
}

// release gives back a line's stock, if the order holds it.
func (s shop) release(ctx context.Context, orderID string, l line) error {
	key := reservationKey(l.Item, orderID)

	// A reserve may still be on its way. Taking its place makes it fail.
	_, err := s.store.Txn(ctx, []client.Op{client.Put(key, released, client.IfAbsent())})
	if !errors.Is(err, client.ErrConditionFailed) {
		return err
	}
	_, err = s.store.Txn(ctx, []client.Op{
		client.Put(key, released, client.IfValue(held)),
		client.Add(stockKey(l.Item), l.Quantity),
	})
	if errors.Is(err, client.ErrConditionFailed) {
		return nil // It was released before.
	}
	return err
}
