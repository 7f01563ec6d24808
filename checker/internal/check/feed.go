package check

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/cellstone/checker/internal/history"
)

// A view is what the consumers of one name have been given, by key.
type view struct {
	*history.Consumer
	stands, withdrawn map[string][]*history.Change // Those that no notice has covered, and the others.
}

func (c *checker) views(failovers []*failover) map[string]*view {
	views := map[string]*view{}
	for _, con := range c.Consumers {
		if !c.expect("feed-gap", con.Error == "") {
			c.fail("feed-gap", "the consumer %q stopped: %s", con.Name, con.Error)
		}
		if views[con.Name] == nil {
			views[con.Name] = &view{con, map[string][]*history.Change{}, map[string][]*history.Change{}}
		}
		v, withdrawn := views[con.Name], 0
		if con.Error != "" {
			v.Consumer = con
		}
		for i := range con.Changes {
			ch := &con.Changes[i]
			if slices.ContainsFunc(con.Notices, func(n history.Notice) bool { return i < n.Before && n.Covers(ch) }) {
				v.withdrawn[ch.Key], withdrawn = append(v.withdrawn[ch.Key], ch), withdrawn+1
			} else {
				v.stands[ch.Key] = append(v.stands[ch.Key], ch)
			}
		}
		if !c.expect("feed-dropped", withdrawn == 0 || len(failovers) > 0) {
			c.fail("feed-dropped", "%q was told that %d changes were dropped, and there was no failover", con.Name, withdrawn)
		}
		c.fact("the consumer %q got %d changes, and %d notices that covered %d", con.Name, len(con.Changes), len(con.Notices), withdrawn)
	}
	return views
}

func (c *checker) checkFeedOrder(v *view) {
	for _, list := range v.stands {
		var last *history.Change
		for _, ch := range list {
			if ch.Scanned {
				continue
			}
			if last != nil && !c.expect("feed-order", cmp.Or(cmp.Compare(ch.Epoch, last.Epoch), cmp.Compare(ch.Version, last.Version)) > 0) {
				c.fail("feed-order", "%q got %v after %v", v.Name, ch, last)
			}
			last = ch
		}
	}
}

func (c *checker) checkFeeds(all []*ledger, failovers []*failover) {
	views := c.views(failovers)
	for _, name := range slices.Sorted(maps.Keys(views)) {
		v := views[name]
		c.checkFeedOrder(v)
		if v.Inventory {
			c.checkCartFeed(v, failovers)
			continue
		}
		known := map[string]bool{}
		for _, l := range all {
			c.checkLedgerFeed(v, l, failovers, known)
			for _, sent := range l.sent {
				if sent.Voucher.Number != 0 && l.possible[sent.ID] {
					known[c.Tag(l.key)+sent.Voucher.Key()] = true
				}
			}
		}
		c.checkSlotFeed(v, failovers, known)
		for _, changes := range []map[string][]*history.Change{v.stands, v.withdrawn} {
			for key, list := range changes {
				if ours := strings.HasPrefix(key, "{"+c.Name+"-") && !strings.HasSuffix(key, "}end"); ours && len(all) == len(c.Ledgers) &&
					!c.expect("feed-phantom", known[key]) {
					c.fail("feed-phantom", "%q got %v, and no such write was made", name, list[0])
				}
			}
		}
	}
}

// checkLedgerFeed demands that what stands of a ledger's changes is exactly its rows, and that what was withdrawn is not among them.
func (c *checker) checkLedgerFeed(v *view, l *ledger, failovers []*failover, known map[string]bool) {
	tag := c.Tag(l.key)
	// stands judges a change that no notice covers, and returns its place among the rows.
	stands := func(ch *history.Change, value func(pos int) int64) int {
		pos := l.pos[ch.Version]
		if pos == 0 && mayDrop(failovers, history.Time(ch.Version), history.Time(ch.Version)) {
			c.fail("feed-dropped", "%q got %v, which a failover dropped, and no notice covers it", v.Name, ch)
		} else if !c.expect("feed-phantom", pos > 0 && !ch.Deleted && ch.Expires == 0 && ch.Number == value(pos)) {
			c.fail("feed-phantom", "%q got %v, but that version is row %d", v.Name, ch, pos)
		}
		return pos
	}
	withdrawn := func(key string) {
		for _, ch := range v.withdrawn[key] {
			if !c.expect("feed-dropped", l.pos[ch.Version] == 0 || ch.Scanned) {
				c.fail("feed-dropped", "%q was told that %v was dropped, but it was kept", v.Name, ch)
			}
		}
	}
	for key, value := range map[string]func(int) int64{tag + "count": func(pos int) int64 { return int64(pos) },
		tag + "stock": func(pos int) int64 { return l.stock[pos] }} {
		known[key] = true
		withdrawn(key)
		reached := v.firstOwed(l, key)
		for _, ch := range v.stands[key] {
			pos := stands(ch, value)
			if !c.expect("feed-gap", pos <= reached+1 || ch.Scanned) {
				c.fail("feed-gap", "%q got %v, which is row %d, after row %d", v.Name, ch, pos, reached)
			}
			reached = max(reached, pos)
		}
		if v.Error == "" && !c.expect("feed-gap", reached == len(l.Rows)) {
			c.fail("feed-gap", "%q has %s up to row %d of %d, and was told that there is no more", v.Name, key, reached, len(l.Rows))
		}
	}
	for id := range l.possible {
		key := tag + history.RowKey(id)
		known[key] = l.possible[id]
		withdrawn(key)
		for _, ch := range v.stands[key] {
			stands(ch, func(pos int) int64 { return l.Rows[pos-1].ID })
		}
	}
	for _, row := range l.Rows {
		if v.Error == "" && !c.expect("feed-gap",
			slices.ContainsFunc(v.stands[tag+history.RowKey(row.ID)], func(ch *history.Change) bool { return ch.Version == row.Version })) {
			c.fail("feed-gap", "%q never got the row of %v, with the version %d", v.Name, l.sent[row.ID], row.Version)
		}
	}
}

// firstOwed returns how many of a ledger's rows a consumer need not get. A first scan may begin anywhere among those that were sent before it.
func (v *view) firstOwed(l *ledger, key string) (rows int) {
	if !v.Scan || len(v.stands[key]) == 0 {
		return 0
	}
	for rows < len(l.Rows) && cmp.Or(l.sent[l.Rows[rows].ID], new(history.Call)).Begin < v.Began {
		rows++
	}
	return min(rows, max(0, l.pos[v.stands[key][0].Version]-1))
}

// checkCartFeed demands that what stands of a cart's changes ends as the cart does, and has its order exactly once.
func (c *checker) checkCartFeed(v *view, failovers []*failover) {
	known := map[string]bool{}
	for _, cart := range c.Carts {
		known[cart.ID] = true
		last, orders := new(history.Change), 0
		for _, ch := range v.stands[cart.ID] {
			asked := slices.ContainsFunc(cart.Calls, func(w history.CartCall) bool { return w.MayWrite() && w.Lines == ch.Lines && w.Begin < ch.At })
			if !c.expect("feed-phantom", asked && (ch.State != "placed" || ch.Order == "order "+cart.ID)) {
				c.fail("feed-phantom", "%q got %v of %v", v.Name, ch, cart)
			}
			if !c.expect("feed-order", last.State == "" || last.State == "held" || last.State == "placed" && ch.State == "canceled") {
				c.fail("feed-order", "%q got %v after %v", v.Name, ch, last)
			}
			if last = ch; ch.State == "placed" {
				orders++
			}
		}
		for _, ch := range slices.Concat(v.stands[cart.ID], v.withdrawn[cart.ID]) {
			if c.Waits {
				c.checkStillFinished(cart, ch.State, ch.Lines, ch)
			}
		}
		final, ok := cart.Final()
		if !ok || v.Error != "" {
			continue
		}
		// If a failover dropped both an order and its cancellation, only the latter comes again.
		replayed := final.State == "canceled" && slices.ContainsFunc(cart.Calls, func(w history.CartCall) bool {
			return w.Op == "place" && w.MayWrite() && mayDrop(failovers, w.Begin, w.End)
		})
		if !c.expect("feed-gap", last.State == final.State && (final.State != "placed" || last.Lines == final.GotLines) &&
			(final.GotOrder == "" || orders > 0 || replayed)) {
			c.fail("feed-gap", "what stands for %q is %v, of %v", v.Name, v.stands[cart.ID], cart)
		}
	}
	for key, list := range v.stands {
		if !c.expect("feed-phantom", known[key]) {
			c.fail("feed-phantom", "%q got %v, and nobody had that id", v.Name, list[0])
		}
	}
}
