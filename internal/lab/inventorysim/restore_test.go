package inventorysim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// loadMugs does what a restore does with a backup that has some mugs at their home.
func (st story) loadMugs(units string) {
	for _, key := range []string{"{mug}/free", "{mug}/stocked"} {
		put := kv.Op{Kind: kv.Put, Key: []byte(key), If: kv.Condition{Test: kv.IfAbsent}, Value: []byte(units)}
		st.span(inventory.Items, "mug").run(kv.Command{Ops: []kv.Op{put}})
	}
	st.span(inventory.Items, "mug").move()
}

func TestAChangeOfStockDuringARestoreLosesNoUnits(t *testing.T) {
	restored := twoCells
	restored.Restored = true
	for _, layout := range []inventory.Layout{twoCells, restored} {
		tell(t, layout, func(st story) {
			if layout.Restored {
				st.requireCode(inventory.ShardClosed, errorIn(st.inv.AddStock(st.driver(), "mug", 1, "early")))
			}
			st.requireCode("", st.newHandle().CloseForRepair(st.driver()))
			st.requireCode(inventory.ShardClosed, errorIn(st.inv.AddStock(st.driver(), "mug", 1, "early")))
			st.loadMugs("7")
			st.stock("mug", 2)
			st.requireCode(inventory.ShardClosed, errorIn(st.inv.AddStock(st.driver(), "cap", 1, "early")))
			st.requireCode("", st.repair(st.driver(), false))
			st.stock("cap", 1)
			st.requireCode("", st.buy(east, mugs(9)))
		})
	}
}

func TestARepeatedRestoreGivesUpNoOrder(t *testing.T) {
	tell(t, twoCells, func(st story) {
		shard := st.shard(east)
		failOver := func() {
			shard.failOver(0)
			shard.addStandby()
			clear(st.stalled)
		}
		failOver()
		st.requireCode("", st.inv.CloseForRepair(st.driver()))
		st.loadMugs("7")
		st.requireCode("", st.repair(st.driver(), false))
		st.stock("mug", 0)

		st.stalled[shard] = time.Hour
		c := st.newCart(east, mugs(2))
		st.require(st.place(st.inv, st.driver(), c, c.lines, false), "the cart was refused")
		failOver()
		st.requireCode(inventory.ShardClosed, st.inv.CloseForRepair(st.driver()))
	})
}
