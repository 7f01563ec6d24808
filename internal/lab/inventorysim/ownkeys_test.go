package inventorysim

import (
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
