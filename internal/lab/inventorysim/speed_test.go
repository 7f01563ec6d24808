package inventorysim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// These stories bound simulated time and counts of commands.

func nineCells(shardsPerCell int) inventory.Layout {
	layout := inventory.Layout{ShardsPerCell: shardsPerCell, Keep: time.Minute}
	for i := range 9 {
		layout.Cells = append(layout.Cells, fmt.Sprint("cell-", i))
	}
	return layout
}

// A callersPause stops the callers of one cell.
type callersPause struct {
	cell  string
	until time.Duration
}

// sellOut has callers in some cells buy one mug after another, until each is told that there are none.
func (st story) sellOut(cells []string, callers int, limit time.Duration, pause *callersPause) (sold int64, took time.Duration) {
	began, running := st.now, 0
	for _, cell := range cells {
		inv := st.newHandle()
		shards := inventory.Layout{Cells: []string{cell}, ShardsPerCell: st.layout.ShardsPerCell}.Shards()
		for range callers / len(cells) {
			running++
			st.task.Go(func(t *actor.Task) {
				for err := error(nil); inventory.CodeOf(err) != inventory.SoldOut; {
					if cell == pause.cell && st.now < pause.until {
						t.Sleep(pause.until - st.now)
					}
					id, _ := inv.NewCartID(shards, st.wall(), st.dice.Uint64)
					if _, err = inv.Place(st.call(st.task, t), id, mugs(1), nil, false); err == nil {
						sold, took = sold+1, st.now-began
					} else if inventory.CodeOf(err) != inventory.SoldOut {
						st.failf("with no fault, a cart failed after %d sales: %v", sold, err)
					}
				}
				running--
			})
		}
	}
	st.require(st.task.Until(limit, func() bool { return running == 0 }), "only %d were sold in %v", sold, limit)
	return sold, took
}

func TestAFlashItemSellsToTheLastUnitWhereverItsShoppersAre(t *testing.T) {
	// A cart takes 20 ms here, so these callers would need 4 s if no unit had to move.
	const stock, callers, limit = 18_000, 90, 6 * time.Second
	for _, cells := range []int{1, 9} {
		t.Run(fmt.Sprint("cells=", cells), func(t *testing.T) {
			tell(t, nineCells(4), func(st story) {
				st.stock("mug", stock)
				st.checker.items = nil // It is too slow for so many carts.
				sold, took := st.sellOut(st.layout.Cells[:cells], callers, 10*limit, new(callersPause))
				t.Logf("sold out in %v, with the commands %v", took, st.sent)
				st.require(sold == stock && took < limit, "%d were sold in %v", sold, took)
				left, err := st.inv.Stock(st.driver(), "mug")
				st.require(err == nil && left.Exact && left.Available == 0, "%+v are left: %v", left, err)
			})
		})
	}
}

// A flash sale makes its shards' standbys lag. Units that are taken from such a shard are in transit for all that time.
func TestAFlashSaleDoesNotWaitForTheStandbysOfItsShards(t *testing.T) {
	sellOutWithStoppedStandbys(t, 0)
}

// The shards of a cell whose callers stop for a moment seem to sell nothing.
func TestAPauseInAFlashSaleSendsNoUnitsIntoTransit(t *testing.T) {
	sellOutWithStoppedStandbys(t, 700*ms)
}

func sellOutWithStoppedStandbys(t *testing.T, pauseFor time.Duration) {
	const stock, limit = 18_000, 6 * time.Second
	layout := nineCells(4)
	layout.Cells = layout.Cells[:3]
	pause := &callersPause{cell: layout.Cells[2]}
	tell(t, layout, func(st story) {
		st.stock("mug", stock)
		st.checker.items = nil
		st.task.Sleep(2 * time.Second)
		for _, shard := range layout.Shards() {
			st.stalled[st.shard(shard)] = st.now + 2*limit
		}
		st.after(2500*ms, func() { pause.until = st.now + pauseFor })
		c := layout.Cells
		sold, took := st.sellOut([]string{c[0], c[0], c[1], c[1], c[1], c[2], c[2], c[2], c[2]}, 90, 10*limit, pause)
		t.Logf("sold out in %v, with the commands %v", took, st.sent)
		st.require(sold == stock && took < limit+pauseFor, "%d were sold in %v", sold, took)
	})
}

// The random runs never sell fast enough for a shard to fetch ahead.
func TestAFastSaleKeepsTheInvariantsThroughFaults(t *testing.T) {
	tell(t, nineCells(1), func(st story) {
		st.stock("mug", 900)
		st.faultRate = 0.01
		busy := st.task.Go(func(process *actor.Task) {
			for _, cell := range st.layout.Cells[:2] {
				inv := st.newHandle()
				for range 20 {
					process.Go(func(t *actor.Task) {
						for range 25 {
							c := st.checker.newCart(cell, mugs(1))
							st.place(inv, st.call(process, t), c, c.lines, false)
						}
					})
				}
			}
			st.failOver(process, st.span(inventory.Items, "mug"))
			st.failOver(process, st.shard(st.layout.Shards()[2]))
			process.Sleep(actor.Forever)
		})
		st.task.Sleep(saleLength)
		busy.Stop()
		st.faultRate = 0
		st.task.Sleep(longestDelay + longestAbsence)
		st.checkEnd(st.task)
	})
}

func TestASmallRestockIsSharedAndLeavesTheHomeAThird(t *testing.T) {
	for added, each := range map[int64]int64{13: 0, 14: 1, 26: 1, 27: 2, 50: 3, 1800: 100} {
		tell(t, nineCells(1), func(st story) {
			st.stock("mug", added)
			for _, shard := range st.layout.Shards() {
				st.require(st.freeMugs(shard) == each, "of %d units, %v got %d", added, shard, st.freeMugs(shard))
			}
			st.requireCode("", st.buy(st.layout.Shards()[0], mugs(added)))
		})
	}
}

func TestAShardThatWasBusyDuringARestockStillGetsItsShare(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 0)
		st.silent[st.shard(west)] = st.now + 500*ms
		st.stock("mug", 100)
		st.task.Sleep(time.Second)
		st.require(st.freeMugs(west) == 25, "it got %d", st.freeMugs(west))
	})
}

// A process remembers its holds, to save a read. Another may have changed them since.
func TestARememberedHoldDecidesNoAnswer(t *testing.T) {
	tell(t, twoCells, func(st story) {
		st.stock("mug", 100)
		other := st.newHandle()
		held := func() *cart {
			c := st.newCart(east, mugs(1))
			c.asked, c.cancelSent = append(c.asked, mugs(2)), true
			st.requireCode("", errorIn(st.inv.Hold(st.driver(), c.id, c.lines, time.Minute)))
			return c
		}
		changed, canceled, placed := held(), held(), held()
		st.requireCode("", errorIn(other.Hold(st.driver(), changed.id, mugs(2), time.Minute)))
		st.requireCode("", errorIn(other.Cancel(st.driver(), canceled.id, false)))
		st.requireCode("", errorIn(other.Place(st.driver(), placed.id, nil, nil, false)))

		answer, err := st.inv.Place(st.driver(), changed.id, nil, nil, false)
		st.require(err == nil && answer.Lines[0].Quantity == 2, "a hold that was changed became %+v: %v", answer, err)
		st.requireCode(inventory.CartEnded, errorIn(st.inv.Place(st.driver(), canceled.id, nil, nil, false)))
		answer, err = st.inv.Place(st.driver(), placed.id, nil, nil, false)
		st.require(err == nil && answer.Duplicate, "a hold that was placed became %+v: %v", answer, err)
	})
}

func TestExpiringHoldsTakesFarFewerCommandsThanTakingThem(t *testing.T) {
	tell(t, twoCells, func(st story) {
		const holds = 1500
		st.stock("mug", 100_000)
		st.checker.items = nil // To check every cart after each write would take too long.
		st.driver().Each(holds, func(d inventory.Driver, i int) {
			id := inventory.CartID{Cell: "east", Born: st.wall(), Random: uint64(i)}
			if _, err := st.inv.Hold(d, id, mugs(2), time.Second); err != nil {
				st.failf("a hold failed: %v", err)
			}
		})
		st.task.Sleep(5 * time.Second)
		sent, began := st.sent[inventory.Carts], st.now
		st.requireCode("", st.inv.ExpireHolds(st.driver(), east))
		sent, took := st.sent[inventory.Carts]-sent, st.now-began
		stock, err := st.inv.Stock(st.driver(), "mug")
		st.require(err == nil && stock.Available == 100_000, "the count gave %+v, %v", stock, err)
		st.require(sent < holds/10 && took < 400*ms, "it took %d commands and %v", sent, took)
	})
}
