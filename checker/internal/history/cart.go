package history

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

func (c CartCall) Answered() bool { return c.Outcome == OK || c.Outcome == Failed }

// MayWrite reports whether a call may have changed its cart.
func (c CartCall) MayWrite() bool { return c.Op != "get" && (c.Outcome == OK || c.Outcome == Unknown) }

func (c *Cart) Cell() string { cell, _, _ := strings.Cut(c.ID, "/"); return cell }

// Final returns the read at the end, if it told the cart's last state.
func (c *Cart) Final() (CartCall, bool) {
	if len(c.Calls) == 0 {
		return CartCall{}, false
	}
	last := c.Calls[len(c.Calls)-1]
	return last, last.Final && last.Answered() && !last.Closed
}

// The items of the default inventory. Deep ones never run out, scarce ones are restocked more slowly than they sell, and each flash item is stocked once.
const (
	DeepItems   = 6
	ScarceItems = 8
	LongestHold = 8 * Second
)

// A Cart is one id, and every call that was made with it.
type Cart struct {
	ID       string
	From     string // The shopper's cell.
	Customer string // If set, its order adds 1 to that customer's counter, and its cancel takes that off.
	Made     Time
	Deep     bool // It is placed at once, with deep items alone.
	After    bool // It was placed after the stock was counted.
	Calls    []CartCall
}

type CartCall struct {
	Op         string // hold, place, cancel or get.
	Lines      string // As "item=quantity,...", in order. A place with none takes those held.
	Order      string
	For        Time
	Wait       bool
	Final      bool // It is the read at the end.
	Node       string
	Begin, End Time

	Outcome            Outcome
	Code               string // Or the reason of a failed condition.
	State              string
	GotLines, GotOrder string
	Expires            Time
	Duplicate, Closed  bool
	Item               string // That was sold out.
	Available          int64
}

func (c CartCall) String() string {
	return fmt.Sprintf("[%s %s wait=%t for=%.1f %s %v..%v: %s %s %s %s dup=%t closed=%t %s]",
		c.Op, c.Lines, c.Wait, c.For.Seconds(), c.Node, c.Begin, c.End, c.Outcome, c.Code, c.State, c.GotLines, c.Duplicate, c.Closed, c.Item)
}

func (c *Cart) String() string {
	text := "cart " + c.ID
	for _, call := range c.Calls[:min(len(c.Calls), 14)] {
		text += "\n         " + call.String()
	}
	return text
}

// A Restock is one change of stock, with its repeats.
type Restock struct {
	Item, ID   string
	By         int64
	Begin, End Time // Of the first call, and of the first that was acknowledged.
	Fresh      int  // How many answers said that they were no repeat, after one had been acknowledged.
}

// A Count is what was found of an item at the end.
type Count struct {
	Item, Error  string
	Available    int64
	All, OneMore string // What came of an order for all those units, and then of one for another.
}

// A Tally is a customer's counter of orders in one cell, at the end.
type Tally struct {
	Customer, Cell, Error string
	Orders                int64
}

// A WireInt is an integer that JSON may have in quotes.
type WireInt int64

func (n *WireInt) UnmarshalJSON(text []byte) error {
	v, err := strconv.ParseInt(strings.Trim(string(text), `"`), 10, 64)
	*n = WireInt(v)
	return err
}

type WireLine struct {
	Item     string  `json:"item"`
	Quantity WireInt `json:"quantity"`
}

func LinesText(lines []WireLine) string {
	var parts []string
	for _, l := range lines {
		parts = append(parts, fmt.Sprint(l.Item, "=", l.Quantity))
	}
	slices.Sort(parts)
	return strings.Join(parts, ",")
}

func LinesOf(text string) (lines []WireLine) {
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		item, quantity, _ := strings.Cut(part, "=")
		n, _ := strconv.ParseInt(quantity, 10, 64)
		lines = append(lines, WireLine{item, WireInt(n)})
	}
	return lines
}
