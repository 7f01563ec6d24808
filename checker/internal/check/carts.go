package check

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cellstone/checker/internal/history"
)

// givenUp returns the failovers whose dropped carts the operator gave up, with --accept-loss.
func (c *checker) givenUp(failovers []*failover) (all []*failover) {
	for _, n := range c.Notes {
		var last *failover
		for _, f := range failovers {
			if f.Begin < n.Begin && (strings.Contains(n.Command, "inventory reopen default "+f.Cell) || strings.Contains(n.Command, " --repair")) {
				last = f
			}
		}
		if last != nil && strings.Contains(n.Command, "--accept-loss") {
			all = append(all, last)
		}
	}
	return all
}

// A cartStory is what a cart's answers say of it.
type cartStory struct {
	*history.Cart
	final         history.CartCall
	known         bool               // Its last state could be read.
	placed, ended *history.CartCall  // The first answers that said so.
	waited        *history.CartCall  // The first that said that the standby has its order.
	writes        []history.CartCall // Those that may have been applied, by Begin.
	canceled      history.Time       // When the first cancel that may have been applied began.
	givenUp       bool               // The operator accepted the loss of a time in which it had a call.
	holdsUndone   bool               // It is durable, and a failover came at such a time.
}

func (c *checker) storyOf(cart *history.Cart, failovers, givenUp []*failover) *cartStory {
	s := &cartStory{Cart: cart, canceled: history.Never}
	s.final, s.known = cart.Final()
	for i := range cart.Calls {
		call := &cart.Calls[i]
		hit := func(f *failover) bool { return f.Cell == cart.Cell() && f.mayDrop(call.Begin, call.End) }
		s.givenUp = s.givenUp || slices.ContainsFunc(givenUp, hit)
		s.holdsUndone = s.holdsUndone || c.Waits && slices.ContainsFunc(failovers, hit)
		if call.MayWrite() {
			if s.writes = append(s.writes, *call); call.Op == "cancel" {
				s.canceled = min(s.canceled, call.Begin)
			}
		}
		switch {
		case call.Closed:
		case call.State == "placed":
			if s.placed = cmp.Or(s.placed, call); call.Wait {
				s.waited = cmp.Or(s.waited, call)
			}
		case call.State == "canceled" || call.State == "expired":
			s.ended = cmp.Or(s.ended, call)
		}
	}
	slices.SortFunc(s.writes, func(a, b history.CartCall) int { return cmp.Compare(a.Begin, b.Begin) })
	return s
}

// lasting returns the cart with only the answers that must have lasted. If its holds may have been undone, each may or may not have applied.
func (s *cartStory) lasting() *history.Cart {
	if !s.holdsUndone {
		return s.Cart
	}
	cart := *s.Cart
	cart.Calls = slices.Clone(cart.Calls)
	for i := range cart.Calls {
		if call := &cart.Calls[i]; call.State == "held" {
			call.Outcome = history.Unknown
		}
	}
	return &cart
}

// mayBeLost reports whether the cart's order is one that the operator gave up.
func (s *cartStory) mayBeLost() bool { return s.givenUp && s.waited == nil }

func (c *checker) checkCarts(failovers []*failover) {
	if len(c.Restocks) == 0 {
		return
	}
	givenUp, certain, possible := c.givenUp(failovers), claims{}, claims{}
	sold, outcomes, readable := map[string]int64{}, map[string]int{}, true
	for _, cart := range c.Carts {
		if cart.After {
			if last := cart.Calls[len(cart.Calls)-1]; last.State == "placed" {
				certain.add(history.LinesOf(last.GotLines), last.End, history.Never)
			}
			continue
		}
		s := c.storyOf(cart, failovers, givenUp)
		for _, call := range cart.Calls {
			if c.checkCartCall(s, call); !call.Answered() || call.Code == "sold_out" {
				outcomes[string(call.Outcome)+" "+call.Code]++
			}
		}
		if outcomes["ended "+cmp.Or(s.final.State, "unused")]++; c.checkCartEnd(s) {
			outcomes["given up"]++
		}
		if readable = readable && s.known; s.final.State == "placed" || s.final.State == "held" {
			for _, l := range history.LinesOf(s.final.GotLines) {
				sold[l.Item] += int64(l.Quantity)
			}
		}
		certain.addCertain(s)
		possible.addPossible(s)
	}
	c.checkUnits(sold, readable)
	c.checkTallies(readable)
	c.checkOversold(certain)
	c.checkSoldOut(possible)
	c.fact("%d carts, %d changes of stock, %d items: %v", len(c.Carts), len(c.Restocks), len(c.Counts), outcomes)
}

func (c *checker) checkCartCall(s *cartStory, call history.CartCall) {
	noHold := s.givenUp && call.Op == "place" && call.Lines == ""
	if call.Outcome == history.Invalid && !c.expect("invalid", noHold || call.Op == "hold" && call.Code == "cart_id_reused") {
		c.fail("invalid", "%v of %v", call, s.Cart)
	}
	if call.Outcome != history.OK {
		return
	}
	asked := slices.ContainsFunc(s.writes, func(w history.CartCall) bool { return w.Begin < call.End && w.Lines != "" && w.Lines == call.GotLines })
	emptyCancel := call.State == "canceled" && call.GotLines == ""
	if !c.expect("cart-whole", (asked || emptyCancel) && (call.State != "placed" || call.GotOrder == "order "+s.ID)) {
		c.fail("cart-whole", "nobody asked for %v with the order %q, of %v", call, call.GotOrder, s.Cart)
	}
	if call.Op == "hold" && call.State == "held" && !call.Duplicate &&
		!c.expect("cart-expiry", call.Expires > call.Begin+call.For-history.DateError && call.Expires < call.End+call.For+history.DateError) {
		c.fail("cart-expiry", "%v expires at %v", call, call.Expires)
	}
	if c.Waits && !call.Closed {
		c.checkStillFinished(s.Cart, call.State, call.GotLines, call)
	}
	refund := call.Op == "cancel" && call.State == "canceled" && s.waited != nil && s.waited.Begin < call.End
	if refund && s.known && !c.expect("cart-cancel", s.final.State == "canceled") {
		c.fail("cart-cancel", "at the end it is %v: %v", s.final, s.Cart)
	}
}

// checkCartEnd holds a cart's last state to its answers, and reports whether an acknowledged order is gone.
func (c *checker) checkCartEnd(s *cartStory) (gone bool) {
	if !s.givenUp && !c.expect("cart-once", c.fits(s.lasting())) {
		c.fail("cart-once", "no order explains the answers of %v", s.Cart)
	}
	if !c.expect("unreadable", s.known) {
		c.fail("unreadable", "%v", s.Cart)
		return false
	}
	if !c.expect("cart-expiry", s.final.State != "held") {
		c.fail("cart-expiry", "it is still held at %v, though it expired at %v: %v", s.final.Begin, s.final.Expires, s.Cart)
	}
	if s.placed == nil {
		return false
	}
	kept := s.final.State == "placed" && s.final.GotLines == s.placed.GotLines || s.final.State == "canceled" && s.canceled != history.Never
	if !c.expect("cart-lost", kept || s.mayBeLost()) {
		c.fail("cart-lost", "at the end it is %v: %v", s.final, s.Cart)
	}
	return !kept
}

// checkStillFinished holds the end of a durable cart to a state that an answer or the feed showed.
func (c *checker) checkStillFinished(cart *history.Cart, state, lines string, shown any) {
	final, known := cart.Final()
	if !known || state == "" || state == "held" {
		return
	}
	kept := final.State == state && (state != "placed" || final.GotLines == lines)
	refunded := state == "placed" && final.State == "canceled" &&
		slices.ContainsFunc(cart.Calls, func(call history.CartCall) bool { return call.Op == "cancel" && call.MayWrite() })
	if !c.expect("cart-durable", kept || refunded) {
		c.fail("cart-durable", "%v was shown, but at the end it is %v: %v", shown, final, cart)
	}
}

// checkTallies demands that each customer's counter is the number of their orders that stand.
func (c *checker) checkTallies(readable bool) {
	orders := map[[2]string]int64{}
	for _, cart := range c.Carts {
		if final, _ := cart.Final(); final.State == "placed" {
			orders[[2]string{cart.Customer, cart.Cell()}]++
		}
	}
	for _, t := range c.Tallies {
		if want := orders[[2]string{t.Customer, t.Cell}]; !c.expect("unreadable", t.Error == "") {
			c.fail("unreadable", "%+v", *t)
		} else if readable && !c.expect("cart-keys", t.Orders == want) {
			c.fail("cart-keys", "%+v, but %d orders stand", *t, want)
		}
	}
}
