package check

import (
	"maps"
	"slices"

	"github.com/cellstone/checker/internal/history"
)

// A claim is some units of an item, for a time.
type claim struct {
	from, to history.Time
	units    int64
}

// claims holds what carts had of each item.
type claims map[string][]claim

func (c claims) add(lines []history.WireLine, from, to history.Time) {
	for _, l := range lines {
		if from < to {
			c[l.Item] = append(c[l.Item], claim{from, to, int64(l.Quantity)})
		}
	}
}

// addCertain adds the units that a cart certainly had.
func (c claims) addCertain(s *cartStory) {
	if s.placed != nil && !s.mayBeLost() {
		c.add(history.LinesOf(s.placed.GotLines), s.placed.End, s.canceled)
	}
	if len(s.writes) > 0 && s.writes[0].State == "held" && !s.givenUp && !s.holdsUndone {
		hold, until := s.writes[0], s.writes[0].Expires-history.DateError
		if len(s.writes) > 1 {
			until = min(until, s.writes[1].Begin)
		}
		c.add(history.LinesOf(hold.GotLines), hold.End, until)
	}
}

// addPossible adds the most units that a cart can have had.
func (c claims) addPossible(s *cartStory) {
	most, until := map[string]history.WireInt{}, history.Never
	for _, w := range s.writes {
		for _, l := range history.LinesOf(w.Lines) {
			most[l.Item] = max(most[l.Item], l.Quantity)
		}
	}
	if s.ended != nil && !s.givenUp {
		until = s.ended.End
	}
	for item, units := range most {
		c.add([]history.WireLine{{Item: item, Quantity: units}}, s.writes[0].Begin, until)
	}
}

// checkUnits holds each item's count to its changes of stock and its orders, and to what could then really be bought.
func (c *checker) checkUnits(sold map[string]int64, readable bool) {
	stock := map[string]int64{}
	for _, s := range c.Restocks {
		if stock[s.Item] += s.By; !c.expect("recovers", s.End != history.Never) {
			c.fail("recovers", "%+v is not acknowledged even at the end", *s)
			readable = false
		}
		if !c.expect("cart-units", s.Fresh == 0) {
			c.fail("cart-units", "a repeat of %+v was applied", *s)
		}
	}
	for _, n := range c.Counts {
		if !c.expect("unreadable", n.Error == "") {
			c.fail("unreadable", "the stock of %s: %s", n.Item, n.Error)
		} else if readable && !c.expect("cart-units", n.Available+sold[n.Item] == stock[n.Item] && n.All == "placed" && n.OneMore == "sold_out") {
			c.fail("cart-units", "%s has a stock of %d, of which %d are in orders and %d are free. An order for those got %q, and one for another unit %q",
				n.Item, stock[n.Item], sold[n.Item], n.Available, n.All, n.OneMore)
		}
	}
}

// checkOversold finds a moment at which acknowledged orders and holds had more of an item than can have been in stock.
func (c *checker) checkOversold(certain claims) {
	for _, item := range slices.Sorted(maps.Keys(certain)) {
		change := map[history.Time]int64{}
		for _, u := range certain[item] {
			change[u.from] -= u.units
			change[u.to] += u.units
		}
		for _, s := range c.Restocks {
			if s.Item == item && s.By > 0 {
				change[s.Begin] += s.By
			} else if s.Item == item {
				change[s.End] += s.By
			}
		}
		var free int64
		for _, at := range slices.Sorted(maps.Keys(change)) {
			if free += change[at]; !c.expect("cart-oversold", free >= 0) {
				c.fail("cart-oversold", "at %v, carts had %d more of %s than there were", at, -free, item)
				break
			}
		}
	}
}

// checkSoldOut holds each sold_out to the fewest units that can have been free, from a second before it.
func (c *checker) checkSoldOut(possible claims) {
	for _, cart := range c.Carts {
		for _, call := range cart.Calls {
			if call.Code != "sold_out" || cart.After {
				continue
			}
			from, free, wanted := call.Begin-history.Second-history.Millis(100), int64(0), int64(0)
			for _, l := range history.LinesOf(call.Lines) {
				if l.Item == call.Item {
					wanted = int64(l.Quantity)
				}
			}
			for _, s := range c.Restocks {
				if s.Item == call.Item && (s.By > 0 && s.End < from || s.By < 0 && s.Begin < call.End) {
					free += s.By
				}
			}
			for _, u := range possible[call.Item] {
				if u.from < call.End && u.to > from {
					free -= u.units
				}
			}
			if !c.expect("sold-out", free < wanted && call.Available < wanted) {
				c.fail("sold-out", "%v with %d available, though at least %d were free", call, call.Available, free)
			}
		}
	}
}
