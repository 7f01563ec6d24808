package client_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/testcell"
)

// A testShop is a new inventory in the shared cell.
type testShop struct {
	*client.Inventory
	t *testing.T
}

func newShop(t *testing.T, stock map[string]int64) testShop {
	name := "shop-" + strings.ToLower(rand.Text()[:8])
	testcell.CreateInventory(t, cellAddrs()[0], name)
	s := testShop{shared.client.Inventory(name), t}
	for item, units := range stock {
		if _, err := s.AddStock(t.Context(), item, units); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func (s testShop) newID() string {
	s.t.Helper()
	id, err := s.NewCartID(s.t.Context())
	if err != nil {
		s.t.Fatal(err)
	}
	return id
}

func (s testShop) wantStock(item string, want int64) {
	s.t.Helper()
	if got, err := s.Stock(s.t.Context(), item); err != nil || got.Available != want {
		s.t.Errorf("%s has %+v, want %d; error %v", item, got, want, err)
	}
}

func (s testShop) wantCart(state client.CartState, duplicate bool) func(client.Cart, error) {
	return func(got client.Cart, err error) {
		s.t.Helper()
		if err != nil || got.State != state || got.Duplicate != duplicate {
			s.t.Fatalf("got %+v and error %v, want a cart that is %s", got, err, state)
		}
	}
}

func (s testShop) wantError(outcome error, code string) func(any, error) *client.Error {
	return func(_ any, err error) *client.Error {
		s.t.Helper()
		got, ok := errors.AsType[*client.Error](err)
		if !ok || got.Outcome != outcome || got.Code != code {
			s.t.Fatalf("got the error %v, want %s: %v", err, code, outcome)
		}
		return got
	}
}

func cartOf(mugs, tea int64) []client.Line {
	return []client.Line{{Item: "tea", Quantity: tea}, {Item: "mug", Quantity: mugs}}
}

func TestACartTakesAllItsLinesOrNoneAndOnlyOnce(t *testing.T) {
	s, ctx := newShop(t, map[string]int64{"mug": 5, "tea": 500}), t.Context()
	id, order := s.newID(), []byte("invoice \xff")
	if err := s.wantError(client.ErrConditionFailed, "cart_not_found")(s.Cart(ctx, id)); !errors.Is(err, client.ErrCartNotFound) {
		t.Errorf("%v is not ErrCartNotFound", err)
	}
	s.wantCart(client.CartHeld, false)(s.Hold(ctx, id, cartOf(4, 1), time.Hour))
	s.wantCart(client.CartHeld, false)(s.Hold(ctx, id, cartOf(3, 2), time.Hour))
	s.wantCart(client.CartPlaced, false)(s.Place(ctx, id, nil, order))
	s.wantCart(client.CartPlaced, true)(s.Place(ctx, id, cartOf(3, 2), order))
	s.wantError(client.ErrInvalid, "cart_id_reused")(s.Place(ctx, id, cartOf(1, 1), order))
	if got, err := s.Cart(ctx, id); err != nil || fmt.Sprint(got.Lines) != "[{mug 3} {tea 2}]" || string(got.Order) != string(order) {
		t.Errorf("read %+v, %v", got, err)
	}

	other := s.newID()
	soldOut := s.wantError(client.ErrConditionFailed, "sold_out")(s.Place(ctx, other, cartOf(3, 1), nil))
	if !errors.Is(soldOut, client.ErrSoldOut) || soldOut.Item != "mug" || soldOut.Available != 2 {
		t.Errorf("got %#v", soldOut)
	}
	s.wantStock("mug", 2)
	s.wantStock("tea", 498)

	s.wantCart(client.CartCanceled, false)(s.Cancel(ctx, id))
	s.wantCart(client.CartCanceled, true)(s.Cancel(ctx, id))
	s.wantCart(client.CartCanceled, false)(s.Cancel(ctx, other))
	s.wantError(client.ErrConditionFailed, "cart_ended")(s.Place(ctx, other, cartOf(3, 1), nil))
	s.wantStock("mug", 5)
	s.wantStock("tea", 500)
}

func TestStockChangesOnceForEachRequestID(t *testing.T) {
	s, ctx := newShop(t, map[string]int64{"mug": 100}), t.Context()
	for attempt := range 2 {
		if duplicate, err := s.AddStock(ctx, "mug", -90, client.RequestID("breakage")); err != nil || duplicate != (attempt > 0) {
			t.Errorf("attempt %d: duplicate is %v, error %v", attempt, duplicate, err)
		}
	}
	s.wantError(client.ErrInvalid, "request_id_reused")(s.AddStock(ctx, "mug", 1, client.RequestID("breakage")))
	s.wantError(client.ErrConditionFailed, "sold_out")(s.AddStock(ctx, "mug", -11))
	s.wantStock("mug", 10)
}

func TestBadInputToAnInventoryChangesNothing(t *testing.T) {
	s, ctx := newShop(t, map[string]int64{"mug": 5, "tea": 5}), t.Context()
	id := s.newID()
	var tooMany []client.Line
	for i := range client.MaxCartLines + 1 {
		tooMany = append(tooMany, client.Line{Item: fmt.Sprint(i), Quantity: 1})
	}
	badRequest := s.wantError(client.ErrInvalid, "bad_request")
	for _, lines := range [][]client.Line{nil, tooMany, cartOf(0, 1), cartOf(-1, 1), append(cartOf(1, 1), cartOf(1, 1)...), {{Item: "a}b", Quantity: 1}}} {
		badRequest(s.Place(ctx, id, lines, nil))
		badRequest(s.Hold(ctx, id, lines, time.Minute))
	}
	badRequest(s.Hold(ctx, id, cartOf(1, 1), 0))
	badRequest(s.Place(ctx, "order-1", cartOf(1, 1), nil))
	badRequest(s.Place(ctx, id, cartOf(1, 1), make([]byte, client.MaxOrderSize+1)))
	badRequest(s.Place(ctx, id, cartOf(1, 1), nil, client.RequestID("r")))
	badRequest(s.AddStock(ctx, "mug", 1, client.TTL(time.Hour)))
	for _, table := range []string{":items", ":carts", ":archive"} {
		badRequest(shared.client.Table(s.Name()+table).Add(ctx, "{mug}/free", 1))
	}
	s.wantError(client.ErrInvalid, "overflow")(s.Place(ctx, id, cartOf(math.MaxInt64, 1), nil))
	s.wantError(client.ErrInvalid, "overflow")(s.AddStock(ctx, "mug", math.MinInt64))
	s.wantError(client.ErrInvalid, "overflow")(s.AddStock(ctx, "mug", 1e12))
	s.wantError(client.ErrInvalid, "unknown_item")(s.Place(ctx, id, append(cartOf(1, 1), client.Line{Item: "pot", Quantity: 1}), nil))
	s.wantError(client.ErrInvalid, "unknown_item")(s.Stock(ctx, "pot"))
	s.wantError(client.ErrInvalid, "unknown_cell")(s.Place(ctx, "no"+id, cartOf(1, 1), nil))
	s.wantError(client.ErrInvalid, "unknown_inventory")(shared.client.Inventory("none").NewCartID(ctx))

	ended, cancel := context.WithCancel(ctx)
	cancel()
	if err := s.wantError(client.ErrRefused, "unavailable")(s.Place(ended, id, cartOf(1, 1), nil)); !errors.Is(err, context.Canceled) {
		t.Errorf("%v does not say that it was canceled", err)
	}
	s.wantError(client.ErrConditionFailed, "cart_not_found")(s.Cart(ctx, id))
	s.wantStock("mug", 5)
	s.wantStock("tea", 5)
}

func TestBuyersRaceForTheLastUnits(t *testing.T) {
	s := newShop(t, map[string]int64{"mug": 21, "tea": 1000})
	var placed [100][2]bool // Each order is sent twice at once.
	var buyers sync.WaitGroup
	for i := range placed {
		id := s.newID()
		for twin := range 2 {
			buyers.Go(func() {
				_, err := s.Place(t.Context(), id, cartOf(2, 2), nil)
				if placed[i][twin] = err == nil; err != nil && !errors.Is(err, client.ErrSoldOut) {
					t.Error(err)
				}
			})
		}
	}
	buyers.Wait()
	count := map[[2]bool]int{}
	for _, pair := range placed {
		count[pair]++
	}
	if count[[2]bool{true, true}] != 10 || count[[2]bool{}] != 90 {
		t.Errorf("got %v, want 10 placed and 90 sold out", count)
	}
	s.wantStock("mug", 1)
	s.wantStock("tea", 980)
}

func TestAHoldOfTheMostLinesIsReplacedWhole(t *testing.T) {
	stock := map[string]int64{}
	var lines [2][]client.Line
	for i := range 2 * client.MaxCartLines {
		item := fmt.Sprint("item-", i)
		stock[item], lines[i%2] = 2, append(lines[i%2], client.Line{Item: item, Quantity: 2})
	}
	s, ctx := newShop(t, stock), t.Context()
	id := s.newID()
	s.wantCart(client.CartHeld, false)(s.Hold(ctx, id, lines[0], time.Hour))
	s.wantCart(client.CartPlaced, false)(s.Place(ctx, id, lines[1], nil))
	s.wantStock("item-198", 2)
	s.wantStock("item-199", 0)
	s.wantCart(client.CartPlaced, false)(s.Return(ctx, id, client.Return{RequestID: "all", Lines: lines[1]}))
	s.wantCart(client.CartCanceled, false)(s.Cancel(ctx, id))
	s.wantStock("item-199", 2)
}

func TestCartsAreListedInPages(t *testing.T) {
	s, ctx := newShop(t, map[string]int64{"mug": 100, "tea": 100}), t.Context()
	unlisted := map[string]bool{}
	for range 12 {
		id := s.newID()
		s.wantCart(client.CartPlaced, false)(s.Place(ctx, id, cartOf(1, 1), make([]byte, client.MaxOrderSize)))
		unlisted[id] = true
	}
	first, err := s.ListCarts(ctx, client.CartFilter{}, "", client.MaxCartsInPage)
	if err != nil || len(first.Carts) > 8 {
		t.Fatalf("the first page has %d of the largest orders: %v", len(first.Carts), err)
	}
	s.wantError(client.ErrInvalid, "bad_request")(newShop(t, nil).ListCarts(ctx, client.CartFilter{}, first.Cursor, 1))
	for cart, err := range s.Carts(ctx, client.CartFilter{State: client.CartPlaced}) {
		if err != nil || !unlisted[cart.ID] {
			t.Fatalf("the listing gave %s: %v", cart.ID, err)
		}
		delete(unlisted, cart.ID)
	}
	if len(unlisted) > 0 {
		t.Errorf("the listing left out %v", unlisted)
	}
}
