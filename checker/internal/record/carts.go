package record

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/checker/internal/history"
)

const customers = 16

func (r *recorder) newCart(from string) *history.Cart {
	var out struct{ ID string }
	c := &history.Cart{From: from, Made: history.Now()}
	in := map[string]any{}
	if r.customers && from != "" {
		c.Customer = fmt.Sprint(rand.IntN(customers))
		in["customer"] = c.Customer
	}
	if outcome, _ := r.gatewayIn(from).post("InventoryService/NewCartId", in, &out, history.Timeout); outcome != history.OK {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	c.ID, r.h.Carts = out.ID, append(r.h.Carts, c)
	return c
}

// cartCall sends one call, and records what came of it.
func (r *recorder) cartCall(g *gateway, cart *history.Cart, c history.CartCall, limit time.Duration) history.CartCall {
	in := map[string]any{"id": cart.ID}
	if c.Lines != "" {
		in["lines"] = history.LinesOf(c.Lines)
	}
	switch c.Op {
	case "hold":
		in["hold_for"] = fmt.Sprintf("%.3fs", c.For.Seconds())
	case "place":
		c.Order = "order " + cart.ID
		in["order"], in["wait_remote"] = c.Order, c.Wait
	}
	if by := map[string]int{"place": 1, "cancel": -1}[c.Op]; by != 0 && cart.Customer != "" {
		in["customer"], in["ops"] = cart.Customer, []any{map[string]any{"add": map[string]any{"key": "orders", "by": by, "ttl": "3600s"}}}
	}
	var out struct {
		Applied, Duplicate         bool
		State, Order, Reason, Item string
		Lines                      []history.WireLine
		Expires                    time.Time
		Closed                     bool `json:"shard_closed"`
		Available                  history.WireInt
	}
	method := map[string]string{"hold": "Hold", "place": "Place", "cancel": "Cancel", "get": "GetCart"}[c.Op]
	c.Node, c.Begin = g.name, history.Now()
	c.Outcome, c.Code = g.post("InventoryService/"+method, in, &out, limit)
	if c.End = history.Now() + 1; c.Outcome == history.OK {
		c.State, c.GotLines, c.GotOrder, c.Expires = out.State, history.LinesText(out.Lines), out.Order, history.FromTime(out.Expires)
		c.Duplicate, c.Closed, c.Item, c.Available = out.Duplicate, out.Closed, out.Item, int64(out.Available)
		if !out.Applied {
			c.Outcome, c.Code = history.Failed, out.Reason
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	cart.Calls = append(cart.Calls, c)
	return c
}

// shop sends a call as a careful shop would, and sometimes as a hasty or a repetitive one. It reports whether the call was acknowledged.
func (r *recorder) shop(cart *history.Cart, c history.CartCall) bool {
	if rand.IntN(15) == 0 { // The same call, at the same time, at another node.
		r.wg.Go(func() { r.cartCall(r.gatewayIn(""), cart, c, history.Timeout) })
	}
	limit := history.Timeout
	if rand.IntN(25) == 0 {
		limit = rand.N(4 * time.Millisecond)
	}
	got := r.cartCall(r.gatewayIn(cart.From), cart, c, limit)
	for tries := rand.IntN(5); tries > 0 && (got.Outcome == history.Unknown || got.Outcome == history.Refused && tries == 4) &&
		r.sleep(50*time.Millisecond); tries-- {
		got = r.cartCall(r.gatewayIn([]string{"", cart.From}[tries%2]), cart, c, history.Timeout)
	}
	if got.Outcome == history.Unknown && c.Op != "cancel" && rand.IntN(2) == 0 {
		r.cartCall(r.gatewayIn(""), cart, history.CartCall{Op: "cancel"}, history.Timeout)
	}
	if got.Outcome != history.Failed && rand.IntN(5) == 0 { // It is repeated, or the cart is read, much later.
		again := []history.CartCall{c, {Op: "get"}}[rand.IntN(2)]
		r.later(rand.N(30*time.Second), cart, again)
	}
	return got.Outcome == history.OK
}

func (r *recorder) later(after time.Duration, cart *history.Cart, c history.CartCall) {
	r.wg.Go(func() {
		if r.sleep(after) {
			r.cartCall(r.gatewayIn(""), cart, c, history.Timeout)
		}
	})
}

// basket picks one to three lines.
func (r *recorder) basket(deep bool) string {
	var lines []history.WireLine
	for range 1 + rand.IntN(3) {
		item := fmt.Sprint("deep-", rand.IntN(history.DeepItems))
		if n := rand.IntN(10); !deep && n < 4 {
			item = fmt.Sprint("scarce-", rand.IntN(history.ScarceItems))
		} else if !deep && n < 6 {
			item = fmt.Sprint("flash-", r.flash.Load())
		}
		if !slices.ContainsFunc(lines, func(l history.WireLine) bool { return l.Item == item }) {
			lines = append(lines, history.WireLine{Item: item, Quantity: history.WireInt(1 + rand.IntN(3))})
		}
	}
	return history.LinesText(lines)
}

// shopper takes one cart through one of its possible lives.
func (r *recorder) shopper(cell string) {
	cart := r.newCart(cell)
	if cart == nil {
		return
	}
	place, cancel := history.CartCall{Op: "place", Wait: r.standbys && rand.IntN(5) == 0}, history.CartCall{Op: "cancel"}
	hold := history.CartCall{Op: "hold", Lines: r.basket(false), For: history.LongestHold}
	if r.h.Waits { // A failover may drop the hold.
		place.Lines = hold.Lines
	}
	switch n := rand.IntN(12); {
	case n < 5:
		if place.Lines = hold.Lines; r.shop(cart, place) && n == 0 {
			r.later(rand.N(30*time.Second), cart, cancel)
		}
	case n < 7: // It is left to expire.
		if hold.For = history.Millis(200 + rand.Int64N(3000)); r.shop(cart, hold) {
			r.later(time.Duration(hold.For)*time.Microsecond+rand.N(8*time.Second), cart, history.CartCall{Op: "get"})
		}
	case n == 7: // The order races with the expiry.
		if hold.For = history.Millis(300); r.shop(cart, hold) {
			r.later(rand.N(1500*time.Millisecond), cart, place)
		}
	case !r.shop(cart, hold):
	case n == 8:
		r.later(rand.N(2*time.Millisecond), cart, cancel)
		r.shop(cart, place)
	case n == 9:
		if hold.Lines = r.basket(false); r.h.Waits {
			place.Lines = hold.Lines
		}
		r.shop(cart, hold)
		fallthrough
	default:
		r.shop(cart, place)
	}
}

// restock sends a change of stock once, and reports whether it was acknowledged.
func (r *recorder) restock(s *history.Restock, limit time.Duration) bool {
	var out struct{ Applied, Duplicate bool }
	outcome, _ := r.gatewayIn("").post("InventoryService/AddStock", map[string]any{"item": s.Item, "by": s.By, "request_id": s.ID}, &out, limit)
	if outcome != history.OK || !out.Applied {
		return false
	}
	if s.End != history.Never && !out.Duplicate {
		s.Fresh++
	}
	s.End = min(s.End, history.Now()+1)
	return true
}

func (r *recorder) newRestock(item string, by int64) bool {
	s := &history.Restock{Item: item, By: by, ID: fmt.Sprint("restock-", r.ids.Add(1)), Begin: history.Now(), End: history.Never}
	r.mu.Lock()
	r.h.Restocks = append(r.h.Restocks, s)
	r.mu.Unlock()
	return rand.IntN(10) == 0 && r.restock(s, rand.N(6*time.Millisecond)) || r.restock(s, history.Timeout) || r.restock(s, history.Timeout) ||
		r.restock(s, history.Timeout)
}

func (r *recorder) startCarts() error {
	ok := r.newRestock("flash-0", 40)
	for i := range history.DeepItems {
		ok = ok && r.newRestock(fmt.Sprint("deep-", i), 1e6)
	}
	for i := range history.ScarceItems {
		ok = ok && r.newRestock(fmt.Sprint("scarce-", i), 30)
	}
	if !ok {
		return errors.New("the inventory takes no stock")
	}
	r.every(time.Second, func() { r.newRestock(fmt.Sprint("scarce-", rand.IntN(history.ScarceItems)), 1+rand.Int64N(50)) })
	r.every(3*time.Second, func() { r.newRestock(fmt.Sprint("deep-", rand.IntN(history.DeepItems)), -1-rand.Int64N(50)) })
	r.every(5*time.Second, func() {
		if r.newRestock(fmt.Sprint("flash-", r.flash.Load()+1), 5+rand.Int64N(80)) {
			r.flash.Add(1)
		}
	})
	for _, cell := range r.cells() {
		for range 8 {
			r.every(400*time.Millisecond, func() { r.shopper(cell) })
		}
		for range 2 {
			r.every(200*time.Millisecond, func() {
				if cart := r.newCart(cell); cart != nil {
					cart.Deep = true
					r.cartCall(r.gatewayIn(cell), cart, history.CartCall{Op: "place", Lines: r.basket(true)}, history.Timeout)
				}
			})
		}
	}
	return nil
}

// each calls f for all of a list, 16 at a time.
func each[T any](list []T, f func(T)) {
	var wg sync.WaitGroup
	for part := range slices.Chunk(list, len(list)/16+1) {
		wg.Go(func() {
			for _, v := range part {
				f(v)
			}
		})
	}
	wg.Wait()
}
