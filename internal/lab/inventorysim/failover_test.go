package inventorysim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestACancelIsAsSafeAsItsOrder(t *testing.T) {
	for name, c := range map[string]struct {
		places   []bool // Whether each call waits.
		archived bool
		asks     bool
		want     inventory.Code // While the standby takes nothing.
	}{
		"an order that did not wait":      {places: []bool{false}},
		"a cancel that asks to wait":      {places: []bool{false}, asks: true, want: inventory.Unknown},
		"an order that waited":            {places: []bool{true}, want: inventory.Unknown},
		"an order whose repeat waited":    {places: []bool{false, true}, want: inventory.Unknown},
		"an order that has been archived": {places: []bool{false}, archived: true, want: inventory.Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, twoCells, func(st story) {
				st.stock("mug", 100)
				order := st.newCart(east, mugs(2))
				for _, waits := range c.places {
					st.requireCode("", errorIn(st.inv.Place(st.driver(), order.id, order.lines, order.order, waits)))
				}
				if c.archived {
					st.task.Sleep(2 * twoCells.Keep)
					st.requireCode("", st.inv.ArchiveCarts(st.driver(), east))
				}
				st.stalled[st.shard(east)], order.cancelSent = st.now+time.Minute, true
				for range 2 { // A repeat finds the cart canceled, and must still wait.
					st.requireCode(c.want, errorIn(st.inv.Cancel(st.driver(), order.id, c.asks)))
				}
				st.task.Sleep(time.Minute)
				st.requireCode("", errorIn(st.inv.Cancel(st.driver(), order.id, false)))
				st.shard(east).failOver(time.Hour)
				st.shard(east).addStandby()
				st.reopen(st.inv, st.driver(), east, true)
				found, err := st.inv.Cart(st.driver(), order.id)
				st.require(err == nil && found.State == inventory.Canceled, "after the failover, a read gave %+v, %v", found, err)
			})
		})
	}
}

// A feedDriver notes what the feed would show of the writes that it sees succeed. It refuses every write that waits, if told to.
type feedDriver struct {
	driver
	changes map[inventory.CartID][]inventory.State
	refuses bool
}

func (d feedDriver) Each(n int, f func(inventory.Driver, int)) {
	d.driver.Each(n, func(branch inventory.Driver, i int) { f(feedDriver{branch.(driver), d.changes, d.refuses}, i) })
}

func (d feedDriver) Exec(table inventory.Table, cmd kv.Command) kv.Result {
	if d.refuses && cmd.WaitRemote {
		return kv.Result{Code: kv.Lagging}
	}
	result := d.driver.Exec(table, cmd)
	for _, op := range cmd.Ops {
		if result.Code == kv.OK && op.Kind == kv.Put && inventory.DescribesCart(op.Key) {
			if id, record, changed, _ := inventory.CartOfChange(op.Key, op.Value); changed {
				d.changes[id] = append(d.changes[id], record.State)
			}
		}
	}
	return result
}

func TestAReplayGivesTheFeedEachDroppedChangeOnce(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 4000)
		shard, want := st.shard(east), map[inventory.CartID][]inventory.State{}
		st.stalled[shard] = st.now + time.Hour
		for i := range 250 {
			c := st.newCart(east, mugs(1))
			st.requireCode("", errorIn(st.inv.Place(st.driver(), c.id, c.lines, c.order, false)))
			want[c.id] = []inventory.State{inventory.Placed}
			if i < 2 { // This seals the order.
				st.requireCode(inventory.Unknown, errorIn(st.inv.Place(st.driver(), c.id, nil, c.order, true)))
			}
			if i == 0 {
				c.cancelSent, want[c.id] = true, []inventory.State{inventory.Placed, inventory.Canceled}
				st.requireCode(inventory.Unknown, errorIn(st.inv.Cancel(st.driver(), c.id, false)))
			}
		}
		shard.failOver(st.now)
		got := map[inventory.CartID][]inventory.State{}
		reopen := func(d inventory.Driver, refuses bool) error {
			return st.inv.Reopen(feedDriver{d.(driver), got, refuses}, east, uint64(shard.role.LossEpoch), shard.wholeSince, func(_ inventory.Driver, _ uint64, place []byte) (inventory.DroppedPage, error) {
				return shard.firstRetiredSince(0).page(place, 333), nil
			})
		}
		// Two callers race, and neither can finish until there is a new standby.
		st.driver().Each(2, func(d inventory.Driver, _ int) {
			if err := reopen(d, true); inventory.CodeOf(err) != inventory.Unavailable {
				st.failf("a reopening without a standby gave %v", err)
			}
		})
		st.task.Sleep(time.Hour)
		shard.addStandby()
		st.requireCode("", reopen(st.driver(), false))
		for id := range want {
			st.require(fmt.Sprint(got[id]) == fmt.Sprint(want[id]), "the feed has %v for cart %v, and not %v", got[id], id, want[id])
		}
	})
}

// A backwardDriver runs the last branch first, so that each command of a replay overtakes the one before.
type backwardDriver struct{ driver }

func (d backwardDriver) Each(n int, f func(inventory.Driver, int)) {
	for i := n - 1; i >= 0; i-- {
		f(d, i)
	}
}

func TestAReplayLosesNoWriteWhoseCommandComesTooSoon(t *testing.T) {
	const stock, carts = 4000, 250
	tell(t, twoCells, func(st story) {
		st.stock("mug", stock)
		shard := st.shard(east)
		st.stalled[shard] = st.now + time.Hour
		for range carts {
			st.requireCode("", st.buy(east, mugs(1)))
		}
		shard.failOver(st.now)
		shard.addStandby()
		clear(st.stalled)
		fetches := 0
		st.requireCode("", st.inv.Reopen(backwardDriver{st.driver()}, east, uint64(shard.role.LossEpoch), shard.wholeSince, func(_ inventory.Driver, _ uint64, place []byte) (inventory.DroppedPage, error) {
			fetches++
			return shard.firstRetiredSince(0).page(place, 10*carts), nil
		}))
		st.require(fetches == 1, "the replay began %d times", fetches)
		left, err := st.inv.Stock(st.driver(), "mug")
		st.require(err == nil && left.Available == stock-carts, "the count gave %+v, %v", left, err)
	})
}

func TestAReplayResumesWhereItsOldCellDiedOrIsGivenUpThere(t *testing.T) {
	for _, givesUp := range []bool{false, true} {
		tell(t, twoCells, func(st story) {
			st.stock("mug", 4000)
			st.task.Sleep(time.Second)
			shard := st.shard(east)
			st.stalled[shard] = st.now + time.Hour
			for range 30 {
				st.requireCode("", st.buy(east, mugs(1)))
			}
			shard.failOver(st.now)
			shard.addStandby()
			clear(st.stalled)
			var asked []string
			reopen := func(pages int) error {
				return st.inv.Reopen(st.driver(), east, uint64(shard.role.LossEpoch), shard.wholeSince, func(_ inventory.Driver, _ uint64, place []byte) (inventory.DroppedPage, error) {
					if pages--; pages < 0 {
						return inventory.DroppedPage{}, errCellAway
					}
					asked = append(asked, string(place))
					return shard.firstRetiredSince(0).page(place, 20), nil // Ten carts.
				})
			}
			st.require(reopen(2) == errCellAway, "the shard reopened with two pages of three")
			want := int64(30)
			if givesUp {
				st.checker.accepted[east], want = shard.role.LossEpoch, 20
				st.requireCode("", st.inv.AcceptLoss(st.driver(), east, uint64(shard.role.LossEpoch)))
			} else {
				st.require(reopen(1) == nil, "the shard did not reopen with its last page")
				st.require(fmt.Sprint(asked) == "[ 20 40]", "it asked for the pages %q", asked)
			}
			stock, err := st.inv.Stock(st.driver(), "mug")
			st.require(err == nil && stock.Available == 4000-want, "the count gave %+v, %v", stock, err)
		})
	}
}
