package inventorysim

import (
	"cmp"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// ordersEach is how many orders a customer may have.
const ordersEach = 3

// customerIn returns one of a few customers whose keys are in a shard.
func (s *sale) customerIn(shard inventory.Shard) string {
	for n := s.dice.IntN(2); ; n++ {
		if own, _ := s.layout.ShardOfCustomer(shard.Cell, strconv.Itoa(n)); own == shard {
			return strconv.Itoa(n)
		}
	}
}

// countOrder returns the operation that counts the cart's order, or with -1 its cancel.
func (c *cart) countOrder(by int64) []inventory.KeyOp {
	if c.customer == "" {
		return nil
	}
	op := kv.Op{Kind: kv.Add, Key: []byte("orders"), By: by, Guard: kv.Guard{HasMax: true, Max: ordersEach}, TTL: time.Hour}
	return []inventory.KeyOp{{Customer: c.customer, Op: op}}
}

// checkLimits follows checkCart. Each customer's counter must equal the orders that stand, and must not have lost its ttl in a replay.
func (ck *checker) checkLimits(shards map[inventory.Shard]rows) {
	keyOf := func(c *cart) string { return "{" + c.shard.String() + "}/own/" + c.customer + "/orders" }
	orders := map[string]int64{}
	for _, c := range ck.carts {
		if c.customer != "" && c.record.State == inventory.Placed {
			orders[keyOf(c)]++
		}
	}
	for _, c := range ck.carts {
		if c.customer == "" {
			continue
		}
		key := keyOf(c)
		row, found := shards[c.shard][key]
		if n := shards[c.shard].number(key); n != orders[key] || n > ordersEach || found && row.Expires == 0 {
			ck.w.failf("invariant 2: %s is %+v, with %d orders", key, row, orders[key])
		}
	}
}

func TestAKeyIsNotShownAsGoneUntilTheStandbyHasItsDelete(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 100)
		st.makeDurable(east)
		order, payment := st.newCart(east, mugs(1)), []byte("payment")
		pay := inventory.KeyOp{Customer: "ann", Op: kv.Op{Kind: kv.Put, Key: payment, Value: []byte("1"), TTL: 24 * time.Hour}}
		st.requireCode("", errorIn(st.inv.Place(st.driver(), order.id, order.lines, order.order, false, pay)))

		st.stalled[st.shard(east)], order.cancelSent = st.now+time.Minute, true
		refund := inventory.KeyOp{Customer: "ann", Op: kv.Op{Kind: kv.Delete, Key: payment}}
		st.requireCode(inventory.Unknown, errorIn(st.inv.Cancel(st.driver(), order.id, false, refund)))
		st.requireCode(inventory.Unavailable, errorIn(st.inv.Key(st.driver(), "east", "ann", payment)))
		st.requireCode("", errorIn(st.inv.Key(st.driver(), "east", "bob", payment)))
		st.task.Sleep(time.Minute)
		row, err := st.inv.Key(st.driver(), "east", "ann", payment)
		st.require(err == nil && !row.Found, "once the standby had the delete, a read gave %+v, %v", row, err)
	})
}

// A busyDriver lets something happen before each of its commands.
type busyDriver struct {
	driver
	happen func()
}

func (d busyDriver) Exec(table inventory.Table, cmd kv.Command) kv.Result {
	d.happen()
	return d.driver.Exec(table, cmd)
}

func (d busyDriver) Each(n int, f func(inventory.Driver, int)) {
	d.driver.Each(n, func(branch inventory.Driver, i int) { f(busyDriver{branch.(driver), d.happen}, i) })
}

func TestABusyCustomersKeysCanBeRead(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.makeDurable(east)
		shard, orders := st.shard(east), 0
		st.stalled[shard] = st.now + time.Hour
		write := func() { // The standby is always one write behind.
			shard.catchUp(len(shard.backlog))
			orders++
			counter := kv.Op{Kind: kv.Put, Key: []byte("{east/0}/own/ann/orders"), Value: fmt.Append(nil, orders), TTL: time.Hour}
			shard.run(kv.Command{Ops: []kv.Op{counter, {Kind: kv.Put, Key: []byte("{east/0}/own/ann/"), TTL: time.Hour}}})
		}
		for key, want := range [][2]string{{"orders", "1"}, {"never-written", ""}} {
			row, err := st.inv.Key(busyDriver{st.driver(), write}, "east", "ann", []byte(want[0]))
			st.require(err == nil && string(row.Value) == want[1], "read %d gave %+v, %v", key, row, err)
		}
		delete(st.stalled, shard)
	})
}

// A backup may have the shard as it is between any two commands.
func TestAReplayNeverHasAnOrderWithoutItsCustomersKeys(t *testing.T) {
	layout := twoCells
	layout.WholeReplays = true
	for _, pageSize := range []int{33, 1000} {
		tell(t, layout, func(st story) {
			st.stock("mug", 4000)
			shard, count := st.shard(east), inventory.KeyOp{Customer: "ann", Op: kv.Op{Kind: kv.Add, Key: []byte("mugs"), By: 1, TTL: 24 * time.Hour}}
			st.stalled[shard] = st.now + time.Hour
			for range 150 {
				c := st.newCart(east, mugs(1))
				st.requireCode("", errorIn(st.inv.Place(st.driver(), c.id, c.lines, c.order, false, count)))
			}
			shard.failOver(st.now)
			shard.addStandby()
			clear(st.stalled)
			orders := 0
			compare := func() {
				orders = 0
				for key := range shard.primary {
					if inventory.DescribesCart([]byte(key)) {
						orders++
					}
				}
				counted := cmp.Or(string(shard.primary["{east/0}/own/ann/mugs"].Value), "0")
				st.require(counted == fmt.Sprint(orders), "the shard has %d orders, and their key counts %s", orders, counted)
			}
			st.requireCode("", st.inv.Reopen(busyDriver{st.driver(), compare}, east, uint64(shard.role.LossEpoch), shard.wholeSince,
				func(_ inventory.Driver, _ uint64, place []byte) (inventory.DroppedPage, error) {
					return shard.firstRetiredSince(0).page(place, pageSize), nil
				}))
			st.require(orders == 150, "the replay brought back %d orders", orders)
		})
	}
}
