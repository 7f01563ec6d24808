package saga

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/cellstone/cellstone/client"
)

var (
	errNoOrder   = errors.New("there is no such order")
	errOtherCart = errors.New("that order was placed with a different cart")
)

// A line is one item of a cart. No two lines of a cart have the same item.
type line struct {
	Item     string `json:"item"`
	Quantity int64  `json:"quantity"`
}

// A state only ever moves down this list.
type state string

const (
	pending   state = "pending"
	confirmed state = "confirmed"
	canceled  state = "canceled"
)

type order struct {
	ID      string `json:"id"`
	Lines   []line `json:"lines"`
	State   state  `json:"state"`
	SoldOut string `json:"sold_out,omitempty"` // The item for which it was canceled.

	version client.Version
}

// A store is a *client.Table, or in tests one that crashes.
type store interface {
	Txn(ctx context.Context, ops []client.Op, opts ...client.Option) (client.Result, error)
}

// A shop places orders. It keeps nothing in memory: after any error or crash,
// repeating the call on any server finishes the job, and takes no stock twice.
//
// Items have different tags, so no transaction can cover a cart. Instead the
// order's record decides. It is confirmed only once every line is reserved,
// and lines are released only once it is canceled.
type shop struct{ store store }

// place returns the order once it is confirmed or canceled.
func (s shop) place(ctx context.Context, id string, lines []line) (order, error) {
	o, err := s.save(ctx, order{ID: id, Lines: lines, State: pending}, client.IfAbsent())
	if err != nil {
		return o, err
	}
	if !slices.Equal(o.Lines, lines) {
		return o, errOtherCart
	}
	if o.State == pending {
		o, err = s.decide(ctx, o)
	}
	if err == nil && o.State == canceled {
		err = s.releaseAll(ctx, o)
	}
	return o, err
}

func (s shop) decide(ctx context.Context, o order) (order, error) {
	o.State = confirmed
	for _, l := range o.Lines {
		inStock, err := s.reserve(ctx, o.ID, l)
		if err != nil {
			return o, err
		}
		if !inStock {
			o.State, o.SoldOut = canceled, l.Item
			break
		}
	}
	return s.save(ctx, o, client.IfVersion(o.version))
}

// cancel gives back whatever an order has reserved, or ever might.
func (s shop) cancel(ctx context.Context, id string) (order, error) {
	o, err := s.load(ctx, id)
	for err == nil && o.State != canceled { // At most twice, if it is confirmed meanwhile.
		o.State = canceled
		o, err = s.save(ctx, o, client.IfVersion(o.version))
	}
	if err != nil {
		return o, err
	}
	return o, s.releaseAll(ctx, o)
}

func (s shop) releaseAll(ctx context.Context, o order) error {
	for _, l := range o.Lines {
		if err := s.release(ctx, o.ID, l); err != nil {
			return err
		}
	}
	return nil
}

func orderKey(id string) string { return "orders/" + id }

// save writes o if the condition holds. Either way, it returns what is stored.
func (s shop) save(ctx context.Context, o order, condition client.Option) (order, error) {
	record, err := json.Marshal(o)
	if err != nil {
		return o, err
	}
	res, err := s.store.Txn(ctx, []client.Op{client.Put(orderKey(o.ID), record, condition)})
	if errors.Is(err, client.ErrConditionFailed) {
		return s.load(ctx, o.ID)
	}
	o.version = res.Version
	return o, err
}

func (s shop) load(ctx context.Context, id string) (order, error) {
	res, err := s.store.Txn(ctx, []client.Op{client.Get(orderKey(id))})
	if err != nil {
		return order{}, err
	}
	if !res.Found {
		return order{}, errNoOrder
	}
	o := order{version: res.Version}
	err = json.Unmarshal(res.Value, &o)
	return o, err
}
