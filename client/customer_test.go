package client_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/inventory"
)

func TestACustomersKeysCommitWithTheOrder(t *testing.T) {
	s, ctx := newShop(t, map[string]int64{"mug": 10}), t.Context()
	ann, mug, day := s.Customer("ann"), []client.Line{{Item: "mug", Quantity: 1}}, client.TTL(24*time.Hour)
	newID := func() string {
		id, err := ann.NewCartID(ctx)
		if err != nil {
			t.Fatal(err)
		}
		return id
	}
	cell, _, _ := strings.Cut(newID(), "/")
	wantKey := func(key, want string) {
		t.Helper()
		if item, err := ann.Get(ctx, cell, key); err != nil || string(item.Value) != want || item.Expires.IsZero() == item.Found {
			t.Errorf("%s is %+v, want %q; error %v", key, item, want, err)
		}
	}
	pay := func(payment string) []client.Op {
		return []client.Op{client.Put(payment, []byte("paid"), client.IfAbsent(), day), client.Add("mugs", 1, client.Max(2), day)}
	}
	first, second, third := newID(), newID(), newID()
	s.wantCart(client.CartPlaced, false)(ann.Place(ctx, first, mug, nil, pay("p1")))
	s.wantCart(client.CartPlaced, true)(ann.Place(ctx, first, mug, nil, pay("p1")))
	s.wantError(client.ErrInvalid, "cart_id_reused")(ann.Place(ctx, first, mug, nil, pay("p2")))
	s.wantError(client.ErrConditionFailed, "condition_failed")(ann.Place(ctx, second, mug, nil, pay("p1")))
	s.wantCart(client.CartPlaced, false)(ann.Place(ctx, second, mug, nil, pay("p2")))
	s.wantCart(client.CartHeld, false)(s.Hold(ctx, third, mug, time.Hour))
	if failure := s.wantError(client.ErrConditionFailed, "condition_failed")(ann.Place(ctx, third, mug, nil, pay("p3"))); failure.FailedOp != 1 {
		t.Errorf("operation %d failed", failure.FailedOp)
	}
	wantKey("p3", "")

	undo := []client.Op{client.Add("mugs", -1, client.IfPresent())}
	s.wantCart(client.CartCanceled, false)(ann.Cancel(ctx, third, undo))
	wantKey("mugs", "2") // It was no order.
	s.wantCart(client.CartCanceled, false)(ann.Cancel(ctx, second, undo))
	s.wantCart(client.CartCanceled, true)(ann.Cancel(ctx, second, undo))
	wantKey("mugs", "1")

	id := newID()
	for _, bad := range [][]client.Op{
		slices.Repeat(undo, client.MaxCartOps+1),
		{client.Get("mugs")},
		{client.Put("k", []byte("v"))},
		{client.Add("k", 1, client.TTL(client.MaxCustomerKeyTTL+time.Second))},
		{client.Delete("")},
		{client.Delete(strings.Repeat("k", client.MaxCustomerKeySize+1))},
		{client.Put("k", make([]byte, 65<<10), day)},
		{client.Put("k", nil, day)},
		{client.Check("k", client.IfNoFeed())},
	} {
		s.wantError(client.ErrInvalid, "bad_request")(ann.Place(ctx, id, mug, nil, bad))
	}
	s.wantError(client.ErrInvalid, "not_a_number")(ann.Place(ctx, id, mug, nil, []client.Op{client.Add("p1", 1, day)}))
	s.wantError(client.ErrInvalid, "bad_request")(s.Customer("a/b").Place(ctx, id, mug, nil, undo))
	s.wantError(client.ErrInvalid, "unknown_cell")(ann.NewCartID(ctx, client.InCell("mars-1")))
	s.wantError(client.ErrInvalid, "unknown_cell")(ann.Get(ctx, "mars-1", "mugs"))
	s.wantStock("mug", 9)
}

func TestACartAnswersOnlyItsOwnCustomerAndTheShop(t *testing.T) {
	s, ctx := newShop(t, map[string]int64{"mug": 10}), t.Context()
	ann, mug := s.Customer("ann"), []client.Line{{Item: "mug", Quantity: 1}}
	id, err := ann.NewCartID(ctx)
	if err != nil {
		t.Fatal(err)
	}
	refused := s.wantError(client.ErrInvalid, "wrong_customer")
	for _, step := range []func() (client.Cart, error){
		func() (client.Cart, error) { return ann.Hold(ctx, id, mug, time.Hour) },
		func() (client.Cart, error) { return ann.Place(ctx, id, mug, nil, nil) },
		func() (client.Cart, error) { return ann.Cart(ctx, id) },
		func() (client.Cart, error) { return s.Cancel(ctx, id) },
	} {
		for n := range 100 { // Some have the same shard as ann.
			other := s.Customer(strconv.Itoa(n))
			refused(other.Hold(ctx, id, mug, time.Hour))
			refused(other.Place(ctx, id, mug, nil, []client.Op{client.Delete("limit")}))
			refused(other.Cancel(ctx, id, nil))
			refused(other.Cart(ctx, id))
		}
		if cart, err := step(); err != nil || cart.Duplicate {
			t.Fatalf("got %+v, %v", cart, err)
		}
	}
	nobodys, err := s.NewCartID(ctx)
	if err != nil {
		t.Fatal(err)
	}
	refused(ann.Hold(ctx, nobodys, mug, time.Hour))
	s.wantStock("mug", 10)
}

// sharedCartID returns a new id, and two names that it fits.
func (s testShop) sharedCartID() (id, owner, other string) {
	base, err := inventory.ParseCartID(s.newID())
	if err != nil {
		s.t.Fatal(err)
	}
	for names, n := map[uint64]int{}, 0; ; n++ {
		id := base.For(strconv.Itoa(n))
		if earlier, found := names[id.Random]; found {
			return id.String(), strconv.Itoa(earlier), strconv.Itoa(n)
		}
		names[id.Random] = n
	}
}

func TestANameThatFitsAnothersCartIDCannotUseTheCart(t *testing.T) {
	s, ctx := newShop(t, map[string]int64{"mug": 10}), t.Context()
	id, owner, other := s.sharedCartID()
	ann, eve, mug := s.Customer(owner), s.Customer(other), []client.Line{{Item: "mug", Quantity: 1}}
	refused := s.wantError(client.ErrInvalid, "wrong_customer")
	for _, step := range []func() (client.Cart, error){
		func() (client.Cart, error) { return ann.Hold(ctx, id, mug, time.Hour) },
		func() (client.Cart, error) { return s.Hold(ctx, id, mug, 2*time.Hour) },
		func() (client.Cart, error) { return ann.Place(ctx, id, mug, []byte("address"), nil) },
		func() (client.Cart, error) { return s.Cancel(ctx, id) },
	} {
		if cart, err := step(); err != nil || cart.Duplicate {
			t.Fatalf("got %+v, %v", cart, err)
		}
		refused(eve.Cart(ctx, id))
		refused(eve.Hold(ctx, id, mug, time.Hour))
		refused(eve.Place(ctx, id, mug, nil, nil))
		refused(eve.Cancel(ctx, id, nil))
		refused(eve.Return(ctx, id, client.Return{RequestID: "mine", Lines: mug}))
		refused(eve.Update(ctx, id, client.Update{Order: []byte("my address")}))
		for customer, want := range map[client.Customer]int{ann: 1, eve: 0} {
			if page, err := customer.ListCarts(ctx, client.CartFilter{}, "", 10); err != nil || len(page.Carts) != want {
				t.Errorf("a listing has %d carts, and not %d; error %v", len(page.Carts), want, err)
			}
		}
	}
	s.wantStock("mug", 10)
}
