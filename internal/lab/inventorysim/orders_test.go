package inventorysim

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// revisions are what has been asked of an order, and promised. A seed gives it at most two returns, each of one unit of its
// first line: one that is restocked, and one that is not.
type revisions struct {
	sent      map[string]bool // By the names of revisionsIn, and the texts.
	promises  []revisionPromise
	untracked bool // A story makes other returns, or has found them stored.
}

// A revisionPromise is a change that was acknowledged.
type revisionPromise struct {
	what      string
	version   kv.Version
	waited    bool
	lossEpoch fleet.Epoch
}

// revisionsIn counts those that an order shows, apart from its text.
func revisionsIn(r inventory.Record) (counts struct{ restocked, scrapped, final int64 }) {
	for _, line := range r.Returned {
		counts.restocked += line.Quantity
	}
	for _, line := range r.Scrapped {
		counts.restocked, counts.scrapped = counts.restocked-line.Quantity, counts.scrapped+line.Quantity
	}
	if r.Final {
		counts.final = 1
	}
	return counts
}

func (c *cart) send(what string) {
	if c.sent == nil {
		c.sent = map[string]bool{}
	}
	c.sent[what] = true
}

func (c *cart) mayHaveText(text []byte) bool {
	return bytes.Equal(text, c.order) || c.sent[string(text)]
}

func (ck *checker) checkRevisions(c *cart) {
	if c.untracked || c.sent == nil && c.record.Returned == nil {
		return
	}
	counts := revisionsIn(c.record)
	found := map[string]int64{"restocked": counts.restocked, "scrapped": counts.scrapped, "final": counts.final}
	for _, what := range []string{"restocked", "scrapped", "final"} {
		if found[what] > 1 || found[what] == 1 && !c.sent[what] || c.record.Final && c.record.State != inventory.Placed {
			ck.w.failf("invariant 2: order %v is %+v, after the calls %v", c.id, c.record, c.sent)
		}
	}
	for _, p := range c.promises {
		n, isCounted := found[p.what]
		if (p.waited || p.lossEpoch >= ck.accepted[c.shard]) && (isCounted && n == 0 || c.record.Version < p.version) {
			ck.w.failf("invariant 3: %+v was acknowledged, and order %v is %+v", p, c.id, c.record)
		}
	}
}

// revise changes an order, or tries to change any other cart.
func (s *sale) revise(inv *inventory.Inventory, d driver) {
	all := s.checker.carts
	if len(all) == 0 {
		return
	}
	c := pick(s.world, all[:min(len(all), pick(s.world, 3, len(all)))]...) // The first few get many changes.
	waitRemote, before := s.chance(0.2), c.record
	promise := revisionPromise{what: pick(s.world, "restocked", "restocked", "scrapped", "text", "text", "final"), waited: waitRemote || c.waited}
	promise.lossEpoch = s.shard(c.shard).role.LossEpoch
	_, inShard := s.shard(c.shard).primary[c.keyInShard]
	verb, call := s.revisionCall(inv, d, c, promise.what, waitRemote)
	answer, err := call()
	s.expect(verb, err)
	if s.noteShown(c, answer, err); err != nil {
		return
	}
	if answer.Duplicate {
		s.seen[verb+" duplicate"]++
	} else if before.Sealed && !inShard {
		s.seen[verb+" of an archived order"]++
	}
	promise.version = answer.Version
	c.promises = append(c.promises, promise)
	s.checker.check()
}

func (s *sale) revisionCall(inv *inventory.Inventory, d driver, c *cart, what string, waitRemote bool) (verb string, _ func() (inventory.Cart, error)) {
	c.send(what)
	if what == "restocked" || what == "scrapped" {
		asked := inventory.Return{RequestID: what, Lines: []inventory.Line{{Item: c.lines[0].Item, Quantity: 1}}, NoRestock: what == "scrapped"}
		return "return", func() (inventory.Cart, error) { return inv.Return(d, c.id, asked, waitRemote) }
	}
	asked := inventory.Update{Final: true}
	if what == "text" {
		text := fmt.Sprint("text ", len(c.sent))
		c.send(text)
		asked = inventory.Update{Order: new([]byte(text)), IfVersion: pick(s.world, nil, new(c.record.Version))}
	}
	return "update", func() (inventory.Cart, error) { return inv.Update(d, c.id, asked, waitRemote) }
}

// order places a cart that a story may change in any way.
func (st story) order(lines []inventory.Line) *cart {
	c := st.newCart(east, lines)
	c.untracked, c.cancelSent = true, true
	st.requireCode("", errorIn(st.inv.Place(st.driver(), c.id, c.lines, c.order, false)))
	return c
}

func (st story) archive(c *cart) {
	st.task.Sleep(2 * st.layout.Keep)
	st.requireCode("", st.inv.ArchiveCarts(st.driver(), c.shard))
	_, inShard := st.shard(c.shard).primary[c.keyInShard]
	st.require(!inShard, "the order was not archived")
}

func (st story) requireMugs(want int64) {
	st.task.Sleep(time.Second)
	stock, err := st.inv.Stock(st.driver(), "mug")
	st.require(err == nil && stock.Available == want, "the count gave %+v, %v, and not %d", stock, err, want)
	report, err := st.inv.Audit(st.driver(), st.driver().list)
	st.require(err == nil && len(report.Imbalances)+report.Unchecked == 0, "an audit gave %+v, %v", report, err)
}

// tellInBothPlaces plays a story twice. The second time, its order is archived wherever it says that it rests.
func tellInBothPlaces(t *testing.T, plot func(st story, rest func(*cart))) {
	tell(t, twoCells, func(st story) { plot(st, func(*cart) {}) })
	tell(t, twoCells, func(st story) { plot(st, st.archive) })
}

func TestACancelFreesOnlyWhatWasNotReturned(t *testing.T) {
	tellInBothPlaces(t, func(st story, rest func(*cart)) {
		st.stock("mug", 10)
		c := st.order(mugs(5))
		giveBack := func(id string, lines []inventory.Line, noRestock bool) (inventory.Cart, error) {
			rest(c)
			return st.inv.Return(st.driver(), c.id, inventory.Return{RequestID: id, Lines: lines, NoRestock: noRestock}, false)
		}
		for _, repeat := range []bool{false, true} {
			answer, err := giveBack("a", mugs(2), false)
			st.require(err == nil && answer.Duplicate == repeat && slices.Equal(answer.Returned, mugs(2)), "a return gave %+v, %v", answer, err)
			st.requireMugs(7)
		}
		st.requireCode(inventory.RequestIDReused, errorIn(giveBack("a", mugs(1), false)))
		st.requireCode(inventory.RequestIDReused, errorIn(giveBack("a", mugs(2), true)))
		st.requireCode(inventory.BadRequest, errorIn(giveBack("b", mugs(4), false)))
		st.requireCode(inventory.BadRequest, errorIn(giveBack("b", append(mugs(1), inventory.Line{Item: "cap", Quantity: 1}), false)))
		st.requireCode("", errorIn(giveBack("b", mugs(1), true)))
		st.requireMugs(7)

		rest(c)
		st.requireCode("", errorIn(st.inv.Cancel(st.driver(), c.id, false)))
		st.requireMugs(9)
		st.requireCode(inventory.CartEnded, errorIn(giveBack("c", mugs(1), false)))
		st.requireCode("", errorIn(giveBack("a", mugs(2), false)))
		st.requireMugs(9)
	})
}

func TestAnOrderIsUpdatedOnlyFromItsVersion(t *testing.T) {
	tellInBothPlaces(t, func(st story, rest func(*cart)) {
		st.stock("mug", 10)
		c := st.order(mugs(2))
		update := func(text string, version kv.Version, final bool) (inventory.Cart, error) {
			rest(c)
			return st.inv.Update(st.driver(), c.id, inventory.Update{Order: new([]byte(text)), IfVersion: &version, Final: final}, false)
		}
		placed := c.record
		paid, err := update("paid", placed.Version, false)
		st.require(err == nil && paid.Version > placed.Version && paid.PlacedAt == placed.PlacedAt, "an update gave %+v, %v", paid, err)
		again, err := update("paid", placed.Version, false)
		st.require(err == nil && again.Duplicate && again.Version == paid.Version, "its repeat gave %+v, %v", again, err)
		st.requireCode(inventory.VersionChanged, errorIn(update("void", placed.Version, false)))
		st.requireCode("", errorIn(update("shipped", paid.Version, true)))

		rest(c)
		again, err = st.inv.Place(st.driver(), c.id, c.lines, c.order, false)
		st.require(err == nil && again.Duplicate && string(again.Order) == "shipped", "a late repeat of the order gave %+v, %v", again, err)
		st.requireCode(inventory.CartIDReused, errorIn(st.inv.Place(st.driver(), c.id, c.lines, []byte("shipped"), false)))
		st.requireCode(inventory.OrderFinal, errorIn(st.inv.Cancel(st.driver(), c.id, false)))
		st.requireCode("", errorIn(st.inv.Return(st.driver(), c.id, inventory.Return{RequestID: "a", Lines: mugs(1)}, false)))
		st.requireMugs(9)
	})
}

// Its caller would otherwise read the order and apply the same edit again.
func TestTheRepeatOfAnUpdateIsKnownAfterAReturnAndACancel(t *testing.T) {
	tellInBothPlaces(t, func(st story, rest func(*cart)) {
		st.stock("mug", 10)
		c := st.order(mugs(2))
		asked := inventory.Update{Order: new([]byte("paid")), IfVersion: new(c.record.Version)}
		st.requireCode("", errorIn(st.inv.Update(st.driver(), c.id, asked, false)))
		st.requireCode("", errorIn(st.inv.Return(st.driver(), c.id, inventory.Return{RequestID: "a", Lines: mugs(1)}, false)))
		returned := c.record.Version
		c.cancelSent = true
		st.requireCode("", errorIn(st.inv.Cancel(st.driver(), c.id, false)))
		rest(c)
		again, err := st.inv.Update(st.driver(), c.id, asked, false)
		st.require(err == nil && again.Duplicate, "the repeat gave %+v, %v", again, err)
		asked.IfVersion = &returned // No update has been made from this version.
		st.requireCode(inventory.VersionChanged, errorIn(st.inv.Update(st.driver(), c.id, asked, false)))
	})
}

// A backup cuts every span at one version, so it would otherwise have the order in neither place.
func TestAnOrderLeavesItsShardAtALaterVersionThanItEntersAnArchiveThatIsAhead(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 10)
		c := st.order(mugs(3))
		archive := st.span(inventory.Archive, "")
		archive.now = func() eval.Time { return eval.Time{Wall: st.wall().Add(1500 * ms), Mono: st.now} }
		for _, requestID := range []string{"a", "b"} { // The second copy replaces the first.
			st.archive(c)
			copied, deleted := archive.primary[c.keyInArchive].Version, st.shard(east).primary["{east/0}/horizon"].Version
			st.require(deleted > copied, "the order was deleted %v before it was copied", copied.Sub(deleted))
			st.requireCode("", errorIn(st.inv.Return(st.driver(), c.id, inventory.Return{RequestID: requestID, Lines: mugs(1)}, false)))
		}
	})
}

func TestOnlyAnOrderCanBeChanged(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 10)
		c := st.newCart(east, mugs(1))
		refusedAs := func(code inventory.Code) {
			st.requireCode(code, errorIn(st.inv.Return(st.driver(), c.id, inventory.Return{RequestID: "a", Lines: c.lines}, false)))
			st.requireCode(code, errorIn(st.inv.Update(st.driver(), c.id, inventory.Update{Final: true}, false)))
		}
		refusedAs(inventory.CartNotFound)
		st.requireCode("", errorIn(st.inv.Hold(st.driver(), c.id, c.lines, time.Hour)))
		refusedAs(inventory.BadRequest)
		st.requireCode("", errorIn(st.inv.Cancel(st.driver(), c.id, false)))
		refusedAs(inventory.CartEnded)
		st.requireMugs(10)
	})
}

func TestALateReturnOfAnOrderThatWasArchivedAgainFreesNothing(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 10)
		c := st.order(mugs(2))
		st.archive(c)
		d := interruptedDriver{st.driver(), sync.OnceFunc(func() {
			st.requireCode("", errorIn(st.inv.Cancel(st.driver(), c.id, false)))
			st.requireCode("", st.inv.ArchiveCarts(st.driver(), east))
		})}
		st.requireCode(inventory.CartEnded, errorIn(st.inv.Return(d, c.id, inventory.Return{RequestID: "a", Lines: mugs(1)}, false)))
		st.requireMugs(10)
	})
}

// A forgetfulDriver loses the answer to its first write, and runs something else meanwhile.
type forgetfulDriver struct {
	driver
	meanwhile *func()
}

func (d forgetfulDriver) Exec(table inventory.Table, cmd kv.Command) kv.Result {
	result := d.driver.Exec(table, cmd)
	if meanwhile := *d.meanwhile; cmd.Writes() && meanwhile != nil {
		*d.meanwhile = nil
		meanwhile()
		return kv.Result{Code: kv.Interrupted}
	}
	return result
}

func TestAnUpdateWhoseAnswerWasLostUndoesNoLaterOne(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 10)
		c := st.order(mugs(2))
		setText := func(d inventory.Driver, text string) error {
			return errorIn(st.inv.Update(d, c.id, inventory.Update{Order: new([]byte(text))}, false))
		}
		d := forgetfulDriver{st.driver(), new(func() { st.requireCode("", setText(st.driver(), "shipped")) })}
		st.requireCode(inventory.Unknown, setText(d, "paid"))
		st.require(string(c.record.Order) == "shipped", "the order is %+v", c.record)
	})
}

// A backup may cut the shard before a change that its cut of the archive has.
func TestARepairTakesTheLaterVersionOfAnOrder(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 10)
		c := st.order(mugs(3))
		st.archive(c)
		giveBack := func(id string) {
			st.requireCode("", errorIn(st.inv.Return(st.driver(), c.id, inventory.Return{RequestID: id, Lines: mugs(1)}, false)))
		}
		giveBack("a")
		st.requireCode("", st.repair(st.driver(), false))
		st.requireMugs(8)

		earlier := st.shard(east).primary[c.keyInShard].Value
		giveBack("b")
		st.archive(c)
		st.checker.items, st.checker.carts = nil, nil
		st.shard(east).run(kv.Command{Ops: []kv.Op{
			{Kind: kv.Put, Key: []byte(c.keyInShard), Value: earlier}, {Kind: kv.Add, Key: []byte("{east/0}/item/mug/free"), By: -1},
		}})
		st.shard(east).catchUp(len(st.shard(east).backlog))
		st.requireCode("", errorIn(st.inv.Repair(st.driver(), st.driver().list, false)))
		giveBack("b")
		st.requireMugs(9)
	})
}
