package inventorysim

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A story is a world with no faults but those that its test makes. The invariants are checked as in any seed.
type story struct {
	*sale
	inv  *inventory.Inventory
	task *actor.Task
}

var (
	twoCells   = inventory.Layout{Cells: []string{"east", "west"}, ShardsPerCell: 1, Keep: time.Minute}
	east, west = inventory.Shard{Cell: "east"}, inventory.Shard{Cell: "west"}
)

func tell(t *testing.T, layout inventory.Layout, plot func(st story)) {
	w := newWorld(1, layout)
	defer w.scheduler.Close()
	w.run(func(task *actor.Task) { plot(story{&sale{world: w, seen: tally{}}, w.newHandle(), task}) })
	if w.failure != "" {
		t.Fatal(w.failure)
	}
}

func (st story) driver() driver { return st.call(st.task, st.task) }

func (st story) require(holds bool, format string, args ...any) {
	if !holds {
		st.failf(format, args...)
		st.task.Sleep(actor.Forever)
	}
}

func (st story) requireCode(want inventory.Code, err error) {
	st.require(inventory.CodeOf(err) == want, "got %v, want the code %q", err, want)
}

func errorIn[T any](_ T, err error) error { return err }

func (st story) stock(item string, by int64) {
	if !slices.Contains(st.checker.items, item) {
		st.checker.items = append(st.checker.items, item)
	}
	st.requireCode("", errorIn(st.inv.AddStock(st.driver(), item, by, fmt.Sprint(st.dice.Uint64()))))
}

func mugs(n int64) []inventory.Line { return []inventory.Line{{Item: "mug", Quantity: n}} }

// newCart returns a cart that the checker allows to be written.
func (st story) newCart(shard inventory.Shard, lines []inventory.Line) *cart {
	c := st.checker.newCart(shard.Cell, lines)
	c.asked, c.mayExist = append(c.asked, lines), 1
	return c
}

func (st story) buy(shard inventory.Shard, lines []inventory.Line) error {
	c := st.newCart(shard, lines)
	return errorIn(st.inv.Place(st.driver(), c.id, lines, c.order, false))
}

func (st story) freeMugs(shard inventory.Shard) int64 {
	return st.shard(shard).primary.number("{" + shard.String() + "}/item/mug/free")
}

// requireCost runs f, and counts the commands that it sends to shards and to homes.
func (st story) requireCost(what string, inShards, atHomes int, f func()) {
	st.task.Sleep(500 * ms)
	clear(st.sent)
	f()
	st.task.Sleep(100 * ms) // Any work in the background counts too.
	st.require(st.sent[inventory.Carts] == inShards && st.sent[inventory.Items] == atHomes, "%s sent %v", what, st.sent)
}

func TestWhatACartCosts(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 4000)
		st.stock("rare", 1)
		st.require(st.freeMugs(east) == 1000 && st.freeMugs(west) == 1000, "the shards have %d and %d", st.freeMugs(east), st.freeMugs(west))
		st.requireCost("a local cart", 1, 0, func() { st.requireCode("", st.buy(east, mugs(2))) })

		rare := []inventory.Line{{Item: "rare", Quantity: 1}}
		c := st.newCart(east, rare)
		st.requireCost("a fetch", 3, 2, func() { st.requireCode("", errorIn(st.inv.Hold(st.driver(), c.id, rare, time.Minute))) })
		st.requireCost("a held cart", 1, 0, func() { st.requireCode("", errorIn(st.inv.Place(st.driver(), c.id, nil, c.order, false))) })

		st.requireCode(inventory.SoldOut, st.buy(west, rare))
		st.requireCost("a cart just after a sell-out", 1, 0, func() { st.requireCode(inventory.SoldOut, st.buy(west, rare)) })
		st.requireCode("", errorIn(st.inv.Cancel(st.driver(), c.id, false)))
		st.requireCode("", st.buy(west, rare))
	})
}

func TestAnArchivedOrderIsCanceledOnce(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 2)
		c := st.newCart(east, mugs(2))
		st.requireCode("", errorIn(st.inv.Place(st.driver(), c.id, c.lines, c.order, false)))
		st.task.Sleep(2 * twoCells.Keep)
		st.requireCode("", st.inv.ArchiveCarts(st.driver(), east))
		_, inShard := st.shard(east).primary[c.keyInShard]
		st.require(!inShard, "the order was not archived")

		c.cancelSent = true
		st.driver().Each(3, func(d inventory.Driver, _ int) {
			if _, err := st.inv.Cancel(d, c.id, false); err != nil {
				st.failf("a cancel failed: %v", err)
			}
		})
		found, err := st.inv.Cart(st.driver(), c.id)
		st.require(err == nil && found.State == inventory.Canceled && bytes.Equal(found.Order, c.order), "read %+v, %v", found, err)
		st.requireCode(inventory.CartEnded, errorIn(st.inv.Place(st.driver(), c.id, c.lines, c.order, false)))
		st.requireCode(inventory.SoldOut, st.buy(west, mugs(3)))
		st.requireCode("", st.buy(west, mugs(2)))
	})
}

func TestAReadOfAnArchivedOrderSaysThatItsShardIsClosed(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 2)
		c := st.newCart(east, mugs(2))
		st.requireCode("", errorIn(st.inv.Place(st.driver(), c.id, c.lines, c.order, false)))
		st.task.Sleep(2 * twoCells.Keep)
		st.requireCode("", st.inv.ArchiveCarts(st.driver(), east))
		st.stalled[st.shard(east)], c.cancelSent = st.now+time.Hour, true
		st.requireCode(inventory.Unknown, errorIn(st.inv.Cancel(st.driver(), c.id, false)))
		st.shard(east).failOver(st.now)
		found, err := st.inv.Cart(st.driver(), c.id)
		st.require(err == nil && found.State == inventory.Placed && found.ShardClosed, "after its cancel was dropped, a read gave %+v, %v", found, err)
	})
}

// An interruptedDriver runs something else before each write.
type interruptedDriver struct {
	driver
	beforeWrite func()
}

func (d interruptedDriver) Exec(table inventory.Table, cmd kv.Command) kv.Result {
	if cmd.Writes() {
		d.beforeWrite()
	}
	return d.driver.Exec(table, cmd)
}

func TestALateCancelOfAnOrderThatWasGivenUpFreesNothing(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 100)
		st.task.Sleep(time.Second)
		shard, c := st.shard(east), st.newCart(east, mugs(2))
		st.stalled[shard] = time.Hour
		st.requireCode("", errorIn(st.inv.Place(st.driver(), c.id, c.lines, c.order, false)))
		st.task.Sleep(2 * twoCells.Keep)
		st.requireCode(inventory.Unavailable, st.inv.ArchiveCarts(st.driver(), east)) // Only the home has the seal.

		c.cancelSent = true
		d := interruptedDriver{st.driver(), sync.OnceFunc(func() {
			shard.failOver(time.Hour)
			shard.addStandby()
			clear(st.stalled)
			st.reopen(st.inv, st.driver(), east, true)
		})}
		st.requireCode("", errorIn(st.inv.Cancel(d, c.id, false)))
		st.requireCode(inventory.SoldOut, st.buy(west, mugs(101)))
	})
}

func TestALowShareIsToppedUp(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 400)
		st.requireCode("", st.buy(east, mugs(40)))
		st.task.Sleep(time.Second)
		st.require(st.freeMugs(east) == 60, "a share of over half its target became %d", st.freeMugs(east))
		st.requireCode("", st.buy(east, mugs(40)))
		st.task.Sleep(time.Second)
		st.require(st.freeMugs(east) == 100, "a low share became %d, and not half of the home's 200", st.freeMugs(east))
	})
}

func TestADeadShardStopsOnlyTheCartsThatNeedItsUnits(t *testing.T) {
	layout := twoCells
	layout.Cells = []string{"east", "west", "north"}
	tell(t, layout, func(st story) {
		st.stock("mug", 60)
		st.silent[st.shard(west)] = time.Hour
		stock, err := st.inv.Stock(st.driver(), "mug")
		st.require(err == nil && stock.Available == 50 && !stock.Exact && slices.Equal(stock.Unreachable, []string{"west"}), "%+v: %v", stock, err)
		st.requireCode(inventory.Unavailable, st.buy(east, mugs(51)))
		st.requireCode("", st.buy(east, mugs(50)))
		clear(st.silent)
		st.requireCode("", st.buy(east, mugs(10)))
	})
}

func TestOneCellNeedsNoStandby(t *testing.T) {
	tell(t, inventory.Layout{Cells: []string{"east"}, ShardsPerCell: 2, Keep: time.Minute, NoStandby: true}, func(st story) {
		st.stock("mug", 100)
		st.requireCode("", st.buy(east, mugs(90)))
		st.checkEnd(st.task)
	})
}

func TestWhatOnlyTheStoreCanRefuse(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 5)
		inv := st.inv
		st.requireCode(inventory.UnknownItem, st.buy(east, append(mugs(1), inventory.Line{Item: "typo", Quantity: 1})))
		st.requireCode(inventory.UnknownItem, errorIn(inv.Stock(st.driver(), "typo")))
		st.requireCode(inventory.UnknownItem, errorIn(inv.AddStock(st.driver(), "typo", -1, "a")))
		st.requireCode(inventory.Overflow, errorIn(inv.AddStock(st.driver(), "mug", inventory.MaxStock, "b")))
		st.requireCode(inventory.SoldOut, errorIn(inv.AddStock(st.driver(), "mug", -6, "c")))
		st.requireCode("", errorIn(inv.AddStock(st.driver(), "mug", -1, "d")))
		st.requireCode(inventory.RequestIDReused, errorIn(inv.AddStock(st.driver(), "mug", 1, "d")))

		c := st.newCart(east, mugs(1))
		st.requireCode(inventory.CartNotFound, errorIn(inv.Cart(st.driver(), c.id)))
		st.requireCode(inventory.BadRequest, errorIn(inv.Place(st.driver(), c.id, nil, c.order, false)))
		postdated := c.id
		postdated.Born = postdated.Born.Add(time.Hour)
		st.requireCode(inventory.BadRequest, errorIn(inv.Place(st.driver(), postdated, c.lines, c.order, false)))
		st.requireCode("", errorIn(inv.Place(st.driver(), c.id, c.lines, c.order, false)))
		st.requireCode(inventory.CartIDReused, errorIn(inv.Place(st.driver(), c.id, mugs(2), c.order, false)))
		st.requireCode(inventory.CartIDReused, errorIn(inv.Place(st.driver(), c.id, c.lines, []byte("other"), false)))

		stock := st.countStock(inv, st.driver(), "mug")
		st.require(stock.Available == 3, "only two calls should have taken a unit, and the stock is %+v", stock)
	})
}

func TestAHoldExpiresOnlyAfterItsLastRenewal(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 1)
		c := st.newCart(east, mugs(1))
		for _, wait := range []time.Duration{50 * time.Second, 50 * time.Second, 70 * time.Second} {
			st.requireCode("", errorIn(st.inv.Hold(st.driver(), c.id, c.lines, time.Minute)))
			st.task.Sleep(wait)
			st.requireCode("", st.inv.ExpireHolds(st.driver(), east))
		}
		st.requireCode(inventory.CartEnded, errorIn(st.inv.Place(st.driver(), c.id, nil, c.order, false)))
		st.requireCode("", st.buy(west, mugs(1)))
	})
}

// The largest carts must fit in one command when they are fetched for, changed, replayed and archived.
func TestTheLargestCartsSurviveAFailoverAndMoveToTheArchive(t *testing.T) {
	tell(t, twoCells, func(st story) {
		var lines [2][]inventory.Line
		for i := range 2 * inventory.MaxLines {
			item := fmt.Sprintf("%0*d", inventory.MaxNameSize, i)
			for range 5 { // So few at a time stay at the home.
				st.stock(item, 10)
			}
			lines[i%2] = append(lines[i%2], inventory.Line{Item: item, Quantity: 1})
		}
		st.stalled[st.shard(east)] = time.Hour
		for range 35 {
			c := st.newCart(east, lines[0])
			c.order = bytes.Repeat([]byte("x"), inventory.MaxOrderSize)
			st.require(st.place(st.inv, st.driver(), c, c.lines, false), "a cart was refused")
		}
		changed := st.newCart(east, lines[0])
		st.requireCode("", errorIn(st.inv.Hold(st.driver(), changed.id, lines[0], time.Hour)))
		st.require(st.place(st.inv, st.driver(), changed, lines[1], false), "a cart could not change all its lines")

		shard := st.shard(east)
		shard.failOver(0)
		shard.addStandby()
		clear(st.stalled)
		st.requireCode(inventory.ShardClosed, st.buy(east, lines[0]))
		st.requireCode(inventory.ShardClosed, errorIn(st.inv.Cart(st.driver(), changed.id)))

		// The first reopening dies in the middle of its replay.
		first := st.task.Go(func(t *actor.Task) { st.reopen(st.inv, st.call(t, t), east, false) })
		st.task.Until(time.Minute, func() bool { return len(shard.primary) > 0 })
		first.Stop()
		st.requireCode(inventory.Replaying, st.inv.AcceptLoss(st.driver(), east, uint64(shard.role.LossEpoch)))
		st.checkEnd(st.task)
	})
}

// An adoption, or a copy on old disks, is outside the promise. The harm must at least be reported.
func TestACountReportsAHomeThatHasGoneBack(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 10)
		st.requireCode("", st.buy(east, mugs(3)))
		st.task.Sleep(time.Second) // No count is exact while the share is topped up.
		st.checker.items, st.checker.carts = nil, nil
		st.span(inventory.Items, "mug").run(kv.Command{Ops: []kv.Op{
			{Kind: kv.Add, Key: []byte("{mug}/granted/east/0"), By: -2},
			{Kind: kv.Add, Key: []byte("{mug}/free"), By: 2},
		}})
		st.requireCode(inventory.Damaged, errorIn(st.inv.Stock(st.driver(), "mug")))
	})
}
