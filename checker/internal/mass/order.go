package mass

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/client"
)

// units are quantities by item.
type units map[string]int64

func unitsOf(lines []client.Line) units {
	sum := units{}
	for _, line := range lines {
		sum[line.Item] += line.Quantity
	}
	return sum
}

func (u units) lines() (lines []client.Line) {
	for _, item := range slices.Sorted(maps.Keys(u)) {
		lines = append(lines, client.Line{Item: item, Quantity: u[item]})
	}
	return lines
}

// A view is all that a caller can see of an order, but for its version.
type view struct {
	State                     client.CartState // Empty before it is placed.
	Text                      string
	Final                     bool
	Lines, Returned, Scrapped []client.Line
}

func viewOf(c client.Cart) view {
	return view{c.State, string(c.Order), c.Final, c.Lines, c.Returned, c.Scrapped}
}

func (v view) equal(w view) bool {
	return v.State == w.State && v.Text == w.Text && v.Final == w.Final &&
		slices.Equal(v.Lines, w.Lines) && slices.Equal(v.Returned, w.Returned) && slices.Equal(v.Scrapped, w.Scrapped)
}

// take removes from the stock what the order keeps from being sold.
func (v view) take(stock units) {
	taken := unitsOf(v.Scrapped)
	if v.State == client.CartPlaced {
		taken = unitsOf(slices.Concat(v.Scrapped, v.Lines))
		for _, line := range v.Returned {
			taken[line.Item] -= line.Quantity
		}
	}
	for item, n := range taken {
		stock[item] -= n
	}
}

// An orderCall is a call about one order.
type orderCall struct {
	kind      string // place, return, update, cancel or get.
	lines     []client.Line
	text      string
	requestID string
	noRestock bool
	final     bool
	ifVersion *client.Version
}

// after returns what docs/applications/carts.md says that a new call makes of an order, or else that the call must fail.
func (v view) after(c orderCall, hasVersion bool) (_ view, applies bool) {
	switch c.kind {
	case "place":
		return view{State: client.CartPlaced, Text: c.text, Lines: c.lines}, true
	case "cancel":
		if v.Final {
			return v, false
		}
		v.State = client.CartCanceled
	case "update":
		if c.ifVersion != nil && !hasVersion || c.final && v.State != client.CartPlaced {
			return v, false
		}
		v.Text, v.Final = c.text, v.Final || c.final
	case "return":
		returned, ordered := unitsOf(slices.Concat(v.Returned, c.lines)), unitsOf(v.Lines)
		if v.State != client.CartPlaced || slices.ContainsFunc(c.lines, func(l client.Line) bool { return returned[l.Item] > ordered[l.Item] }) {
			return v, false
		}
		if v.Returned = returned.lines(); c.noRestock {
			v.Scrapped = unitsOf(slices.Concat(v.Scrapped, c.lines)).lines()
		}
	}
	return v, true
}

// A stage is what an order became between two times. It has two views if it lies between two calls that fit in either sequence.
type stage struct {
	Views     []view
	Sent, Got time.Time
}

func (s stage) is(c client.Cart) bool { return slices.ContainsFunc(s.Views, viewOf(c).equal) }

// An order has one owner, so its whole life is known.
type order struct {
	ID, Customer string
	Placed       time.Time
	Version      client.Version
	Stages       []stage

	applied []orderCall // Those that may be repeated however late.
}

func (o *order) now() view {
	if len(o.Stages) == 0 {
		return view{}
	}
	return o.Stages[len(o.Stages)-1].Views[0]
}

// mayHaveBeen reports whether some view that the order may have had between two times passes a test.
func (o *order) mayHaveBeen(from, to time.Time, test func(view) bool) bool {
	stages := slices.Concat([]stage{{Views: []view{{}}}}, o.Stages)
	for i, s := range stages {
		if !s.Sent.After(to) && (i+1 == len(stages) || !stages[i+1].Got.Before(from)) && slices.ContainsFunc(s.Views, test) {
			return true
		}
	}
	return false
}

// play returns the views that a sequence of calls makes, and whether it explains which of them applied and the view after them.
func (o *order) play(calls []orderCall, applied []bool, sequence []int, then view) (views []view, fits bool) {
	v := o.now()
	for _, i := range sequence {
		next, applies := v.after(calls[i], len(views) == 0 && calls[i].ifVersion != nil && *calls[i].ifVersion == o.Version)
		if applies != applied[i] {
			return nil, false
		} else if !next.equal(v) {
			v, views = next, append(views, next)
		}
	}
	return views, v.equal(then)
}

// settle records the stages of one or two calls that were sent at once. It fails unless some sequence of them fits.
func (o *order) settle(calls []orderCall, applied []bool, then client.Cart, sent, got time.Time) error {
	var stages []stage
	explained := false
	for _, sequence := range [][][]int{{{0}}, {{0, 1}, {1, 0}}}[len(calls)-1] {
		views, fits := o.play(calls, applied, sequence, viewOf(then))
		for i := 0; fits && i < len(views); i++ {
			if i == len(stages) {
				stages = append(stages, stage{Sent: sent, Got: got})
			}
			stages[i].Views = append(stages[i].Views, views[i])
		}
		explained = explained || fits
	}
	if !explained {
		return fmt.Errorf("it was %+v at version %d, the calls %+v applied as %v, and it became %+v", o.now(), o.Version, calls, applied, viewOf(then))
	}
	if then.Version < o.Version || (then.Version > o.Version) != (len(stages) > 0) || !o.Placed.IsZero() && !then.Placed.Equal(o.Placed) {
		return fmt.Errorf("after %d changes, version %d of %v became %d of %v", len(stages), o.Version, o.Placed, then.Version, then.Placed)
	}
	o.Stages, o.Version, o.Placed = append(o.Stages, stages...), then.Version, then.Placed
	return nil
}
