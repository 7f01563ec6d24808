package inventorysim

import (
	"cmp"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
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
			st.requireCode("", st.newHandle().CloseForRestore(st.driver(), hasClaim))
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
			st.requireCode("", st.inv.CloseForRestore(lagging(), hasClaim))
			st.loadMugs("7")
			d := lagging()
			st.requireCode("", errorIn(st.inv.FinishRestore(d, d.list, hasClaim)))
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
		st.requireCode("", st.inv.CloseForRestore(st.driver(), hasClaim))
		st.loadMugs("7")
		st.requireCode("", st.repair(st.driver(), false))
		st.stock("mug", 0)

		st.stalled[shard] = time.Hour
		c := st.newCart(east, mugs(2))
		st.require(st.place(st.inv, st.driver(), c, c.lines, false), "the cart was refused")
		failOver()
		st.requireCode(inventory.ShardClosed, st.inv.CloseForRestore(st.driver(), hasClaim))
	})
}

func hasClaim() bool { return true }

func hasNoClaim() bool { return false }

// finishRestore does all that a run of a restore does.
func (st story) finishRestore() {
	st.requireCode("", st.inv.CloseForRestore(st.driver(), hasClaim))
	st.loadMugs("7")
	d := st.driver()
	st.requireCode("", errorIn(st.inv.FinishRestore(d, d.list, hasClaim)))
	st.stock("mug", 0)
}

// An inlineDriver stays on the story's task, so that a claim can tell more of the story.
type inlineDriver struct{ driver }

func (d inlineDriver) Each(n int, f func(inventory.Driver, int)) {
	for i := range n {
		f(d, i)
	}
}

func TestARunThatIsOvertakenClosesNoShard(t *testing.T) {
	oneCell := twoCells
	oneCell.Cells = []string{"east"}
	voidFences := func(st story) {
		st.shard(east).run(eval.Step{Verb: eval.Forget, Bounds: wholeCopy}.Command(nil))
		st.stock("mug", 7)
	}
	for _, overtake := range []func(story){story.finishRestore, voidFences} {
		for _, step := range []func(story, inventory.Claim) error{
			func(st story, claim inventory.Claim) error {
				return st.inv.CloseForRestore(inlineDriver{st.driver()}, claim)
			},
			func(st story, claim inventory.Claim) error {
				d := inlineDriver{st.driver()}
				return errorIn(st.inv.FinishRestore(d, d.list, claim))
			},
		} {
			tell(t, oneCell, func(st story) {
				asked := false
				st.require(step(st, func() bool { // The answer is out of date by the time that it arrives.
					if asked {
						return false
					}
					asked = true
					overtake(st)
					return true
				}) != nil, "the run went on")
				st.require(step(st, hasNoClaim) != nil, "a run with no claim went on")
				st.requireCode("", st.buy(east, mugs(7)))
			})
		}
	}
}

func TestTheRepairThatEndsARestoreGivesUpNoOrder(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.finishRestore()
		shard := st.shard(east)
		st.stalled[shard] = time.Hour
		c := st.newCart(east, mugs(2))
		st.require(st.place(st.inv, st.driver(), c, c.lines, false), "the cart was refused")
		shard.failOver(0)
		shard.addStandby()
		clear(st.stalled)
		d := st.driver()
		st.requireCode(inventory.ShardClosed, errorIn(st.inv.FinishRestore(d, d.list, hasClaim)))
	})
}

// A backup's moment is one version, in every cell.
func TestNoVersionHasAnArchivedCartInNeitherPlace(t *testing.T) {
	for _, lead := range []time.Duration{0, 3 * time.Second, 20 * time.Second} {
		tell(t, twoCells, func(st story) {
			archive := st.span(inventory.Archive, "")
			archive.now = func() eval.Time { return eval.Time{Wall: st.wall().Add(lead), Mono: st.now} }
			st.stock("mug", 2)
			c := st.newCart(east, mugs(2))
			st.requireCode("", errorIn(st.inv.Place(st.driver(), c.id, c.lines, c.order, false)))
			st.task.Sleep(2 * twoCells.Keep)
			var copied kv.Version
			for passes := 1; st.shard(east).primary[c.keyInShard].Value != nil; passes++ {
				st.require(passes < 60, "with a lead of %v, the cart is never archived", lead)
				st.task.Sleep(time.Second)
				_ = st.inv.ArchiveCarts(st.driver(), east) // A later pass may have to finish it.
				copied = cmp.Or(copied, archive.primary[c.keyInArchive].Version)
			}
			st.require(st.wall() >= copied, "with a lead of %v, the cart has left its shard %v before its copy", lead, copied.Sub(st.wall()))
		})
	}
}
