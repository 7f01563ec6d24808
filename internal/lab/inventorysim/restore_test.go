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

// A laggingDriver's standbys confirm nothing until some time, and then take long over each write.
type laggingDriver struct {
	driver
	silentUntil, lag time.Duration
}

func (d laggingDriver) Exec(table inventory.Table, cmd kv.Command) kv.Result {
	result := d.driver.Exec(table, cmd)
	if !cmd.WaitRemote {
		return result
	}
	takes := max(d.silentUntil-d.Now(), 0) + d.lag
	if d.Wait(nil, min(takes, cmd.Timeout)); takes > cmd.Timeout {
		return kv.Result{Code: kv.Interrupted}
	}
	return result
}

func (d laggingDriver) Each(n int, f func(inventory.Driver, int)) {
	d.driver.Each(n, func(branch inventory.Driver, i int) { f(laggingDriver{branch.(driver), d.silentUntil, d.lag}, i) })
}

func TestARestoreWaitsForStandbysThatAreFarBehind(t *testing.T) {
	for _, slow := range []struct{ silence, lag time.Duration }{{time.Minute, 0}, {0, 10 * time.Second}} {
		tell(t, twoCells, func(st story) {
			lagging := func() laggingDriver {
				d := st.driver()
				d.deadline += time.Hour
				return laggingDriver{d, st.now + slow.silence, slow.lag}
			}
			st.requireCode("", st.inv.CloseForRepair(lagging()))
			st.loadMugs("7")
			d := lagging()
			st.requireCode("", errorIn(st.inv.Repair(d, d.list, true)))
			st.stock("mug", 2)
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
