package record

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/checker/internal/history"
)

// finishCarts repeats every change of stock, reads every cart once its hold has ended, counts each item, and then buys all that is left.
func (r *recorder) finishCarts() {
	each(r.h.Restocks, func(s *history.Restock) {
		r.insist(func() error {
			if !r.restock(s, 5*time.Second) {
				return errors.New("not yet")
			}
			return nil
		})
	})
	each(r.h.Carts, func(cart *history.Cart) {
		r.insist(func() error {
			c := r.cartCall(r.gatewayIn(""), cart, history.CartCall{Op: "get"}, 5*time.Second)
			if c.Outcome != history.OK && c.Outcome != history.Failed || c.Closed || c.State == "held" {
				return errors.New("not yet")
			}
			return nil
		})
		cart.Calls[len(cart.Calls)-1].Final = true
	})
	for _, s := range r.h.Restocks {
		if !slices.ContainsFunc(r.h.Counts, func(c *history.Count) bool { return c.Item == s.Item }) {
			r.h.Counts = append(r.h.Counts, &history.Count{Item: s.Item})
		}
	}
	r.readTallies()
	each(r.h.Counts, r.countAndBuy)
}

func (r *recorder) countAndBuy(c *history.Count) {
	c.Error = r.insist(func() error {
		var out struct {
			Available   history.WireInt
			Exact       bool
			Unreachable []string
		}
		outcome, code := r.gatewayIn("").post("InventoryService/GetStock", map[string]any{"item": c.Item}, &out, 5*time.Second)
		if c.Available = int64(out.Available); outcome != history.OK || !out.Exact {
			return fmt.Errorf("%s %s %+v", outcome, code, out)
		}
		return nil
	})
	if c.All = "placed"; c.Error == "" && c.Available > 0 {
		c.All = r.buy(c.Item, c.Available)
	}
	c.OneMore = r.buy(c.Item, 1)
}

func (r *recorder) buy(item string, quantity int64) (result string) {
	cart := r.newCart("")
	if cart == nil {
		return "no id"
	}
	cart.After = true
	for range 5 {
		c := r.cartCall(r.gatewayIn(""), cart, history.CartCall{Op: "place", Lines: fmt.Sprint(item, "=", quantity)}, 10*time.Second)
		if result = cmp.Or(c.State, c.Code); c.Outcome == history.OK || c.Outcome == history.Failed {
			break
		}
		time.Sleep(time.Second)
	}
	return result
}

func (r *recorder) readTallies() {
	if !r.customers {
		return
	}
	for _, cell := range r.cells() {
		for customer := range customers {
			r.h.Tallies = append(r.h.Tallies, &history.Tally{Customer: fmt.Sprint(customer), Cell: cell})
		}
	}
	each(r.h.Tallies, func(t *history.Tally) {
		t.Error = r.insist(func() error {
			var out struct {
				Item struct{ Value history.WireInt }
			}
			in := map[string]any{"customer": t.Customer, "cell": t.Cell, "key": "orders"}
			if outcome, code := r.gatewayIn("").post("InventoryService/GetKey", in, &out, 5*time.Second); outcome != history.OK {
				return fmt.Errorf("%s %s", outcome, code)
			}
			t.Orders = int64(out.Item.Value)
			return nil
		})
	})
}
