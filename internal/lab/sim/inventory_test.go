package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A storyDriver runs the inventory protocol within a story, one command at a time. One plain table stands for all three of an
// inventory's. Package inventorysim has the seeds; this shows that the real streams and salvage are as those assume.
type storyDriver struct {
	log      *orderLog
	deadline time.Duration
}

func (l *orderLog) driver() storyDriver { return storyDriver{l, l.now + time.Minute} }

func (d storyDriver) Exec(_ inventory.Table, cmd kv.Command) kv.Result {
	result, answered := kv.Result{Code: kv.Interrupted}, false
	d.log.send(d.log.spanOf(cmd.Ops[0].Key).Home, cmd, func(r kv.Result) { result, answered = r, true })
	d.log.until(cmd.Timeout, func() bool { return answered })
	return result
}

func (d storyDriver) Each(n int, f func(inventory.Driver, int)) {
	for i := range n {
		f(d, i)
	}
}

func (d storyDriver) Go(func(inventory.Driver))                   {}
func (d storyDriver) Wait(_ <-chan struct{}, limit time.Duration) { d.log.wait(limit) }
func (d storyDriver) Remaining() time.Duration                    { return d.deadline - d.log.now }
func (d storyDriver) Now() time.Duration                          { return d.log.now }
func (d storyDriver) Wall() kv.Timestamp                          { return kv.Timestamp(1e15).Add(d.log.now) }

func TestStoryAShardGetsItsDroppedCartsBackFromASalvage(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, _, _ *site) {
		shard, key := inventory.Shard{Cell: "shop"}, []byte("{shop/0}")
		inv := inventory.New(func() inventory.Layout {
			return inventory.Layout{Cells: []string{shard.Cell}, ShardsPerCell: 1, Keep: time.Hour}
		})
		expect := func(want inventory.Code) func(any, error) {
			return func(_ any, err error) { l.must(inventory.CodeOf(err) == want, "got %v, want the code %q", err, want) }
		}
		id := func(n uint64) inventory.CartID { return inventory.CartID{Cell: shard.Cell, Born: 1, Random: n} }
		mugs := func(n int64) []inventory.Line { return []inventory.Line{{Item: "mug", Quantity: n}} }
		expect("")(inv.AddStock(l.driver(), "mug", 100, "delivery"))
		expect("")(inv.Hold(l.driver(), id(1), mugs(5), time.Hour))
		expect("")(inv.Place(l.driver(), id(2), mugs(1), nil, true))

		home, standby := l.site(l.spanOf(key).Home.Cell), l.site(l.spanOf(key).Standby.Cell)
		link := l.routes.bothWays(home, standby)
		l.routes.cut(link)
		expect("")(inv.Place(l.driver(), id(1), nil, nil, false))
		expect("")(inv.Place(l.driver(), id(3), mugs(4), nil, false))
		home.each((*machine).cutPower)
		l.failOverAndWait(home)
		l.routes.mend(link)
		expect(inventory.ShardClosed)(inv.Place(l.driver(), id(4), mugs(1), nil, false))
		expect(inventory.ShardClosed)(inv.Cart(l.driver(), id(3)))

		home.each((*machine).start)
		l.insist(directory.MethodFailback, adminapi.CellRequest{Cell: home.name})
		salvage := func(inventory.Driver, uint64) (dropped []inventory.DroppedWrite, _ error) {
			all, err := listDropped(home, false)
			for _, w := range all.Writes {
				dropped = append(dropped, inventory.DroppedWrite{Key: w.Key, Value: w.Value, Deleted: w.Deleted})
			}
			return dropped, err
		}
		l.await("the reopening", func() error { return inv.Reopen(l.driver(), shard, uint64(l.spanOf(key).LossEpoch), salvage) })
		for n := range uint64(3) {
			cart, err := inv.Cart(l.driver(), id(n+1))
			l.must(err == nil && cart.State == inventory.Placed, "cart %d is %v: %v", n+1, cart.State, err)
		}
		due := l.driver().Exec(inventory.Carts, kv.Command{Ops: []kv.Op{{Kind: kv.Scan, Key: []byte("{shop/0}/due/"), Limit: 1}}, Timeout: time.Second})
		l.must(len(due.Items) == 0, "a dropped delete was not replayed: %+v", due.Items)
		expect(inventory.SoldOut)(inv.Place(l.driver(), id(5), mugs(91), nil, false))
		expect("")(inv.Place(l.driver(), id(5), mugs(90), nil, true))
	})
}
