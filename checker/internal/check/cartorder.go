package check

import (
	"cmp"

	"github.com/cellstone/checker/internal/history"
)

// A cartState is what a cart may be. A hold cannot be expired before until.
type cartState struct {
	state, lines string
	until        history.Time
}

// next returns what a cart may be after a call, and false if the answer does not fit. aged says that the id may be older than --keep.
func (s cartState) next(c history.CartCall, aged bool) (cartState, bool) {
	open, was := s.state == "" || s.state == "held", s
	if c.Outcome == history.Failed || c.Outcome == history.Invalid {
		switch c.Code {
		case "cart_id_reused": // A late hold meets an order of other lines.
			return s, s.state == "placed" && s.lines != c.Lines
		case "sold_out":
			return s, open
		case "cart_ended":
			return s, s.state == "canceled" || s.state == "expired" || s.state == "" && aged
		}
		return s, c.Code == "cart_not_found" && (s.state == "" || s.state == "canceled" && s.lines == "" && aged)
	}
	switch {
	case c.Op == "hold" && open:
		s = cartState{"held", c.Lines, max(c.Expires, c.Begin+c.For) - history.DateError}
	case c.Op == "place" && open && cmp.Or(c.Lines, s.lines) != "":
		s = cartState{state: "placed", lines: cmp.Or(c.Lines, s.lines)}
	case c.Op == "cancel" && s.state != "expired":
		s.state, s.until = "canceled", 0
	}
	if c.Outcome == history.Unknown {
		return s, true
	}
	ended := s.state == "canceled" || s.state == "expired"
	if ended && (c.Op == "hold" || c.Op == "place") || c.Op == "place" && s.state != "placed" {
		return s, false
	}
	again := c.Op == "place" && was.state == "placed" && !c.Duplicate
	return s, c.State == s.state && (ended || c.GotLines == s.lines) && !again
}

// fits reports whether a cart's calls have one order that explains each answer. An unknown call may take effect at any later time, or never.
func (c *checker) fits(cart *history.Cart) bool {
	var calls []history.CartCall
	unknown := map[string]int{}
	for _, call := range cart.Calls {
		if call.Answered() && !call.Closed || call.Code == "cart_id_reused" {
			calls = append(calls, call)
		} else if call.MayWrite() && call.Outcome == history.Unknown {
			if unknown[call.Op+call.Lines]++; unknown[call.Op+call.Lines] <= 3 { // More of the same could explain nothing more.
				call.End = history.Never
				calls = append(calls, call)
			}
		}
	}
	if len(calls) > 60 { // A hold that never ends is read many times.
		calls = append(calls[:59], calls[len(calls)-1])
	}
	type point struct {
		done uint64
		cartState
	}
	tried := map[point]bool{}
	var search func(point) bool
	search = func(p point) bool {
		if tried[p] {
			return false
		}
		tried[p] = true
		first := history.Never // The earliest end of an answered call that is left.
		for i, call := range calls {
			if p.done&(1<<i) == 0 {
				first = min(first, call.End)
			}
		}
		if first == history.Never || p.state == "held" && p.until < first && search(point{p.done, cartState{state: "expired", lines: p.lines}}) {
			return true
		}
		for i, call := range calls {
			if p.done&(1<<i) == 0 && call.Begin < first {
				if s, ok := p.next(call, call.End > cart.Made+c.Keep-history.DateError); ok && search(point{p.done | 1<<i, s}) {
					return true
				}
			}
		}
		return false
	}
	return search(point{})
}
