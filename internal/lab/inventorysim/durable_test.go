package inventorysim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

func TestDurableSeeds(t *testing.T) {
	playSeeds(t, mistake{durable: true}, []string{
		"place ok", "place duplicate", "place unknown", "place bad_request", "place condition_failed",
		"cancel ok", "read unavailable", "replayed", "reopened with no replay",
	})
}

// sellDurably is a sale whose inventory is durable for most of the time. No loss is accepted, so all that is shown must last.
func (s *sale) sellDurably(t *actor.Task) {
	s.durable, s.acceptLoss = true, false
	operator := t.Go(func(t *actor.Task) {
		for ; ; t.Sleep(s.upTo(3 * time.Second)) {
			if durable := s.chance(0.7); durable != s.layout.Durable {
				if s.layout.Durable = durable; !s.mistake.oneGeneration {
					s.layout.Generation++
				}
			}
		}
	})
	s.sellAndRest(t)
	operator.Stop()
}

// newStaleHandle returns one that hears of a change of the setting only after a while.
func (s *sale) newStaleHandle(process *actor.Task) *inventory.Inventory {
	var known inventory.Layout
	refresh := func() { known = s.layout }
	refresh()
	process.Go(func(t *actor.Task) {
		for ; ; refresh() {
			t.Sleep(s.upTo(10 * time.Second))
		}
	})
	return inventory.New(func() inventory.Layout { return known })
}

// noteShown holds a durable sale to whatever an answer has said of a finished cart.
func (s *sale) noteShown(c *cart, answer inventory.Cart, err error) {
	switch {
	case !s.durable || answer.ShardClosed:
	case answer.State == inventory.Placed:
		c.acknowledged = true
	case answer.State > inventory.Placed || inventory.CodeOf(err) == inventory.CartEnded:
		c.shownEnded = true
	}
}

// makeDurable leaves the story's own handle with the earlier layout.
func (st *story) makeDurable(shard inventory.Shard) {
	before := st.layout
	st.inv = inventory.New(func() inventory.Layout { return before })
	st.layout.Durable = true
	st.requireCode("", st.newHandle().SetDurable(st.driver(), shard, true))
}

func TestADurableShardShowsNoOrderThatItsStandbyLacks(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 100)
		st.makeDurable(east)
		kept, dropped, held := st.newCart(east, mugs(1)), st.newCart(east, mugs(2)), st.newCart(east, mugs(3))
		st.requireCode("", errorIn(st.inv.Place(st.driver(), kept.id, kept.lines, kept.order, false)))

		st.stalled[st.shard(east)] = st.now + time.Hour
		st.requireCode("", errorIn(st.inv.Hold(st.driver(), held.id, held.lines, time.Hour)))
		st.requireCode(inventory.BadRequest, errorIn(st.inv.Place(st.driver(), held.id, nil, held.order, false)))
		for range 2 {
			st.requireCode(inventory.Unknown, errorIn(st.inv.Place(st.driver(), dropped.id, dropped.lines, dropped.order, false)))
		}
		st.requireCode(inventory.Unknown, errorIn(st.inv.Hold(st.driver(), dropped.id, dropped.lines, time.Hour)))
		st.requireCode(inventory.Unavailable, errorIn(st.inv.Cart(st.driver(), dropped.id)))
		st.requireCode("", errorIn(st.inv.Cart(st.driver(), kept.id)))

		st.shard(east).failOver(24 * time.Hour)
		delete(st.stalled, st.shard(east))
		st.shard(east).addStandby()
		st.reopen(st.newHandle(), st.driver(), east, false)
		st.requireCode(inventory.CartNotFound, errorIn(st.inv.Cart(st.driver(), dropped.id)))
		st.requireCode("", errorIn(st.inv.Place(st.driver(), held.id, held.lines, held.order, false)))
		stock, err := st.inv.Stock(st.driver(), "mug")
		st.require(err == nil && stock.Available == 96, "the count gave %+v, %v", stock, err)
	})
}
