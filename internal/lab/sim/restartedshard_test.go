package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/shardkeeper"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these stories a shard's cell restarts while its standby is dead, and that standby is then failed over.

func (sh *shop) standbyCell() *site { return sh.site(sh.shard().Span.Standby.Cell) }

func (sh *shop) mustAllOpen() {
	for _, s := range sh.chronicle.Map.Shards() {
		sh.await("the reopening", func() error { return sh.inv.CheckOpen(sh.driver(), s.Shard) })
	}
	sh.settle()
}

// replaceDirectoryLeader makes the directory forget what it keeps in memory, while its era goes on.
func (g *globe) replaceDirectoryLeader() {
	leader := g.directory.cellLeader()
	leader.cutPower()
	g.wait(3 * time.Second)
	leader.start()
}

func TestStoryAShardThatRestartedWithoutItsStandbySellsOnlyOnAnOperatorsWord(t *testing.T) {
	for name, cells := range map[string]int{"two cells": 2, "three cells": 3} {
		t.Run(name, func(t *testing.T) {
			tellOfShop(t, fleetOf(cells), time.Hour, func(sh *shop) {
				before, standby := sh.sell(3, nil, false), sh.standbyCell()
				standby.each((*machine).cutPower)
				powerCycle(sh.cell)
				sh.failOverUnverified(standby)
				command := sh.cell.name + " --accept-loss"
				sh.mustStay(adminapi.ShardUnconfirmed, command)
				_, err := sh.inv.Place(sh.driver(), sh.newID(), mugs(1), nil, false)
				sh.must(err != nil && strings.Contains(err.Error(), command), "a cart gave %v", err)
				sh.must(sh.askKeeper(shardkeeper.MethodAcceptLoss).LossAccepted, "the shard did not open")
				after := sh.sell(2, nil, false)
				standby.each((*machine).start)
				sh.mustAllOpen()
				sh.mustBe(inventory.Placed, before, after)
				sh.mustHaveSold(5)
			})
		})
	}
}

// restartUnwitnessed leaves nobody but the dead standby who knows what the shard had written.
func (sh *shop) restartUnwitnessed() {
	standby := sh.standbyCell()
	cutPowerOf(standby, sh.cell)()
	sh.replaceDirectoryLeader()
	sh.cell.each((*machine).start)
	sh.failOverUnverified(standby)
	sh.mustStay(adminapi.ShardUnconfirmed, "its standby in "+standby.name)
}

// failOverUnverified is for a cell whose followers have restarted since it died.
func (g *globe) failOverUnverified(s *site) {
	_, err := g.operator.awaitFailover(adminapi.FailoverRequest{Cell: s.name, MaxLoss: anyLoss, AcceptUnknown: true})
	g.must(err == nil, "the failover gave %v", err)
}

func TestStoryAShardThatRestartedWithoutItsStandbyReopensOnceThatIsBack(t *testing.T) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		order := sh.sell(3, nil, false)
		standby := sh.standbyCell()
		standby.each((*machine).cutPower)
		sh.cell.each((*machine).cutPower)
		sh.cell.each((*machine).start)
		sh.failOverUnverified(standby)
		sh.mustStay(adminapi.ShardUnconfirmed, "its standby in "+standby.name)
		standby.each((*machine).start)
		sh.mustOpenByItself()
		sh.wait(15 * time.Second) // The other cell's shard reopens too.
		sh.mustBe(inventory.Placed, order)
		sh.mustHaveSold(3)
	})
}

// Unlike a repair, that gives up none of the dead cell's carts.
func TestStoryAnOperatorOpensAShardThatRestartedWithoutItsStandby(t *testing.T) {
	tellOfShop(t, fleetOf(2), time.Hour, func(sh *shop) {
		other := *sh
		other.cell = sh.standbyCell()
		link := sh.routes.cut(sh.routes.bothWays(sh.cell, other.cell))
		own, dropped := sh.sell(3, nil, false), other.sell(4, nil, false)
		sh.restartUnwitnessed()
		sh.must(sh.askKeeper(shardkeeper.MethodAcceptLoss).LossAccepted, "the shard did not open")
		sh.sell(2, nil, false)
		sh.must(other.askKeeper(shardkeeper.MethodStatus).State == adminapi.ShardClosed, "the dead cell's shard is not waiting for its carts")
		sh.routes.mend(link)
		other.cell.each((*machine).start)
		sh.mustAllOpen()
		sh.mustBe(inventory.Placed, own, dropped)
		sh.mustHaveSold(9)
	})
}

func TestStoryAShardOnOldDisksStaysClosedThoughItsStandbyIsFailedOver(t *testing.T) {
	sellAndWait := func(sh *shop) {
		sh.sell(3, nil, false)
		sh.wait(3 * time.Second)
	}
	// Each prepares a restore, and sells what that will lose.
	for name, c := range map[string]struct {
		meanwhile adminapi.ShardState
		sell      func(*shop) (goBack func())
	}{
		"the standby has the order": {adminapi.ShardNeedsRepair, func(sh *shop) func() {
			defer sellAndWait(sh)
			return sh.cell.prepareRestore()
		}},
		"only the directory knows of the order": {adminapi.ShardNeedsRepair, func(sh *shop) func() {
			sh.standbyCell().each((*machine).cutPower)
			sh.wait(time.Second)
			defer sellAndWait(sh)
			return sh.cell.prepareRestore()
		}},
		"only a report shows the order": {adminapi.ShardNeedsRepair, func(sh *shop) func() {
			sh.standbyCell().each((*machine).cutPower)
			sh.wait(time.Second)
			sh.holdMarksBack()
			defer sellAndWait(sh)
			return sh.cell.prepareRestore()
		}},
		"only a mark shows the order": {adminapi.ShardNeedsRepair, func(sh *shop) func() {
			sh.standbyCell().each((*machine).cutPower)
			sh.wait(time.Second)
			goBack := sh.cell.prepareRestore()
			sellAndWait(sh)
			return func() {
				sh.cell.each((*machine).cutPower)
				sh.replaceDirectoryLeader()
				goBack()
				_, err := sh.operator.awaitFailover(adminapi.FailoverRequest{Cell: sh.standbyCell().name, MaxLoss: anyLoss, AcceptUnknown: true})
				sh.must(err == nil, "the failover gave %v", err)
			}
		}},
		"the disks are from after the last report": {adminapi.ShardUnconfirmed, func(sh *shop) func() {
			links := sh.routes.cut(sh.routes.bothWays(sh.directory, sh.cells...))
			sh.wait(6 * time.Second)
			sellAndWait(sh)
			goBack := sh.cell.prepareRestore()
			sellAndWait(sh)
			return func() {
				goBack()
				for _, link := range links {
					link.held = nil // The reports never arrive.
				}
				sh.routes.mend(links)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfShop(t, fleetOf(2), time.Hour, func(sh *shop) {
				sh.victim = sh.cell
				standby, goBack := sh.standbyCell(), c.sell(sh)
				standby.each((*machine).cutPower)
				goBack()
				sh.failOverAndWait(standby)
				if c.meanwhile == adminapi.ShardNeedsRepair && !sh.routes.marksHeld { // A mark has shown the loss, so the whole home waits for an operator.
					sh.wait(15 * time.Second)
					_, err := sh.inv.Place(sh.driver(), sh.newID(), mugs(1), nil, false)
					sh.must(err != nil && strings.Contains(err.Error(), "cell adopt "+sh.cell.name), "a cart gave %v", err)
					sh.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: sh.cell.name})
				}
				sh.mustStay(c.meanwhile, "")
				standby.each((*machine).start)
				sh.wait(30 * time.Second)
				sh.mustStay(adminapi.ShardNeedsRepair, "counted again")
				panic(stopped{}) // The usual end of a run forgets every retired copy.
			})
		})
	}
}

// restoreToJustBeforeAnOrder loses an order that only the dead standby, which it returns, has. No report told of that order.
func (sh *shop) restoreToJustBeforeAnOrder() (standby *site) {
	sh.victim, standby = sh.cell, sh.standbyCell()
	sh.sell(1, nil, true)
	sh.wait(3 * time.Second)
	links := sh.routes.cut(sh.routes.bothWays(sh.directory, sh.cells...))
	goBack := sh.cell.prepareRestore()
	sh.sell(3, nil, true)
	standby.each((*machine).cutPower)
	goBack()
	for _, link := range links {
		link.held = nil
	}
	sh.routes.mend(links)
	sh.failOverAndWait(standby)
	return standby
}

func TestStoryAShardOnDisksFromJustBeforeItsStopSellsNoUnitTwice(t *testing.T) {
	tellOfShop(t, fleetOf(2), time.Hour, func(sh *shop) {
		sh.restoreToJustBeforeAnOrder()
		sh.wait(15 * time.Second)
		_, err := sh.inv.Place(sh.driver(), sh.newID(), mugs(3), nil, false)
		sh.must(err != nil, "the shard sold the lost order's units again")
		sh.mustStay(adminapi.ShardUnconfirmed, "--accept-loss")
		panic(stopped{})
	})
}

func TestStoryAShardNeedsARepairOnceItsStandbyShowsThatItLostAnOrder(t *testing.T) {
	tellOfShop(t, fleetOf(2), time.Hour, func(sh *shop) {
		standby := sh.restoreToJustBeforeAnOrder()
		sh.mustStay(adminapi.ShardUnconfirmed, "its standby in "+standby.name)
		standby.each((*machine).start)
		sh.wait(30 * time.Second)
		sh.mustStay(adminapi.ShardNeedsRepair, "counted again")

		sale := &cartSale{globe: sh.globe, scheduler: actor.NewScheduler(nil)}
		defer sale.scheduler.Close()
		sh.await("the repair", func() (err error) {
			sale.inTask(func(t *actor.Task) {
				c := sale.newCaller(t, sh.cell)
				_, err = c.inv.Repair(c.driver(t, patience), sale.listRows, true)
			})
			return err
		})
		sh.cell.each(func(m *machine) { // A new keeper must not close it again.
			m.kill()
			m.start()
			sh.wait(10 * time.Second)
		})
		sh.sell(1, nil, false)
		panic(stopped{}) // The usual end of a run forgets every retired copy.
	})
}

// In the rest it is the keeper that is dead.

func tellOfKeptShop(t *testing.T, story func(sh *shop, keeper *site)) {
	tellOfShop(t, plainFleet(), time.Hour, func(sh *shop) {
		sh.setDurable(true)
		story(sh, sh.site(sh.shard().Span.Keeper.Cell))
	})
}

func TestStoryAShardThatRestartedWithoutItsKeeperNeedsNoRepair(t *testing.T) {
	for _, end := range []string{"the keeper returns", "an operator opens it"} {
		t.Run(end, func(t *testing.T) {
			tellOfKeptShop(t, func(sh *shop, keeper *site) {
				cut := sh.routes.cut(sh.routes.bothWays(sh.cell, sh.standbyCell()))
				before := sh.sell(3, nil, false)
				keeper.each((*machine).cutPower)
				powerCycle(sh.cell)
				sh.routes.mend(cut)
				sh.wait(5 * time.Second)
				sh.failOverUnverified(keeper)
				sh.mustStay(adminapi.ShardUnconfirmed, "its keeper in "+keeper.name)
				if end == "an operator opens it" {
					sh.must(sh.askKeeper(shardkeeper.MethodAcceptLoss).LossAccepted, "the shard did not open")
				}
				keeper.each((*machine).start)
				sh.mustAllOpen()
				sh.mustBe(inventory.Placed, before, sh.sell(2, nil, false))
				sh.mustHaveSold(5)
			})
		})
	}
}

// A new home could not show that it has had the first of two writes to a row.
func TestStoryAShardThatRestartedWithoutItsKeeperMovesOnlyOnceItIsOpen(t *testing.T) {
	for _, end := range []string{"the keeper returns", "an operator opens it"} {
		t.Run(end, func(t *testing.T) {
			tellOfKeptShop(t, func(sh *shop, keeper *site) {
				cut := sh.routes.cut(sh.routes.bothWays(sh.cell, sh.standbyCell()))
				first, second := sh.sell(1, nil, false), sh.sell(2, nil, false)
				keeper.each((*machine).cutPower)
				powerCycle(sh.cell)
				sh.routes.mend(cut)
				sh.wait(5 * time.Second)
				sh.failOverUnverified(keeper)
				sh.mustStay(adminapi.ShardUnconfirmed, "its keeper in "+keeper.name)
				sh.insist(directory.MethodDrain, adminapi.CellRequest{Cell: sh.cell.name})
				sh.wait(20 * time.Second)
				if end == "an operator opens it" {
					sh.must(sh.askKeeper(shardkeeper.MethodAcceptLoss).LossAccepted, "the shard did not open")
				} else {
					keeper.each((*machine).start)
				}
				sh.must(sh.until(patience, func() bool { return sh.shard().Span.Home.Cell != sh.cell.name }), "the shard did not move")
				if end == "an operator opens it" {
					keeper.each((*machine).start)
				}
				sh.mustAllOpen()
				sh.mustBe(inventory.Placed, first, second, sh.sell(2, nil, false))
				sh.mustHaveSold(5)
			})
		})
	}
}

// The standby and the directory know nothing of the order, so they would let the shard sell its units again.
func TestStoryAShardNeedsARepairOnceItsKeeperShowsThatItLostAnOrder(t *testing.T) {
	tellOfKeptShop(t, func(sh *shop, keeper *site) {
		sh.victim = sh.cell
		sh.sell(1, nil, false)
		sh.wait(3 * time.Second)
		links := sh.routes.cut(slices.Concat(sh.routes.bothWays(sh.directory, sh.cells...), sh.routes.bothWays(sh.cell, sh.standbyCell())))
		goBack := sh.cell.prepareRestore()
		sh.sell(3, nil, false)
		keeper.each((*machine).cutPower)
		goBack()
		sh.routes.drop(links)
		sh.routes.mend(links)
		sh.wait(5 * time.Second)
		sh.failOverUnverified(keeper)
		sh.mustStay(adminapi.ShardUnconfirmed, "its keeper in "+keeper.name)
		keeper.each((*machine).start)
		sh.wait(30 * time.Second)
		sh.mustStay(adminapi.ShardNeedsRepair, "counted again")
		panic(stopped{}) // Only a repair opens the shard.
	})
}
